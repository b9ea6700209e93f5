"""What the kernel's NFS client does to its caches when it grants and releases a lock."""

from __future__ import annotations

import contextlib
import errno
import functools
import os
import re
import stat
from collections.abc import Callable, Iterator
from typing import Any

from ._descriptors import open_above_streams
from ._errors import StorageError
from ._interrupts import reraise_interrupt, suppress_system_errors
from ._volume import read_file

MISSING_ERRORS = (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG)
# After these the caller cannot use the file, and so none of its caches.
_UNREACHABLE_ERRORS = (*MISSING_ERRORS, errno.ESTALE, errno.EACCES)

AT_FDCWD = -100
_AT_STATX_FORCE_SYNC = 0x2000
_STATX_BASIC_STATS = 0x7FF
_STATX_SIZE = 256
# The device and inode of a record lock in a file of /proc/self/fdinfo.
_RECORD_LOCK_PATTERN = rb"(?m)^lock:.* POSIX .* ([0-9a-f]+:[0-9a-f]+:\d+) "


def revalidate_path(path: bytes) -> None:
    """Fetch the attributes of `path`. The kernel then drops the stale entries of a directory."""
    with translate_errors("revalidate", path):
        _fetch_attributes(path)


class RecordLockIndex:
    """Finds the descriptors with POSIX record locks once, at its first use.

    Closing any descriptor of a file ends the process's record locks on it. So such a file is
    revalidated and written through the descriptor that has the locks.
    """

    _descriptors: dict[bytes, int] | None = None

    def find_descriptor(self, file: os.stat_result) -> int | None:
        """Return the descriptor that has a record lock on `file`."""
        if self._descriptors is None:
            self._descriptors = {}
            for number in os.listdir("/proc/self/fdinfo"):
                with suppress_system_errors():  # The descriptor has been closed.
                    details = read_file(f"/proc/self/fdinfo/{number}")
                    if match := re.search(_RECORD_LOCK_PATTERN, details):
                        self._descriptors[match[1]] = int(number)
        major, minor = os.major(file.st_dev), os.minor(file.st_dev)
        return self._descriptors.get(b"%02x:%02x:%d" % (major, minor, file.st_ino))


def revalidate_caches(directory: bytes | None, path: bytes, record_locks: RecordLockIndex) -> None:
    """Discard the stale entries of `directory`, and the stale attributes and data of `path`."""
    if directory:
        revalidate_path(directory)
    revalidate_path(path)
    with translate_errors("revalidate", path):
        _use_regular_file(path, record_locks, _discard_pages)


def flush_file(path: bytes, record_locks: RecordLockIndex) -> None:
    """Write the changes that any process of this machine has made to `path`."""
    with translate_errors("write the cached changes of", path):
        _use_regular_file(path, record_locks, os.fsync)


@contextlib.contextmanager
def translate_errors(action: str, path: bytes, *ignored_errors: int) -> Iterator[None]:
    """Turn an OSError into a StorageError, or suppress it if `path` is unreachable."""
    try:
        yield
    except OSError as error:
        reraise_interrupt(error)
        if error.errno not in _UNREACHABLE_ERRORS + ignored_errors:
            message = f"cannot {action} {os.fsdecode(path)!r}: {error.strerror}"
            raise StorageError(error.errno, message) from error


@functools.cache
def load_c_library() -> Any:
    """Return the C library, for the system calls that `os` lacks."""
    import ctypes

    return ctypes.CDLL(None, use_errno=True)


def _fetch_attributes(path: bytes) -> None:
    import ctypes

    result = ctypes.create_string_buffer(_STATX_SIZE)
    statx = load_c_library().statx
    while statx(AT_FDCWD, path, _AT_STATX_FORCE_SYNC, _STATX_BASIC_STATS, result) != 0:
        if (number := ctypes.get_errno()) != errno.EINTR:
            raise OSError(number, os.strerror(number))


def _discard_pages(descriptor: int) -> None:
    # Two writes within one tick of the server's clock can leave the attributes unchanged.
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    try:  # That skips mapped pages, which the kernel revalidates at the start of any read.
        os.pread(descriptor, 1, os.fstat(descriptor).st_size)
    except OSError as error:
        reraise_interrupt(error)
        if error.errno not in (errno.EBADF, errno.EINVAL):  # It is write-only, or has O_DIRECT.
            raise


def _use_regular_file(
    path: bytes, record_locks: RecordLockIndex, use: Callable[[int], None]
) -> None:
    if not stat.S_ISREG((status := os.stat(path)).st_mode):
        return
    if (descriptor := record_locks.find_descriptor(status)) is not None:
        try:
            return use(descriptor)
        except OSError as error:
            if error.errno != errno.EBADF:  # Otherwise another thread has closed it.
                raise
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    except PermissionError:
        descriptor = open_above_streams(path, os.O_WRONLY | os.O_NONBLOCK)
    try:
        use(descriptor)
    finally:
        os.close(descriptor)
