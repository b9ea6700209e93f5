"""An owner of byte ranges, with the splitting and merging of fcntl(2)."""

from __future__ import annotations

import bisect
import functools
import itertools
import math
import os
import threading
import time
import weakref
from collections.abc import Coroutine
from typing import Any, NamedTuple

from . import _wire
from ._client import Client, connect_client, find_connection, request_range_conflicts
from ._clock import compute_deadline
from ._connection import CANCEL_TIMEOUT, TRY_TIMEOUT, Connection
from ._errors import LockLostError, LoftlockError, MemoryLimitError, Timeout
from ._handle import Handle, LockRequest, wait_or_cancel
from ._interrupts import mutex
from ._options import LockOptions
from ._request import Request
from ._resource import ALL_BYTES, Kind, Mode, Name, check_byte_range, encode_name
from ._steps import Call, ReleaseCoroutine, Steps, Wait, run_steps, run_steps_async

# A call looks at this interval for the end of another call's change.
_POLL_INTERVAL = 0.002
_QUERY_TIMEOUT = 30.0

_owner_counter = itertools.count()
_owners: weakref.WeakValueDictionary[int, RangeOwner] = weakref.WeakValueDictionary()


class HeldRange(NamedTuple):
    """A range that a RangeOwner holds. `sequence` is the fencing token of its bytes."""

    byte_range: range
    mode: Mode
    sequence: int


class _Part(NamedTuple):
    start: int
    stop: int
    mode: Mode  # NL for bytes that are to be unlocked


_HeldPart = tuple[_Part, Handle]


def _count_parts_before(held: list[_HeldPart], offset: int) -> int:
    """Return the number of parts that start before `offset`."""
    return bisect.bisect_left(held, ((offset,),))


def _find_neighbors(held: list[_HeldPart], change: _Part) -> slice:
    """Return the parts that overlap `change` or are adjacent to it, and at most one more."""
    start_index = max(_count_parts_before(held, change.start) - 1, 0)
    return slice(start_index, _count_parts_before(held, change.stop + 1))


def _plan_change(held: list[_Part], change: _Part) -> list[_Part]:
    """Return the sorted, merged parts that result from applying `change` to `held`."""
    lower = [part._replace(stop=min(part.stop, change.start)) for part in held]
    upper = [part._replace(start=max(part.start, change.stop)) for part in held]
    planned: list[_Part] = []
    for part in [*lower, change, *upper]:
        if part.start >= part.stop or part.mode == Mode.NL:
            continue
        if planned and (planned[-1].stop, planned[-1].mode) == (part.start, part.mode):
            planned[-1] = planned[-1]._replace(stop=part.stop)
        else:
            planned.append(part)
    return planned


