"""One owner's acquisition of one lock object, from its first request to its release."""

from __future__ import annotations

import binascii
import contextlib
import functools
import math
import os
import sys
import threading
import time
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, cast

from . import _wire
from ._client import create_locks_command, request_admin, request_range_conflicts
from ._coherence import MISSING_ERRORS, RecordLockIndex, revalidate_caches
from ._connection import CANCEL_TIMEOUT, Connection, list_holds
from ._directory import record_change_time
from ._errors import (
    LoftlockError,
    MemoryLimitError,
    SelfDeadlockError,
    StorageError,
    Timeout,
    UnavailableError,
)
from ._grant import Grant, release_grants
from ._handle import LockRequest, wait_or_cancel
from ._intention import Intentions, Plan, list_intentions
from ._interrupts import mutex, reraise_interrupt
from ._job import JobLockspaces, Member, find_job_lockspaces, is_in_job
from ._links import LinkSearch, add_links
from ._nameset import NameSet
from ._options import LockOptions
from ._path import Resolution, ResourceName, resolve_path
from ._request import Request, join_requests
from ._resource import Kind, Mode
from ._steps import Call, Steps, Wait, run_steps
from ._volume import is_boot_id_replaced, read_boot_id

if TYPE_CHECKING:
    import asyncio

# A waiting request looks for a holder that cannot release at intervals that double up to this.
_MAX_CHECK_INTERVAL = 1.0
_MIN_CHECK_INTERVAL = 0.001
# It bounds the wait for a holder that may be unrelated to the file, and may wait for the caller.
_POSSIBLE_LINK_TIMEOUT = 10.0
_CONCEALED_POLL_INTERVAL = 0.25
# A mount answers it once every earlier close(2) of its file on any node has released its lock.
_BARRIER_ATTRIBUTE = "system.loftlock.barrier"


def get_current_task() -> asyncio.Task[Any] | None:
    """Return the running asyncio task, without importing asyncio."""
    if (module := sys.modules.get("asyncio")) is None:
        return None
    get_loop = getattr(module, "_get_running_loop", None)  # Another thread may be importing it.
    return module.current_task() if get_loop and get_loop() else None


