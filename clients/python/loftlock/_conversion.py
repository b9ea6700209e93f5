"""The up-conversion of a file lock, which takes its names as an acquisition does."""

from __future__ import annotations

import collections
import dataclasses
import functools
import time
from typing import Any

from . import _wire
from ._client import create_locks_command, request_admin
from ._errors import DeadlockError, UnavailableError
from ._grant import Grant
from ._handle import Handle, LockRequest
from ._hold import Hold, get_current_task
from ._intention import Plan, list_intentions
from ._interrupts import mutex, run_atomically
from ._job import JobLockspaces
from ._nameset import get_rank
from ._path import Resolution, ResourceName
from ._request import Request
from ._resource import Kind, Mode
from ._steps import Steps, Wait

# A conversion holds its later names while it waits for an earlier one, which is against the
# locking order. So it looks at this interval for a holder that waits for the converting lock.
_WAITER_CHECK_INTERVAL = 0.25
_QUERY_TIMEOUT = 1.0


class _LinkOfWaiterError(Exception):
    """The conversion does not need a hard link's name, because all its holders wait for it."""


class _ConvertedName(LockRequest):
    """Stands for a name that the grant already has. Only the grant releases it."""

    def __init__(self, handle: Handle) -> None:
        super().__init__(handle.connection, handle.name, ())
        self.handles = [handle]

    def abandon(self) -> None:
        """Do nothing."""


class FileHold(Hold):
    """A Hold of one file, whose grants can be converted."""

    def strengthen_grant(
        self, grant: Grant, mode: Mode, is_try: bool, deadline: float
    ) -> Steps[None]:
        """Lock in `mode` the names that the file of `grant` has had, and those that it has now."""
        return _ConversionHold(self, grant, mode, is_try, deadline).convert_names()