class RangeOwner:
    """Holds byte ranges of one name by the rules of fcntl(2). Any thread or task may use it.

    Each byte has one mode, a call replaces that mode, and adjacent ranges in the same mode merge.
    A call takes effect entirely or not at all. Leaving `with` or `async with` unlocks all bytes.
    """

    def __init__(
        self,
        name: Name,
        *,
        kind: Kind | str = Kind.WRITE,
        lockspace: str | bytes = "",
        owner: int = 0,
        client: Client | None = None,
    ) -> None:
        """Create an owner that holds no byte. The arguments are those of Lock."""
        self._encoded_name = encode_name(name)
        self._name = os.fsdecode(self._encoded_name)
        self._kind = Kind.parse(kind)
        self._options = LockOptions(-1, Mode.EX, False, kind, lockspace, owner=owner, client=client)
        self._held: list[_HeldPart] = []  # sorted; a change is one slice assignment
        # The thread and the requests of the call that is changing _held.
        self._changer: tuple[threading.Thread, object] | None = None
        self._id = 0
        while not self._id or _owners.setdefault(self._id, self) is not self:
            self._id = next(_owner_counter) & _wire.MAX_ID

    @property
    def ranges(self) -> list[HeldRange]:
        """The held ranges in ascending order. It is empty once they are lost."""
        return [
            HeldRange(range(part.start, part.stop), part.mode, handle.sequence)
            for part, handle in self._held.copy()
            if not handle.connection.close_reason
        ]

    @property
    def is_valid(self) -> bool:
        """Whether the owner has ranges, and they protect their bytes now; see Grant.is_valid."""
        handle = self._get_first_handle()
        return handle is not None and handle.connection.refresh_lease()

    def lock(
        self, byte_range: range, mode: Mode | str = Mode.EX, timeout: float | None = None
    ) -> None:
        """Hold `byte_range` in PR or EX. Wait at most `timeout` seconds, and not at all for 0.

        The owner keeps what it holds while it waits. The exceptions are those of Lock.acquire.
        """
        run_steps(self._change(_create_part(byte_range, mode), timeout))

    async def lock_async(
        self, byte_range: range, mode: Mode | str = Mode.EX, timeout: float | None = None
    ) -> None:
        """Like `lock`, without blocking the event loop."""
        await run_steps_async(self._change(_create_part(byte_range, mode), timeout))

    def unlock(self, byte_range: range = ALL_BYTES) -> None:
        """Release the held bytes within `byte_range`. A split can raise MemoryLimitError."""
        run_steps(self._unlock(byte_range))

    def unlock_async(self, byte_range: range = ALL_BYTES) -> Coroutine[Any, Any, None]:
        """Like `unlock`. A cancellation ends only the wait for the confirmation."""
        return ReleaseCoroutine(self._unlock_despite_cancellation(byte_range))

    async def _unlock_despite_cancellation(self, byte_range: range) -> None:
        import asyncio

        cancellation = None
        while True:  # A canceled attempt has done all or nothing.
            try:
                await run_steps_async(self._unlock(byte_range))
                break
            except asyncio.CancelledError as error:
                cancellation = error
        if cancellation:
            raise cancellation

    def find_conflict(self, byte_range: range, mode: Mode | str = Mode.EX) -> dict[str, Any] | None:
        """Return the lowest lock of another owner that conflicts, or None. It has no effect.

        The result is an element of `granted` in Client.get_range_locks.
        """
        return run_steps(self._find_conflict(byte_range, Mode.parse(mode)))

    async def find_conflict_async(
        self, byte_range: range, mode: Mode | str = Mode.EX
    ) -> dict[str, Any] | None:
        """Like `find_conflict`, without blocking the event loop."""
        return await run_steps_async(self._find_conflict(byte_range, Mode.parse(mode)))

    def __enter__(self) -> RangeOwner:
        return self

    def __exit__(self, *_: object) -> None:
        self.unlock()

    async def __aenter__(self) -> RangeOwner:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.unlock_async()

    def _get_first_handle(self) -> Handle | None:
        return next((handle for _, handle in self._held), None)

    def _is_held(self, part: _Part, handle: Handle) -> bool:
        index = _count_parts_before(self._held, part.start)
        return any(held is handle for _, held in self._held[index : index + 1])

    def _get_connection(self, deadline: float) -> Steps[Connection]:
        """Raise LockLostError once if the ranges are lost. A forked child starts without ranges."""
        with mutex:
            handle = self._get_first_handle()
            if handle and not handle.connection.close_reason:
                return handle.connection
            if handle:
                self._held = []
        if handle and not handle.connection.is_inherited:
            raise handle.create_loss_error()
        client = self._options.client
        connect = functools.partial(connect_client, client, self._name, deadline)
        return find_connection(client) or (yield Call(connect))

    def _find_conflict(self, byte_range: range, mode: Mode) -> Steps[dict[str, Any] | None]:
        check_byte_range(byte_range, mode)
        connection = yield from self._get_connection(math.inf)
        resource = (self._options.encoded_lockspace, self._encoded_name, self._kind)
        query = (byte_range, mode, self._id)
        dump = yield from request_range_conflicts(connection, resource, query, _QUERY_TIMEOUT)
        holders: list[dict[str, Any]] = dump["granted"]
        return min(holders, key=lambda holder: holder["range"]["start"]) if holders else None

    def _unlock(self, byte_range: range) -> Steps[None]:
        return self._change(_create_part(byte_range, Mode.EX)._replace(mode=Mode.NL), None)

    def _change(self, change: _Part, timeout: float | None) -> Steps[None]:
        deadline = compute_deadline(TRY_TIMEOUT if timeout == 0 else timeout)
        connection = yield from self._get_connection(deadline)
        requests: dict[_Part, LockRequest] = {}
        previous: dict[_Part, Handle] = {}
        try:
            yield from self._replace_parts(
                connection, requests, previous, change, timeout == 0, deadline
            )
            confirmations = self._finish_change(connection, requests, previous)
        except BaseException as error:
            confirmations = self._finish_change(connection, requests, previous)
            if isinstance(error, LoftlockError):
                for confirmation in confirmations:
                    yield Wait(connection, confirmation, time.monotonic() + CANCEL_TIMEOUT)
            raise
        for confirmation in confirmations:
            yield Wait(connection, confirmation, deadline)
        if connection.close_reason:
            raise LockLostError(f"lock {self._name!r} is lost: {connection.close_reason}")

    def _replace_parts(
        self,
        connection: Connection,
        requests: dict[_Part, LockRequest],
        previous: dict[_Part, Handle],
        change: _Part,
        is_try: bool,
        deadline: float,
    ) -> Steps[None]:
        """Apply `change` to `_held`. Store new locks in `requests`, and old ones in `previous`."""
        if change.mode != Mode.NL:
            flags = _wire.FLAG_TRY if is_try else 0
            yield from self._acquire_part(connection, requests, change, flags, deadline)
        while not self._start_change(requests):
            if time.monotonic() >= deadline:
                raise Timeout(self._name)
            yield Wait(connection, Request(), time.monotonic() + _POLL_INTERVAL)
        held = self._held
        neighbors = _find_neighbors(held, change)
        previous.update(held[neighbors])
        planned = _plan_change(list(previous), change)
        for part in planned:
            if part not in previous and part not in requests:  # The owner has its bytes.
                flags = _wire.FLAG_TRY | _wire.FLAG_IGNORE_WAITERS
                yield from self._acquire_part(connection, requests, part, flags, deadline)
        connection.check_open()
        held[neighbors] = [
            (part, previous.get(part) or requests[part].handles[0]) for part in planned
        ]

    def _start_change(self, requests: dict[_Part, LockRequest]) -> bool:
        with mutex:
            if self._changer and self._changer[0].is_alive():  # A fork ends the other threads.
                return False
            self._changer = (threading.current_thread(), requests)
            return True

    def _finish_change(
        self,
        connection: Connection,
        requests: dict[_Part, LockRequest],
        previous: dict[_Part, Handle],
    ) -> list[Request]:
        """Release the old and new locks that are not in `_held`. It may be repeated."""
        with mutex:
            locks = list(previous.items())
            for part, request in requests.items():
                locks += [(part, handle) for handle in request.handles]
                if not request.handles:
                    request.abandon()
            unlocks = [
                handle.append_unlock(True)
                for part, handle in locks
                if not self._is_held(part, handle)
            ]
            if self._changer and self._changer[1] is requests:
                self._changer = None
            connection.flush_output()
            return [] if connection.close_reason else list(filter(None, unlocks))

    def _acquire_part(
        self,
        connection: Connection,
        requests: dict[_Part, LockRequest],
        part: _Part,
        flags: int,
        deadline: float,
    ) -> Steps[None]:
        """Lock `part`, and store its request in `requests`."""
        connection.check_range_support()
        modes, options = {self._kind: part.mode}, self._options
        target = _wire.encode_target(modes, options.encoded_lockspace, self._encoded_name)
        target = _wire.encode_range(range(part.start, part.stop), self._id) + target
        flags |= _wire.FLAG_RANGE
        while True:
            request = requests[part] = LockRequest(connection, self._name, [part.mode], [])
            request.send(options.owner, flags, target)
            if not (yield from wait_or_cancel(connection, request, deadline)):
                raise Timeout(self._name)
            connection.check_open()
            if request.handles:
                return
            error = _wire.decode_failure(request.answer, self._name)
            retry_time = math.inf
            if isinstance(error, MemoryLimitError) and not flags & _wire.FLAG_TRY:
                retry_time = time.monotonic() + error.retry_after
            if retry_time >= deadline:
                raise error
            yield Wait(connection, Request(), retry_time)


def _create_part(byte_range: range, mode: Mode | str) -> _Part:
    mode = Mode.parse(mode)
    check_byte_range(byte_range, mode)
    return _Part(byte_range.start, byte_range.stop, mode)
