"""Resolving a path to the resource names of its file; see docs/paths.md."""

from __future__ import annotations

import bisect
import errno
import fcntl
import os
import resource
import stat
import time
import weakref
from collections.abc import Container
from typing import NamedTuple

from ._coherence import MISSING_ERRORS
from ._descriptors import MIN_DESCRIPTOR
from ._errors import StorageError
from ._interrupts import reraise_interrupt, suppress_system_errors
from ._resource import Mode, clean_path, encode_name
from ._volume import (
    Volume,
    find_volume,
    list_blocking_mountpoints,
    read_file,
    select_mount_symlinks,
)

_MAX_SYMLINK_COUNT = 40  # the kernel's limit
_SELECT_LIMIT = 1024  # FD_SETSIZE
_MAX_WALK_COUNT = 10
_WALK_INTERVAL = 0.01
_INTENTION_MODES = {Mode.PR: Mode.CR, Mode.PW: Mode.CW, Mode.EX: Mode.CW}
_NO_VOLUME = Volume(b"", b"")


class ResourceName(NamedTuple):
    """One of the names of a lock."""

    lockspace: bytes
    name: bytes
    # The relative path of an existing file is locked in a weaker mode. That conflicts with callers
    # that use it as an opaque name, but not with those that mean a file in another directory.
    is_intention: bool = False

    def select_mode(self, mode: Mode) -> Mode:
        """Return the mode in which to lock this name, to lock its file in `mode`."""
        return _INTENTION_MODES.get(mode, mode) if self.is_intention else mode


class PathTrace(NamedTuple):
    """Where a path led at the grant, as far as that is outside the `skipped` mount points."""

    typed_path: bytes  # absolute
    destination: bytes
    directory_destination: bytes
    skipped: frozenset[bytes] = frozenset()


class Resolution:
    """What a lock's name refers to at one moment."""

    __slots__ = (
        "absolute_names",
        "common_names",
        "directory",
        "directory_change_time",
        "earlier",
        "entry_access_name",
        "file",
        "is_opaque",
        "names",
        "other_inodes",
        "path",
        "path_names",
        "pin",
        "primary_index",
        "shared_inodes",
        "symlinks",
        "traces",
        "volume",
    )

    def __init__(self, names: list[ResourceName], path: bytes = b"") -> None:
        self.names = names  # in locking order
        self.primary_index = 0  # of the name that has the value block
        self.path = path  # absolute, without symbolic links
        self.traces: tuple[PathTrace, PathTrace]  # of a locked path; see _trace_path
        self.absolute_names: list[ResourceName] = []  # the spellings of `path` from the root
        self.shared_inodes: tuple[int, ...] = ()  # see Volume.list_shared_inodes
        self.path_names: list[ResourceName] = []  # the name of `path` in each tree of `volume`
        self.common_names: list[ResourceName] = []  # a valid value block needs theirs
        self.directory = b""  # the nearest existing one above `path`
        self.directory_change_time: int | None = None  # see record_change_time
        # Of the last or first missing component, below the mount point of a Loftlock mount.
        self.entry_access_name = b""
        self.symlinks: list[tuple[bytes, int, bool]] = []  # see select_mount_symlinks
        self.volume = _NO_VOLUME
        self.earlier: Resolution | None = None  # before a conversion has added names
        self.pin: InodePin | None = None
        self.file: os.stat_result | None = None
        self.other_inodes: Container[int] = ()  # of further files whose links a search also finds
        # Only a private root exists of `path`. The lock has the sequence numbers and value block of
        # the opaque name, and its volume's names only exclude spellings that the holder creates.
        self.is_opaque = False

    def is_exclusion_only(self, name: ResourceName) -> bool:
        """Return whether the sequence number and value block of `name` are ignored."""
        return self.is_opaque and name.name.startswith(b"//")

    def get_links(self) -> tuple[int, int, int] | None:
        """Return the inode number, link count and change time of a file with several hard links."""
        file = self.file
        if file is None or file.st_nlink < 2 or stat.S_ISDIR(file.st_mode):
            return None
        return file.st_ino, file.st_nlink, file.st_ctime_ns

    def find_path_index(self) -> int:
        """Return the index in `names` of `path`."""
        return [name.name for name in self.names].index(self.path)


