"""Frame layouts and constants of the client protocol; see docs/protocol.md."""

from __future__ import annotations

import re
import struct
from collections.abc import Callable
from typing import NamedTuple, Optional

from ._errors import (
    DeadlockError,
    LockLostError,
    LoftlockError,
    MemoryLimitError,
    Timeout,
    UnavailableError,
)
from ._resource import Kind, Mode

VERSIONS = (1, 2, 3, 4, 5)
CLOCK_VERSION = 2  # the first whose Welcome has the daemon's clock
RANGE_VERSION = 2  # the first with byte ranges
REPLAY_VERSION = 3  # the first whose sessions outlast their daemon
TIMEOUT_VERSION = 4  # the first whose Welcome has the daemon's failure_timeout
LABEL_VERSION = 5  # the first with labels
VALUE_SIZE = 64
NO_MODE = 7
MAX_ID = 0xFFFFFFFF
MAX_EVENT_LENGTH = 64 << 20

FLAG_TRY = 0x01
FLAG_NOTIFY = 0x02
FLAG_VALUE = 0x04
FLAG_RECLAIMABLE = 0x08
FLAG_REPORT_QUEUED = 0x10
FLAG_ACKNOWLEDGE = 0x20
FLAG_INVALIDATE = 0x40
FLAG_ALLOW_DELEGATION = 0x80
FLAG_IGNORE_WAITERS = 0x200
FLAG_RANGE = 0x400
FLAG_REPLAY = 0x800
FLAG_LABELS = 0x2000

PATH_REMOTE = 0x01
PATH_QUEUED = 0x04

REQUEST_CONVERT = 3
REQUEST_DOWNGRADE = 4
REQUEST_UNLOCK = 5

EVENT_WELCOME = 1
EVENT_GRANTED = 2
EVENT_FAILED = 3
EVENT_QUEUED = 4
EVENT_DOWNGRADED = 5
EVENT_RELEASED = 6
EVENT_BLOCKING = 7
EVENT_RECLAIM = 8
EVENT_LEASE = 9
EVENT_ADMIN = 10
EVENT_FATAL = 12
EVENT_RESUMING = 14
EVENT_RESUMED = 15

_STATUS_WOULD_BLOCK = 1
_STATUS_MEMORY_LIMIT = 3
_STATUS_CANCELED = 4
_STATUS_ERRORS: dict[int, tuple[type[Exception], str]] = {
    2: (DeadlockError, "would deadlock"),
    5: (ValueError, "is invalid"),
    7: (UnavailableError, "cannot be served now"),
    8: (LockLostError, "names a lock that the previous daemon did not hold"),
}

# The layouts of events start after the type. Those of requests include the length and the type.
UINT32 = struct.Struct("<I")
_WELCOME = struct.Struct("<HIq")
_CLOCK = struct.Struct("<qq")
_TOKEN = struct.Struct("<Q")
LEASE = struct.Struct("<q")
_GRANT = struct.Struct("<IQB")
_VALUE = struct.Struct(f"{VALUE_SIZE}s")
_TICKET = struct.Struct("<5xBQ")
_FAILURE = struct.Struct("<IBI")
_HEADER = struct.Struct("<IBI")
_LOCK = struct.Struct("<IBIIB")
RANGE = struct.Struct("<QQI")
_CONVERT = struct.Struct("<IBIIBB")
_DOWNGRADE = struct.Struct("<IBIBBB")
_UNLOCK = struct.Struct("<IBIBB")
# Whole frames. The first field has the length and the type.
GRANTED_FRAME = struct.Struct("<5sIBBIQB")  # with one lock and no value block
GRANTED_HEADER = UINT32.pack(GRANTED_FRAME.size - 4) + bytes([EVENT_GRANTED])
RELEASED_FRAME = struct.Struct("<5sI")
RELEASED_HEADER = UINT32.pack(RELEASED_FRAME.size - 4) + bytes([EVENT_RELEASED])
RELEASED_RUN = re.compile(b"(?:%s.{4})+" % re.escape(RELEASED_HEADER), re.DOTALL)

