"""One owner's acquisition of a set, and its grant."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import itertools
import math
import os
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, NoReturn

from ._coherence import RecordLockIndex, flush_file
from ._connection import TRY_TIMEOUT, Connection
from ._directory import publish_entry, record_change_time
from ._errors import (
    LockLostError,
    LoftlockError,
    MemoryLimitError,
    NotHeldError,
    PathChangedError,
    StorageError,
    Timeout,
)
from ._grant import Grant
from ._hold import Hold
from ._intention import Intentions, list_intentions
from ._interrupts import mutex
from ._job import find_job_lockspaces, is_in_job
from ._links import add_links
from ._nameset import Key, NameSet, get_rank, join_modes
from ._options import LockOptions
from ._path import InodePin, Resolution, ResourceName, pin_inode
from ._pathchange import PathWatch
from ._pathset import SetFile, list_members, resolve_files, revalidate_files
from ._request import Request
from ._resource import Mode
from ._steps import OptionalCall, ReleaseCoroutine, Steps, Wait, run_steps, run_steps_async
from ._treenames import list_tree_names
from ._wire import FLAG_IGNORE_WAITERS

_MAX_PIN_COUNT = 64  # bounds the descriptors that a set keeps
_LEASE_POLL_INTERVAL = 0.05
# The check of the paths at a release takes at most this long, since a lookup in a mount can wait.
_CHECK_TIMEOUT = 0.5
_TIMEOUT_PER_MEMBER = 0.001  # extends that, and the time for the answers to try-locks


class SetHold(Hold):
    """A Hold of several names or files."""

    def __init__(
        self,
        name: str,
        options: LockOptions,
        owner: object,
        is_async: bool,
        *,
        requested: list[tuple[bytes, Mode]],
        is_exact: bool,
    ) -> None:
        super().__init__(name, options, owner, is_async)
        self.files: list[SetFile] = []  # indexed like `requested`, unless the names are exact
        self.boot_id = b""
        self._requested = requested
        self._is_exact = is_exact
        self._names: NameSet | None = None
        self._member_hold: Hold | None = None
        self._searched_files: set[tuple[int, int, int]] = set()
        self._links: dict[int, dict[bytes, bool]] = {}  # by the index of one of their files

    def acquire(
        self, connection: Connection, resolve: Callable[[Hold, bool], Steps[Resolution]]
    ) -> Steps[None]:
        """Lock all members. After an exception, the caller calls abandon."""
        self.connection = connection
        if self.is_try:
            self.deadline += len(self._requested) * _TIMEOUT_PER_MEMBER
        names = self._names = NameSet(connection, self.name, self.options)
        while not (yield from self._attempt_acquisition(names)):
            pass
        grant = SetGrant(self, names)
        self.raise_sequence(grant)
        if self.files:
            pins = yield self._create_call(functools.partial(_prepare_files, self.files))
            grant._pins = pins
        self.grants = [grant]
        with mutex:
            connection.check_open()
            connection.holds[grant] = self
            if self.options.on_lost and (handle := names.get_any_handle()) is not None:
                connection.listeners[handle] = grant._run_callback

    def _attempt_acquisition(self, names: NameSet) -> Steps[bool]:
        """Return false after a refusal for lack of memory, during which the set holds nothing."""
        try:
            if self._is_exact:
                lockspace = self.options.encoded_lockspace or b"default"
                members = [((get_rank(n), n, lockspace), mode) for n, mode in self._requested]
                yield from self._lock_names(names, members)
            else:
                yield from self._lock_files(names)
        except LoftlockError as error:
            self._abandon_member()
            self.release_coverage(None)
            yield from names.release_after_failure()
            if not isinstance(error, MemoryLimitError) or self.is_try:
                raise
            if error.retry_after >= self._get_remaining_time():
                raise
            yield Wait(self.connection, Request(), time.monotonic() + error.retry_after)
            return False
        return True

    def _lock_names(
        self, names: NameSet, members: list[tuple[Key, Mode]]
    ) -> Steps[set[Key] | None]:
        request_name = functools.partial(self._request_name, names)
        return names.acquire(join_modes(members), self.is_try, self.wait_for_batch, request_name)

    def _lock_files(self, names: NameSet) -> Steps[None]:
        """Resolve a file again after each grant of one of its names, until no name changes."""
        self.boot_id = yield from self.get_boot_id()
        self.files = yield from self._resolve_files(range(len(self._requested)), [])
        while True:
            yield from self._lock_intentions(names)
            kept = yield from self._lock_names(names, [m for f in self.files for m in f.members])
            indexes = [
                index
                for index, file in enumerate(self.files)
                if not kept or any(key not in kept for key, _ in file.members)
            ]
            granted = [self.files[index] for index in indexes]
            current = yield from self._resolve_files(indexes, granted)
            for index, file in zip(indexes, current):
                self.files[index] = file
            if list(map(_get_coverage, granted)) == list(map(_get_coverage, current)):
                return

    def _lock_intentions(self, names: NameSet) -> Steps[None]:
        """Hold the intentions of `files`. If one is missing, first release the names."""
        templates = {(id(file.template), file.mode): file.template for file in self.files}
        plans = [list_intentions(template, mode) for (_, mode), template in templates.items()]
        modes: dict[Key, Mode] = {}
        for key, mode in itertools.chain(*plans):
            modes[key] = max(mode, modes.get(key, mode))
        # The guard of an exclusive member stands for the intentions of the members below it.
        for file in self.files if self.options.tree else ():
            for key in (
                list_tree_names(file.create_resolution()).own if file.mode == Mode.EX else ()
            ):
                modes.pop(key, None)
        plan = tuple(sorted(modes.items()))
        if plan and not (self.intentions and set(plan) <= set(self.intentions[0].plan)):
            names.abandon()
            self.release_coverage(None)
            yield from Intentions.request(self, plan).resolve_conflicts(self)

    def _move_into_jobs(self, files: list[SetFile]) -> Steps[None]:
        """Give each file that an enclosing job holds the lockspace of that job."""
        (kind,) = self.options.modes
        for file in files:
            resolution = file.create_resolution()
            lockspaces = yield from find_job_lockspaces(self, resolution, {kind: file.mode})
            file.members = [
                ((rank, name, lockspaces.get((name, kind), lockspace)), mode)
                for (rank, name, lockspace), mode in file.members
            ]

    def _resolve_files(
        self, indexes: Sequence[int], granted: list[SetFile]
    ) -> Steps[list[SetFile]]:
        requested, lockspace = [self._requested[i] for i in indexes], self.options.encoded_lockspace

        def resolve() -> list[SetFile]:
            revalidate_files(granted)
            return resolve_files(requested, lockspace, self.boot_id, granted)

        files: list[SetFile] = yield self._create_call(resolve)
        linked = {i: f for i, f in zip(indexes, files) if not f.leaf and f.template.get_links()}
        yield from self._search_links(linked)
        for index, file in linked.items():
            if links := self._links.get(index):
                add_links(file.template, links)
                file.members = list_members(file.template, file.mode)
        if is_in_job():
            yield from self._move_into_jobs(files)
        return files

    def _search_links(self, linked: dict[int, SetFile]) -> Steps[None]:
        """Search once for each volume and mode, and add the links to the newest of its files."""
        groups: dict[object, dict[int, os.stat_result]] = {}
        for index, file in linked.items():
            if file.template.get_links() not in self._searched_files and file.status:
                key = (file.template.volume.mount, file.status.st_dev, file.mode)
                groups.setdefault(key, {})[index] = file.status
        self._searched_files.update(filter(None, (f.template.get_links() for f in linked.values())))
        for group in groups.values():
            index = max((status.st_ctime_ns, index) for index, status in group.items())[1]
            resolution = linked[index].template
            resolution.other_inodes = frozenset(status.st_ino for status in group.values())
            found = yield from self._create_hold(linked[index].mode)._wait_for_locked_links(
                resolution
            )
            self._links.setdefault(index, {}).update(found)
            self._link_names.update(found)

    def _create_hold(self, mode: Mode) -> Hold:
        """Return a Hold that waits for one name on behalf of this one."""
        options = dataclasses.replace(self.options, mode=mode, on_lost=None)
        hold = Hold(self.name, options, self.owner, self.is_async)
        hold.connection, hold._link_names = self.connection, self._link_names
        hold.is_try, hold.deadline, hold._waiter = self.is_try, self.deadline, self._waiter
        hold.poll_interval, hold.cancel_check = self.poll_interval, self.cancel_check
        hold.resolution = Resolution([])
        return hold

    def _request_name(self, names: NameSet, key: Key) -> Steps[None]:
        self._abandon_member()
        self._get_remaining_time()
        hold = self._member_hold = self._create_hold(names.modes[key])
        hold.name = os.fsdecode(key[1])
        try:
            if self.is_try and self.files:  # A holder on a mount may be a closed file.
                hold.resolution = self._find_file(key).create_resolution()
            yield from hold._acquire_name_or_link(ResourceName(key[2], key[1]))
        except Timeout as error:
            if self.files:
                error.lock_file = os.fsdecode(self._find_file(key).path)
                error.args = (error.lock_file, *error.args[1:])
            raise
        names.waited_requests[key] = hold.requests[-1]
        self._member_hold = None

    def _find_file(self, key: Key) -> SetFile:
        return next(file for file in self.files for other, _ in file.members if other == key)

    def _abandon_member(self) -> None:
        if self._member_hold:
            self._member_hold.abandon()

    def abandon(self, confirmation: Request | None = None) -> None:
        """See Hold.abandon."""
        self.release_coverage(confirmation)
        self._abandon_member()
        for grant in self.grants:
            grant._forget()
        if self._names:
            self._names.abandon()

    def release(self, confirm: bool) -> Steps[None]:
        """See Hold.release."""
        assert isinstance(self.grants[0], SetGrant)
        return self.grants[0]._release(confirm)


def _get_coverage(file: SetFile) -> object:
    """Return what determines the names and the intentions of `file`."""
    return file.members, file.template.symlinks, file.template.shared_inodes


def _prepare_files(files: list[SetFile]) -> dict[int, InodePin]:
    """Record the state of each directory on NFS 3, and return pins by the index of their file."""
    pins: dict[int, InodePin] = {}
    for template in {id(file.template): file.template for file in files}.values():
        if template.volume.is_nfs3:
            record_change_time(template)
    for index, file in enumerate(files):
        if file.status:
            pins[index] = pin_inode(file.get_destination(), file.status)
            if len(pins) == _MAX_PIN_COUNT:
                break
    return pins


class SetGrant(Grant):
    """The granted locks of a set. It has no value block, and cannot be converted."""

    def __init__(self, hold: SetHold, names: NameSet) -> None:
        (kind,) = hold.options.modes
        super().__init__(hold.connection, hold.name, kind, hold.options)
        self._resolution = Resolution([])
        self._sequence = names.get_sequence()
        self._lock_options = hold.options
        self._files, self._boot_id = hold.files, hold.boot_id
        self._release_coverage = hold.release_coverage
        self._names = names
        self._modes = set(names.modes.values())
        self._pins: dict[int, InodePin] = {}
        self._is_released = False
        self._path_change = ""

    @property
    def mode(self) -> Mode:
        """The strongest mode of the members."""
        return max(self._modes)

    @property
    def is_remote(self) -> NoReturn:
        """A set has no single master."""
        raise TypeError(f"the set {self._name!r} has no single master")

    @property
    def is_released(self) -> bool:
        """See Grant.is_released."""
        return self._is_released or self._connection.is_inherited

    def _has_lease(self) -> bool:
        return self._connection.refresh_lease() and not self._is_released

    def _check_held(self) -> None:
        if self.is_released:
            raise NotHeldError(f"lock {self._name!r} is released")
        if self._connection.close_reason:
            raise LockLostError(f"lock {self._name!r} is lost: {self._connection.close_reason}")

    def _get_mode(self, name: ResourceName) -> Mode:
        lockspace = name.lockspace or b"default"
        keys = [(get_rank(name.name, flag), name.name, lockspace) for flag in (False, True)]
        return max(self._names.modes.get(key, Mode.NL) for key in keys)

    def _list_sequences(self, names: list[ResourceName]) -> list[tuple[bytes, int]]:
        texts = {name.name for name in names}
        sequences = self._names.list_sequences().items()
        return [(key[1], sequence) for key, sequence in sequences if key[1] in texts]

    def _set_value(self, value: bytes | None) -> NoReturn:
        raise ValueError(f"the set {self._name!r} has no value block")

    def _convert(self, mode: Mode, timeout: float | None, blocking: bool) -> NoReturn:
        raise ValueError(f"the set {self._name!r} cannot be converted")

    def _run_callback(self, body: bytes) -> None:
        if not body and self._options.on_lost and not self._is_released:
            self._options.on_lost(self)

    def _forget(self) -> None:
        with mutex:
            self._connection.listeners.pop(self._names.get_any_handle(), None)  # type: ignore[arg-type]
            self._is_released, self._pins = True, {}
        super()._forget()

    def _find_path_change(self) -> str:
        return run_steps(self._check_paths(is_release=False)) if self._has_lease() else ""

    def _check_paths(self, is_release: bool) -> Steps[str]:
        """Apply a PathWatch to the files that have changed, and return the first change."""
        # The lookups of a Loftlock mount wait while no daemon runs.
        is_blocked = not self._connection.is_connected and any(
            file.template.volume.loftlock_mountpoint for file in self._files
        )
        if self._path_change or not self._files or is_blocked or self._connection.close_reason:
            return self._path_change
        timeout = _CHECK_TIMEOUT + len(self._files) * _TIMEOUT_PER_MEMBER
        call = OptionalCall(self._options.create_call(self._list_changed_files), timeout)
        changed: dict[int, SetFile] = (yield call) or {}
        link_switch = ""
        for index in (yield from self._exclude_free_inodes(changed)):
            file = self._files[index]
            resolution = file.create_resolution()
            resolution.pin = self._pins.get(index)
            watch, resolution.pin = PathWatch(resolution, self._kind), None
            list_names = functools.partial(watch.list_unheld_names, file.mode.covers(Mode.CW), True)
            names = yield OptionalCall(self._options.create_call(list_names), _CHECK_TIMEOUT)
            if names := [name for name in names or () if self._get_mode(name) == Mode.NL]:
                yield from self._check_other_holders(watch, names, is_release)
            self._path_change, link_switch = watch.change, link_switch or watch.link_switch
            if watch.change:
                break
        return self._path_change or ("" if is_release else link_switch)

    def _list_changed_files(self) -> dict[int, SetFile]:
        requested = [(file.get_typed_path(), file.mode) for file in self._files]
        try:
            files = resolve_files(
                requested, self._lock_options.encoded_lockspace, self._boot_id, self._files
            )
        except StorageError:  # The holder cannot use the path either.
            return {}
        return {
            index: current
            for index, (granted, current) in enumerate(zip(self._files, files))
            if granted is not current and not granted.is_same_file(current)
        }

    def _exclude_free_inodes(self, changed: dict[int, SetFile]) -> Steps[list[int]]:
        """Return the indexes of `changed`, without the new files that have no other holder.

        Pipelined try-locks show that without a query for each file.
        """
        if not changed:
            return []
        keys = {
            index: file.get_inode_key()
            for index, file in changed.items()
            if file.status
            and index not in self._pins
            and file.get_destination() == self._files[index].get_destination()
        }
        unheld_keys = {index: key for index, key in keys.items() if key not in self._names.modes}
        modes = join_modes([(key, changed[index].mode) for index, key in unheld_keys.items()])
        probes, sorted_keys = (
            NameSet(self._connection, self._name, self._lock_options),
            sorted(modes),
        )
        try:
            batch = probes.send_batch(sorted_keys, modes, FLAG_IGNORE_WAITERS)
            yield Wait(self._connection, batch, time.monotonic() + TRY_TIMEOUT)
            with mutex:  # A try-lock without an answer shows nothing.
                granted_ids = {request_id for request_id, _, _ in batch.grants.values()}
            held_keys = {key for i, key in zip(batch.ids, sorted_keys) if i not in granted_ids}
        except BaseException:
            probes.abandon()
            raise
        yield from probes.release_after_failure()
        return [index for index in changed if index not in keys or keys[index] in held_keys]

    def _write_changes(self) -> None:
        """Write every file, and then publish each directory on NFS 3 once."""
        writers: dict[object, Resolution] = {}
        record_locks = RecordLockIndex()
        for file in self._files:
            if not file.template.volume.is_cached:
                continue
            while not self._has_lease():  # During a suspension the file may not be written.
                if self.is_released or self.is_lost:
                    return
                time.sleep(_LEASE_POLL_INTERVAL)
            flush_file(path := file.get_destination(), record_locks)
            if file.template.volume.is_nfs3 and file.mode.covers(Mode.CW):
                key, inode = (file.template.directory, os.path.dirname(path)), None
                with contextlib.suppress(OSError):
                    inode = os.stat(path).st_ino
                if key not in writers or inode != (file.status and file.status.st_ino):
                    writers[key] = file.create_resolution()
        for resolution in writers.values():
            publish_entry(resolution)

    def _release(self, confirm: bool) -> Steps[None]:
        if self.is_released:
            return
        try:
            path_change = yield from self._release_names(confirm)
        except BaseException:
            self._forget()
            self._release_coverage(None)
            self._names.abandon()
            raise
        if path_change:
            raise PathChangedError(path_change)

    def _release_names(self, confirm: bool) -> Steps[str]:
        if any(file.template.volume.is_cached for file in self._files):
            yield self._options.create_call(self._write_changes, is_shielded=True)
        path_change = ""
        if confirm:
            path_change = yield from self._check_paths(is_release=True)
        is_lost = bool(self._connection.close_reason)
        self._forget()
        confirmation = Request() if confirm and not is_lost else None
        self._release_coverage(confirmation)
        yield from self._names.release() if confirm else ()
        self._names.abandon()
        while confirmation and self._connection.rearm_confirmation(confirmation):
            yield Wait(self._connection, confirmation, math.inf)
        if is_lost or self._connection.close_reason:
            raise LockLostError(f"lock {self._name!r} is lost: {self._connection.close_reason}")
        return path_change

    def release(self, *, confirm: bool = True) -> None:
        """See Grant.release."""
        run_steps(self._release(confirm))

    def release_async(self, *, confirm: bool = True) -> Coroutine[Any, Any, None]:
        """See Grant.release_async."""
        return ReleaseCoroutine(run_steps_async(self._release(confirm)))