class InodePin:
    """While it exists, the inode number of a removed file is not given to another file."""

    _descriptor = -1

    def __init__(self, path: bytes) -> None:
        # A missing pin can cause only a needless conflict, so it yields to the program's files.
        with suppress_system_errors():
            descriptor = os.open(path, os.O_PATH)
            max_descriptor = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2
            # The program may need the low numbers for select.
            min_descriptor = _SELECT_LIMIT if max_descriptor > _SELECT_LIMIT else MIN_DESCRIPTOR
            if descriptor < min_descriptor:
                low_descriptor = descriptor
                try:
                    descriptor = fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, min_descriptor)
                finally:
                    os.close(low_descriptor)
            if descriptor > max_descriptor:
                os.close(descriptor)
                return
            self._identity = _read_descriptor_identity(descriptor)
            self._descriptor = descriptor

    def read_path(self) -> bytes:
        """Return the present path of the file as this machine's kernel knows it, or b""."""
        with suppress_system_errors():
            if _read_descriptor_identity(self._descriptor) == self._identity:
                path = os.readlink(b"/proc/thread-self/fd/%d" % self._descriptor)
                return b"" if path.endswith(b" (deleted)") else path
        return b""

    def __del__(self) -> None:
        try:  # The program may have closed the descriptor, and reused its number.
            if _read_descriptor_identity(self._descriptor) == self._identity:
                os.close(self._descriptor)
        except (OSError, AttributeError, NameError, TypeError):  # also at the interpreter's exit
            pass


_pins: weakref.WeakValueDictionary[object, InodePin] = weakref.WeakValueDictionary()


def pin_inode(path: bytes, status: os.stat_result) -> InodePin:
    """Return the pin of `path`, which the locks of a directory's missing files share."""
    key = (path, status.st_dev, status.st_ino)
    if (pin := _pins.get(key)) is None or pin._descriptor < 0:
        pin = _pins[key] = InodePin(path)
    return pin


def _read_descriptor_identity(descriptor: int) -> bytes:
    """Return the flags, mount and inode of `descriptor`. Unlike fstat, this never blocks."""
    return read_file(f"/proc/thread-self/fdinfo/{descriptor}")


class _OtherPathError(OSError):
    pass


class _LookupWouldBlockError(Exception):
    pass


def resolve_path(
    path: bytes, lockspace: bytes, boot_id: bytes, is_locked: bool, may_block: bool = True
) -> Resolution | None:
    """Return the names of `path`, or None if it is not on a local disk and not `may_block`."""
    try:
        return _resolve_names(path, lockspace, boot_id, is_locked, may_block)
    except _LookupWouldBlockError:
        return None
    except OSError as error:
        reraise_interrupt(error)
        message = (
            f"cannot identify the file {os.fsdecode(path)!r}: "
            f"{os.fsdecode(error.filename or '.')!r}: {error.strerror}; "
            "to lock a name that is not a file, use Lock"
        )
        raise StorageError(error.errno, message) from error


