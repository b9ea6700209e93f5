"""Identifying the file system that contains a path; see docs/paths.md."""

from __future__ import annotations

import errno
import functools
import os
import re
from typing import NamedTuple

from ._interrupts import reraise_interrupt, suppress_system_errors
from ._resource import clean_path

# These have the same ID and inode numbers on every machine.
_CLUSTER_FILE_SYSTEMS = (b"beegfs", b"ceph", b"gfs2", b"gpfs", b"lustre", b"ocfs2")
# These may invent inode numbers, so only their source identifies a file on another mount.
_PROXY_FILE_SYSTEMS = (b"9p", b"cifs", b"fuse", b"smb3", b"virtiofs")
# A lookup in these waits for no other process or machine.
_DISK_FILE_SYSTEMS = (b"btrfs", b"ext4", b"overlay", b"tmpfs", b"xfs", b"zfs")
# The NFS file systems that were mounted in this network namespace, and in that of init.
_NFS_VOLUME_FILES = ("/proc/self/net/nfsfs/volumes", "/proc/1/net/nfsfs/volumes")
_MOUNT_PATTERN = rb"(?m)^\d+ \d+ (\d+:\d+) ([^ ]+) ([^ ]+) .*? - ([^ ]+) ([^ ]*) "
_FLOCK_ATTRIBUTE = "system.loftlock.flock"

# Block devices with a local file system. Other device numbers are reused after an unmount.
_local_block_devices: set[int] = set()


class Volume(NamedTuple):
    """The file system that contains a path."""

    # These two are the same wherever the inode numbers mean the same files.
    lockspace: bytes
    prefix: bytes
    shared_name: bytes = b""  # names the path without its mount point
    is_cached: bool = False  # this machine's caches can be stale after another's write
    loftlock_mountpoint: bytes = b""  # set if the names are shared with flock(2) on that mount
    # These two are empty unless `prefix` is the same on all machines.
    mountpoint: bytes = b""
    mountpoint_name: bytes = b""  # the `shared_name` of `mountpoint`, without a final slash
    is_nfs3: bool = False


class _Mount(NamedTuple):
    root: bytes
    mountpoint: bytes
    type: bytes
    source: bytes


def find_volume(device: int, path: bytes, lockspace: bytes) -> Volume:
    """Identify the file system on `device`, which contains the resolved `path`."""
    local = Volume(lockspace, b"//%s-%d/" % (_read_boot_id(), device))
    mount = None if device in _local_block_devices else _find_mount(device, path)
    if mount is None:
        return local
    family = mount.type.partition(b".")[0]
    root, path_in_mount = mount.root, b"/" + path[len(mount.mountpoint) :]
    if mount.type == b"fuse.loftlock":
        shared = _find_mount_volume(mount.mountpoint, lockspace)
    elif family in (b"nfs", b"nfs4"):
        prefix = b"//nfs-%x/" % _read_nfs_volume_id(device, mount.mountpoint)
        shared = Volume(lockspace, prefix, is_cached=True, is_nfs3=family == b"nfs")
        root = b"/" + mount.source.partition(b":/")[2] + root
    elif family in _CLUSTER_FILE_SYSTEMS:
        prefix = b"//%s-%x/" % (family, os.statvfs(mount.mountpoint).f_fsid & 0xFFFFFFFF)
        shared = Volume(lockspace, prefix, is_cached=True)
    elif family in _PROXY_FILE_SYSTEMS:
        name = b"//" + mount.type + clean_path(b"/path/" + mount.source + root + path_in_mount)
        return Volume(lockspace, local.prefix, name, is_cached=True)
    else:
        if os.major(device):
            _local_block_devices.add(device)
        return local
    return shared._replace(
        shared_name=shared.prefix + b"path" + clean_path(root + path_in_mount),
        mountpoint=mount.mountpoint,
        mountpoint_name=shared.prefix + clean_path(b"path/" + root),
    )


def _read_file(path: str) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.read()


@functools.cache
def _read_boot_id() -> bytes:
    return _read_file("/proc/sys/kernel/random/boot_id").strip()


def _format_device(device: int) -> bytes:
    return b"%d:%d" % (os.major(device), os.minor(device))


def _find_mount(device: int, path: bytes) -> _Mount | None:
    """Return the innermost mount of `device` that contains `path`."""
    innermost = None
    for mount in read_mount_table().mounts_by_device.get(_format_device(device), ()):
        is_above = (path + b"/").startswith(mount.mountpoint.rstrip(b"/") + b"/")
        if is_above and (innermost is None or len(mount.mountpoint) >= len(innermost.mountpoint)):
            innermost = mount
    return innermost


class MountTable(NamedTuple):
    """The mounts of this process."""

    mounts_by_device: dict[bytes, list[_Mount]]
    blocking_mountpoints: frozenset[bytes]  # a lookup below them can take any time


def read_mount_table() -> MountTable:
    """Return the current mounts."""
    return _parse_mount_table(_read_file("/proc/self/mountinfo"))


@functools.lru_cache(maxsize=1)
def list_blocking_mountpoints(second: int) -> frozenset[bytes]:
    """Return the blocking mount points, read once per `second`. No lock name depends on them."""
    return read_mount_table().blocking_mountpoints


@functools.lru_cache(maxsize=1)
def _parse_mount_table(text: bytes) -> MountTable:
    mounts_by_device: dict[bytes, list[_Mount]] = {}
    blocking_mountpoints = set()
    for device, *fields in re.findall(_MOUNT_PATTERN, text):
        mount = _Mount(*map(_unescape_field, fields))
        mounts_by_device.setdefault(device, []).append(mount)
        if mount.type not in _DISK_FILE_SYSTEMS:
            blocking_mountpoints.add(mount.mountpoint)
    return MountTable(mounts_by_device, frozenset(blocking_mountpoints))


def _unescape_field(field: bytes) -> bytes:
    return re.sub(rb"\\([0-3][0-7]{2})", lambda match: bytes([int(match[1], 8)]), field)


def _find_mount_volume(mountpoint: bytes, lockspace: bytes) -> Volume:
    """Use the names that a Loftlock mount has for flock(2), unless `lockspace` asks for others."""
    try:
        mount_lockspace = os.getxattr(mountpoint, _FLOCK_ATTRIBUTE).partition(b"\0")[0]
    except OSError as error:
        reraise_interrupt(error)
        message = f"the mount does not report {_FLOCK_ATTRIBUTE} (restart it with this version)"
        raise OSError(error.errno, f"{message}: {error.strerror}", mountpoint) from None
    if lockspace in (b"", b"default", mount_lockspace):
        return Volume(mount_lockspace, b"", loftlock_mountpoint=mountpoint)
    return Volume(lockspace, b"//loftlock-%s/" % mount_lockspace)


def _read_nfs_volume_id(device: int, mountpoint: bytes) -> int:
    """Return the server's file system ID, since a server has many names and addresses."""
    pattern = rb"(?m)^\S+ +\S+ +\S+ +%s +([0-9a-f]+):([0-9a-f]+)" % _format_device(device)
    for volume_file in _NFS_VOLUME_FILES:
        with suppress_system_errors():
            if match := re.search(pattern, _read_file(volume_file)):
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
