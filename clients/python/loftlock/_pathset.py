"""Resolving many paths, with one full resolution for each directory; see docs/paths.md."""

from __future__ import annotations

import copy
import itertools
import operator
import os
import stat
from collections.abc import Sequence

from ._coherence import MISSING_ERRORS, RecordLockIndex, revalidate_caches, revalidate_path
from ._interrupts import reraise_interrupt, suppress_system_errors
from ._nameset import RANK_INODE, RANK_RELATIVE, Key, get_rank
from ._path import Resolution, ResourceName, resolve_path
from ._resource import Mode

# The names of a directory's files are those of this missing one, with another last component.
_PLACEHOLDER = b"\x01loftlock\x01"
# A directory of these file systems is listed once _MISSING_COUNT of its files have been missing.
_LISTED_FILE_SYSTEMS = (b"fuse.loftlock", b"nfs", b"nfs4")
_MISSING_COUNT = 4
_ENTRIES_PER_FILE = 16  # bounds the cost of listing a large directory for a small set


class SetFile:
    """One path of a set, and what it referred to at its last resolution."""

    __slots__ = ("leaf", "members", "mode", "path", "status", "template")

    def __init__(self, path: bytes, mode: Mode, template: Resolution, leaf: bytes) -> None:
        self.path = path
        self.mode = mode
        self.template = template  # the file's own resolution if `leaf` is empty
        self.leaf = leaf
        self.status = template.file
        self.members: list[tuple[Key, Mode]] = []

    def get_destination(self) -> bytes:
        """Return the path without symbolic links."""
        return self._replace_leaf(self.template.path)

    def is_same_file(self, other: SetFile) -> bool:
        """Return whether `other` has the same destination and inode number."""
        inodes = [file.status and file.status.st_ino for file in (self, other)]
        return inodes[0] == inodes[1] and self.get_destination() == other.get_destination()

    def get_typed_path(self) -> bytes:
        """Return the path as it was given, from the working directory of its resolution."""
        return self._replace_leaf(self.template.traces[1].typed_path)

    def _replace_leaf(self, name: bytes) -> bytes:
        return name[: -len(_PLACEHOLDER)] + self.leaf if self.leaf else name

    def get_inode_key(self) -> Key:
        """Return the name of the inode of a file that exists."""
        assert self.status
        volume = self.template.volume
        name = b"%sflock/%d" % (volume.prefix, self.status.st_ino)
        return RANK_INODE, name, volume.lockspace or b"default"

    def create_resolution(self) -> Resolution:
        """Return what `resolve_path` would have returned, without a pin."""
        if not self.leaf:
            return self.template
        resolution = copy.copy(self.template)
        for field in ("names", "absolute_names", "path_names", "common_names"):
            names = [
                n._replace(name=self._replace_leaf(n.name)) for n in getattr(resolution, field)
            ]
            setattr(resolution, field, names)
        if proxy_name := resolution.volume.proxy_name:
            resolution.volume = resolution.volume._replace(
                proxy_name=self._replace_leaf(proxy_name)
            )
        resolution.path, resolution.file = self.get_destination(), self.status
        outer, whole = (
            trace._replace(
                typed_path=self._replace_leaf(trace.typed_path),
                destination=self._replace_leaf(trace.destination),
            )
            for trace in resolution.traces
        )
        resolution.traces, resolution.pin = (outer, whole), None
        if self.status:
            inode_name = ResourceName(resolution.volume.lockspace, self.get_inode_key()[1])
            resolution.names.append(inode_name)
        return resolution


def list_members(resolution: Resolution, mode: Mode) -> list[tuple[Key, Mode]]:
    """Return the key and the mode of each name of `resolution`."""
    return [
        ((get_rank(name, index > 0), name, lockspace or b"default"), each.select_mode(mode))
        for index, each in enumerate(resolution.names)
        for lockspace, name, _ in (each,)
    ]


