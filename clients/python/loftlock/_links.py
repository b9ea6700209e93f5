"""Finding the locks on a file's other hard links; see docs/paths.md.

A holder that has created or replaced its file does not hold the name of the new inode. So a lock
on a file with several hard links also takes the path name of each other link that is locked.
"""

from __future__ import annotations

import base64
import errno
import math
import os
import time
from collections.abc import Callable
from typing import Any

from ._client import request_admin
from ._coherence import revalidate_path, translate_errors
from ._connection import Connection, Request
from ._errors import UnavailableError
from ._options import LockOptions
from ._path import Resolution, ResourceName
from ._steps import Steps, Wait

_MAX_CLOCK_OFFSET = 24 * 3600  # how far the clock of a file server may be behind this machine's
_MAX_LISTED_COUNT = 4096  # the daemon's limit
_RETRY_INTERVAL = 0.1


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
        self._volume = resolution.volume
        self._get_remaining_time = get_remaining_time

    def find_locked_links(self, options: LockOptions) -> Steps[list[bytes]]:
        """Return the names of the file's hard links that have a holder."""
        volume = self._volume
        processes = {(0, 0)}
        if not volume.mountpoint_name:
            # Absolute paths are also the names of most other locks. The entry names show who has
            # locks on this volume.
            holders = yield from self._list_holders(volume.prefix + b"entry/", 0, 0)
            processes = {(holder["node"], holder["pid"]) for holder in holders}
        names: set[bytes] = set()
        for node, pid in processes:
            holders = yield from self._list_holders(volume.mountpoint_name + b"/", node, pid)
            names.update(base64.b64decode(holder["name"]) for holder in holders)
        call = options.create_call(lambda: list(filter(self._is_link, names)))
        return (yield call) if names else []

    def _is_link(self, name: bytes) -> bool:
        path_in_mount = name[len(self._volume.mountpoint_name) :]
        if path_in_mount.startswith(b"//") or b"\0" in name:
            return False
        path = self._volume.mountpoint + path_in_mount
        if self._volume.is_cached:
            revalidate_path(os.path.dirname(path))
        with translate_errors("examine", path, errno.ELOOP):
            return os.path.samestat(os.lstat(path), self._file)
        return False

    def _list_holders(self, directory: bytes, node: int, pid: int) -> Steps[list[dict[str, Any]]]:
        lock_filter = {
            "pid": pid,
            "lockspace": base64.b64encode(self._volume.lockspace or b"default").decode(),
            "directories": [base64.b64encode(directory).decode()],
            "limit": _MAX_LISTED_COUNT,
        }
        listing = yield from self._send_query(
            {"command": "list", "node": node, "filter": lock_filter}
        )
        holders = [lock for lock in listing["locks"] or () if not lock.get("waiting")]
        min_age = time.time() - self._file.st_ctime - _MAX_CLOCK_OFFSET
        old_holders = [lock for lock in holders if lock["age_nanoseconds"] / 1e9 >= min_age]
        # A listing omits its youngest holders.
        if not listing["omitted_count"] or len(old_holders) < len(holders):
            return old_holders
        if node:
            message = f"node {node} has too many path locks"
            raise UnavailableError(f"{message} to search for those on the file's other hard links")
        holders = []
        for member in (yield from self._send_query({"command": "status"}))["nodes"]:
            if member["state"] != "joining":
                holders += yield from self._list_holders(directory, member["node"], pid)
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


def add_links(resolution: Resolution, links: list[bytes]) -> None:
    """Insert each of `links` in byte order among the path names of its form."""
    names, volume = resolution.names, resolution.volume
    primary = names[resolution.primary_index]
    if volume.mountpoint_name:
        similar = [ResourceName(volume.lockspace, volume.shared_name)]
    else:
        similar = [name for name in names if name.name[:1] == b"/" and name.name[:2] != b"//"]
    start = names.index(similar[0])
    added = (ResourceName(volume.lockspace, link) for link in links)
    names[start : start + len(similar)] = sorted({*similar, *added})
    resolution.primary_index = names.index(primary)
