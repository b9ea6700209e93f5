"""What a client replays to a restarted daemon; see "Restarts" in docs/protocol.md.

The replay is derived from the frames of the original requests, so that a call records nothing else.
"""

from __future__ import annotations

import struct
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, Protocol, TypeVar

from . import _wire
from ._batch import Batch, BatchHandle
from ._request import GrantedLock, Request

_ValueT = TypeVar("_ValueT")

_LASTING_FLAGS = (
    _wire.FLAG_NOTIFY
    | _wire.FLAG_VALUE
    | _wire.FLAG_RECLAIMABLE
    | _wire.FLAG_RANGE
    | _wire.FLAG_LABELS
)
_KINDS = range(3)

# Offsets in a request frame, which starts with its length.
_TYPE_OFFSET = 4
_ID_OFFSET = 5
_FLAG_VALUES_CONFIRMED = 0x1000
_HANDLE_OFFSETS = {_wire.REQUEST_CONVERT: 9, _wire.REQUEST_DOWNGRADE: 5, _wire.REQUEST_UNLOCK: 5}

_QUEUED = struct.Struct("<5xBQIII")  # kind, ticket, handles
_REPLAY = struct.Struct("<QBBIQIQIQ")


class ConnectionTables(Protocol):
    """The part of a Connection that has the daemon's handles."""

    batches: set[Batch]
    handles: dict[int, GrantedLock]
    requests: dict[int, Request]
    releases: dict[int, Request]
    downgrades: dict[int, Request]
    listeners: dict[int, Callable[[bytes], None]]
    output: bytearray


class HeldLock(NamedTuple):
    """A lock as it was at the start of the pause."""

    handle: GrantedLock
    mode: int  # A later down-conversion may need it to store a value block.
    is_converting: bool  # whether it has a conversion with a ticket
    is_downgrading: bool  # whether it has an unconfirmed down-conversion

    def encode_replay(self, request_id: int) -> bytearray:
        """Encode the Lock request that takes over the lock."""
        handle = self.handle
        flags, options, target = _wire.split_frame(handle.frame)
        kind = [kind for kind in _KINDS if target[kind] != _wire.NO_MODE][handle.index]
        numbers, sequences = (
            _list_by_kind(kind, handle.number),
            _list_by_kind(kind, handle.sequence),
        )
        block = _encode_block(0, 0, self.is_converting, numbers, sequences)
        target = bytes(_list_by_kind(kind, self.mode, _wire.NO_MODE)) + target[len(_KINDS) :]
        flags = flags & _LASTING_FLAGS | (0 if self.is_downgrading else _FLAG_VALUES_CONFIRMED)
        frame = _join_frame(handle.frame, flags, options + block + target)
        _wire.UINT32.pack_into(frame, _ID_OFFSET, request_id)
        return frame


class Snapshot:
    """The locks and the unanswered requests of a connection at the start of its pause."""

    def __init__(self, connection: ConnectionTables) -> None:
        """The caller holds the mutex."""
        handles = [handle for handle in list(connection.handles.values()) if not handle.is_released]
        handles += [BatchHandle(batch, key) for batch in connection.batches for key in batch.grants]
        conversions = {handle.conversion for handle in handles}
        self.canceled_requests: list[Request] = []
        self._repeated_requests: list[Request] = []
        self._queued_requests: dict[Request, HeldLock | None] = {}  # with a conversion's lock
        for request in list(connection.requests.values()):
            is_conversion = request.frame[_TYPE_OFFSET] == _wire.REQUEST_CONVERT
            if request.is_canceled or (is_conversion and request not in conversions):
                self.canceled_requests.append(request)
            elif request.queued_event:
                self._queued_requests[request] = None
            else:
                self._repeated_requests.append(request)
        self.locks: list[HeldLock] = []
        for handle in handles:
            is_converting = handle.conversion in self._queued_requests
            lock = HeldLock(
                handle, handle.mode, is_converting, handle.number in connection.downgrades
            )
            self.locks.append(lock)
            if handle.conversion and lock.is_converting:
                self._queued_requests[handle.conversion] = lock
        # Otherwise a new session is equivalent to the old one.
        self.needs_replay = bool(self.locks or self._queued_requests or connection.releases)
        self.new_numbers: dict[int, int] = {}  # the next daemon's handles, by the previous one's

    def encode_queued_requests(self) -> Iterator[bytearray]:
        """Yield the replay of each request with a ticket. `new_numbers` must be complete."""
        for request, lock in self._queued_requests.items():
            kind, ticket, *numbers = _QUEUED.unpack_from(request.queued_event)
            sequences = _list_by_kind(kind, lock.handle.sequence if lock else 0)
            block = _encode_block(ticket, kind, False, numbers, sequences)
            frame = self._translate_frames(request.frame)
            flags, options, remainder = _wire.split_frame(frame)
            yield _join_frame(frame, flags, options + block + remainder)

    def update_connection(self, connection: ConnectionTables) -> None:
        """Queue the requests without a ticket again, and replace every handle, under the mutex."""
        repeated_frames = b"".join(request.frame for request in self._repeated_requests)
        connection.output[:] = self._translate_frames(repeated_frames + connection.output)
        for lock in self.locks:
            lock.handle.number = self.new_numbers[lock.handle.number]
        held = [lock.handle for lock in self.locks if not lock.handle.is_released]
        connection.handles = {
            each.number: each for each in held if not isinstance(each, BatchHandle)
        }
        connection.listeners = self._translate_keys(connection.listeners)
        connection.releases = self._translate_keys(connection.releases)
        connection.downgrades = self._translate_keys(connection.downgrades)
        for request in set(connection.requests.values()).difference(self.canceled_requests):
            request.frame, request.queued_event = self._translate_frames(request.frame), b""

    def _translate_keys(self, table: dict[int, _ValueT]) -> dict[int, _ValueT]:
        return {self.new_numbers[number]: value for number, value in table.items()}

    def _translate_frames(self, frames: bytes) -> bytes:
        result, start = bytearray(frames), 0
        while start < len(frames):
            if offset := _HANDLE_OFFSETS.get(frames[start + _TYPE_OFFSET]):
                (number,) = _wire.UINT32.unpack_from(frames, start + offset)
                _wire.UINT32.pack_into(result, start + offset, self.new_numbers[number])
            start += _TYPE_OFFSET + _wire.UINT32.unpack_from(frames, start)[0]
        return bytes(result)


def _list_by_kind(kind: int, value: int, default: int = 0) -> list[int]:
    return [value if index == kind else default for index in _KINDS]


def _encode_block(
    ticket: int, kind: int, is_converting: bool, numbers: Sequence[int], sequences: Sequence[int]
) -> bytes:
    fields = [field for pair in zip(numbers, sequences) for field in pair]
    return _REPLAY.pack(ticket, kind, is_converting, *fields)


def _join_frame(original: bytes, flags: int, fields: bytes) -> bytearray:
    """Return `original` up to its flags, followed by `flags` with FLAG_REPLAY and by `fields`."""
    encoded_flags = bytes([flags & 0x7F | 0x80, (flags | _wire.FLAG_REPLAY) >> 7])
    body = original[_TYPE_OFFSET : _wire.FLAGS_OFFSET] + encoded_flags + fields
    return bytearray(_wire.encode_frame(body))
