"""The exceptions. All can be pickled, so that a process pool can return them."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from typing import Any

_MAX_DESCRIBED_COUNT = 3


class LoftlockError(Exception):
    """Base class of the exceptions of this package."""


class Timeout(LoftlockError, TimeoutError):  # noqa: N818 - filelock's name
    """A request was not answered within its timeout, or may not wait and conflicts."""

    def __init__(self, lock_file: str) -> None:
        """Keep the resource's name in `lock_file`, as filelock does."""
        super().__init__(lock_file)
        self.lock_file = lock_file
        self._blockers: list[dict[str, Any]] | Callable[[], list[dict[str, Any]]] = []

    @property
    def blockers(self) -> list[dict[str, Any]]:
        """The conflicting holders, or else waiters, as in `Client.get_locks`.

        The first use asks the daemon for at most 0.25 s, so that a failed try-lock costs nothing.
        """
        if callable(find_blockers := self._blockers):
            with contextlib.suppress(LoftlockError, RuntimeError):
                self._blockers = []
                self._blockers = find_blockers()
        return self._blockers if isinstance(self._blockers, list) else []

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), self.args, {**vars(self), "_blockers": self.blockers}

    def __str__(self) -> str:
        message = f"the request for lock {self.lock_file!r} timed out or would block"
        return "; ".join([message, *map(_describe_blocker, self.blockers[:_MAX_DESCRIBED_COUNT])])


def _describe_blocker(entry: dict[str, Any]) -> str:
    text = f"it is {'awaited' if entry.get('ticket') else 'held'} in {entry['mode']} by "
    text += f"{entry['user']!r}, " if entry.get("user") else ""
    text += f"process {entry['pid']} ({entry['command']!r}) on " if entry["pid"] else ""
    text += f"node {entry['node']} ({entry['host']!r})"
    text += f" for {entry['age_seconds']} s" if entry.get("sequence") else ""
    return text + (f", with {entry['labels']!r}" if entry.get("labels") else "")


class MemoryLimitError(LoftlockError):
    """A node near its memory cap refused a new lock. The request left no state."""

    def __init__(self, retry_after: float, detail: str = "") -> None:
        """Keep the daemon's hint of the seconds to wait, and the node and limit in `detail`."""
        super().__init__(retry_after, detail)
        self.detail = detail
        self.retry_after = retry_after

    def __str__(self) -> str:
        detail = f" ({self.detail})" if self.detail else ""
        return f"lock memory limit reached{detail}: retry after {self.retry_after:g} s"


class DeadlockError(LoftlockError):
    """The request would close a wait-for cycle. A conversion keeps its mode."""


class SelfDeadlockError(DeadlockError, RuntimeError):
    """A request without a timeout waits for a holder in this process that cannot release."""


class StorageError(LoftlockError, OSError):
    """A file lock's path cannot be resolved, or its caches cannot be made coherent."""


class NotHeldError(LoftlockError):
    """The operation needs a lock that is released or was never acquired."""


class SuspendedError(LoftlockError):
    """The node's lease has expired. Its locks may not be used until it is renewed."""


class UnavailableError(LoftlockError):
    """The daemon cannot serve the request now, for example because it is draining."""


class LockLostError(LoftlockError):
    """A lock ended without a call to release."""


class PathChangedError(LockLostError):
    """A file lock's path leads to a file that the lock has not protected throughout."""


class ConnectionClosedError(LoftlockError, ConnectionError):
    """The connection to the daemon could not be opened, or has ended."""
