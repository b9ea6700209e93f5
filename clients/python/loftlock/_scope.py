"""Tree locks and enforced locks; see docs/trees.md."""

from __future__ import annotations

import contextlib
import errno
import functools
import math
import os
import stat
import time
from collections.abc import Callable
from typing import cast

from . import _wire
from ._connection import list_holds
from ._errors import (
    LoftlockError,
    MemoryLimitError,
    PathChangedError,
    SelfDeadlockError,
    StorageError,
    Timeout,
)
from ._hold import Hold
from ._intention import GUARD_KIND, NESTED_KIND
from ._interrupts import reraise_interrupt
from ._job import Member, find_job_lockspace
from ._nameset import Key, NameSet, join_modes
from ._options import LockOptions
from ._path import Resolution, resolve_path
from ._resource import Kind, Mode
from ._steps import Steps
from ._treenames import list_tree_names, list_volume_tree_names

# A job below a tree may need a further lock or file before it can finish. So the tree lock waits
# in attempts, and holds nothing during the pause between two, which is half as long. Their length
# has no limit, so that one of them outlasts the holders below.
_MIN_ATTEMPT_TIMEOUT = 2.0
_PAUSE_POLL_INTERVAL = 0.1
# The time that an enforced try-lock gives the mounts to release their idle locks.
_IDLE_RELEASE_TIMEOUT = 1.0
# The access name of a file's directory entry, on a mount that enforces locks.
_ACCESS_ATTRIBUTE = "system.loftlock.access"

# The phases of an attempt. The anchors keep other jobs from renaming the directories on a mount.
# The volume's tree names precede the others, so that a waiter for the locks below holds none.
# The summary makes the mounts lock a directory's entries one by one. The last two are released at
# once. They wait for what earlier jobs have left, and for open files.
_ANCHOR, _TREE, _SPELLING, _SUMMARY, _ACCESS, _NESTED, _OPEN = range(7)
_GUARD_PHASES = (_TREE, _SPELLING, _ACCESS)
_KINDS = (Kind.WRITE, GUARD_KIND, GUARD_KIND, Kind.WRITE, GUARD_KIND, NESTED_KIND, Kind.OPEN)

_Plan = list[list[tuple[Key, Mode]]]  # by phase


def check_scope(files: list[tuple[bytes, Mode]]) -> None:
    """Raise ValueError unless a lock on `files` can have `tree` or `enforce`."""
    if not files:
        raise ValueError("tree and enforce need a path, and not an opaque name: use FileLock")
    for mode in {mode for _, mode in files} - {Mode.PR, Mode.EX}:
        raise ValueError(f"mode is {mode.name}: tree and enforce need PR or EX")


def _create_plan(files: list[tuple[bytes, Mode]], options: LockOptions, boot_id: bytes) -> _Plan:
    plan: _Plan = [[] for _ in _KINDS]
    checked_mountpoints = set()
    shared_paths: dict[Key, bytes] = {}  # of the members in PR, by tree name
    writer_paths: dict[Key, bytes] = {}  # of a member in EX, by each tree name above it
    for path, mode in files:
        resolution = resolve_path(path, options.encoded_lockspace, boot_id, False)
        assert resolution
        volume_names, names = list_volume_tree_names(resolution), list_tree_names(resolution)
        members, anchors = [], volume_names.above
        if options.tree:
            anchors += volume_names.own
            members += [(_TREE if key in volume_names.own else _SPELLING, key) for key in names.own]
            if mode == Mode.PR:
                shared_paths.update(dict.fromkeys(names.own, resolution.path))
            else:
                writer_paths.update(dict.fromkeys(names.above, resolution.path))
        if resolution.volume.loftlock_mountpoint:
            plan[_ANCHOR] += [(key, Mode.CR) for key in anchors]
        if options.enforce:
            _check_enforceable(resolution, options.tree)
            if (mountpoint := resolution.volume.loftlock_mountpoint) not in checked_mountpoints:
                checked_mountpoints.add(mountpoint)
                _read_access_name(mountpoint)
            lockspace = resolution.volume.lockspace
            members += [(p, (0, name, lockspace)) for p, name in _list_access_names(resolution)]
        for phase, key in members:
            guard_mode = Mode.CW if mode == Mode.PR or phase == _SUMMARY else Mode.EX
            plan[phase].append((key, mode if phase == _OPEN else guard_mode))
            if phase in _GUARD_PHASES:
                plan[_NESTED].append((key, guard_mode))
    for name in shared_paths.keys() & writer_paths.keys():
        writer, tree = os.fsdecode(writer_paths[name]), os.fsdecode(shared_paths[name])
        remedy = "lock that tree exclusively, or only its other directories"
        raise ValueError(f"{writer!r} is exclusive, and below the shared tree {tree!r}: {remedy}")
    return plan


