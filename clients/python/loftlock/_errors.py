"""The exceptions. All can be pickled, so that a process pool can return them."""


class LoftlockError(Exception):
    """Base class of the exceptions of this package."""


class Timeout(LoftlockError, TimeoutError):  # noqa: N818 - filelock's name
    """A request was not answered within its timeout, or may not wait and conflicts."""

    def __init__(self, lock_file: str) -> None:
        """Keep the resource's name in `lock_file`, as filelock does."""
        super().__init__(lock_file)
        self.lock_file = lock_file

    def __str__(self) -> str:
        return f"the request for lock {self.lock_file!r} timed out or would block"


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
