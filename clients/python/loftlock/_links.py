"""Finding the locks on a file's other hard links; see docs/paths.md.

A holder that has created or replaced its file does not hold the name of the new inode. So a lock
on a file with several hard links also takes the path name of each other link that is locked.
"""

from __future__ import annotations

import base64
import errno
import functools
import math
import os
import time
import zlib
from collections.abc import Callable
from typing import Any

from ._client import is_enclosing_holder, request_admin
from ._coherence import MISSING_ERRORS, revalidate_path, translate_errors
from ._connection import Connection
from ._errors import UnavailableError
from ._path import Resolution, ResourceName
from ._request import Request
from ._steps import Call, Steps, Wait
from ._volume import Tree

_MAX_CLOCK_OFFSET = 24 * 3600  # how far the clock of a file server may be behind this machine's
_USUAL_CLOCK_OFFSET = 10  # the same, for a holder whose path cannot be examined
_MAX_LISTED_COUNT = 4096  # the daemon's limit
_MAX_PART_COUNT = 256  # the same
_RETRY_INTERVAL = 0.1
_MAX_KNOWN_DIRECTORY_COUNT = 64  # the daemon's limit
_MAX_KNOWN_DIRECTORY_BYTES = 8192
_DIGITS = b"0123456789"


class LinkSearch:
    """One search for the locks that can be older than the file's last link or rename."""

    def __init__(
        self,
        connection: Connection,
        resolution: Resolution,
        get_remaining_time: Callable[[], float],
    ) -> None:
        """`get_remaining_time` raises Timeout if the caller is not to wait any longer."""
        assert resolution.file
        self._connection = connection
        self._file = resolution.file
        self._other_inodes = resolution.other_inodes
        self._path = resolution.path
        self._volume = resolution.volume
        self._get_remaining_time = get_remaining_time
        # The holders that may have a link under a name that the caller cannot read or examine.
        self.concealed_holders: list[dict[str, Any]] = []
        self._directory_indexes: dict[bytes, dict[bytes, list[bytes]] | None] = {}

    def find_locked_links(
        self, create_call: Callable[[Callable[[], object]], Call]
    ) -> Steps[dict[bytes, bool]]:
        """Map the name of each locked hard link to True, and each that may be one to False."""
        links = {}
        min_age = time.time() - self._file.st_ctime - _USUAL_CLOCK_OFFSET
        for tree in self._volume.trees:
            known = yield create_call(functools.partial(self._list_known_directories, tree))
            holders = yield from self._list_holders(known, 0)
            checks = map(functools.partial(self._examine_holder, tree), holders)
            results = (yield create_call(functools.partial(list, checks))) if holders else []
            for holder, candidates in zip(holders, results):
                is_old = _may_be_older(holder, min_age)
                for name, is_link in candidates.items():
                    may_be_link = is_old and not is_enclosing_holder(name, holder)
                    if not name and may_be_link:
                        self.concealed_holders.append(holder)
                    elif is_link or (is_link is None and may_be_link):
                        links[name] = bool(is_link)
        return links

    def _examine_holder(self, tree: Tree, holder: dict[str, Any]) -> dict[bytes, bool | None]:
        """Return `_check_link` of each name that `holder` may have. b"" stands for an unknown one.

        A caller that is no operator gets only digests of the components of other users' names.
        """
        name = base64.b64decode(holder["name"])
        known_name, *digests = name.rsplit(b"/", holder.get("concealed_count", 0))
        candidates = [known_name]
        results: dict[bytes, bool | None] = {}
        for digest in digests:
            indexes = [self._index_directory(tree, directory) for directory in candidates]
            if None in indexes:
                results[b""] = None
            candidates = [child for index in indexes if index for child in index.get(digest, ())]
        return results | {candidate: self._check_link(tree, candidate) for candidate in candidates}

    def _index_directory(self, tree: Tree, name: bytes) -> dict[bytes, list[bytes]] | None:
        """Return the names of the entries of `name` by digest, or None if it cannot be read."""
        if name in self._directory_indexes:
            return self._directory_indexes[name]
        self._directory_indexes[name] = None
        if (path := self._volume.find_visible_path(tree, name)) is None:
            return None
        if self._volume.is_cached:
            revalidate_path(path)
        with translate_errors("examine", path):
            index: dict[bytes, list[bytes]] = {}
            try:
                for entry in _read_entries(path):
                    index.setdefault(digest_component(entry), []).append(name + b"/" + entry)
            except OSError as error:
                if error.errno not in (*MISSING_ERRORS, errno.ELOOP):
                    raise
            self._directory_indexes[name] = index
        return self._directory_indexes[name]

    def _list_known_directories(self, tree: Tree) -> list[bytes]:
        """Return the family of `tree`, and the names in it that no directory lists for us."""
        volume, path = self._volume, self._path
        names = [tree.family, tree.get_root_name(volume.mount)]
        while len(path) > len(volume.mount.mountpoint):
            if not os.access(os.path.dirname(path), os.R_OK):
                names.append(volume.get_path_name(tree, path))
            path = os.path.dirname(path)
        names += [tree.get_root_name(m) for m in volume.mounts if m.device == volume.mount.device]
        names = [name + b"/" for name in dict.fromkeys(names)][:_MAX_KNOWN_DIRECTORY_COUNT]
        while sum(map(len, names)) > _MAX_KNOWN_DIRECTORY_BYTES:
            names.pop()
        return names

    def _check_link(self, tree: Tree, name: bytes) -> bool | None:
        """Return whether `name` is a hard link to the file, or None if it cannot be examined."""
        if b"\0" in name:
            return False
        if (path := self._volume.find_visible_path(tree, name)) is None:
            return None
        if self._volume.is_cached:
            revalidate_path(os.path.dirname(path))
        with translate_errors("examine", path):
            try:
                status = os.lstat(path)
                is_linked = (
                    status.st_ino == self._file.st_ino or status.st_ino in self._other_inodes
                )
                return is_linked and status.st_dev == self._file.st_dev
            except OSError as error:
                if error.errno not in (*MISSING_ERRORS, errno.ELOOP):
                    raise
                return False
        return None

    def _list_holders(
        self, directories: list[bytes], node: int, part_index: int = 0, part_count: int = 1
    ) -> Steps[list[dict[str, Any]]]:
        known = [base64.b64encode(name).decode() for name in directories]
        lock_filter = {
            "lockspace": base64.b64encode(self._volume.lockspace or b"default").decode(),
            "directories": known[:1],
            "known_directories": known,
            "limit": _MAX_LISTED_COUNT,
        }
        if part_count > 1:
            lock_filter |= {"part_index": part_index, "part_count": part_count}
        listing = yield from self._send_query(
            {"command": "list", "node": node, "filter": lock_filter}
        )
        holders = [lock for lock in listing["locks"] or () if not lock.get("waiting")]
        min_age = time.time() - self._file.st_ctime - _MAX_CLOCK_OFFSET
        old_holders = [lock for lock in holders if _may_be_older(lock, min_age)]
        # A listing omits its youngest holders.
        if not listing["omitted_count"] or len(old_holders) < len(holders):
            return old_holders
        if node and part_count < _MAX_PART_COUNT:
            factor = 1 + listing["omitted_count"] // max(len(listing["locks"] or ()), 1)
            count, holders = min(part_count << factor.bit_length(), _MAX_PART_COUNT), []
            for index in range(part_index, count, part_count):
                holders += yield from self._list_holders(directories, node, index, count)
            return holders
        if node:
            message = f"node {node} has too many path locks"
            raise UnavailableError(f"{message} to search for those on the file's other hard links")
        holders = []
        for member in (yield from self._send_query({"command": "status"}))["nodes"]:
            if member["state"] != "joining":
                holders += yield from self._list_holders(directories, member["node"])
        return holders

    def _send_query(self, command: dict[str, Any]) -> Steps[dict[str, Any]]:
        """Repeat `command` until every node has answered it."""
        while True:
            remaining_time = self._get_remaining_time()
            timeout = remaining_time if remaining_time < math.inf else None
            try:
                answer = yield from request_admin(self._connection, command, timeout)
                if not answer.get("silent_nodes"):
                    return answer
            except UnavailableError:
                self._get_remaining_time()
            yield Wait(self._connection, Request(), time.monotonic() + _RETRY_INTERVAL)


def _read_entries(path: bytes) -> list[bytes]:
    # With these flags, a mount does not wait for an enforced lock.
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_APPEND | os.O_DSYNC)
    try:
        return list(map(os.fsencode, os.listdir(descriptor)))
    finally:
        os.close(descriptor)


def digest_component(component: bytes) -> bytes:
    """Return the digest that a listing has for `component`; see docs/protocol.md."""
    number = int(b"0" + bytes(byte for byte in component if byte in _DIGITS))
    return b"%02x" % ((zlib.crc32(component.translate(None, _DIGITS)) + number) & 0xFF)


def _may_be_older(holder: dict[str, Any], age: float) -> bool:
    return bool(holder.get("replayed") or holder["age_nanoseconds"] / 1e9 >= age)


def add_links(resolution: Resolution, links: dict[bytes, bool]) -> None:
    """Insert `links` in byte order among the path names of `resolution`."""
    names, path_names = resolution.names, resolution.path_names
    start = names.index(path_names[0])
    added = (ResourceName(resolution.volume.lockspace, link) for link in links)
    names[start : start + len(path_names)] = sorted({*path_names, *added})
