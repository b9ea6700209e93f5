"""Lock objects in the style of filelock: reentrant, per thread, context managers."""

from __future__ import annotations

import contextlib
import os
import threading
import time
import types
from collections.abc import Callable, Mapping
from typing import Generic, TypeVar

from . import _wire
from ._client import Client, get_default_client
from ._connection import TRY_TIMEOUT, compute_deadline
from ._errors import LockLostError, MemoryLimitError, NotHeldError, Timeout
from ._grant import Callbacks, Grant, LockRequest, release_grants
from ._resource import Kind, Mode, Name, clean_path, encode_lockspace, encode_name

_LockT = TypeVar("_LockT", bound="Lock")


class _ThreadState(threading.local):
    """What one thread holds through one Lock."""

    def __init__(self) -> None:
        self.grants: dict[Kind, Grant] = {}
        self.depth = 0


class Lock(contextlib.ContextDecorator):
    """A lock on an opaque name, usable as a context manager and as a decorator.

    Each thread acquires it separately, so threads exclude each other as processes do. A thread
    that holds it may acquire it again, and must release it as many times.
    """

    def __init__(
        self,
        name: Name,
        timeout: float = -1,
        *,
        mode: Mode | str | Mapping[Kind, Mode] = Mode.EX,
        kind: Kind | str = Kind.WRITE,
        lockspace: str | bytes = "",
        blocking: bool = True,
        confirm_release: bool = True,
        owner: int = 0,
        read_value: bool = False,
        on_blocking: Callable[[Grant, Mode], object] | None = None,
        on_reclaim: Callable[[Grant], object] | None = None,
        on_lost: Callable[[Grant], object] | None = None,
        client: Client | None = None,
    ) -> None:
        """Describe a lock without acquiring it.

        Args:
            name: 1 to 4,096 bytes. Text is encoded like a file name.
            timeout: Default seconds to wait. A negative value has no limit, and 0 does not wait.
            mode: The mode for `kind`, or a mode for each of several kinds, taken in one request.
            kind: Which of the name's three resources to lock.
            lockspace: A namespace of up to 64 bytes. The empty one is "default".
            blocking: False makes `acquire` fail by default instead of waiting.
            confirm_release: False makes `release` return without the master's confirmation. That
                saves one of two round trips (journal/python-client.md), but a non-blocking request
                elsewhere may then still fail. Use it where all users of the name wait for it.
            owner: A nonzero number names the thread of control for deadlock detection.
            read_value: Return the value block with each grant.
            on_blocking: Called when a grant blocks a waiter, with the waiter's mode.
            on_reclaim: Called under memory pressure, to release the grant if it is idle.
            on_lost: Called when the connection ends while the grant is held.
            client: The connection. The default is `get_default_client()` at each acquisition.
        """
        encoded_name = encode_name(self._normalize_name(os.fsencode(name)))
        encoded_lockspace = encode_lockspace(lockspace)
        modes = (
            mode.items() if isinstance(mode, Mapping) else [(Kind.parse(kind), Mode.parse(mode))]
        )
        if not modes:
            raise ValueError("mode is an empty mapping: expected at least one kind")
        if not isinstance(owner, int) or not 0 <= owner <= _wire.MAX_ID:
            raise ValueError(f"owner is {owner!r}: expected an integer from 0 to {_wire.MAX_ID}")
        self.timeout = timeout
        self.blocking = blocking
        self._confirm_release = confirm_release
        self._name = os.fsdecode(encoded_name)
        self._modes = dict(sorted((Kind.parse(key), Mode.parse(value)) for key, value in modes))
        header = [*(self._modes.get(key, _wire.NO_MODE) for key in Kind), len(encoded_lockspace)]
        self._target = bytes(header) + encoded_lockspace + encoded_name
        self._owner = owner
        self._flags = (
            (_wire.FLAG_VALUE if read_value else 0)
            | (_wire.FLAG_NOTIFY if on_blocking else 0)
            | (_wire.FLAG_RECLAIMABLE if on_reclaim else 0)
        )
        has_callback = on_blocking or on_reclaim or on_lost
        self._callbacks = Callbacks(on_blocking, on_reclaim, on_lost) if has_callback else None
        self._client = client
        self._state = _ThreadState()

    @staticmethod
    def _normalize_name(name: bytes) -> bytes:
        return name

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self._name!r})"

    @property
    def name(self) -> str:
        """The name of the resource."""
        return self._name

    @property
    def is_locked(self) -> bool:
        """Whether this thread holds the lock, and it is not lost. See also `Grant.is_valid`."""
        grants = self._state.grants.values()
        return bool(grants) and not any(grant.is_released or grant.is_lost for grant in grants)

    @property
    def lock_counter(self) -> int:
        """The number of this thread's acquisitions that are not released."""
        return self._state.depth if self._has_grant() else 0

    @property
    def grants(self) -> Mapping[Kind, Grant]:
        """This thread's grants by kind."""
        if not self._state.grants:
            raise NotHeldError(f"this thread has not acquired lock {self._name!r}")
        return types.MappingProxyType(self._state.grants)

    @property
    def grant(self) -> Grant:
        """This thread's grant; of several, the first in the order META, WRITE, OPEN."""
        return next(iter(self.grants.values()))

    @property
    def sequence(self) -> int:
        """The fencing token of `grant`."""
        return self.grant.sequence

    def _has_grant(self) -> bool:
        return not all(grant.is_released for grant in self._state.grants.values())

    def acquire(
        self: _LockT, timeout: float | None = None, *, blocking: bool | None = None
    ) -> contextlib.AbstractContextManager[_LockT, None]:
        """Acquire the lock, and return a context manager that releases it.

        `timeout` and `blocking` default to the constructor's. After an exception, including
        KeyboardInterrupt, the request leaves neither a lock nor a queue entry. A refusal for lack
        of memory is retried, and raised as MemoryLimitError only if no time is left for that.

        Raises:
            Timeout: The lock was not granted in time.
            DeadlockError: The request of an `owner` would close a wait-for cycle.
            LockLostError: This thread held the lock already and has lost it.
            ConnectionClosedError: The daemon cannot be reached.
        """
        acquisition = _Acquisition(self)
        self._acquire(timeout, blocking)
        return acquisition

    def _acquire(self, timeout: float | None, blocking: bool | None) -> None:
        state = self._state
        if state.grants and self._has_grant():
            for grant in state.grants.values():
                grant._check_held()
            state.depth += 1
            return
        timeout = self.timeout if timeout is None else timeout
        is_try = timeout == 0 or not (self.blocking if blocking is None else blocking)
        deadline = compute_deadline(TRY_TIMEOUT if is_try else timeout)
        while True:
            try:
                self._request_grants(self._flags | (_wire.FLAG_TRY if is_try else 0), deadline)
                return
            except MemoryLimitError as error:
                if is_try or time.monotonic() + error.retry_after >= deadline:
                    raise
                time.sleep(error.retry_after)

    def _request_grants(self, flags: int, deadline: float) -> None:
        connection = (self._client or get_default_client())._get_connection()
        connection.check_not_nested()
        request = LockRequest(connection, self._name, self._modes, self._callbacks)
        try:
            with connection.mutex:
                connection.check_open()
                request.id = connection.allocate_id()
                frame = _wire.encode_lock(request.id, self._owner, flags, self._target)
                connection.requests[request.id] = request  # Atomic.
                connection.output.append(frame)
            if not connection.wait_or_cancel(request, deadline):
                raise Timeout(self._name)
            connection.check_open()
            if not request.grants:
                raise _wire.decode_failure(request.answer, self._name)
            self._state.grants, self._state.depth = request.grants, 1
        except BaseException:
            request.abandon()
            raise

    def release(self, force: bool = False) -> None:
        """Undo one `acquire` of this thread, or with `force` all. Do nothing if there is none.

        With `confirm_release`, return once a non-blocking request on any node would see that.
        Raise LockLostError if the lock was lost while it was held.
        """
        state = self._state
        if state.depth > 1 and not force:
            state.depth -= 1
        elif state.grants:
            release_grants(state.grants.values(), wait=self._confirm_release)
            state.grants, state.depth = {}, 0

    def __enter__(self: _LockT) -> _LockT:
        self._acquire(None, None)
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        try:
            self.release()
        except LockLostError:
            if error_type is None:  # Otherwise the loss would hide the block's own exception.
                raise


class FileLock(Lock):
    """A Lock on a path, which is cleaned lexically as by the Go client and `loftlock run`.

    The path is not resolved and no file is created, so all nodes must spell it alike.
    """

    @staticmethod
    def _normalize_name(name: bytes) -> bytes:
        return clean_path(name)

    @property
    def lock_file(self) -> str:
        """The cleaned path."""
        return self.name


class _Acquisition(Generic[_LockT]):
    """The result of Lock.acquire: a context manager that releases, and does not acquire again."""

    def __init__(self, lock: _LockT) -> None:
        self._lock = lock

    def __enter__(self) -> _LockT:
        return self._lock

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self._lock.__exit__(error_type)
