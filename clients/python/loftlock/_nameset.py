"""Taking many names in the order that all clients share; see "Sets" in docs/protocol.md."""

from __future__ import annotations

import bisect
import itertools
import math
import time
from collections.abc import Callable, Iterable

from . import _wire
from ._batch import Batch
from ._connection import CANCEL_TIMEOUT, Connection
from ._errors import MemoryLimitError, Timeout
from ._handle import LockRequest
from ._interrupts import mutex, run_atomically
from ._options import LockOptions
from ._request import Request
from ._resource import Kind, Mode
from ._steps import Steps, Wait

# The rank, the name and the lockspace. Keys compare in locking order.
Key = tuple[int, bytes, bytes]

_MIN_ROUND_LENGTH = 4
_MAX_ROUND_LENGTH = 8192
# A set that may not wait repeats a conflicting try-lock for a multiple of the duration of its
# round. The holder may be another such set that is about to fail, and one of them should succeed.
_TRY_GRACE_FACTOR = 4
_MIN_TRY_GRACE = 0.001
_MAX_TRY_GRACE = 0.25
_TRY_ATTEMPT_COUNT = 4

RANK_RELATIVE, RANK_ABSOLUTE, _RANK_PROXY, _RANK_PATH, _RANK_ENTRY, RANK_INODE = range(6)
_PROXY_VOLUMES = (b"//9p/", b"//cifs/", b"//fuse/", b"//fuse.", b"//smb3/", b"//virtiofs/")


def get_rank(name: bytes, may_be_mount_name: bool = False) -> int:
    """Return the rank of `name`. A relative path can look like the name of a Loftlock mount."""
    if name[:2] == b"//":
        if name.startswith(_PROXY_VOLUMES):
            return _RANK_PROXY
        family, default = name[2:].partition(b"/")[2], RANK_ABSOLUTE
    elif name[:1] == b"/":
        return RANK_ABSOLUTE
    else:
        family, default = name if may_be_mount_name else b"", RANK_RELATIVE
    if family.startswith((b"path/", b"source/./")):
        return _RANK_PATH
    if family.startswith(b"entry/"):
        return _RANK_ENTRY
    return RANK_INODE if family.startswith(b"flock/") else default


def join_modes(members: list[tuple[Key, Mode]]) -> dict[Key, Mode]:
    """Return for each key the weakest mode that covers all of its modes."""
    modes = dict(members)
    if len(modes) < len(members):
        for key, mode in members:
            if not modes[key].covers(mode):
                modes[key] = mode if mode.covers(modes[key]) else Mode.PW
    return modes