LOCK_BODY_OFFSET = _HEADER.size  # of what follows the ID
FLAGS_OFFSET = 13  # in Lock and Convert

GrantFields = tuple[int, int, Optional[bytes], int]  # handle, sequence number, value block, path

HELLO = struct.pack("<IBHH", 5, 1, VERSIONS[0], VERSIONS[-1])
END_REPLAY = struct.pack("<IB", 1, 9)
CLOSE_CONFIRMATION = bytes([EVENT_FATAL]) + b"the session is closed"  # an event's body


class ProtocolError(LoftlockError):
    """An event that ends the connection."""


class Welcome(NamedTuple):
    """The fields of a Welcome event."""

    version: int
    node: int
    lease_deadline: int
    clock: tuple[int, ...]  # empty before CLOCK_VERSION
    token: int  # zero if the session ends with its daemon
    failure_timeout: int  # in nanoseconds; zero before TIMEOUT_VERSION


def encode_target(modes: dict[Kind, Mode], lockspace: bytes, name: bytes) -> bytes:
    """Encode the modes, the lockspace and the name of a Lock request."""
    header = [NO_MODE, NO_MODE, NO_MODE, len(lockspace)]
    for kind, mode in modes.items():
        header[kind] = mode
    return bytes(header) + lockspace + name


def encode_range(byte_range: range, range_owner: int) -> bytes:
    """Encode the range of a Lock request."""
    return RANGE.pack(byte_range.start, byte_range.stop - 1, range_owner)


def encode_lock(request_id: int, owner: int, flags: int, target: bytes) -> bytes:
    """Encode Lock. `target` is from encode_target, after an encoded range if `flags` says so."""
    if flags >= 0x80:  # LEB128 then has a second byte.
        flags, target = flags & 0x7F | 0x80, bytes([flags >> 7]) + target
    return _LOCK.pack(10 + len(target), 2, request_id, owner, flags) + target


def encode_locks(ids: range, bodies: list[bytes]) -> list[bytes]:
    """Encode a Lock for each of `bodies`, which start at LOCK_BODY_OFFSET."""
    pack = _HEADER.pack
    return [pack(5 + len(body), 2, request_id) + body for request_id, body in zip(ids, bodies)]


def split_frame(frame: bytes) -> tuple[int, bytes, bytes]:
    """Return the flags of a Lock or Convert, its encoded range and labels, and the later fields."""
    flags, start = frame[FLAGS_OFFSET], FLAGS_OFFSET + 1
    if flags >= 0x80:
        flags, start = flags & 0x7F | frame[start] << 7, start + 1
    end = start + (RANGE.size if flags & FLAG_RANGE else 0)
    end += 1 + frame[end] if flags & FLAG_LABELS else 0
    return flags, frame[start:end], frame[end:]


def encode_convert(request_id: int, handle: int, flags: int, mode: int) -> bytes:
    """Encode Convert."""
    return _CONVERT.pack(11, REQUEST_CONVERT, request_id, handle, flags, mode)


def encode_downgrade(handle: int, flags: int, mode: int, value: bytes) -> bytes:
    """Encode Downgrade. An empty `value` leaves the value block as it is."""
    header = _DOWNGRADE.pack(8 + len(value), REQUEST_DOWNGRADE, handle, flags, mode, bool(value))
    return header + value


def encode_unlock(handle: int, flags: int, value: bytes) -> bytes:
    """Encode Unlock. An empty `value` leaves the value block as it is."""
    return _UNLOCK.pack(7 + len(value), REQUEST_UNLOCK, handle, flags, bool(value)) + value


def encode_unlocks(handles: list[int], flags: int) -> bytes:
    """Encode an Unlock without a value for each of `handles`."""
    pack = _UNLOCK.pack
    return b"".join([pack(7, REQUEST_UNLOCK, handle, flags, 0) for handle in handles])


def encode_cancel(request_id: int) -> bytes:
    """Encode Cancel."""
    return _HEADER.pack(5, 6, request_id)


