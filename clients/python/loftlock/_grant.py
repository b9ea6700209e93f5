"""A granted lock: its validity, value block, conversion and release."""

from __future__ import annotations

import dataclasses
from collections.abc import Callable, Collection

from . import _wire
from ._connection import TRY_TIMEOUT, Connection, Request, compute_deadline
from ._errors import LockLostError, NotHeldError, SuspendedError, Timeout
from ._resource import Kind, Mode


@dataclasses.dataclass(frozen=True)
class Callbacks:
    """The notification callbacks of a lock."""

    on_blocking: Callable[[Grant, Mode], object] | None
    on_reclaim: Callable[[Grant], object] | None
    on_lost: Callable[[Grant], object] | None


class Grant:
    """A granted lock on one resource. Any thread may use it. `Lock.grant` returns one."""

    __slots__ = (
        "_callbacks",
        "_connection",
        "_conversion",
        "_handle",
        "_is_released",
        "_is_value_modified",
        "_kind",
        "_mode",
        "_name",
        "_path",
        "_sequence",
        "_value",
    )

    def __init__(self, request: LockRequest, kind: Kind, fields: _wire.GrantFields) -> None:
        """Create the grant of `kind` for `request`. Only this package calls it."""
        self._connection = request.connection
        self._name = request.name
        self._callbacks = request.callbacks
        self._kind = kind
        self._mode = request.modes[kind]
        self._handle, self._sequence, self._value, self._path = fields
        self._is_released = False
        self._is_value_modified = False
        self._conversion: _Conversion | None = None

    def __repr__(self) -> str:
        return f"<Grant {self._name!r} {self._kind.name} {self._mode.name} #{self._sequence}>"

    @property
    def name(self) -> str:
        """The name of the resource."""
        return self._name

    @property
    def kind(self) -> Kind:
        """The kind of the resource."""
        return self._kind

    @property
    def mode(self) -> Mode:
        """The held mode, or after the release the last held one."""
        return self._mode

    @property
    def sequence(self) -> int:
        """The fencing token, higher than that of every earlier grant on the resource."""
        return self._sequence

    @property
    def is_remote(self) -> bool:
        """Whether another node was the master at the last grant. It is a diagnostic."""
        return bool(self._path & _wire.PATH_REMOTE)

    @property
    def is_released(self) -> bool:
        """Whether the lock was released. In a forked child, every inherited lock counts as such."""
        return self._is_released or self._connection.is_inherited

    @property
    def is_lost(self) -> bool:
        """Whether the connection ended while the lock was held. That is final."""
        return bool(self._connection.close_reason) and not self.is_released

    @property
    def is_valid(self) -> bool:
        """Whether the lock protects its resource now. It can become true after a suspension."""
        return self._connection.refresh_lease() and not self._is_released

    def check_valid(self) -> None:
        """Raise NotHeldError, LockLostError or SuspendedError unless `is_valid`."""
        if not self.is_valid:
            self._check_held()
            raise SuspendedError(f"lock {self._name!r} is suspended: the node's lease has expired")

    def _check_held(self) -> None:
        if self.is_released:
            raise NotHeldError(f"lock {self._name!r} is released")
        if self._connection.close_reason:
            raise self._create_loss_error()

    def _create_loss_error(self) -> LockLostError:
        return LockLostError(f"lock {self._name!r} is lost: {self._connection.close_reason}")

    @property
    def value(self) -> bytes | None:
        """The 64-byte value block, or None if it is invalid or `read_value` was not set.

        A PW or EX holder may assign up to 64 bytes, which are padded with zeros, or None to
        invalidate the block. The next release or down-conversion stores the change.
        """
        return self._value

    @value.setter
    def value(self, value: bytes | None) -> None:
        if value is not None:
            value = bytes(memoryview(value)).ljust(_wire.VALUE_SIZE, b"\0")
            if len(value) > _wire.VALUE_SIZE:
                raise ValueError(f"value has {len(value)} bytes: expected at most 64")
        with self._connection.mutex:
            self._check_held()
            if self._mode < Mode.PW:
                raise ValueError(f"setting value needs mode PW or EX, not {self._mode.name}")
            self._value = value
            self._is_value_modified = True

    def convert(
        self, mode: Mode | str, timeout: float | None = None, *, blocking: bool = True
    ) -> None:
        """Change the mode, and wait at most `timeout` seconds for that.

        A down-conversion takes effect at once, even if its confirmation raises Timeout, and keeps
        the sequence number. Any other conversion gets a new one, or raises and keeps the mode.
        Only a conversion between PR and CW whose cancellation is not confirmed leaves neither
        mode certain: it releases the lock and raises LockLostError.
        """
        mode = Mode.parse(mode)
        connection = self._connection
        connection.check_not_nested()
        is_try = not blocking or timeout == 0
        deadline = compute_deadline(TRY_TIMEOUT if is_try else timeout)
        last = self._conversion
        if last and last.is_abandoned and not connection.wait_for_answer(last, deadline):
            raise Timeout(self._name)
        conversion = _Conversion(self, mode)
        try:
            with connection.mutex:
                request = self._append_conversion(conversion, _wire.FLAG_TRY if is_try else 0)
            if not connection.wait_or_cancel(request, deadline) and conversion.abandon():
                raise LockLostError(f"lock {self._name!r} was released to cancel its conversion")
        except BaseException:
            conversion.abandon()
            raise
        if not request.is_done or conversion.is_abandoned:
            raise Timeout(self._name)
        if request is conversion or not request.answer:
            self._check_held()
        if request.answer[0] == _wire.EVENT_FAILED:
            raise _wire.decode_failure(request.answer, self._name)

    def _append_conversion(self, conversion: _Conversion, flags: int) -> Request:
        """Queue Convert or Downgrade, and return the request that its answer finishes."""
        connection, mode = self._connection, conversion.mode
        self._check_held()
        if self._conversion and not (self._conversion.is_done or self._conversion.is_applied):
            raise RuntimeError(f"lock {self._name!r} has an unanswered conversion")
        if not self._mode.covers(mode):
            conversion.id = connection.allocate_id()
            frame = _wire.encode_convert(conversion.id, self._handle, flags, mode)
            self._conversion = connection.requests[conversion.id] = conversion  # Atomic.
            connection.output.append(frame)
            return conversion
        request = connection.downgrades.get(self._handle) or Request()
        flags, value = self._get_value_change()
        frame = _wire.encode_downgrade(self._handle, flags | _wire.FLAG_ACKNOWLEDGE, mode, value)
        self._mode = request.weakest_mode = mode  # Atomic.
        self._is_value_modified = False
        connection.downgrades[self._handle] = request
        connection.output.append(frame)
        return request

    def _get_value_change(self) -> tuple[int, bytes]:
        """Return the flags and the value for Unlock or Downgrade."""
        if not self._is_value_modified:
            return 0, b""
        return (0, self._value) if self._value else (_wire.FLAG_INVALIDATE, b"")

    def release(self, *, confirm: bool = True) -> None:
        """Release the lock, unless it is released already. Raise LockLostError if it was lost.

        With `confirm`, return once a non-blocking request on any node would see the release.
        """
        release_grants((self,), wait=confirm)

    def _append_unlock(self, *, wait: bool) -> Request | None:
        """Queue Unlock once, and return the request for its confirmation if there is one."""
        if self._is_released:
            return None
        connection, handle = self._connection, self._handle
        flags, value = self._get_value_change()
        connection.listeners.pop(handle, None)
        # The confirmation of the release replaces that of a pending down-conversion.
        if handle in connection.downgrades:
            connection.releases[handle] = connection.downgrades[handle]  # Atomic.
            del connection.downgrades[handle]
        request = connection.releases.get(handle) or (Request() if wait else None)
        if request is not None:
            connection.releases[handle] = request
            flags |= _wire.FLAG_ACKNOWLEDGE
        frame = _wire.encode_unlock(handle, flags, value)
        self._is_released = True  # Atomic.
        connection.output.append(frame)
        return request

    def _run_callback(self, body: bytes) -> None:
        callbacks = self._callbacks
        if self._is_released or callbacks is None:
            return
        if not body:
            if callbacks.on_lost:
                callbacks.on_lost(self)
        elif body[0] == _wire.EVENT_RECLAIM:
            if callbacks.on_reclaim:
                callbacks.on_reclaim(self)
        elif callbacks.on_blocking:
            callbacks.on_blocking(self, Mode(body[5]))