class NameSet:
    """The locks of one set. After an exception, the caller calls `abandon`."""

    def __init__(self, connection: Connection, name: str, options: LockOptions) -> None:
        self.modes: dict[Key, Mode] = {}  # of the last call of `acquire`
        self.waited_requests: dict[Key, LockRequest] = {}
        self._connection = connection
        self._confirmation = Request()  # of all releases, also of those after a conflict
        self._name = name
        self._options = options
        self._batches: list[tuple[Batch, list[Key]]] = []  # each with its ascending keys

    def list_sequences(self) -> dict[Key, int]:
        """Return the sequence number of each held name."""
        with mutex:
            sequences = {k: h.sequence for k, r in self.waited_requests.items() for h in r.handles}
            for batch, keys in self._batches:
                start = batch.ids.start
                sequences.update(
                    {keys[i - start]: number for i, _, number in batch.grants.values()}
                )
        return sequences

    def get_sequence(self) -> int:
        """Return the highest sequence number."""
        with mutex:
            numbers = [h.sequence for r in self.waited_requests.values() for h in r.handles]
            numbers += [grant[2] for batch, _ in self._batches for grant in batch.grants.values()]
        return max(numbers, default=0)

    def get_any_handle(self) -> int | None:
        """Return the handle of the same lock in each call. The caller holds `mutex`."""
        numbers = itertools.chain(
            (grant[1] for batch, _ in self._batches for grant in batch.grants.values()),
            (
                h.number
                for r in self.waited_requests.values()
                for h in r.handles
                if not h.is_released
            ),
        )
        return next(numbers, None)

    def acquire(
        self,
        modes: dict[Key, Mode],
        is_try: bool,
        wait_for_batch: Callable[[Request], Steps[None]],
        request_name: Callable[[Key], Steps[None]],
    ) -> Steps[set[Key] | None]:
        """Hold exactly `modes`. Return the keys that were held throughout, or None for none.

        `request_name` waits for a name after a conflict, and enters it in `waited_requests`.
        """
        kept = {k for k, mode in self.modes.items() if k in modes and mode.covers(modes[k])}
        if self.modes:
            self._release_keys(lambda key: key not in kept, self._confirmation)
        self.modes = modes
        keys, position, round_length = sorted(modes), 0, _MAX_ROUND_LENGTH
        while position < len(keys):
            start_time, round_keys = time.monotonic(), keys[position : position + round_length]
            round_keys = [key for key in round_keys if key not in kept] if kept else round_keys
            batch = self.send_batch(round_keys, modes, 0)
            yield from wait_for_batch(batch)
            if not batch.failures:
                position += round_length
                round_length = min(2 * round_length, _MAX_ROUND_LENGTH)
                continue
            failed_id = min(batch.failures)
            failed = round_keys[failed_id - batch.ids.start]
            error = _wire.decode_failure(batch.failures[failed_id], self._name)
            if isinstance(error, MemoryLimitError):
                raise error
            if kept:
                kept = set(filter(failed.__gt__, kept))
                self._release_keys(failed.__le__, self._confirmation)
            else:  # Only the last batch has later keys.
                self._release_ids(
                    batch, reversed(range(failed_id, batch.ids.stop)), self._confirmation
                )
            grace = _TRY_GRACE_FACTOR * (time.monotonic() - start_time)
            attempt_count = _TRY_ATTEMPT_COUNT if is_try and failed != keys[0] else 1
            yield from self._repeat_request(request_name, failed, attempt_count, grace)
            position, round_length = bisect.bisect(keys, failed), _MIN_ROUND_LENGTH
        return kept or None

    def _repeat_request(
        self, request_name: Callable[[Key], Steps[None]], key: Key, attempt_count: int, grace: float
    ) -> Steps[None]:
        interval = min(max(grace, _MIN_TRY_GRACE), _MAX_TRY_GRACE) / (_TRY_ATTEMPT_COUNT - 1)
        for _ in range(attempt_count - 1):
            try:
                return (yield from request_name(key))
            except Timeout:
                yield Wait(self._connection, Request(), time.monotonic() + interval)
        return (yield from request_name(key))

    def send_batch(self, keys: list[Key], modes: dict[Key, Mode], flags: int) -> Batch:
        """Queue a try-lock for each of `keys`, which are in ascending order."""
        connection, options = self._connection, self._options
        flags |= options.flags | _wire.FLAG_TRY
        (kind,) = options.modes
        options.check_support(connection)
        headers = _Headers(options.owner, flags, options.encoded_labels, kind)
        bodies = [headers[modes[key], key[2]] + key[1] for key in keys]
        with mutex:
            connection.check_open()
            ids = connection.allocate_ids(len(keys))
            batch = Batch(ids, _wire.encode_locks(ids, bodies))
            batch.finish_if_answered()
            connection.has_requested_lock = True
            run_atomically(
                (self._batches.append, (batch, keys)),
                (connection.batches.add, batch),
                (connection.pending_batches.append, batch),
                (connection.output.extend, b"".join(batch.frames)),
            )
        return batch

    def _release_ids(self, batch: Batch, ids: Iterable[int], confirmation: Request | None) -> None:
        connection = self._connection
        with mutex:
            batch.append_unlocks(ids, connection.output, connection.releases, confirmation)
            if not batch.grants:
                connection.batches.discard(batch)

    def _release_keys(
        self, is_selected: Callable[[Key], bool], confirmation: Request | None
    ) -> None:
        for batch, keys in reversed(self._batches):
            ids = itertools.compress(reversed(batch.ids), map(is_selected, reversed(keys)))
            self._release_ids(batch, ids, confirmation)
        with mutex:
            for key in list(filter(is_selected, self.waited_requests)):
                request = self.waited_requests[key]
                for handle in request.handles:
                    if confirmation and not handle.is_released:
                        self._connection.releases[handle.number] = confirmation
                    handle.append_unlock(False)
                request.abandon()
                del self.waited_requests[key]

    def abandon(self, confirmation: Request | None = None) -> None:
        """Withdraw every request, and release every lock without waiting."""
        connection = self._connection
        with mutex:
            for batch, _ in self._batches:
                if not batch.is_abandoned:
                    cancellations = b"".join(map(_wire.encode_cancel, batch.unanswered_ids))
                    run_atomically(
                        (setattr, batch, "is_abandoned", True),
                        (connection.output.extend, cancellations),
                    )
            self._release_keys(bool, confirmation)
            self._batches, self.modes = [], {}
            connection.flush_output()

    def release(self, timeout: float = math.inf) -> Steps[None]:
        """Like `abandon`, but wait at most `timeout` seconds until all nodes see the releases."""
        connection, confirmation = self._connection, self._confirmation
        deadline = time.monotonic() + timeout
        self.abandon(None if connection.close_reason else confirmation)
        while connection.rearm_confirmation(confirmation):
            if not (yield Wait(connection, confirmation, deadline)):
                return

    def release_after_failure(self) -> Steps[None]:
        """Like `release`, for a caller whose own timeout may have ended."""
        return self.release(CANCEL_TIMEOUT)


class _Headers(dict[tuple[Mode, bytes], bytes]):
    """The part of a Lock between its ID and its name, by mode and lockspace."""

    def __init__(self, owner: int, flags: int, labels: bytes, kind: Kind) -> None:
        super().__init__()
        self._fields = owner, flags, labels, kind

    def __missing__(self, key: tuple[Mode, bytes]) -> bytes:
        owner, flags, labels, kind = self._fields
        target = labels + _wire.encode_target({kind: key[0]}, key[1], b"")
        header = self[key] = _wire.encode_lock(0, owner, flags, target)[_wire.LOCK_BODY_OFFSET :]
        return header