class Hold:
    """The grants that one thread or task has through one lock object."""

    # A ShortHold relies on these defaults.
    is_async = False
    is_exposed = False  # the program has the grants, so any thread may release them
    sent_request: LockRequest | None = None  # that _shortpath.py has left unfinished

    def __init__(self, name: str, options: LockOptions, owner: object, is_async: bool) -> None:
        """`owner` is a thread, a task, or None if all threads share the hold."""
        self.name = name
        self.options = options
        self.owner = owner
        self.is_async = is_async
        self.thread = threading.current_thread()
        # What the wait blocks. It is not the owner if that has started a task to acquire.
        self._waiter = get_current_task() or self.thread
        self.entries: list[object] = []  # the task, or None, of each nested acquisition
        self.generator_frames: list[object] = []  # one for each `with` block in a generator
        self.grants: list[Grant] = []  # in ascending order of kind
        self.is_try = False
        self.deadline = math.inf
        self.poll_interval = options.poll_interval
        self.cancel_check: Callable[[], bool] | None = None
        self.requests: list[LockRequest] = []  # one for each name, or for the leading ones
        self.intentions: list[Intentions] = []
        self.guards: list[NameSet] = []  # of `tree` and `enforce`
        self._job_lockspaces: JobLockspaces = {}  # of the names that an enclosing job holds
        self._searched_links: tuple[int, int, int] | None = None  # see Resolution.get_links
        self._link_names: dict[bytes, bool] = {}
        self.connection: Connection
        self.resolution: Resolution

    def has_grant(self) -> bool:
        """Return whether a grant is not released. It may be lost."""
        return not all([grant.is_released for grant in self.grants])  # noqa: C419 - faster

    def has_owner_ended(self) -> bool:
        """Return whether the owning thread or task has ended."""
        owner: Any = self.owner
        return owner is not None and (owner.done() if self.is_async else not owner.is_alive())

    def acquire(
        self, connection: Connection, resolve: Callable[[Hold, bool], Steps[Resolution]]
    ) -> Steps[None]:
        """Lock every name that `resolve` returns. After an exception, the caller calls abandon."""
        self.connection = connection
        options = self.options
        self.grants = [Grant(connection, self.name, kind, options) for kind in options.modes]
        try:
            yield from self._acquire_names(resolve)
        except LoftlockError:
            yield from self._release_names(0)
            raise
        resolution = self.resolution
        with mutex:
            for index, grant in enumerate(self.grants):
                grant._activate([request.handles[index] for request in self.requests], resolution)
                self.raise_sequence(grant)
                connection.holds[grant] = self
        resolution.pin = None  # The grants keep it.

    def _acquire_names(self, resolve: Callable[[Hold, bool], Steps[Resolution]]) -> Steps[None]:
        """Resolve again after the grants, until the names no longer change."""
        resolution = self.resolution = yield from resolve(self, False)
        yield from self._complete_names(resolution)
        directories = resolution.symlinks, resolution.shared_inodes
        while len(self.requests) < len(resolution.names):
            if not resolution.path or (yield from self._begin_file(resolution)):
                yield from self._try_remaining_names(resolution)
                for name in resolution.names[len(self.requests) :]:
                    yield from self._acquire_name_or_link(name)
            yield from self._revalidate_caches()
            # The previous holder may have created or replaced the file.
            if resolution.path:
                resolution = yield from resolve(self, True)
                yield from self._complete_names(resolution)
                yield from self._adopt_resolution(resolution)
                if directories != (resolution.symlinks, resolution.shared_inodes):
                    directories = resolution.symlinks, resolution.shared_inodes
                    yield from self._release_names(0)  # The intentions cover other ones.
        if resolution.volume.is_nfs3:
            yield self._create_call(functools.partial(record_change_time, resolution))

    def _adopt_job(self, lockspaces: JobLockspaces) -> Steps[None]:
        """Release all names if `lockspaces` is not the result of their find_job_lockspaces."""
        if lockspaces != self._job_lockspaces:
            self._job_lockspaces = lockspaces
            yield from self._release_names(0)

    def _list_intentions(self, resolution: Resolution) -> Plan:
        return list_intentions(resolution, _select_intention_mode(self.options.modes.values()))

    def _begin_file(self, resolution: Resolution) -> Steps[bool]:
        """Take the intentions and the next name, or return false without any name after a wait."""
        if is_in_job():
            lockspaces = yield from find_job_lockspaces(self, resolution, self.options.modes)
            yield from self._adopt_job(lockspaces)
        plan = self._list_intentions(resolution)
        if not plan or (self.intentions and self.intentions[0].plan == plan):
            return True
        self.release_coverage(None)
        intentions = Intentions.request(self, plan)
        # The name is requested before the answers arrive, which saves their round trip. That of an
        # opaque path follows them, so that its sequence number, which listings show, is the lock's.
        if is_pipelined := not resolution.is_opaque:
            yield from self._acquire_name_or_link(resolution.names[len(self.requests)])
        if (yield from intentions.wait_for_answers(self)):
            return True
        if is_pipelined and self.requests[-1].handles[0].path & _wire.PATH_QUEUED:
            intentions.send_requests()  # The conflict may have ended.
            if (yield from intentions.wait_for_answers(self)):
                return True
        yield from self._release_names(0)
        yield from intentions.resolve_conflicts(self)
        return False

    def _try_remaining_names(self, resolution: Resolution) -> Steps[None]:
        """Request the remaining names in one round trip, and keep those before the first conflict.

        A name is then briefly held out of order. That could fail two try-locks at once, or the
        flock(2) of the file's holder on a mount, or cause a needless callback.
        """
        start = len(self.requests)
        is_unsafe = (
            self.is_try or self.options.has_callback or resolution.volume.loftlock_mountpoint
        )
        if len(resolution.names) - start < 2 or is_unsafe or self._job_lockspaces:
            return
        requests = [self._append_request(name, True) for name in resolution.names[start:]]
        with mutex:
            answers = join_requests(requests)
        yield from self.wait_for_batch(answers)
        for index, request in enumerate(requests, start):
            if not request.handles:
                return (yield from self._release_names(index))

    def release_coverage(self, confirmation: Request | None) -> None:
        """Release the guards and the intentions. `confirmation` is shared by all of them."""
        with mutex:
            for names in self.guards:
                names.abandon(confirmation)
            for intentions in self.intentions:
                intentions.release(self, confirmation)
            self.guards, self.intentions = [], []

    def create_member_hold(self, member: Member, flags: int, timeout: float) -> Hold:
        """Return a Hold that requests one intention or guard on behalf of this one."""
        options = LockOptions(-1, member.mode, True, member.kind, labels=self.options.labels)
        options.flags |= flags
        hold = Hold(self.name, options, self.owner, self.is_async)
        hold.connection, hold.resolution = self.connection, Resolution([])
        hold.is_try, hold._waiter = bool(flags & _wire.FLAG_TRY), self._waiter
        hold.deadline = min(self.deadline, time.monotonic() + timeout)
        hold.poll_interval, hold.cancel_check = self.poll_interval, self.cancel_check
        return hold

    def try_acquire_member(self, member: Member) -> Steps[bool]:
        """Return false after a conflict or a timeout; see `create_member_hold`."""
        try:
            yield from self._acquire_name(ResourceName(member.lockspace, member.name))
        except Timeout:
            self.abandon()
            return False
        return True

    def get_sequence(self) -> int:
        """Return the highest sequence number of the granted requests, or 0."""
        return max([h.sequence for request in self.requests for h in request.handles], default=0)

    def raise_sequence(self, grant: Grant) -> None:
        """Order `grant` after the tree locks above it, even if all its names are delegated."""
        grant._sequence = max([grant._sequence, *[each.sequence for each in self.intentions]])

    def describe_conflict(self, error: Timeout, member: Member) -> None:
        """Make `error` name the holders that conflict with `member`."""
        name, modes = ResourceName(member.lockspace, member.name), {member.kind: member.mode}
        error._blockers = functools.partial(_find_blockers, self.connection, name, modes)

    def wait_for_batch(self, batch: Request) -> Steps[None]:
        """Wait for the answers to try-locks."""
        while True:
            poll_time = time.monotonic() + self.poll_interval if self.cancel_check else math.inf
            deadline = max(self.deadline, time.monotonic() + CANCEL_TIMEOUT)
            if (yield Wait(self.connection, batch, min(poll_time, deadline))):
                return self.connection.check_open()
            self._get_remaining_time()

    def get_query_timeout(self) -> float:
        """Return how long an administrative query may take, or raise Timeout."""
        remaining_time = self._get_remaining_time()
        return min(remaining_time, _MAX_CHECK_INTERVAL) if self.cancel_check else remaining_time

    def sleep(self, duration: float) -> Steps[None]:
        """Wait for `duration` seconds, or raise Timeout."""
        deadline = time.monotonic() + min(duration, self._get_remaining_time())
        yield Wait(self.connection, Request(), deadline)
        self.connection.check_open()

    def release(self, confirm: bool) -> Steps[None]:
        """Release the grants; see Grant.release."""
        return release_grants(self.grants, confirm)

    def get_boot_id(self) -> Steps[bytes]:
        """Return the boot ID of the machine, which a container may hide."""
        connection = self.connection
        if not connection.boot_id and is_boot_id_replaced():
            try:
                timeout = max(self.deadline - time.monotonic(), CANCEL_TIMEOUT)
                status = yield from request_admin(connection, {"command": "node"}, timeout)
            except UnavailableError:
                self._get_remaining_time()
                raise
            connection.boot_id = status.get("process", {}).get("boot_id", "").encode()
        return connection.boot_id or read_boot_id()

    def resolve_file(self, path: bytes, is_locked: bool) -> Steps[Resolution]:
        """Return the names of the file at `path`."""
        boot_id = yield from self.get_boot_id()
        lockspace = self.options.encoded_lockspace
        call = functools.partial(resolve_path, path, lockspace, boot_id, is_locked)
        may_block = not self.is_async and self.deadline == math.inf
        # The switch to another thread takes longer than resolving a local path.
        resolution: Resolution = call(may_block) or (yield self._create_call(call))
        return resolution

    def _create_call(self, function: Callable[[], object]) -> Call:
        """Return the step that calls the blocking `function`, or raises Timeout at the deadline."""
        call = self.options.create_call(function)
        call.timeout = max(self.deadline - time.monotonic(), CANCEL_TIMEOUT)
        call.lock_name = self.name
        return call

    def _revalidate_caches(self) -> Steps[None]:
        if (resolution := self.resolution).volume.is_cached:
            arguments = (resolution.directory, resolution.path, RecordLockIndex())
            yield self._create_call(functools.partial(revalidate_caches, *arguments))

    def abandon(self, confirmation: Request | None = None) -> None:
        """Withdraw every request, and release every lock without waiting."""
        for request in self.requests:
            with mutex:
                for handle in request.handles:
                    if confirmation and not handle.is_released:
                        self.connection.releases[handle.number] = confirmation
                request.abandon()
        self.release_coverage(None)
        for grant in self.grants:
            grant._forget()

    def _complete_names(self, resolution: Resolution) -> Steps[None]:
        """Add the names of the locked hard links."""
        if not (links := resolution.get_links()):
            return
        if links != self._searched_links:
            self._link_names = yield from self._wait_for_locked_links(resolution)
            self._searched_links = links
        add_links(resolution, self._link_names)

    def _wait_for_locked_links(self, resolution: Resolution) -> Steps[dict[bytes, bool]]:
        """Repeat the search until no concealed holder conflicts, since its name is unknown."""
        deadline, modes = time.monotonic() + _POSSIBLE_LINK_TIMEOUT, self.options.modes
        while True:
            search = LinkSearch(self.connection, resolution, self._get_remaining_time)
            links = yield from search.find_locked_links(self._create_call)
            if not any(
                Mode.parse(holder["mode"]).conflicts_with(mode)
                for holder in search.concealed_holders
                for kind, mode in modes.items()
                if holder["kind"] == kind.name.lower()
            ):
                return links
            if self.is_try:
                raise Timeout(self.name)
            if time.monotonic() >= deadline:
                message = "a locked path may be a hard link to the file"
                raise UnavailableError(f"{message}, and the caller cannot examine it")
            interval = min(_CONCEALED_POLL_INTERVAL, self._get_remaining_time())
            yield Wait(self.connection, Request(), time.monotonic() + interval)

    def _get_remaining_time(self) -> float:
        remaining_time = self.deadline - time.monotonic()
        if remaining_time <= 0 or (self.cancel_check and self.cancel_check()):
            raise Timeout(self.name)
        return remaining_time

    def _adopt_resolution(self, resolution: Resolution) -> Steps[None]:
        """Keep the leading locks that `resolution` also needs, in their modes."""
        previous, kept_count = self.resolution, 0
        for held, needed in zip(previous.names, resolution.names):
            if held[:2] != needed[:2]:
                break
            resolution.names[kept_count] = held
            kept_count += 1
        if resolution.names[0].is_intention:
            resolution.primary_index = resolution.find_path_index()
        elif previous.primary_index < kept_count:
            resolution.primary_index = previous.primary_index
        self.resolution = resolution
        yield from self._release_names(kept_count)

    def _release_names(self, kept_count: int) -> Steps[None]:
        with mutex:
            confirmations = []
            for request in self.requests[kept_count:]:
                confirmations += [handle.append_unlock(True) for handle in request.handles]
                request.abandon()
            del self.requests[kept_count:]
        deadline = time.monotonic() + CANCEL_TIMEOUT
        for confirmation in filter(None, confirmations):
            yield Wait(self.connection, confirmation, deadline)

    def _acquire_name_or_link(self, name: ResourceName) -> Steps[None]:
        deadline = self.deadline
        if self._link_names.get(name.name) is False:
            self.deadline = min(deadline, time.monotonic() + _POSSIBLE_LINK_TIMEOUT)
        try:
            yield from self._acquire_kinds(name)
        except Timeout as error:
            if not self.options.byte_range:
                modes = {kind: name.select_mode(mode) for kind, mode in self.options.modes.items()}
                error._blockers = functools.partial(_find_blockers, self.connection, name, modes)
            if 0 < self.deadline < deadline:
                message = (
                    f"the locked path {os.fsdecode(name.name)!r} may be a hard link to the file"
                )
                raise UnavailableError(f"{message}, and the caller cannot examine it") from None
            raise
        if self.deadline:  # Otherwise cancel_check has ended the wait.
            self.deadline = deadline

    def _get_lockspace(self, name: ResourceName, kind: Kind) -> bytes:
        return self._job_lockspaces.get((name.name, kind), name.lockspace)

    def _acquire_kinds(self, name: ResourceName) -> Steps[None]:
        """Request the kinds of `name` separately if an enclosing job holds only some of them."""
        kinds, start = self.options.modes, len(self.requests)
        if len(kinds) == 1 or len({self._get_lockspace(name, kind) for kind in kinds}) == 1:
            return (yield from self._acquire_name(name))
        for kind in kinds:
            yield from self._acquire_name(name, kind)
        self.requests[start].handles = [request.handles[0] for request in self.requests[start:]]
        del self.requests[start + 1 :]

    def _acquire_name(self, name: ResourceName, kind: Kind | None = None) -> Steps[None]:
        """Request `name` in `kind`, or in all kinds."""
        connection = self.connection
        needs_barrier = bool(self.resolution.volume.loftlock_mountpoint)
        while True:
            request = self._append_request(name, self.is_try, kind)
            interval = max(self.poll_interval, _MIN_CHECK_INTERVAL)
            while (check_time := time.monotonic() + interval) < self.deadline:
                if (yield Wait(connection, request, check_time)):
                    break
                if self.cancel_check is None:
                    yield from self._check_self_deadlock(name)
                    interval = min(2 * interval, _MAX_CHECK_INTERVAL)
                elif self.cancel_check():
                    self.deadline = 0
            else:
                if not (yield from wait_or_cancel(connection, request, self.deadline)):
                    raise Timeout(self.name)
            connection.check_open()
            if request.handles:
                return
            self.requests.pop()
            error = _wire.decode_failure(request.answer, self.name)
            if isinstance(error, MemoryLimitError) and not self.is_try:
                if (retry_time := time.monotonic() + error.retry_after) >= self.deadline:
                    raise error
                yield Wait(connection, Request(), retry_time)
            elif isinstance(error, Timeout) and self.is_try and needs_barrier:
                # The holder may be a closed file, which the kernel reports asynchronously.
                path = self.resolution.path
                yield self._create_call(functools.partial(_wait_for_closes, path, name.name))
                needs_barrier = False
            else:
                raise error

    def _append_request(
        self, name: ResourceName, is_try: bool, only_kind: Kind | None = None
    ) -> LockRequest:
        if sent := self.sent_request:
            self.requests.append(sent)
            self.sent_request = None
            return sent
        connection, options = self.connection, self.options
        modes = {kind: name.select_mode(mode) for kind, mode in options.modes.items()}
        if only_kind is not None:
            modes = {only_kind: modes[only_kind]}
        listeners: list[Callable[[bytes], None]] = []
        if options.has_callback:
            listeners += [grant._run_callback for grant in self.grants if grant.kind in modes]
        request = LockRequest(connection, self.name, list(modes.values()), listeners)
        self.requests.append(request)
        flags = options.flags | (_wire.FLAG_TRY if is_try else 0)
        if connection.holds:  # _check_self_deadlock needs the ticket.
            flags |= _wire.FLAG_REPORT_QUEUED
        lockspace = self._get_lockspace(name, next(iter(modes)))
        target = _wire.encode_target(modes, lockspace, name.name)
        if options.labels:
            options.check_support(connection)
            target = options.encoded_labels + target
        if options.byte_range:
            connection.check_range_support()
            flags |= _wire.FLAG_RANGE
            target = _wire.encode_range(options.byte_range, 0) + target
        request.send(options.owner, flags, target)
        return request

    def _check_self_deadlock(self, name: ResourceName) -> Steps[None]:
        """Raise SelfDeadlockError if an unlimited wait is for a holder that cannot release."""
        if self.deadline < math.inf:
            return
        for grant, holder in cast("list[tuple[Grant, Hold]]", list_holds()):
            reason, held_mode = holder._explain_inability_to_release(self), grant._get_mode(name)
            if not reason or held_mode == Mode.NL or grant.kind not in self.options.modes:
                continue
            if not self.options.overlaps(holder.options):
                continue
            mode = name.select_mode(self.options.modes[grant.kind])
            blocked_modes: list[Mode] = [held_mode]
            if not held_mode.conflicts_with(mode):  # It may block a waiter that is ahead.
                modes = yield from self._list_waiting_modes(name, grant)
                blocked_modes = list(filter(held_mode.conflicts_with, modes))
            if any(map(mode.conflicts_with, blocked_modes)):
                message = f"waiting for lock {self.name!r} would never end: {grant!r} {reason}"
                raise SelfDeadlockError(message)

    def _list_waiting_modes(self, name: ResourceName, grant: Grant) -> Steps[list[Mode]]:
        """Return the modes that wait for what `grant` covers, ahead of the last request."""
        connection, resource = self.connection, (name.lockspace, name.name, grant.kind)
        modes: list[Mode] = []
        own_ticket = _wire.decode_ticket(self.requests[-1].queued_event, grant.kind)
        with contextlib.suppress(UnavailableError):
            if byte_range := self.options.byte_range:
                query = (byte_range, Mode.EX, 0)
                steps = request_range_conflicts(connection, resource, query, _MAX_CHECK_INTERVAL)
            else:
                command = create_locks_command(*resource)
                steps = request_admin(connection, command, _MAX_CHECK_INTERVAL)
            dump = yield from steps
            for waiter in dump.get("waiting") or ():
                if own_ticket and waiter.get("ticket") == own_ticket:
                    return modes
                held, waited = grant._options.byte_range, waiter.get("range")
                if not held or (waited["start"] < held.stop and held.start <= waited["last"]):
                    modes.append(Mode.parse(waiter["mode"]))
        return []

    def _explain_inability_to_release(self, waiter: Hold) -> str:
        owner = self.owner
        if owner is None or self.options.on_blocking:
            return ""
        if owner is waiter._waiter or waiter._waiter in self.entries:
            return "is held by the caller; reuse that lock object, or pass is_singleton=True"
        if self.thread is waiter.thread and not waiter.is_async:
            return "is held by this thread; in asyncio tasks, use `async with`"
        if self.has_owner_ended() and not self.is_exposed:
            return f"is held by {owner!r}, which ended without releasing it"
        return ""