def release_grants(grants: Collection[Grant], *, wait: bool) -> None:
    """Release `grants`, which share one connection; see Grant.release."""
    first = next(iter(grants))
    connection = first._connection
    if connection.is_inherited:
        return
    connection.check_not_nested()
    try:
        with connection.mutex:
            if connection.close_reason:
                _forget_lost_grants(grants)
                return
            requests = [grant._append_unlock(wait=wait) for grant in grants]
            if not (wait and any(requests)):
                connection.flush_output()
                return
        for request in filter(None, requests):
            connection.wait_for_answer(request, compute_deadline(None))
            if not request.answer:
                raise first._create_loss_error()
    except BaseException:
        _discard_grants(connection, grants)
        raise


def _forget_lost_grants(grants: Collection[Grant]) -> None:
    """Mark `grants` as released, and raise LockLostError if one was still held."""
    lost_grants = [grant for grant in grants if not grant._is_released]
    for grant in lost_grants:
        grant._is_released = True
    if lost_grants:
        raise lost_grants[0]._create_loss_error()


def _discard_grants(connection: Connection, grants: Collection[Grant]) -> None:
    """Release `grants` without waiting or raising."""
    with connection.mutex:
        for grant in grants:
            grant._append_unlock(wait=False)
        connection.flush_output()


