"""An uncontended acquisition and release of one opaque name by a thread, without steps.

They create and end an ordinary Hold, so either side can also be the general one.
"""

from __future__ import annotations

import math
import time

from . import _wire
from ._connection import recover_connections
from ._grant import Grant
from ._handle import LockRequest, discard_handles
from ._hold import Hold
from ._interrupts import mutex
from ._options import LockOptions
from ._path import Resolution, ResourceName

# After this many seconds without an answer, the general path continues with the request.
_ANSWER_TIMEOUT = 0.002


def has_short_path(options: LockOptions) -> bool:
    """Return whether a Lock with `options` can use this module."""
    has_extension = options.has_callback or options.byte_range or options.labels or options.loop
    return options.thread_local and len(options.modes) == 1 and not has_extension


class ShortAcquisition(LockRequest):
    """A request that builds its Hold while the daemon works on it."""

    __slots__ = ("_encoded_name", "_options", "_thread", "hold")

    hold: Hold | None

    def request_hold(
        self, encoded_name: bytes, options: LockOptions, thread: object, is_try: bool
    ) -> Hold | None:
        """Return the granted Hold, or None if the general path has to continue."""
        self._encoded_name, self._options, self._thread = encoded_name, options, thread
        connection, self.hold = self.connection, None
        flags = options.flags | (_wire.FLAG_TRY if is_try else 0)
        flags |= _wire.FLAG_REPORT_QUEUED if connection.holds else 0  # as in Hold._append_request
        target = _wire.encode_target(options.modes, options.encoded_lockspace, encoded_name)
        self.send(options.owner, flags, target)
        connection.wait_for_answer(self, time.monotonic() + _ANSWER_TIMEOUT, self._create_hold)
        if not (self.is_done and self.handles and (hold := self.hold)) or connection.close_reason:
            return None
        with mutex:
            hold.grants[0]._activate(self.handles, hold.resolution)
            connection.holds[hold.grants[0]] = hold
        return hold

    def _create_hold(self) -> None:
        connection, options = self.connection, self._options
        hold = Hold(self.name, options, self._thread, False)
        hold.connection, hold.is_short = connection, True
        hold.resolution = Resolution([ResourceName(options.encoded_lockspace, self._encoded_name)])
        hold.grants.append(Grant(connection, self.name, next(iter(options.modes)), options))
        self.hold = hold

    def abandon(self) -> None:
        """See LockRequest.abandon."""
        super().abandon()
        if hold := getattr(self, "hold", None):
            hold.grants[0]._forget()


def release_hold(hold: Hold, holds: dict[object, Hold]) -> bool:
    """Release the only entry of `hold` and remove it from `holds`, or else return false."""
    connection, grant = hold.connection, hold.grants[0]
    (handle,) = grant._handles

    def forget_hold() -> None:
        grant._forget()
        holds.pop(hold.owner, None)

    try:
        with mutex:
            if connection.close_reason or not (confirmation := handle.append_unlock(True)):
                return False
            hold.entries.clear()
        connection.wait_for_answer(confirmation, math.inf, forget_hold)
    except BaseException:
        discard_handles(connection, [handle])
        forget_hold()
        recover_connections()
        raise
    if not confirmation.answer:
        raise handle.create_loss_error()
    return True