def _resolve_names(
    path: bytes, lockspace: bytes, boot_id: bytes, is_locked: bool, may_block: bool
) -> Resolution:
    excluded = frozenset() if may_block else list_blocking_mountpoints(int(time.monotonic()))
    for walk_count in range(1, _MAX_WALK_COUNT + 1):
        try:
            prefixes, stats, symlinks = _walk_path(path, excluded)
            break
        except _OtherPathError:  # A simultaneous rename also causes it.
            if not may_block:
                raise _LookupWouldBlockError from None
            if walk_count == _MAX_WALK_COUNT:
                raise
        time.sleep(_WALK_INTERVAL)
    exists, parent_depth = len(stats) == len(prefixes), len(prefixes) - 1
    resolved = ResourceName(lockspace, encode_name(prefixes[-1]) if prefixes else b"/")
    resolution = Resolution([resolved], resolved.name)
    names = resolution.names
    deepest = stats[-1] if stats else os.stat(b"/")
    volume = find_volume(deepest.st_dev, resolved.name, lockspace, boot_id)
    if other_path := volume.get_path_from_other_root(resolved.name, boot_id):
        bisect.insort(names, ResourceName(lockspace, other_path))
        resolution.primary_index = names.index(resolved)
    if path != resolved.name and (typed_name := clean_path(path)) != resolved.name:
        is_relative = not typed_name.startswith(b"/")
        typed = ResourceName(lockspace, typed_name, is_relative and exists)
        if typed not in names:
            names.insert(0 if is_relative else bisect.bisect(names, typed), typed)
        resolution.primary_index = names.index(resolved if typed.is_intention else typed)
    resolution.absolute_names = [name for name in names if name.name.startswith(b"/")]
    resolution.shared_inodes = volume.list_shared_inodes(stats)
    resolution.common_names = [resolved]
    resolution.is_opaque = not stats and volume.is_private_root(deepest.st_ino, boot_id)
    resolution.volume = volume
    directory_depth = min(len(stats), parent_depth)
    resolution.directory = prefixes[directory_depth - 1] if directory_depth > 0 else b"/"
    if volume.loftlock_mountpoint and resolved.name != volume.mount.mountpoint:
        inode = (stats[directory_depth - 1] if directory_depth else os.stat(b"/")).st_ino
        entry = prefixes[directory_depth]
        resolution.entry_access_name = b"access/%d/%s" % (inode, entry.rpartition(b"/")[2])
    if symlinks:
        resolution.symlinks = select_mount_symlinks(volume, symlinks, lockspace)
    if volume.proxy_name:
        names.append(ResourceName(volume.lockspace, encode_name(volume.proxy_name)))
    resolution.path_names = [
        ResourceName(volume.lockspace, encode_name(volume.get_path_name(tree, resolved.name)))
        for tree in volume.trees
    ]
    names += resolution.path_names
    resolution.common_names += resolution.path_names
    if 0 < parent_depth <= len(stats) and stats[parent_depth - 1].st_dev == deepest.st_dev:
        entry = b"entry/%d/%s" % (stats[parent_depth - 1].st_ino, resolved.name.rpartition(b"/")[2])
        names.append(ResourceName(volume.lockspace, volume.prefix + entry))
        if is_locked and not exists:
            resolution.pin = pin_inode(resolution.directory, deepest)
    if exists and not resolution.is_opaque:
        resolution.file = deepest
        names.append(
            ResourceName(volume.lockspace, b"%sflock/%d" % (volume.prefix, deepest.st_ino))
        )
        if resolution.get_links():
            resolution.common_names.append(names[-1])
        # A waiter's pin would make NFS keep a file that the holder removes.
        if is_locked:
            resolution.pin = pin_inode(resolved.name, deepest)
    if ResourceName(lockspace or b"default", names[0].name) in names[1:]:
        message = "the mount's lockspace reserves this name: use the absolute path"
        raise OSError(errno.EINVAL, message, path)
    if is_locked:
        resolution.traces = _trace_path(resolution, path)
    return resolution


def _trace_path(resolution: Resolution, path: bytes) -> tuple[PathTrace, PathTrace]:
    """Return the traces without and with Loftlock mounts, whose lookups can wait for the daemon."""
    path = path if path.startswith(b"/") else os.getcwdb() + b"/" + path
    if path.startswith((b"/proc/", b"/dev/fd/")):  # Such a link ends with its descriptor.
        path = resolution.path
    whole = PathTrace(path, resolution.path, os.path.dirname(resolution.path))
    mounts = resolution.volume.mounts
    skipped = frozenset(mount.mountpoint for mount in mounts if mount.type == b"fuse.loftlock")
    if resolution.path == clean_path(path) and b"/.." not in path:
        return whole._replace(skipped=skipped), whole
    whole = whole._replace(directory_destination=follow_directory(path, frozenset()))
    if not skipped:
        return whole, whole
    destination = follow_path(path, skipped)[0]
    return PathTrace(path, destination, follow_directory(path, skipped), skipped), whole