def _create_refusal(path: bytes, reason: str) -> StorageError:
    return StorageError(
        errno.EOPNOTSUPP, f"cannot enforce the lock: {os.fsdecode(path)!r} {reason}"
    )


def _check_enforceable(resolution: Resolution, is_tree: bool) -> None:
    volume, file = resolution.volume, resolution.file
    if volume.mount.type != b"fuse.loftlock":
        reason = f"is on a file system of type {os.fsdecode(volume.mount.type)}"
        reason += ", and only a Loftlock mount sees the calls of other programs"
    elif not volume.loftlock_mountpoint:
        reason = f"is on a mount of another lockspace than {os.fsdecode(volume.lockspace)!r}"
    elif file and stat.S_ISDIR(file.st_mode) and not is_tree:
        reason = "is a directory, which needs tree=True"
    else:
        return
    raise _create_refusal(resolution.path, reason)


def _read_access_name(path: bytes) -> bytes:
    try:
        return os.getxattr(path, _ACCESS_ATTRIBUTE)
    except OSError as error:
        reraise_interrupt(error)
        reason = f"does not report {_ACCESS_ATTRIBUTE} (restart its mount with this version)"
        if error.errno == errno.EOPNOTSUPP:
            reason = "is a mount with --passthrough, which does not see all reads and mappings"
        raise _create_refusal(path, f"{reason}: {error.strerror}") from None


def _list_access_names(resolution: Resolution) -> list[tuple[int, bytes]]:
    names = []
    # Only the mount knows the directory above a mount point.
    if entry := resolution.entry_access_name or _read_access_name(resolution.path):
        names += [(_SUMMARY, entry.rpartition(b"/")[0]), (_ACCESS, entry)]
    if file := resolution.file:
        names.append((_ACCESS, b"access/%d" % file.st_ino))
        if stat.S_ISDIR(file.st_mode):  # for the mounts of its subdirectories
            source_path = resolution.path_names[1].name.removeprefix(b"source/.")
            names.append((_ACCESS, b"access/0" + source_path.rstrip(b"/")))
        else:
            names.append((_OPEN, b"inode/%d" % file.st_ino))
    return names


