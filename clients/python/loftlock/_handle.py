"""The lock on one resource, as the protocol has it. Callers hold the mutex, except of steps."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable, Sequence

from . import _wire
from ._connection import CANCEL_TIMEOUT, Connection
from ._errors import LockLostError, NotHeldError, Timeout
from ._interrupts import mutex, run_atomically
from ._request import Request
from ._resource import Mode
from ._steps import Steps, Wait


class Handle:
    """A granted lock on one kind of one name."""

    __slots__ = (
        "connection",
        "conversion",
        "frame",
        "index",
        "is_released",
        "is_value_modified",
        "mode",
        "name",
        "number",
        "path",
        "sequence",
        "value",
    )

    def __init__(self, request: LockRequest, index: int, fields: _wire.GrantFields) -> None:
        self.connection = request.connection
        self.name = request.name
        self.frame = request.frame
        self.index = index  # among the kinds that `frame` requests
        self.mode = request.modes[index]
        self.number, self.sequence, self.value, self.path = fields
        self.is_released = False
        self.is_value_modified = False
        self.conversion: _Conversion | None = None

    def check_held(self) -> None:
        """Raise NotHeldError or LockLostError if the lock has ended."""
        if self.is_released or self.connection.is_inherited:
            raise NotHeldError(f"lock {self.name!r} is released")
        if self.connection.close_reason:
            raise self.create_loss_error()

    def create_loss_error(self) -> LockLostError:
        """Return the error for the end of the connection."""
        return LockLostError(f"lock {self.name!r} is lost: {self.connection.close_reason}")

    def wait_for_abandoned_conversion(self, deadline: float) -> Steps[None]:
        """Wait until the daemon accepts another conversion."""
        last = self.conversion
        if last and last.is_abandoned and not (yield Wait(self.connection, last, deadline)):
            raise Timeout(self.name)

    def convert(
        self,
        mode: Mode,
        flags: int,
        deadline: float,
        watch: Callable[[Request], Steps[None]] | None = None,
    ) -> Steps[None]:
        """Change the mode; see Grant.convert. Between PR and CW the result is PW.

        `watch` runs while the request waits, and withdraws it by an exception.
        """
        connection = self.connection
        yield from self.wait_for_abandoned_conversion(deadline)
        conversion = _Conversion(self, mode)
        try:
            with mutex:
                request = self._append_conversion(conversion, flags)
            if watch:
                yield from watch(request)
            if not (yield from wait_or_cancel(connection, request, deadline)):
                conversion.abandon()
        except BaseException:
            conversion.abandon()
            raise
        if not request.is_done or conversion.is_abandoned:
            raise Timeout(self.name)
        if request is conversion or not request.answer:
            self.check_held()
        if request.answer[0] == _wire.EVENT_FAILED:
            raise _wire.decode_failure(request.answer, self.name)

    def _append_conversion(self, conversion: _Conversion, flags: int) -> Request:
        """Queue Convert or Downgrade, and return the request that its answer finishes."""
        connection, mode = self.connection, conversion.mode
        self.check_held()
        if self.mode.covers(mode):
            return self.append_downgrade(mode)
        conversion.id = connection.allocate_id()
        self.conversion = conversion
        flags |= connection.request_flags | _wire.FLAG_ACKNOWLEDGE
        frame = _wire.encode_convert(conversion.id, self.number, flags, mode)
        connection.append_request(conversion, frame)
        return conversion

    def append_downgrade(self, mode: Mode) -> Request:
        """Queue Downgrade, and return the request for its confirmation."""
        downgrades = self.connection.downgrades
        request = downgrades.get(self.number) or Request()
        if (last := self.conversion) and last.is_abandoned and not last.is_done:
            run_atomically(  # The daemon accepts no Downgrade before it has answered.
                (setattr, self, "mode", mode),
                (setattr, request, "weakest_mode", mode),
                (downgrades.setdefault, self.number, request),
                (last.wakers.append, self._repeat_downgrade),
            )
            return request
        flags, value = self._get_value_change()
        frame = _wire.encode_downgrade(self.number, flags | _wire.FLAG_ACKNOWLEDGE, mode, value)
        run_atomically(
            (setattr, self, "mode", mode),
            (setattr, self, "is_value_modified", False),
            (setattr, request, "weakest_mode", mode),
            (downgrades.setdefault, self.number, request),
            (self.connection.output.extend, frame),
        )
        return request

    def _repeat_downgrade(self) -> None:
        if not (self.is_released or self.connection.close_reason):
            self.append_downgrade(self.mode)

    def _get_value_change(self) -> tuple[int, bytes]:
        """Return the flags and the value for Unlock or Downgrade."""
        if not self.is_value_modified:
            return 0, b""
        return (0, self.value) if self.value else (_wire.FLAG_INVALIDATE, b"")

    def append_unlock(self, confirm: bool, request_type: type[Request] = Request) -> Request | None:
        """Queue Unlock once, and return the request for its confirmation if there is one."""
        if self.is_released:
            return None
        connection, number = self.connection, self.number
        flags, value = self._get_value_change() if self.is_value_modified else (0, b"")
        if number in connection.listeners:
            del connection.listeners[number]
        # The confirmation of the release replaces that of a pending down-conversion.
        if number in connection.downgrades:
            connection.releases[number] = connection.downgrades[number]
            del connection.downgrades[number]
        request = connection.releases.get(number) or (request_type() if confirm else None)
        if request is not None:
            connection.releases[number] = request
            flags |= _wire.FLAG_ACKNOWLEDGE
        frame = _wire.encode_unlock(number, flags, value)
        run_atomically((setattr, self, "is_released", True), (connection.output.extend, frame))
        connection.handles.pop(number, None)
        return request


def wait_or_cancel(connection: Connection, request: Request, deadline: float) -> Steps[bool]:
    """Wait for an answer, cancel at `deadline`, and return whether `request` is done."""
    if not (yield Wait(connection, request, deadline)):
        connection.cancel_request(request)
        yield Wait(connection, request, time.monotonic() + CANCEL_TIMEOUT)
    return request.is_done


def discard_handles(connection: Connection, handles: Iterable[Handle]) -> None:
    """Release `handles` without waiting or raising."""
    with mutex:
        for handle in handles:
            handle.append_unlock(False)
        connection.flush_output()


class LockRequest(Request):
    """A Lock request for one name, with `modes` in ascending order of kind."""

    def __init__(
        self,
        connection: Connection,
        name: str,
        modes: Sequence[Mode],
        listeners: Sequence[Callable[[bytes], None]] = (),
    ) -> None:
        """`name` is for messages. `listeners` is empty, or has one element for each mode."""
        self.wakers = []
        self.connection = connection
        self.name = name
        self.modes = modes
        self.listeners = listeners
        self.handles: list[Handle] = []

    def send(self, owner: int, flags: int, target: bytes) -> None:
        """Queue the request; see _wire.encode_lock."""
        connection = self.connection
        flags |= connection.request_flags
        with mutex:
            self.id = connection.allocate_id()
            connection.has_requested_lock = True
            connection.append_request(self, _wire.encode_lock(self.id, owner, flags, target))

    def accept_grant(self, body: bytes) -> None:
        """Create the handles, and release them if the caller has stopped waiting."""
        if not self.handles:
            grants = _wire.decode_grants(body)
            handles = [Handle(self, 0, grants[0])]
            while (index := len(handles)) < len(self.modes):
                handles.append(Handle(self, index, grants[index]))
            self.handles = handles
        for handle in self.handles:
            if self.is_abandoned:
                handle.append_unlock(False)
            elif not handle.is_released:
                self.connection.handles[handle.number] = handle
                if self.listeners:
                    self.connection.listeners[handle.number] = self.listeners[handle.index]

    def has_accepted_grant(self) -> bool:
        """See Request.has_accepted_grant."""
        return bool(self.handles)

    def abandon(self) -> None:
        """Withdraw the request, and release its locks now or when they arrive."""
        with mutex:
            self.is_abandoned = True
            discard_handles(self.connection, self.handles)
            self.connection.cancel_request(self)


class _Conversion(Request):
    """A Convert request."""

    def __init__(self, handle: Handle, mode: Mode) -> None:
        super().__init__()
        self.handle = handle
        self.mode = mode
        self.is_applied = False

    def accept_grant(self, body: bytes) -> None:
        """Apply the new mode, or undo it if the caller has stopped waiting."""
        handle = self.handle
        if self.is_applied or handle.is_released:
            return
        mark_applied = (setattr, self, "is_applied", True)
        if self.is_abandoned:
            frame = _wire.encode_downgrade(handle.number, 0, handle.mode, b"")
            if handle._repeat_downgrade in self.wakers:  # That one has the value block.
                frame = b""
            run_atomically(mark_applied, (handle.connection.output.extend, frame))
            return
        _, sequence, value, handle.path = _wire.decode_grants(body)[0]
        if not handle.is_value_modified:
            handle.value = value
        run_atomically(
            mark_applied,
            (setattr, handle, "mode", self.mode if self.mode.covers(handle.mode) else Mode.PW),
            (setattr, handle, "sequence", sequence),
        )

    def has_accepted_grant(self) -> bool:
        """See Request.has_accepted_grant."""
        return self.is_applied

    def abandon(self) -> None:
        """Withdraw an unanswered conversion."""
        connection = self.handle.connection
        with mutex:
            self.is_abandoned = connection.requests.get(self.id) is self and not self.is_applied
            connection.cancel_request(self)
