"""The validated arguments of a lock."""

from __future__ import annotations

import dataclasses
import functools
import inspect
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any, TypedDict

from . import _wire
from ._client import Client
from ._connection import Connection
from ._grant import Grant
from ._interrupts import reraise_interrupt
from ._resource import Kind, Mode, check_byte_range, encode_labels, encode_lockspace
from ._steps import Call

if TYPE_CHECKING:
    import asyncio
    from concurrent.futures import Executor


class LockArguments(TypedDict, total=False):
    """The keyword arguments of every lock class; see LockOptions."""

    kind: Kind | str | None
    lockspace: str | bytes
    blocking: bool
    confirm_release: bool
    allow_delegation: bool
    byte_range: range | None
    labels: Mapping[str, object] | None
    tree: bool
    enforce: bool
    owner: int
    read_value: bool
    on_blocking: Callable[[Grant, Mode], object] | None
    on_reclaim: Callable[[Grant], object] | None
    on_lost: Callable[[Grant], object] | None
    client: Client | None
    is_singleton: bool
    poll_interval: float
    loop: asyncio.AbstractEventLoop | None
    run_in_executor: bool
    executor: Executor | None


@dataclasses.dataclass
class LockOptions:
    """How a lock is requested.

    Attributes:
        timeout: Default seconds to wait. A negative value has no limit, and 0 does not wait.
        mode: The mode for `kind`, or a mode for each of several kinds, taken in one request.
        thread_local: False makes all threads one holder, so they do not exclude each other.
        kind: Which of the name's three resources to lock. The default is WRITE.
        lockspace: A namespace of up to 64 bytes. The empty one is "default".
        blocking: False makes `acquire` fail by default instead of waiting.
        confirm_release: False makes `release` return without the master's confirmation. That
            saves one of two round trips (journal/python-client.md), but a non-blocking request
            elsewhere may then still fail. Use it where all users of the name wait for it.
        allow_delegation: Lets the node grant NL, CR and PR without asking the master. It is off
            because compatible grants may then share a sequence number (journal/python-client.md).
            Use it for files that many nodes read.
        byte_range: Lock only these bytes, in PR or EX. It conflicts only with other ranges.
        labels: Keys and values that listings and conflict errors show for the holder.
        tree: A file lock also conflicts with those below its directory; see docs/trees.md.
        enforce: A file lock on a Loftlock mount also makes other programs wait.
        owner: A nonzero number names the thread of control for deadlock detection.
        read_value: Return the value block with each grant.
        on_blocking: Called when a grant blocks a waiter, with the waiter's mode.
        on_reclaim: Called under memory pressure, to release the grant if it is idle.
        on_lost: Called when the connection ends while the grant is held.
        client: The connection. The default is `get_default_client()` at each acquisition.
        is_singleton: Return the existing lock object for the name, if there is one.
        poll_interval: Seconds between calls of `cancel_check`. The lock itself is not polled.
        loop: The only event loop that may acquire the lock.
        run_in_executor: False makes a task's file system calls block its event loop.
        executor: Runs a task's file system calls. The default is the event loop's.
    """

    timeout: float
    mode: Mode | str | Mapping[Kind, Mode]
    thread_local: bool
    kind: Kind | str | None = None
    lockspace: str | bytes = b""
    blocking: bool = True
    confirm_release: bool = True
    allow_delegation: bool = False
    byte_range: range | None = None
    labels: Mapping[str, object] | None = None
    tree: bool = False
    enforce: bool = False
    owner: int = 0
    read_value: bool = False
    on_blocking: Callable[[Grant, Mode], object] | None = None
    on_reclaim: Callable[[Grant], object] | None = None
    on_lost: Callable[[Grant], object] | None = None
    client: Client | None = None
    is_singleton: bool = False
    poll_interval: float = 0.05
    loop: asyncio.AbstractEventLoop | None = None
    run_in_executor: bool = True
    executor: Executor | None = None

    def __post_init__(self) -> None:
        if not isinstance(self.owner, int) or not 0 <= self.owner <= _wire.MAX_ID:
            message = f"owner is {self.owner!r}: expected an integer from 0 to {_wire.MAX_ID}"
            raise ValueError(message)
        self.encoded_lockspace = encode_lockspace(self.lockspace)
        self.modes = self._parse_modes()
        if self.byte_range is not None:
            for mode in self.modes.values():
                check_byte_range(self.byte_range, mode)
        self.encoded_labels = encode_labels(self.labels) if self.labels else b""
        self.flags = (
            (_wire.FLAG_VALUE if self.read_value else 0)
            | (_wire.FLAG_NOTIFY if self.on_blocking else 0)
            | (_wire.FLAG_RECLAIMABLE if self.on_reclaim else 0)
            | (_wire.FLAG_ALLOW_DELEGATION if self.allow_delegation else 0)
            | (_wire.FLAG_LABELS if self.labels else 0)
        )
        self.has_callback = bool(self.on_blocking or self.on_reclaim or self.on_lost)
        # These serve _shortpath.py.
        self.mode_values = tuple(self.modes.values())
        self.target_prefix = _wire.encode_target(self.modes, self.encoded_lockspace, b"")
        has_extension = self.has_callback or self.byte_range or self.labels or self.loop
        self.has_short_path = self.thread_local and len(self.modes) == 1 and not has_extension
        if self.has_callback:
            for label in ("on_blocking", "on_reclaim", "on_lost"):
                check_callback(label, getattr(self, label))

    def _parse_modes(self) -> dict[Kind, Mode]:
        mode, kind = self.mode, self.kind
        if isinstance(mode, Mode) or not isinstance(mode, Mapping):
            return {Kind.WRITE if kind is None else Kind.parse(kind): Mode.parse(mode)}
        if not mode:
            raise ValueError("mode is an empty mapping: expected at least one kind")
        if kind is not None:
            raise ValueError(f"kind is {kind!r}, but mode is a mapping that names the kinds")
        return dict(sorted((Kind.parse(key), Mode.parse(value)) for key, value in mode.items()))

    def check_support(self, connection: Connection) -> None:
        """Raise UnavailableError if the daemon does not know an option."""
        if self.labels:
            connection.check_version("labels", _wire.LABEL_VERSION)

    def overlaps(self, other: LockOptions) -> bool:
        """Return whether both lock the whole resource, or ranges with a common byte."""
        first, second = self.byte_range, other.byte_range
        if first is None or second is None:
            return first is second
        return first.start < second.stop and second.start < first.stop

    def create_call(self, function: Callable[[], object], is_shielded: bool = False) -> Call:
        """Return the step that calls the blocking `function`."""
        return Call(function, self.executor, not self.run_in_executor, is_shielded)


_get_shared_options = functools.lru_cache(maxsize=64, typed=True)(LockOptions)
# The cache must not keep these alive, or cannot compare them exactly.
_UNSHARED_ARGUMENTS = frozenset(
    ["byte_range", "executor", "labels", "loop", "on_blocking", "on_lost", "on_reclaim"]
)


def get_options(
    timeout: float, mode: Any, thread_local: bool, arguments: Mapping[str, Any]
) -> LockOptions:
    """Return options that other locks with equal arguments may share, and so nobody may change."""
    if _UNSHARED_ARGUMENTS.isdisjoint(arguments):
        try:
            return _get_shared_options(timeout, mode, thread_local, **arguments)
        except TypeError as error:  # An argument is unhashable, or invalid.
            reraise_interrupt(error)
    return LockOptions(timeout, mode, thread_local, **arguments)


def check_callback(label: str, callback: object) -> None:
    """Raise TypeError if calling `callback` would not run it."""
    is_deferred = inspect.iscoroutinefunction(callback) or inspect.isgeneratorfunction(callback)
    if callback is not None and (is_deferred or not callable(callback)):
        raise TypeError(f"{label} is {callback!r}: expected a synchronous function")
