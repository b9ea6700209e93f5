"""Making changes to a directory visible on NFS 3.

A client keeps the entries of a directory while its change time stays the same, as it does within
one tick of the server's clock. So a writer advances that time past its last change.
"""

from __future__ import annotations

import errno
import os
import time

from ._coherence import AT_FDCWD, load_c_library, revalidate_path, translate_errors
from ._path import Resolution

_RECENT_CHANGE_TIME = 2.0  # covers the longest tick and a difference between the clocks
_PUBLISH_TIMEOUT = 2 * _RECENT_CHANGE_TIME
_MIN_PUBLISH_INTERVAL = 0.001
_MAX_PUBLISH_INTERVAL = 0.05
_UTIME_NOW = (1 << 30) - 1
_UTIME_OMIT = (1 << 30) - 2


def record_change_time(resolution: Resolution) -> None:
    """Record the directory's change time after a grant, if the next change will advance it."""
    with translate_errors("revalidate", resolution.directory):
        change_time = _fetch_change_time(resolution.directory)
        if time.time() - change_time / 1e9 >= _RECENT_CHANGE_TIME:
            resolution.directory_change_time = change_time


def publish_entry(resolution: Resolution) -> None:
    """Make every client's next revalidation drop the entries that may have changed."""
    inode = None
    with translate_errors("revalidate", resolution.path):
        inode = os.stat(resolution.path).st_ino
    directory = os.path.dirname(resolution.path)
    while len(directory) > len(resolution.directory):
        _publish_changes(directory, None)
        directory = os.path.dirname(directory)
    is_same_file = inode == (resolution.file.st_ino if resolution.file else None)
    _publish_changes(directory, resolution.directory_change_time if is_same_file else None)


def _fetch_change_time(directory: bytes) -> int:
    revalidate_path(directory)
    return os.stat(directory).st_ctime_ns


def _publish_changes(directory: bytes, unchanged_time: int | None) -> None:
    # A caller that may not set the times has not changed the entries either.
    with translate_errors("write the cached changes of", directory, errno.EPERM, errno.EROFS):
        initial_time = current_time = _fetch_change_time(directory)
        interval = sleep_time = 0.0
        while current_time == initial_time != unchanged_time:
            if (sleep_time := sleep_time + interval) > _PUBLISH_TIMEOUT:
                message = f"its change time has not advanced in {_PUBLISH_TIMEOUT} s"
                raise OSError(errno.EIO, message)
            time.sleep(interval)
            interval = min(max(2 * interval, _MIN_PUBLISH_INTERVAL), _MAX_PUBLISH_INTERVAL)
            _touch_directory(directory)
            current_time = _fetch_change_time(directory)


def _touch_directory(directory: bytes) -> None:
    """Keep the modification time if the caller is the owner, who alone can have set it."""
    import ctypes

    times = (ctypes.c_long * 4)(0, _UTIME_NOW, 0, _UTIME_OMIT)
    if load_c_library().utimensat(AT_FDCWD, directory, times, 0) != 0:
        os.utime(directory)
