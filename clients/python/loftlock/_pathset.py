"""Resolving many paths, with one full resolution for each directory; see docs/paths.md."""

from __future__ import annotations

import copy
import os
import stat

from ._coherence import MISSING_ERRORS, revalidate_caches, revalidate_path
from ._interrupts import reraise_interrupt
from ._nameset import RANK_INODE, RANK_RELATIVE, Key, get_rank
from ._path import Resolution, ResourceName, resolve_path
from ._resource import Mode

# The names of a directory's files are those of this missing one, with another last component.
_PLACEHOLDER = b"\x01loftlock\x01"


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
        for field in ("names", "path_names", "common_names"):
            names = [
                n._replace(name=self._replace_leaf(n.name)) for n in getattr(resolution, field)
            ]
            setattr(resolution, field, names)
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

    def __init__(self, template: Resolution) -> None:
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

    def resolve_file(self, path: bytes, leaf: bytes, mode: Mode) -> SetFile | None:
        """Return None unless the file is missing, or has one link and is no mount point."""
        file = SetFile(path, mode, self.template, leaf)
        if self.exists:
            try:
                file.status = os.lstat(self.prefix + leaf)
            except OSError as error:
                reraise_interrupt(error)
                if error.errno not in MISSING_ERRORS:
                    return None
        file.members = [
            ((rank, stem + leaf, lockspace), mode) for rank, stem, lockspace in self.stems
        ]
        if status := file.status:
            is_plain = stat.S_ISREG(status.st_mode) and status.st_nlink < 2
            if (
                not is_plain
                or status.st_dev != self.device
                or self.prefix + leaf in self.mountpoints
            ):
                return None
            if (key := file.members[0][0])[0] == RANK_RELATIVE:
                file.members[0] = key, ResourceName(key[2], key[1], True).select_mode(mode)
            file.members.append((file.get_inode_key(), mode))
        return file


def resolve_files(
    requested: list[tuple[bytes, Mode]], lockspace: bytes, boot_id: bytes
) -> list[SetFile]:
    """Return the present names of each path of `requested`."""
    directories: dict[bytes, _Directory | None] = {}
    files = []
    for path, mode in requested:
        typed_directory, separator, leaf = path.rpartition(b"/")
        typed_directory += separator
        if typed_directory not in directories:
            directories[typed_directory] = _resolve_directory(typed_directory, lockspace, boot_id)
        directory, file = directories[typed_directory], None
        if directory and leaf not in (b"", b".", b".."):
            file = directory.resolve_file(path, leaf, mode)
        if not file:
            resolution = resolve_path(path, lockspace, boot_id, True)
            assert resolution
            resolution.pin = None
            file = SetFile(path, mode, resolution, b"")
            file.members = list_members(resolution, mode)
        files.append(file)
    return files


def _resolve_directory(
    typed_directory: bytes, lockspace: bytes, boot_id: bytes
) -> _Directory | None:
    try:
        template = resolve_path(typed_directory + _PLACEHOLDER, lockspace, boot_id, True)
        assert template
        template.pin = None
        directory = _Directory(template)
    except (OSError, ValueError) as error:  # The resolution of the file itself reports the cause.
        reraise_interrupt(error)
        return None
    return directory if directory.is_usable else None


def revalidate_files(files: list[SetFile]) -> None:
    """Discard this machine's stale caches of `files`, and once those of each directory."""
    cached_files = [file for file in files if file.template.volume.is_cached]
    for directory in {file.template.directory for file in cached_files}:
        revalidate_path(directory)
    for file in cached_files:
        revalidate_caches(None, file.get_destination())