class _Directory:
    """What the files with one typed directory have in common."""

    def __init__(self, template: Resolution, budget: list[int]) -> None:
        """`budget` has the number of entries that all directories together may still list."""
        self._budget, self._missing_count = budget, 0
        self._entries: set[bytes] | None = None  # in lower case
        self._is_remote = template.volume.mount.type in _LISTED_FILE_SYSTEMS
        self.template = template
        self.prefix = template.path[: -len(_PLACEHOLDER)]
        self.stems = [
            (rank, name[: -len(_PLACEHOLDER)], lockspace)
            for (rank, name, lockspace), _ in list_members(template, Mode.EX)
        ]
        self.exists = template.directory == os.path.dirname(template.path)
        self.is_usable = template.file is None and self.prefix != b"/"
        self.device = os.stat(self.prefix).st_dev if self.exists else 0
        self.mountpoints = {mount.mountpoint for mount in template.volume.mounts}
        self._last_template, self._was_equal = template, True

    def resolve_file(
        self, path: bytes, leaf: bytes, mode: Mode, previous: SetFile | None
    ) -> SetFile | None:
        """Return None unless the file is missing, or has one link and is no mount point."""
        status = None
        if self.exists and not (self._entries is not None and self._is_unlisted(leaf)):
            try:
                status = os.lstat(destination := self.prefix + leaf)
            except OSError as error:
                if error.errno not in MISSING_ERRORS or not error.filename:
                    reraise_interrupt(error)
                    return None
                self._count_missing_file()
            else:
                is_plain = stat.S_ISREG(status.st_mode) and status.st_nlink < 2
                if not is_plain or status.st_dev != self.device or destination in self.mountpoints:
                    return None
        if previous and previous.leaf and self._is_equal(previous.template):
            old_status = previous.status
            if old_status is status or (
                old_status and status and old_status.st_ino == status.st_ino
            ):
                return previous
        file = SetFile(path, mode, self.template, leaf)
        file.members = [((rank, stem + leaf, space), mode) for rank, stem, space in self.stems]
        if status:
            file.status = status
            if (key := file.members[0][0])[0] == RANK_RELATIVE:
                file.members[0] = key, ResourceName(key[2], key[1], True).select_mode(mode)
            file.members.append((file.get_inode_key(), mode))
        return file

    def _is_unlisted(self, leaf: bytes) -> bool:
        """Return whether no entry can have the name `leaf`, also on a server that ignores case."""
        assert self._entries is not None
        is_plain = (
            leaf.isascii() and b"~" not in leaf and leaf[:1] != b"."
        )  # not a short or hidden name
        return is_plain and leaf.lower() not in self._entries

    def _count_missing_file(self) -> None:
        """List a remote directory that has many missing files, which saves a request for each."""
        self._missing_count += 1
        if self._missing_count != _MISSING_COUNT or not self._is_remote:
            return
        with suppress_system_errors():
            # With O_APPEND, a mount fails instead of waiting for an enforced lock.
            descriptor = os.open(self.prefix, os.O_RDONLY | os.O_DIRECTORY | os.O_APPEND)
            try:
                with os.scandir(descriptor) as entries:
                    listed = itertools.islice(entries, self._budget[0])
                    names = [os.fsencode(entry.name).lower() for entry in listed]
            finally:
                os.close(descriptor)
            self._budget[0] -= len(names)
            if self._budget[0]:
                self._entries = set(names)

    def _is_equal(self, template: Resolution) -> bool:
        """Return whether the earlier `template` has led to the same directory and names."""
        if template is not self._last_template:
            fields = operator.attrgetter("names", "traces", "directory", "volume", "shared_inodes")
            self._last_template, self._was_equal = (
                template,
                fields(template) == fields(self.template),
            )
        return self._was_equal


def resolve_files(
    requested: list[tuple[bytes, Mode]],
    lockspace: bytes,
    boot_id: bytes,
    earlier_files: Sequence[SetFile] = (),
) -> list[SetFile]:
    """Return the present names of each path of `requested`.

    `earlier_files` is empty or an earlier result, whose elements are reused if they are unchanged.
    """
    directories: dict[bytes, _Directory | None] = {}
    files, budget = [], [_ENTRIES_PER_FILE * len(requested)]
    for (path, mode), previous in itertools.zip_longest(requested, earlier_files):
        start = path.rfind(b"/") + 1
        typed_directory, leaf, file = path[:start], path[start:], None
        if typed_directory not in directories:
            directories[typed_directory] = _resolve_directory(
                typed_directory, lockspace, boot_id, budget
            )
        if (directory := directories[typed_directory]) and leaf not in (b"", b".", b".."):
            file = directory.resolve_file(path, leaf, mode, previous)
        if not file:
            resolution = resolve_path(path, lockspace, boot_id, True)
            assert resolution
            resolution.pin = None
            file = SetFile(path, mode, resolution, b"")
            file.members = list_members(resolution, mode)
        files.append(file)
    return files


def _resolve_directory(
    typed_directory: bytes, lockspace: bytes, boot_id: bytes, budget: list[int]
) -> _Directory | None:
    try:
        template = resolve_path(typed_directory + _PLACEHOLDER, lockspace, boot_id, True)
        assert template
        template.pin = None
        directory = _Directory(template, budget)
    except (OSError, ValueError) as error:  # The resolution of the file itself reports the cause.
        reraise_interrupt(error)
        return None
    return directory if directory.is_usable else None


def revalidate_files(files: list[SetFile]) -> None:
    """Discard this machine's stale caches of `files`, and once those of each directory."""
    cached_files = [file for file in files if file.template.volume.is_cached]
    for directory in {file.template.directory for file in cached_files}:
        revalidate_path(directory)
    record_locks = RecordLockIndex()
    for file in cached_files:
        revalidate_caches(None, file.get_destination(), record_locks)
