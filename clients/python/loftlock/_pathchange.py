"""Detecting a rename or a retargeted symbolic link under a file lock; see docs/paths.md."""

from __future__ import annotations

import os
import time
from typing import Any

from ._client import create_locks_command, is_enclosing_holder, request_admin
from ._connection import Connection
from ._dumps import has_all_holders, has_local_holders
from ._errors import ConnectionClosedError, UnavailableError
from ._handle import LockRequest
from ._interrupts import reraise_interrupt
from ._path import (
    Resolution,
    ResourceName,
    follow_directory,
    follow_path,
)
from ._request import Request
from ._resource import Kind, Mode, clean_path
from ._steps import Steps, Wait
from ._wire import FLAG_IGNORE_WAITERS, FLAG_TRY, encode_target

_QUERY_TIMEOUT = 1.0  # in all, so that only a release waits for a daemon that restarts
# A caller that is between two of its names looks like a holder. One that stays this long is one.
_CONFIRMATION_DELAY = 0.1
_UNKNOWN_HOLDERS = "the locked path or file has changed, and a silent node may hide another holder"


class PathWatch:
    """Compares a lock's path with its state at the grant."""

    def __init__(self, resolution: Resolution, kind: Kind) -> None:
        self.change = ""  # describes the first change, which is final
        # Describes a new target of the path's last component, which is no error at a writer's
        # release: switching a link under its own lock is a way to publish.
        self.link_switch = ""
        self._kind = kind
        # These had no other holder. Later callers conflict with the lock's own names.
        self._cleared_names: set[ResourceName] = set()
        self.adopt_resolution(resolution)

    def adopt_resolution(self, resolution: Resolution) -> None:
        """Watch the file of `resolution`, as after a conversion that has added its names."""
        volume = resolution.volume
        self.may_block = volume.may_block() and not volume.loftlock_mountpoint
        outer, whole = resolution.traces
        is_on_mount = bool(volume.loftlock_mountpoint)
        self.enters_mount = is_on_mount or outer.destination != whole.destination
        self._resolution, self._pin = resolution, resolution.pin

    def list_unheld_names(
        self, is_writer: bool, includes_mounts: bool = False
    ) -> list[ResourceName]:
        """Set `change` for a link that leads elsewhere. Return the names to pass to a query.

        They are those of another file that is now at the path, and of the locked file's new path.
        """
        resolution, volume = self._resolution, self._resolution.volume
        typed_path, destination, directory_destination, skipped = resolution.traces[includes_mounts]
        self.link_switch = ""
        try:
            current, file = follow_path(typed_path, skipped)
            directory = b"" if current == destination else follow_directory(typed_path, skipped)
        except OSError as error:  # The holder cannot use the path either.
            reraise_interrupt(error)
            return []
        if current != destination:
            is_removed = file is None and current == clean_path(typed_path)
            if is_removed or any(name.name == current for name in resolution.names):
                return []
            paths = map(os.fsdecode, (typed_path, current, destination))
            description = "{!r} leads to {!r} instead of {!r}".format(*paths)
            if not is_writer or directory != directory_destination:
                self._report_change(description)
                return []
            self.link_switch = f"the locked path has changed: {description}"
            device = resolution.file.st_dev if resolution.file else volume.mount.device
            if not file or file.st_dev != device:
                return []
            return [self._get_inode_name(file)]
        is_same_file = file and resolution.file and os.path.samestat(file, resolution.file)
        is_skipped = self.enters_mount and not includes_mounts
        if self.change or is_same_file or is_skipped:
            return []
        names = [self._get_inode_name(file).name] if file else []
        moved = self._pin.read_path() if self._pin and resolution.file else b""
        if moved != current and moved.startswith(volume.mount.mountpoint.rstrip(b"/") + b"/"):
            names.append(volume.get_path_name(volume.trees[0], moved))
        return list({ResourceName(volume.lockspace, name) for name in names} - self._cleared_names)

    def _get_inode_name(self, file: os.stat_result) -> ResourceName:
        volume = self._resolution.volume
        return ResourceName(volume.lockspace, b"%sflock/%d" % (volume.prefix, file.st_ino))

    def _report_change(self, description: str) -> None:
        self.change = self.change or f"the locked path has changed: {description}"

    def check_other_holders(
        self,
        connection: Connection,
        names: list[ResourceName],
        mode: Mode,
        own_grants: set[tuple[bytes, int]],
        is_release: bool,
    ) -> Steps[None]:
        """Set `change` if one of `names` has a conflicting holder that is not in `own_grants`.

        While the holders are unknown, a release waits, and another check raises UnavailableError.
        """
        while True:
            try:
                yield from self._query_other_holders(connection, names, mode, own_grants)
            except ConnectionClosedError:
                pass  # The lock is lost.
            except UnavailableError:
                if not (is_release or self.change):
                    raise
                # A mount refuses the changes that give two holders.
                if not (self.change or self._resolution.volume.loftlock_mountpoint):
                    yield Wait(connection, Request(), time.monotonic() + _CONFIRMATION_DELAY)
                    continue
            return

    def _query_other_holders(
        self,
        connection: Connection,
        names: list[ResourceName],
        mode: Mode,
        own_grants: set[tuple[bytes, int]],
    ) -> Steps[None]:
        deadline, resolution = time.monotonic() + _QUERY_TIMEOUT, self._resolution

        def request_dump(name: ResourceName) -> Steps[dict[str, Any]]:
            connection.check_open()
            command = create_locks_command(name.lockspace, name.name, self._kind)
            return request_admin(connection, command, max(deadline - time.monotonic(), 0))

        def list_holders(name: ResourceName) -> Steps[set[tuple[int, int, int]]]:
            dump = yield from request_dump(name)
            if not (has_all_holders(dump) and has_local_holders(dump, connection.node)):
                yield from self._probe_name(connection, name, mode, deadline)
                return set()
            holders = {
                (holder["pid"], holder["node"], holder.get("sequence", 0))
                for holder in dump["granted"]
                if Mode.parse(holder["mode"]).conflicts_with(mode)
                and (name.name, holder.get("sequence")) not in own_grants
                and not is_enclosing_holder(name.name, holder)
            }
            if resolution.volume.loftlock_mountpoint:  # The process may have a flock(2) too.
                holders = {h for h in holders if h[:2] != (os.getpid(), connection.node)}
            # A caller that came after the rename holds the new path while it waits for our entry
            # or inode.
            prefixes = tuple(resolution.volume.prefix + family for family in (b"entry/", b"flock/"))
            for held in resolution.names:
                if holders and resolution.file and held.name.startswith(prefixes):
                    own_dump = yield from request_dump(held)
                    if own_dump.get("demoted_node") == own_dump["master_node"]:
                        raise UnavailableError(_UNKNOWN_HOLDERS)
                    waiters = {(waiter["pid"], waiter["node"]) for waiter in own_dump["waiting"]}
                    holders = {holder for holder in holders if holder[:2] not in waiters}
            return holders

        for name in names:
            if holders := (yield from list_holders(name)):
                yield Wait(connection, Request(), time.monotonic() + _CONFIRMATION_DELAY)
                holders &= yield from list_holders(name)
            for pid, node, _ in holders:
                path = os.fsdecode(resolution.traces[0].typed_path)
                holder = f"process {pid} on node {node}"
                self._report_change(f"after a rename, {holder} also holds the file of {path!r}")
            self._cleared_names.add(name)

    def _probe_name(
        self, connection: Connection, name: ResourceName, mode: Mode, deadline: float
    ) -> Steps[None]:
        """Raise UnavailableError unless a try-lock of `name` succeeds.

        A request has a silent master replaced, whose successor can grant most of them.
        """
        probe = LockRequest(connection, os.fsdecode(name.name), [mode])
        try:
            target = encode_target({self._kind: mode}, name.lockspace, name.name)
            probe.send(0, FLAG_TRY | FLAG_IGNORE_WAITERS, target)
            if not (yield Wait(connection, probe, deadline)) or not probe.handles:
                raise UnavailableError(_UNKNOWN_HOLDERS)
        finally:
            probe.abandon()
