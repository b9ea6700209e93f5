"""An uncontended acquisition and release of one opaque name by a thread, without steps.

They use the ordinary request, Handle and Hold, so the general path can continue at any point.
Whatever the answer does not affect is done while the daemon works on the request.
"""

from __future__ import annotations

import math
import threading
import time

from . import _wire
from ._base import BaseLock, find_generator_frame
from ._clock import read_boot_time
from ._connection import Connection, recover_connections
from ._grant import Grant
from ._handle import Handle, LockRequest, discard_handles
from ._hold import Hold, get_current_task
from ._interrupts import mutex, run_atomically
from ._path import Resolution, ResourceName
from ._request import Request

# After this many seconds without an answer, the general path continues with the request.
_ANSWER_TIMEOUT = 0.002
_GRANTED_SIZE, _RELEASED_SIZE = _wire.GRANTED_FRAME.size, _wire.RELEASED_FRAME.size
_unpack_grant = _wire.GRANTED_FRAME.unpack


class ShortHold(Hold):
    """A Hold of one Handle, which creates its Grant at the first use.

    Until then it is its own key in `Connection.holds`.
    """

    _grant: Grant | None = None
    handle: Handle
    guards = intentions = ()  # type: ignore[assignment]

    def __init__(self, lock: BaseLock, connection: Connection) -> None:
        self.name, self.options, self.connection = lock._name, lock._options, connection
        self.owner = self.thread = threading.current_thread()
        self.entries, self.generator_frames = [], []
        self._encoded_name = lock._encoded_name

    @property
    def grants(self) -> list[Grant]:  # type: ignore[override]
        """See Hold."""
        with mutex:
            return [self._grant or self._create_grant()]

    def _create_grant(self) -> Grant:
        options, holds = self.options, self.connection.holds
        grant = Grant(self.connection, self.name, next(iter(options.modes)), options)
        name = ResourceName(options.encoded_lockspace, self._encoded_name)
        grant._activate([self.handle], Resolution([name]))
        run_atomically(
            (holds.update, {grant: self} if self in holds else {}),
            (holds.pop, self, None),
            (setattr, self, "_grant", grant),
        )
        return grant

    def release_entry(self, owners: dict[object, Hold]) -> bool:
        """Release the only entry and leave `owners`, or return false for the general path."""
        try:
            return self._release_handle(owners)
        except BaseException:
            self.abandon()
            owners.pop(self.owner, None)
            recover_connections()
            raise

    def _release_handle(self, owners: dict[object, Hold]) -> bool:
        connection, handle, confirm = self.connection, self.handle, self.options.confirm_release
        with mutex:
            if connection.close_reason or handle.is_released:
                return False
            confirmation = handle.append_unlock(confirm, _Confirmation)
            if confirm:
                connection.send_as_leader()
            else:
                connection.flush_output()
            connection.holds.pop(self._grant or self, None)
            owners.pop(self.owner, None)
        if confirm and confirmation:
            connection.read_answer(confirmation, math.inf, True)
            if confirmation.answer:
                return True
        if connection.close_reason:
            raise handle.create_loss_error()
        return True

    def abandon(self, confirmation: Request | None = None) -> None:
        """See Hold.abandon."""
        with mutex:
            discard_handles(self.connection, [self.handle])
            self.connection.holds.pop(self._grant or self, None)


class _Confirmation(Request):
    """The confirmation of the release of a ShortHold."""

    def consume_answer(self, connection: Connection, data: bytearray) -> bool:
        """See Request.consume_answer."""
        if len(data) != _RELEASED_SIZE:
            return False
        header, number = _wire.RELEASED_FRAME.unpack(data)
        if header != _wire.RELEASED_HEADER or connection.releases.get(number) is not self:
            return False
        self.answer, self.is_done = header[4:], True
        del connection.releases[number]
        data.clear()
        return True


class ShortRequest(LockRequest):
    """The request of a ShortHold."""

    _hold: ShortHold | None = None
    _blank_handle: Handle  # for `consume_answer` to fill in

    def acquire_hold(self, lock: BaseLock, is_try: bool, is_block: bool) -> bool:
        """Register a hold in `lock`, or return false if the general path has to continue."""
        connection, options = self.connection, lock._options
        # Hold._check_self_deadlock needs the ticket.
        flags = options.flags | _wire.FLAG_REPORT_QUEUED if connection.holds else options.flags
        target = options.target_prefix + lock._encoded_name
        with mutex:
            self.send(options.owner, flags | _wire.FLAG_TRY if is_try else flags, target)
            connection.send_as_leader()
        hold, task = ShortHold(lock, connection), get_current_task()
        self._blank_handle = Handle(self, 0, (0, 0, None, 0))
        lock._record_outcome(hold.thread, True)  # A failure replaces it.
        generator_frame = find_generator_frame() if is_block else None
        connection.read_answer(self, time.monotonic() + _ANSWER_TIMEOUT, True)
        if not (self.is_done and self.handles) or connection.close_reason:
            return False
        hold.handle = self.handles[0]
        self._hold = hold
        connection.holds[hold] = hold
        lock._register_hold(hold, task)
        if generator_frame:
            lock._record_block(generator_frame)
        return True

    def consume_answer(self, connection: Connection, data: bytearray) -> bool:
        """See Request.consume_answer."""
        if len(data) != _GRANTED_SIZE or self.handles or self.is_abandoned:
            return False
        header, request_id, path, count, number, sequence, has_value = _unpack_grant(data)
        if header != _wire.GRANTED_HEADER or request_id != self.id or count != 1 or has_value:
            return False
        if self.is_done or connection.deferred or read_boot_time() >= connection.lease_deadline:
            return False
        handle = self._blank_handle
        handle.number, handle.sequence, handle.path = number, sequence, path
        self.handles = [handle]
        connection.handles[number] = handle
        self.is_done = True
        del connection.requests[request_id]
        data.clear()
        return True

    def abandon(self) -> None:
        """See LockRequest.abandon."""
        super().abandon()
        if self._hold:
            self._hold.abandon()