def follow_directory(path: bytes, skipped: frozenset[bytes]) -> bytes:
    """Return where the directory of `path` leads; see follow_path."""
    return follow_path(b"/" + os.path.dirname(path.rstrip(b"/")), skipped)[0]


def follow_path(path: bytes, skipped: frozenset[bytes]) -> tuple[bytes, os.stat_result | None]:
    """Return where `path` leads, and that file. Nothing exists below the `skipped` mount points."""
    prefixes, stats, _ = _walk_path(path, frozenset(), skipped)
    exists = stats and len(stats) == len(prefixes)
    return prefixes[-1] if prefixes else b"/", stats[-1] if exists else None


def _walk_path(
    path: bytes, excluded_mountpoints: frozenset[bytes], skipped: frozenset[bytes] = frozenset()
) -> tuple[list[bytes], list[os.stat_result], list[tuple[os.stat_result, bool]]]:
    """Follow every link, even a dangling one. Return each prefix, and the existing ones' status.

    The last result has the status of each link, and whether it is the last component. It also has
    the directories whose rename would move a link.
    """
    reported_paths = {}  # what the kernel says of "." and of the links of procfs
    if not path.startswith(b"/"):
        reported_paths[b"."] = os.getcwdb()
        path = reported_paths[b"."] + b"/" + path
    pending = path.split(b"/")[::-1]
    prefixes: list[bytes] = []
    stats: list[os.stat_result] = []
    symlinks: list[tuple[os.stat_result, bool]] = []
    link_count = 0
    while pending:
        component = pending.pop()
        if component in (b"", b"."):
            continue
        if component == b"..":
            del prefixes[-1:], stats[len(prefixes) :]
            continue
        prefix = (prefixes[-1] if prefixes else b"") + b"/" + component
        prefixes.append(prefix)
        if len(stats) < len(prefixes) - 1 or prefix in skipped:
            continue
        if excluded_mountpoints and not excluded_mountpoints.isdisjoint((b"/", prefix)):
            raise _LookupWouldBlockError
        try:
            status = os.lstat(prefix)
            if not stat.S_ISLNK(status.st_mode):
                stats.append(status)
                continue
            target = os.readlink(prefix)
        except OSError as error:
            reraise_interrupt(error)
            if error.errno in MISSING_ERRORS:
                continue
            if error.errno != errno.EINVAL:
                raise
            target = component  # The link was replaced, so look it up again.
        symlinks.append((status, {b"", b"."}.issuperset(pending)))
        # A mount point cannot be renamed.
        symlinks += [(s, False) for up, s in zip(stats, stats[1:]) if up.st_dev == status.st_dev]
        if (link_count := link_count + 1) > _MAX_SYMLINK_COUNT:
            raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), prefix)
        may_be_proc_link = status.st_size == 0 or stat.S_IMODE(status.st_mode) != 0o777
        if may_be_proc_link and target.startswith(b"/"):
            reported_paths[prefix] = target
        prefixes.pop()
        pending += target.split(b"/")[::-1]
        if target.startswith(b"/"):
            prefixes, stats = [], []
    for link, target in reported_paths.items():
        _check_same_path(link, target)
    return prefixes, stats, symlinks


def _check_same_path(link: bytes, target: bytes) -> None:
    """Raise OSError if `link` does not lead to `target`."""
    if _read_path_identity(link) not in (b"", _read_path_identity(target)):
        causes = "it may be removed, covered by a mount, or in another mount namespace"
        raise _OtherPathError(
            errno.EXDEV, f"not reachable as {os.fsdecode(target)!r}: {causes}", link
        )


def _read_path_identity(path: bytes) -> bytes:
    with suppress_system_errors():
        descriptor = os.open(path, os.O_PATH)
        try:
            return _read_descriptor_identity(descriptor)
        finally:
            os.close(descriptor)
    return b""
