"""Identifying the file system that contains a path; see docs/paths.md."""

from __future__ import annotations

import errno
import functools
import os
import re
import stat
from collections.abc import Iterable
from typing import NamedTuple

from ._interrupts import reraise_interrupt, suppress_system_errors
from ._resource import clean_path

# These have the same ID and inode numbers on every machine.
_CLUSTER_FILE_SYSTEMS = (b"beegfs", b"ceph", b"gfs2", b"gpfs", b"lustre", b"ocfs2")
# These may invent inode numbers, so only their source identifies a file on another mount.
_PROXY_FILE_SYSTEMS = (b"9p", b"cifs", b"fuse", b"smb3", b"virtiofs")
_NFS_FILE_SYSTEMS = (b"nfs", b"nfs4")
# A lookup in these waits for no other process or machine.
_DISK_FILE_SYSTEMS = (b"btrfs", b"ext4", b"overlay", b"tmpfs", b"xfs", b"zfs")
# The NFS file systems that were mounted in this network namespace, and in that of init.
_NFS_VOLUME_FILES = ("/proc/self/net/nfsfs/volumes", "/proc/1/net/nfsfs/volumes")
_MOUNT_PATTERN = rb"(?m)^\d+ \d+ (\d+):(\d+) ([^ ]+) ([^ ]+) .*? - ([^ ]+) ([^ ]*) "
_SUBVOLUME_INODE = 256  # of the root of each btrfs subvolume
_FLOCK_ATTRIBUTE = "system.loftlock.flock"
_SOURCE_ATTRIBUTE = "system.loftlock.source"
_LOFTLOCK_MOUNT_ROOT = b"/.loftlock-root"  # as which a mount with --allow-other serves its source
_BOOT_ID_FILE = "/proc/sys/kernel/random/boot_id"


class _Mount(NamedTuple):
    device: int
    root: bytes
    mountpoint: bytes
    type: bytes
    source: bytes


class Tree(NamedTuple):
    """A family of names that follow the directories of a file system."""

    family: bytes  # precedes each name
    base: bytes = b""  # the path within `family` of the root of the file system

    def get_root_name(self, mount: _Mount) -> bytes:
        """Return the name of the mount point of `mount`, without a final slash."""
        return _format_root_name(self, mount)


@functools.lru_cache(maxsize=64)
def _format_root_name(tree: Tree, mount: _Mount) -> bytes:
    root = clean_path(b"/".join([b"", tree.base, _get_export(mount), mount.root]))
    return tree.family + root.rstrip(b"/")


def _get_export(mount: _Mount) -> bytes:
    """Return the server's directory that the source of `mount` names, or b""."""
    if mount.type == b"ceph":  # MONITORS:/DIRECTORY or USER@ID.NAME=/DIRECTORY
        return mount.source.partition(b"/")[2]
    export = mount.source.partition(b":/")[2]
    if mount.type == b"lustre":  # SERVERS:/NAME/DIRECTORY
        return export.partition(b"/")[2]
    return export if mount.type in _NFS_FILE_SYSTEMS else b""


