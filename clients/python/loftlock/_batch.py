"""Pipelined try-locks without an object for each. Callers hold the mutex."""

from __future__ import annotations

import itertools
import operator
import re
import struct
from collections.abc import Iterable

from . import _wire
from ._interrupts import run_atomically
from ._request import Request
from ._resource import Mode

# A Granted frame with one lock and no value block, and its ID, handle and sequence number.
_GRANT_RUN = re.compile(rb"(?:\x14\x00\x00\x00\x02.{5}\x01.{12}\x00)+", re.DOTALL)
_GRANT_FRAME = struct.Struct("<5xI2xIQx")
_get_id, _get_handle = operator.itemgetter(0), operator.itemgetter(1)


class Batch(Request):
    """Lock requests for one kind with consecutive IDs. It is done once all are answered."""

    def __init__(self, ids: range, frames: list[bytes]) -> None:
        super().__init__()
        self.ids = ids
        self.frames = frames
        self.unanswered_ids = set(ids)
        # The ID, handle and sequence number of each lock that is not released, by ID.
        self.grants: dict[int, tuple[int, int, int]] = {}
        self.failures: dict[int, bytes] = {}  # the bodies of the events, by ID

    def consume_grants(self, data: bytearray) -> bool:
        """Apply and remove the leading grants of this batch in `data`, or return false."""
        end = len(self.unanswered_ids) * _GRANT_FRAME.size  # Another request's grant may follow.
        is_own = int.from_bytes(data[5:9], "little") in self.unanswered_ids
        if not is_own or self.is_abandoned or not (match := _GRANT_RUN.match(data, 0, end)):
            return False
        grants = list(_GRANT_FRAME.iter_unpack(match[0]))
        ids = list(map(_get_id, grants))
        if not self.unanswered_ids.issuperset(ids):
            ids = list(itertools.takewhile(self.unanswered_ids.__contains__, ids))
        run_atomically(
            (self.grants.update, zip(ids, grants)),
            (self.unanswered_ids.difference_update, ids),
            (data.__delitem__, slice(len(ids) * _GRANT_FRAME.size)),
        )
        return bool(ids)

    def apply_answer(self, request_id: int, body: bytes, output: bytearray) -> None:
        """Apply a Granted or Failed event for one of `unanswered_ids`."""
        if body[0] == _wire.EVENT_FAILED:
            effect: tuple[object, ...] = (self.failures.setdefault, request_id, body)
        else:
            handle, sequence, _, _ = _wire.decode_grants(body)[0]
            effect = (self.grants.setdefault, request_id, (request_id, handle, sequence))
            if self.is_abandoned:
                effect = (output.extend, _wire.encode_unlock(handle, 0, b""))
        run_atomically(effect, (self.unanswered_ids.discard, request_id))

    def fail_unanswered(self) -> None:
        """Treat the requests that a previous daemon has left unanswered as canceled."""
        self.failures.update({i: _wire.encode_cancellation(i) for i in self.unanswered_ids})
        self.unanswered_ids.clear()

    def finish_if_answered(self) -> None:
        """Wake the waiter after the last answer."""
        if not self.unanswered_ids:
            self.finish(b"")

    def append_unlocks(
        self,
        ids: Iterable[int],
        output: bytearray,
        releases: dict[int, Request],
        confirmation: Request | None,
    ) -> None:
        """Queue Unlock for the held ones of `ids`, and enter `confirmation` in `releases`."""
        grants = self.grants
        held_ids = list(filter(grants.__contains__, ids))
        handles = list(map(_get_handle, map(grants.__getitem__, held_ids)))
        frames = _wire.encode_unlocks(handles, _wire.FLAG_ACKNOWLEDGE if confirmation else 0)
        run_atomically(
            (list, map(grants.pop, held_ids)),
            (releases.update, dict.fromkeys(handles if confirmation else (), confirmation)),
            (output.extend, frames),
        )


class BatchHandle:
    """One lock of a Batch as a GrantedLock, for a replay."""

    __slots__ = ("_batch", "_id", "_number", "frame", "mode", "sequence")

    conversion = None
    index = 0
    name = "a member of a set"

    def __init__(self, batch: Batch, request_id: int) -> None:
        self._batch = batch
        self._id, self._number, self.sequence = batch.grants[request_id]
        self.frame = batch.frames[request_id - batch.ids.start]
        self.mode = Mode(min(_wire.split_frame(self.frame)[2][:3]))

    @property
    def is_released(self) -> bool:
        """Whether the lock was released."""
        return self._id not in self._batch.grants

    @property
    def number(self) -> int:
        """The daemon's handle."""
        return self._number

    @number.setter
    def number(self, number: int) -> None:
        self._number = number
        if not self.is_released:
            self._batch.grants[self._id] = (self._id, number, self.sequence)