def encode_admin(request_id: int, payload: bytes) -> bytes:
    """Encode Admin."""
    return _HEADER.pack(5 + len(payload), 7, request_id) + payload


def encode_resume(token: int) -> bytes:
    """Encode Resume."""
    return struct.pack("<IBQ", 9, 8, token)


def encode_frame(body: bytes) -> bytes:
    """Prefix `body` with its length."""
    return UINT32.pack(len(body)) + body


def consume_events(
    data: bytearray,
    apply_event: Callable[[bytes], None],
    consume_run: Callable[[bytearray], bool] | None = None,
) -> None:
    """Pass the body of each complete frame in `data` to `apply_event`, and then remove it.

    `consume_run` is tried first, and returns true if it has applied and removed leading frames.
    """
    while len(data) >= 4:
        if consume_run and consume_run(data):
            continue
        end = 4 + UINT32.unpack_from(data)[0]
        if not 4 < end <= 4 + MAX_EVENT_LENGTH:
            raise ProtocolError(f"frame length {end - 4} is out of range")
        if len(data) < end:
            return
        body = bytes(data[4:end])
        try:
            apply_event(body)
        except (struct.error, IndexError) as error:
            raise ProtocolError(f"event {body[:32].hex()} is malformed") from error
        del data[:end]


def decode_welcome(body: bytes) -> Welcome:
    """Decode a Welcome event, or raise ProtocolError if its version is not in VERSIONS."""
    version, node, lease_deadline = _WELCOME.unpack_from(body, 1)
    if version not in VERSIONS:
        raise ProtocolError(f"protocol version is {version}: expected one of {VERSIONS}")
    offset = 1 + _WELCOME.size
    clock = _CLOCK.unpack_from(body, offset) if version >= CLOCK_VERSION else ()
    token = _TOKEN.unpack_from(body, offset + _CLOCK.size)[0] if version >= REPLAY_VERSION else 0
    offset += _CLOCK.size + _TOKEN.size
    milliseconds = UINT32.unpack_from(body, offset)[0] if version >= TIMEOUT_VERSION else 0
    return Welcome(version, node, lease_deadline, clock, token, milliseconds * 1_000_000)


def decode_fatal(body: bytes) -> ProtocolError:
    """Return the exception for a Fatal event."""
    return ProtocolError(f"the daemon reported: {body[1:].decode(errors='replace')}")


def encode_cancellation(request_id: int) -> bytes:
    """Return the body of the Failed event that confirms a Cancel."""
    return bytes([EVENT_FAILED]) + _FAILURE.pack(request_id, _STATUS_CANCELED, 0)


def decode_ticket(body: bytes, kind: Kind) -> int:
    """Return the ticket of a Queued event for `kind`. It is 0 for another kind or no event."""
    queued_kind, ticket = _TICKET.unpack_from(body) if body else (kind, 0)
    return ticket if queued_kind == kind else 0


def decode_grants(body: bytes) -> list[GrantFields]:
    """Return the locks of a Granted event."""
    grants, offset = [], 7
    for _ in range(body[6]):
        handle, sequence, has_value = _GRANT.unpack_from(body, offset)
        offset += _GRANT.size
        value = _VALUE.unpack_from(body, offset)[0] if has_value else None
        offset += has_value * VALUE_SIZE
        grants.append((handle, sequence, value, body[5]))
    return grants


def decode_failure(body: bytes, name: str) -> Exception:
    """Return the exception for a Failed event of a request about the resource `name`."""
    _, status, retry_milliseconds = _FAILURE.unpack_from(body, 1)
    if status in (_STATUS_WOULD_BLOCK, _STATUS_CANCELED):
        return Timeout(name)
    detail = body[1 + _FAILURE.size :].decode(errors="replace")
    if status == _STATUS_MEMORY_LIMIT:
        return MemoryLimitError(retry_milliseconds / 1000, detail)
    error_type, reason = _STATUS_ERRORS.get(status, (LoftlockError, f"failed with status {status}"))
    return error_type(f"the request for {name!r} {reason}" + (f": {detail}" if detail else ""))