class Volume(NamedTuple):
    """The file system that contains a path."""

    # These two are the same wherever the inode numbers mean the same files.
    lockspace: bytes
    prefix: bytes
    mount: _Mount = _Mount(0, b"/", b"/", b"", b"")  # contains the path
    mounts: tuple[_Mount, ...] = ()  # the caller's whole table
    trees: tuple[Tree, ...] = ()  # name the path without its mount point, in byte order
    proxy_name: bytes = b""  # names the path on a file system that may invent inode numbers
    is_cached: bool = False  # this machine's caches can be stale after another's write
    loftlock_mountpoint: bytes = b""  # set if the names are shared with flock(2) on that mount
    is_nfs3: bool = False

    def may_block(self) -> bool:
        """Return whether a lookup can wait for another process or machine."""
        return self.mount.type not in _DISK_FILE_SYSTEMS

    def is_private_root(self, root_inode: int, boot_id: bytes) -> bool:
        """Return whether the root directory is that of a whole file system of this machine."""
        is_subvolume = self.mount.type == b"btrfs" and root_inode == _SUBVOLUME_INODE
        return (self.mount.root == b"/" or is_subvolume) and self.prefix.startswith(b"//" + boot_id)

    def get_path_from_other_root(self, path: bytes, boot_id: bytes) -> bytes:
        """Return the resolved `path` as a process with the private root `mount` spells it.

        It is empty unless the caller's root is the same directory, or procfs is mounted in it.
        """
        mount = self.mount
        if mount.mountpoint == b"/" or not self.is_private_root(_SUBVOLUME_INODE, boot_id):
            return b""
        is_root = any(
            (other.mountpoint, other.device, other.root) == (b"/", mount.device, mount.root)
            or (other.type == b"proc" and other.mountpoint == mount.mountpoint + b"/proc")
            for other in self.mounts
        )
        return path[len(mount.mountpoint) :] if is_root else b""

    def get_proxy_family(self) -> bytes:
        """Return the start of `proxy_name`."""
        return b"//%s/path" % self.mount.type

    def list_shared_inodes(self, stats: list[os.stat_result]) -> tuple[int, ...]:
        """Return the inode numbers of the directories among `stats` from the mount point down.

        It is empty unless other machines have the same ones. Their mounts may spell the volume's
        paths differently, as NFS 3 and 4 do.
        """
        if not self.is_cached or self.proxy_name:
            return ()
        mount_depth = self.mount.mountpoint.rstrip(b"/").count(b"/")
        in_mount = stats[mount_depth - 1 :] if mount_depth else [os.stat(b"/"), *stats]
        return tuple(status.st_ino for status in in_mount if stat.S_ISDIR(status.st_mode))

    def get_path_name(self, tree: Tree, path: bytes) -> bytes:
        """Return the name of the resolved `path` in one of `trees`."""
        path_in_mount = b"/" + path[len(self.mount.mountpoint) :].lstrip(b"/")
        name = tree.get_root_name(self.mount) + path_in_mount.rstrip(b"/")
        return name + b"/" if name == tree.family else name

    def find_visible_path(self, tree: Tree, name: bytes) -> bytes | None:
        """Invert `get_path_name`. Return None if none of `mounts` shows that path."""
        for mount in self.mounts:
            if mount.device == self.mount.device:
                root_name = tree.get_root_name(mount)
                path = clean_path(mount.mountpoint + b"/" + name[len(root_name) :])
                if _contains_path(root_name, name) and _find_mount(self.mounts, path) is mount:
                    return path
        return None


def find_volume(device: int, path: bytes, lockspace: bytes, boot_id: bytes) -> Volume:
    """Identify the file system on `device`, which contains the resolved `path`."""
    mounts = _read_mount_table()
    # A btrfs subvolume, or a file of an overlay, has a device that no mount has.
    mounts_of_device = [mount for mount in mounts if mount.device == device]
    mount = _find_mount(mounts_of_device, path) or _find_mount(mounts, path)
    if mount is None:  # A chroot hides the mount that contains it.
        message = "the root of this chroot is not a mount point (bind-mount it on itself first)"
        raise OSError(errno.ENODEV, message, b"/")
    volume = Volume(lockspace, b"//%s-%d/" % (boot_id, device), mount, mounts)
    family = mount.type.partition(b".")[0]
    if mount.type == b"fuse.loftlock":
        return _identify_loftlock_mount(volume)
    if family in _NFS_FILE_SYSTEMS:
        prefix = b"//nfs-%x/" % _read_nfs_volume_id(mount.device, mount.mountpoint)
    elif family in _CLUSTER_FILE_SYSTEMS:
        prefix = b"//%s-%x/" % (family, os.statvfs(mount.mountpoint).f_fsid & 0xFFFFFFFF)
    else:
        tree = Tree(b"//%s-%d/path" % (boot_id, mount.device))
        volume = volume._replace(trees=(tree,))
        if family not in _PROXY_FILE_SYSTEMS:
            return volume
        parts = [b"", mount.source, mount.root, path[len(mount.mountpoint) :]]
        proxy_name = volume.get_proxy_family() + clean_path(b"/".join(parts)).rstrip(b"/")
        return volume._replace(proxy_name=proxy_name, is_cached=True)
    trees = (Tree(prefix + b"path"),)
    return volume._replace(prefix=prefix, trees=trees, is_cached=True, is_nfs3=family == b"nfs")


def read_file(path: str) -> bytes:
    """Return the content of the file at `path`."""
    with open(path, "rb", buffering=0) as file:
        return file.read()


@functools.cache
def read_boot_id() -> bytes:
    """Return the ID of the present boot, as this mount namespace shows it."""
    return read_file(_BOOT_ID_FILE).strip()


@functools.cache
def is_boot_id_replaced() -> bool:
    """Return whether a file is mounted over the kernel's boot ID, as in some containers."""
    return os.stat(_BOOT_ID_FILE).st_dev != os.stat(os.path.dirname(_BOOT_ID_FILE)).st_dev


def _format_device(device: int) -> bytes:
    return b"%d:%d" % (os.major(device), os.minor(device))


def _contains_path(directory: bytes, path: bytes) -> bool:
    return (path + b"/").startswith(directory.rstrip(b"/") + b"/")


def _find_mount(mounts: Iterable[_Mount], path: bytes) -> _Mount | None:
    """Return the one of `mounts` that shows `path`."""
    innermost = None
    for mount in mounts:
        is_above = _contains_path(mount.mountpoint, path)
        if is_above and (innermost is None or len(mount.mountpoint) >= len(innermost.mountpoint)):
            innermost = mount
    return innermost


