"""The names of tree locks and intention locks; see "Names" in docs/trees.md.

A directory has a tree name for each of its names except a relative one. So a tree lock excludes
the locks below its directory wherever two locks on that directory would conflict.
"""

from __future__ import annotations

import functools
from typing import NamedTuple

from ._nameset import Key
from ._path import Resolution
from ._resource import MAX_NAME_LENGTH

_ABSOLUTE_FAMILY = b"//absolute"  # precedes an absolute path in its tree name


class TreeNames(NamedTuple):
    """The tree names of a path, and those of the directories above it."""

    own: list[Key]
    above: list[Key]

    def add_path(self, lockspace: bytes, family: bytes, path_name: bytes) -> None:
        """Add `path_name`, which starts with `family`, and its directories."""
        self.own.append(_create_key(lockspace, path_name))
        directory = path_name.rstrip(b"/").rpartition(b"/")[0]
        self.above.extend(_list_directories(lockspace, family, directory))


def _create_key(lockspace: bytes, name: bytes) -> Key:
    return 0, b"//tree/" + name.strip(b"/"), lockspace


@functools.lru_cache(maxsize=256)
def _list_directories(lockspace: bytes, family: bytes, directory: bytes) -> tuple[Key, ...]:
    keys = []
    while len(directory) >= len(family):
        if len((key := _create_key(lockspace, directory))[1]) <= MAX_NAME_LENGTH:
            keys.append(key)
        directory = directory.rpartition(b"/")[0]
    return tuple(reversed(keys))


def list_volume_tree_names(resolution: Resolution) -> TreeNames:
    """Return the tree names in the trees of the volume. A mount knows only these."""
    names = TreeNames([], [])
    for tree, name in zip(resolution.volume.trees, resolution.path_names):
        names.add_path(name.lockspace, tree.family, name.name)
    return names


def list_tree_names(resolution: Resolution) -> TreeNames:
    """Return all tree names, starting with those of `list_volume_tree_names`."""
    names, volume = list_volume_tree_names(resolution), resolution.volume
    for name in resolution.absolute_names:
        names.add_path(name.lockspace, _ABSOLUTE_FAMILY, _ABSOLUTE_FAMILY + name.name)
    if volume.proxy_name:
        names.add_path(volume.lockspace, volume.get_proxy_family(), volume.proxy_name)
    remaining_path = resolution.path[len(volume.mount.mountpoint) :].lstrip(b"/")
    for inode in resolution.shared_inodes:
        key = _create_key(volume.lockspace, b"%sflock/%d" % (volume.prefix, inode))
        (names.above if remaining_path else names.own).append(key)
        if remaining_path:
            component, _, remaining_path = remaining_path.partition(b"/")
            key = _create_key(
                volume.lockspace, b"%sentry/%d/%s" % (volume.prefix, inode, component)
            )
            (names.above if remaining_path else names.own).append(key)
    if len(resolution.absolute_names) == 1:
        return names
    # With a symbolic link, one spelling can be above another, and a guard would then wait for its
    # own intention.
    return TreeNames(names.own, [key for key in dict.fromkeys(names.above) if key not in names.own])