def _find_blockers(
    connection: Connection, name: ResourceName, modes: dict[Kind, Mode]
) -> list[dict[str, Any]]:
    """Return the holders of `name` that conflict with `modes`, or without one the waiters."""
    for kind, mode in modes.items():
        command = create_locks_command(name.lockspace, name.name, kind)
        dump = run_steps(request_admin(connection, command, CANCEL_TIMEOUT))
        for entries in (dump["granted"], dump["waiting"]):
            if blockers := [e for e in entries or () if Mode.parse(e["mode"]).conflicts_with(mode)]:
                return blockers
    return []


def _select_intention_mode(modes: Iterable[Mode]) -> Mode:
    """Return one of `modes` whose intentions cover those of the others."""
    return max(modes, key=lambda mode: (mode.covers(Mode.CW), mode))


def _wait_for_closes(path: bytes, failed_name: bytes) -> None:
    if failed_name.startswith(b"entry/"):
        directory, leaf = os.path.split(path)
        try:
            os.getxattr(directory, f"{_BARRIER_ATTRIBUTE}.{binascii.crc32(leaf):08x}")
        except OSError as error:  # The next try-lock still reports the conflict.
            reraise_interrupt(error)
    try:
        os.getxattr(path, _BARRIER_ATTRIBUTE)
    except OSError as error:
        reraise_interrupt(error)
        if error.errno not in MISSING_ERRORS:
            raise StorageError(error.errno, error.strerror, path) from error