def _read_mount_table() -> tuple[_Mount, ...]:
    return _parse_mount_table(read_file("/proc/self/mountinfo"))


@functools.lru_cache(maxsize=1)
def list_blocking_mountpoints(second: int) -> frozenset[bytes]:
    """Return the mount points below which a lookup can take any time, read once per `second`."""
    mounts = _read_mount_table()
    return frozenset(mount.mountpoint for mount in mounts if mount.type not in _DISK_FILE_SYSTEMS)


@functools.lru_cache(maxsize=1)
def _parse_mount_table(text: bytes) -> tuple[_Mount, ...]:
    return tuple(
        _normalize_root(_Mount(os.makedev(int(major), int(minor)), *map(_unescape_field, fields)))
        for major, minor, *fields in re.findall(_MOUNT_PATTERN, text)
    )


def _normalize_root(mount: _Mount) -> _Mount:
    """Make the root of a Loftlock mount start at its source."""
    if mount.type == b"fuse.loftlock" and _contains_path(_LOFTLOCK_MOUNT_ROOT, mount.root):
        return mount._replace(root=mount.root[len(_LOFTLOCK_MOUNT_ROOT) :] or b"/")
    return mount


def _unescape_field(field: bytes) -> bytes:
    return re.sub(rb"\\([0-3][0-7]{2})", lambda match: bytes([int(match[1], 8)]), field)


def select_mount_symlinks(
    volume: Volume, links: list[tuple[os.stat_result, bool]], lockspace: bytes
) -> list[tuple[bytes, int, bool]]:
    """Return the lockspace, inode and flag of those of `links` that are on a Loftlock mount.

    They may lead to `volume` from another one. A lock in `lockspace` must use that mount's names.
    """
    owners = {volume.mount.device: volume}
    for device in {status.st_dev for status, _ in links} - owners.keys():
        for mount in volume.mounts:
            is_owner = mount.device == device and mount.type == b"fuse.loftlock"
            if is_owner and _find_mount(volume.mounts, mount.mountpoint) is mount:
                owners[device] = _identify_loftlock_mount(Volume(lockspace, b"", mount))
                break
    selected = (
        (owner.lockspace, status.st_ino, is_last)
        for status, is_last in links
        if (owner := owners.get(status.st_dev)) and owner.loftlock_mountpoint
    )
    return list(dict.fromkeys(selected))


def _identify_loftlock_mount(volume: Volume) -> Volume:
    """Use the names that the mount has for flock(2), unless `volume.lockspace` asks for others."""
    mountpoint = volume.mount.mountpoint
    try:
        mount_lockspace = os.getxattr(mountpoint, _FLOCK_ATTRIBUTE).partition(b"\0")[0]
    except OSError as error:
        reraise_interrupt(error)
        message = f"the mount does not report {_FLOCK_ATTRIBUTE} (restart it with this version)"
        raise OSError(error.errno, f"{message}: {error.strerror}", mountpoint) from None
    if volume.lockspace in (b"", b"default", mount_lockspace):
        volume = volume._replace(lockspace=mount_lockspace, loftlock_mountpoint=mountpoint)
        prefix = b""
    else:
        prefix = b"//loftlock-%s/" % mount_lockspace
    source_tree = Tree(prefix + b"source/.", os.getxattr(mountpoint, _SOURCE_ATTRIBUTE))
    return volume._replace(prefix=prefix, trees=(Tree(prefix + b"path"), source_tree))


def _read_nfs_volume_id(device: int, mountpoint: bytes) -> int:
    """Return the server's file system ID, since a server has many names and addresses."""
    pattern = rb"(?m)^\S+ +\S+ +\S+ +%s +([0-9a-f]+):([0-9a-f]+)" % _format_device(device)
    for volume_file in _NFS_VOLUME_FILES:
        with suppress_system_errors():
            if match := re.search(pattern, read_file(volume_file)):
                return _fold_nfs_volume_id(int(match[1], 16), int(match[2], 16))
    message = "the NFS file system was mounted in another network namespace, which hides its ID"
    raise OSError(errno.ENODEV, message, mountpoint)


def _fold_nfs_volume_id(major: int, minor: int) -> int:
    """Convert the two numbers of NFS 4 to the one that a Linux server reports in NFS 3."""
    if minor == 0:
        return major
    if major | minor <= 0xFFFFFFFF:  # os.makedev rejects numbers above 31 bits.
        return (major & 0xFFF) << 8 | major >> 12 << 44 | minor & 0xFF | minor >> 8 << 20
    return int.from_bytes((major ^ minor).to_bytes(8, "big"), "little")  # the halves of a UUID