class LockRequest(Request):
    """A Lock request for the kinds in `modes`, which are in ascending order."""

    __slots__ = ("callbacks", "connection", "grants", "modes", "name")

    def __init__(
        self,
        connection: Connection,
        name: str,
        modes: dict[Kind, Mode],
        callbacks: Callbacks | None,
    ) -> None:
        super().__init__()
        self.connection = connection
        self.name = name
        self.modes = modes
        self.callbacks = callbacks
        self.grants: dict[Kind, Grant] = {}

    def accept_grant(self, body: bytes) -> None:
        """Create the grants, and release them if the caller has stopped waiting."""
        if not self.grants:
            grants = _wire.decode_grants(body)
            self.grants = {
                kind: Grant(self, kind, grants[index]) for index, kind in enumerate(self.modes)
            }
        for grant in self.grants.values():
            if self.is_abandoned:
                grant._append_unlock(wait=False)
            elif self.callbacks and not grant._is_released:
                self.connection.listeners[grant._handle] = grant._run_callback

    def abandon(self) -> None:
        """Withdraw the request, and release its locks now or when they arrive."""
        self.is_abandoned = True
        _discard_grants(self.connection, self.grants.values())
        self.connection.cancel_request(self)


class _Conversion(Request):
    """A Convert request."""

    __slots__ = ("grant", "is_applied", "mode")

    def __init__(self, grant: Grant, mode: Mode) -> None:
        super().__init__()
        self.grant = grant
        self.mode = mode
        self.is_applied = False

    def accept_grant(self, body: bytes) -> None:
        """Apply the new mode, or undo it if the caller has stopped waiting."""
        grant = self.grant
        if self.is_applied or grant._is_released:
            return
        if self.is_abandoned:
            frame = _wire.encode_downgrade(grant._handle, 0, grant._mode, b"")
            self.is_applied = True  # Atomic.
            grant._connection.output.append(frame)
            return
        _, sequence, value, path = _wire.decode_grants(body)[0]
        if not grant._is_value_modified:
            grant._value = value
        grant._mode, grant._sequence, grant._path = self.mode, sequence, path  # Atomic.
        self.is_applied = True

    def abandon(self) -> bool:
        """Withdraw an unanswered conversion, and return whether that released the lock."""
        grant, connection = self.grant, self.grant._connection
        with connection.mutex:
            self.is_abandoned = connection.requests.get(self.id) is self and not self.is_applied
            # A late grant between PR and CW cannot be undone by a down-conversion.
            must_release = self.is_abandoned and not self.mode.covers(grant._mode)
            if must_release:
                grant._append_unlock(wait=False)
            connection.cancel_request(self)
        return must_release