class ScopeRequest:
    """Adds the guards of `tree` and `enforce` to a hold."""

    def __init__(self, hold: Hold, files: list[tuple[bytes, Mode]]) -> None:
        self._hold = hold
        self._files = files
        self._timeout = _IDLE_RELEASE_TIMEOUT if hold.is_try else _MIN_ATTEMPT_TIMEOUT
        self._obstacle: Member | None = None  # the lock that has ended the last attempt

    def acquire(self, acquire_names: Callable[[], Steps[None]]) -> Steps[None]:
        """Call `acquire_names` in each attempt. After an exception, the caller calls abandon."""
        yield from self._create_plan()  # A refusal does not wait for a holder.
        try:
            yield from self._repeat_attempts(acquire_names)
        except Timeout as error:
            if self._obstacle:
                self._hold.describe_conflict(error, self._obstacle)
            raise

    def _repeat_attempts(self, acquire_names: Callable[[], Steps[None]]) -> Steps[None]:
        hold = self._hold
        while True:
            yield from acquire_names()
            self._obstacle, failure = None, None
            try:
                if (yield from self._run_attempt()):
                    return
            except LoftlockError as error:
                failure = error
            with contextlib.suppress(PathChangedError):
                yield from hold.release(True)
            hold.abandon()
            hold.requests = []
            if isinstance(failure, MemoryLimitError) and not hold.is_try:
                yield from hold.sleep(failure.retry_after)
            elif failure and (hold.is_try or not self._obstacle):
                raise failure
            elif self._obstacle:
                yield from self._pause(self._obstacle)
                self._timeout *= 2

    def _create_plan(self) -> Steps[_Plan]:
        hold = self._hold
        boot_id = yield from hold.get_boot_id()
        call = functools.partial(_create_plan, self._files, hold.options, boot_id)
        plan: _Plan = yield hold._create_call(call)
        return plan

    def _run_attempt(self) -> Steps[bool]:
        """Return false if a directory of a path was created, replaced or removed meanwhile."""
        missing = plan = yield from self._create_plan()
        locked: list[set[tuple[Key, Mode]]] = [set() for _ in _KINDS]
        while True:
            yield from self._lock_plan(missing)
            for known, members in zip(locked, missing):
                known.update(members)
            current = yield from self._create_plan()
            if current[:_ACCESS] != plan[:_ACCESS]:
                return False
            # A file may have been replaced before its entry's guard was granted. A new attempt
            # would let that happen again.
            missing = [[m for m in new if m not in known] for known, new in zip(locked, current)]
            if not missing[_ACCESS]:
                return True

    def _lock_plan(self, plan: _Plan) -> Steps[None]:
        hold = self._hold
        job_lockspaces: dict[bytes, bytes] = {}
        for phase, kind in enumerate(_KINDS):
            modes = {}
            for (_, name, lockspace), mode in join_modes(plan[phase]).items():
                if phase in _GUARD_PHASES:
                    member = Member(lockspace, name, kind, mode)
                    job_lockspaces[name] = yield from find_job_lockspace(hold, member)
                guard_name = name.replace(b"inode/", b"access/") if phase == _OPEN else name
                job_lockspace = b"" if phase in (_ANCHOR, _SUMMARY) else job_lockspaces[guard_name]
                modes[0, name, job_lockspace or lockspace] = mode
            if not modes:
                continue
            options = LockOptions(-1, Mode.EX, True, kind, labels=hold.options.labels)
            hold.guards.append(names := NameSet(hold.connection, hold.name, options))
            request_name = functools.partial(self._request_name, names, phase)
            yield from names.acquire(modes, False, hold.wait_for_batch, request_name)
            for grant in hold.grants:
                grant._sequence = max(grant._sequence, names.get_sequence())
            if phase >= _NESTED:
                yield from names.release(hold.get_query_timeout())
                hold.guards.pop()

    def _request_name(self, names: NameSet, phase: int, key: Key) -> Steps[None]:
        hold, member = self._hold, Member(key[2], key[1], _KINDS[phase], names.modes[key])
        is_try = hold.is_try and (phase in (_TREE, _SPELLING) or not hold.options.enforce)
        single = hold.create_member_hold(member, _wire.FLAG_TRY if is_try else 0, self._timeout)
        try:
            if not (yield from single.try_acquire_member(member)):
                self._obstacle = member
                raise Timeout(hold.name)
            names.waited_requests[key] = single.requests[-1]
        except BaseException:
            single.abandon()
            raise

    def _pause(self, obstacle: Member) -> Steps[None]:
        """Return after half the time of an attempt, or once nothing conflicts with `obstacle`."""
        hold, deadline = self._hold, time.monotonic() + self._timeout / 2
        self._check_self_deadlock(obstacle)
        while time.monotonic() < deadline:
            yield from hold.sleep(_PAUSE_POLL_INTERVAL)
            probe = hold.create_member_hold(obstacle, _wire.FLAG_TRY, self._timeout)
            try:
                if (yield from probe.try_acquire_member(obstacle)):
                    return
            finally:
                probe.abandon()

    def _check_self_deadlock(self, obstacle: Member) -> None:
        """Raise SelfDeadlockError if an unlimited wait is for an intention of the caller."""
        hold, key = self._hold, (0, obstacle.name, obstacle.lockspace)
        if hold.deadline < math.inf or hold.cancel_check:
            return
        for grant, other in cast("list[tuple[object, Hold]]", list_holds()):
            modes = [dict(intentions.plan).get(key, Mode.NL) for intentions in other.intentions]
            reason = other._explain_inability_to_release(hold)
            if reason and any(map(obstacle.mode.conflicts_with, modes)):
                message = f"waiting for lock {hold.name!r} would never end: {grant!r} {reason}"
                raise SelfDeadlockError(message)