class _ConversionHold(Hold):
    """Takes the names that the file of a grant has had, and those that it has now."""

    def __init__(self, hold: Hold, grant: Grant, mode: Mode, is_try: bool, deadline: float) -> None:
        options = dataclasses.replace(hold.options, mode=mode, kind=grant.kind)
        super().__init__(hold.name, options, hold.owner, get_current_task() is not None)
        self.connection, self.grants = hold.connection, [grant]
        self.is_try, self.deadline = is_try, deadline
        self._hold, self._grant, self._mode = hold, grant, mode
        self._previous_mode, self._held = grant.mode, grant._resolution
        self._held_handles = dict(zip(self._held.names, grant._handles))
        self._skipped_links: set[ResourceName] = set()

    def convert_names(self) -> Steps[None]:
        """After an exception, the caller weakens the grant's names again."""
        path = self._held.path
        try:
            yield from self._acquire_names(lambda _, is_locked: self.resolve_file(path, is_locked))
            with mutex:
                self._grant._check_held()
                self._update_grant()
        except BaseException:
            self._discard_gains()
            raise
        self._discard_gains()

    def _update_grant(self) -> None:
        grant, held, resolution = self._grant, self._held, self.resolution
        for intentions in self.intentions:
            run_atomically(
                (self._hold.intentions.append, intentions), (intentions.users.add, self._hold)
            )
        if len(resolution.names) > len(held.names):
            resolution.primary_index = resolution.names.index(held.names[held.primary_index])
            resolution.traces, resolution.earlier = held.traces, held
            resolution.directory_change_time = None  # The holder may have changed the directory.
            if resolution.path == held.path:
                resolution.directory = held.directory
            assert grant._watch
            run_atomically(
                (setattr, grant, "_handles", [request.handles[0] for request in self.requests]),
                (setattr, grant, "_resolution", resolution),
                (setattr, grant, "_pin", (grant._pin, resolution.pin)),
                (self._hold._job_lockspaces.update, self._job_lockspaces),
            )
            grant._watch.adopt_resolution(resolution)
        resolution.pin = None

    def _discard_gains(self) -> None:
        """Release what the grant has not taken over."""
        for request in self.requests:
            if not (request.handles and request.handles[0] in self._grant._handles):
                request.abandon()
        self.release_coverage(None)

    def _complete_names(self, resolution: Resolution) -> Steps[None]:
        yield from super()._complete_names(resolution)
        first, *names = self._held.names
        known = {name[:2] for name in (*self._held.names, *self._skipped_links)}
        names += [name for name in resolution.names if name[:2] not in known]
        # Only the first name can be a relative path, and the others can look like one.
        resolution.names = sorted(
            [first, *names], key=lambda name: (get_rank(name.name, name is not first), name.name)
        )

    def _list_intentions(self, resolution: Resolution) -> Plan:
        plan = list_intentions(resolution, self._mode)
        earlier: Resolution | None = self._held
        while earlier:
            plan, earlier = plan + list_intentions(earlier, self._mode), earlier.earlier
        held = {member for intentions in self._hold.intentions for member in intentions.plan}
        return tuple(member for member in dict.fromkeys(plan) if member not in held)

    def _adopt_job(self, lockspaces: JobLockspaces) -> Steps[None]:
        for name in self._held.names:
            key = name.name, self._grant.kind
            if lockspaces.get(key) != self._hold._job_lockspaces.get(key):
                message = f"the lock of the enclosing job does not cover {self._mode.name}"
                raise DeadlockError(message)
        return super()._adopt_job(lockspaces)

    def _try_remaining_names(self, resolution: Resolution) -> Steps[None]:
        yield from ()

    def _release_names(self, kept_count: int) -> Steps[None]:
        outdated = [request.handles for request in self.requests[kept_count:]]
        self._grant._weaken_handles(
            [
                (handle, name.select_mode(self._previous_mode))
                for name, handle in self._held_handles.items()
                if [handle] in outdated
            ]
        )
        self.requests[kept_count:] = [
            each for each in self.requests[kept_count:] if not isinstance(each, _ConvertedName)
        ]
        return super()._release_names(kept_count)

    def _acquire_name(self, name: ResourceName, kind: Kind | None = None) -> Steps[None]:
        if handle := self._held_handles.get(name):
            self.requests.append(_ConvertedName(handle))
            if not handle.mode.covers(target := name.select_mode(self._mode)):
                watch = functools.partial(self._watch_waiters, name)
                flags = _wire.FLAG_TRY if self.is_try else 0
                yield from handle.convert(target, flags, self.deadline, watch)
            return
        request_count = len(self.requests)
        try:
            if name.name in self._link_names:
                yield from self._check_waiters(name)
            yield from super()._acquire_name(name)
        except _LinkOfWaiterError:
            yield from self._release_names(request_count)
            self._skipped_links.add(name)
            self.resolution.names.remove(name)

    def _watch_waiters(self, name: ResourceName, request: Request) -> Steps[None]:
        """Return once `request` is answered, or shortly before the deadline."""
        while (check_time := time.monotonic() + _WAITER_CHECK_INTERVAL) < self.deadline:
            if (yield Wait(self.connection, request, check_time)):
                return
            yield from self._check_waiters(name)

    def _check_self_deadlock(self, name: ResourceName) -> Steps[None]:
        yield from self._check_waiters(name)
        yield from super()._check_self_deadlock(name)

    def _check_waiters(self, name: ResourceName) -> Steps[None]:
        """Raise if the holders of `name` wait for one of the later names that the grant holds."""
        if self._previous_mode == Mode.NL:
            return
        names = self.resolution.names
        later_names = [
            each for each in names[names.index(name) + 1 :] if each in self._held_handles
        ]
        later_dumps = []
        try:
            for later in later_names:
                later_dumps.append((later, (yield from self._request_dump(later))))
            dump = yield from self._request_dump(name)
        except UnavailableError:
            return
        holders = [e for e in dump["granted"] if _is_conflict(e, name.select_mode(self._mode))]
        holder_counts, waiter_counts = _count_by_process(holders), _count_by_process([])
        is_gained_link = name.name in self._link_names and name not in self._held_handles
        for later, later_dump in later_dumps:
            held_mode, waiters = later.select_mode(self._previous_mode), later_dump["waiting"]
            start = next((i for i, e in enumerate(waiters) if _is_conflict(e, held_mode)), None)
            blocked = _count_by_process([] if start is None else waiters[start:])
            waiter_counts += blocked
            incomplete_counts = holder_counts - _count_by_process(later_dump["granted"])
            for node, pid in () if is_gained_link else blocked & incomplete_counts:
                holder = f"process {pid} on node {node} holds a name of {self.name!r}"
                raise DeadlockError(f"{holder}, and waits for the lock under another")
        is_complete = not (dump.get("demoted_node") or dump.get("omitted_count"))
        waiting_count = sum((holder_counts & waiter_counts).values())
        if is_gained_link and is_complete and 0 < len(holders) == waiting_count:
            raise _LinkOfWaiterError

    def _request_dump(self, name: ResourceName) -> Steps[dict[str, Any]]:
        lockspace = self._get_lockspace(name, self._grant.kind)
        command = create_locks_command(lockspace, name.name, self._grant.kind)
        timeout = min(max(self.deadline - time.monotonic(), 0), _QUERY_TIMEOUT)
        return request_admin(self.connection, command, timeout)


def _is_conflict(entry: dict[str, Any], mode: Mode) -> bool:
    return Mode.parse(entry["mode"]).conflicts_with(mode)


def _count_by_process(entries: list[dict[str, Any]]) -> collections.Counter[tuple[int, int]]:
    """Count `entries` by node and process ID, without those whose process is unknown."""
    return collections.Counter((entry["node"], entry["pid"]) for entry in entries if entry["pid"])
