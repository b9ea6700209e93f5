"""Checks the locks that Linux grants without a FUSE request, on directories that contain "file" and "fifo".

Usage: local_locks.py refused|granted DIRECTORY...
"""

import errno
import fcntl
import os
import sys
from collections.abc import Callable


def expect_errno(path: str, call: Callable[[int], object], expected: int) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    actual = 0
    try:
        call(descriptor)
    except OSError as error:
        actual = error.errno or -1
    finally:
        os.close(descriptor)
    if actual != expected:
        raise AssertionError(f"{path}: errno is {actual}: expected {expected}")


def check_directory(directory: str, is_refused: bool) -> None:
    lock_errno, lease_errno = (errno.ENOLCK, errno.EINVAL) if is_refused else (0, 0)
    file = f"{directory}/file"
    for path in (directory, f"{directory}/fifo"):
        expect_errno(path, lambda d: fcntl.flock(d, fcntl.LOCK_EX), lock_errno)
        expect_errno(path, lambda d: fcntl.lockf(d, fcntl.LOCK_SH), lock_errno)
        expect_errno(path, lambda d: fcntl.flock(d, fcntl.LOCK_UN), 0)
    expect_errno(file, lambda d: fcntl.flock(d, fcntl.LOCK_EX), 0)
    expect_errno(file, lambda d: fcntl.lockf(d, fcntl.LOCK_SH), 0)
    expect_errno(file, lambda d: fcntl.fcntl(d, fcntl.F_GETLEASE), 0)
    expect_errno(
        file, lambda d: fcntl.fcntl(d, fcntl.F_SETLEASE, fcntl.F_RDLCK), lease_errno
    )
    if is_refused:
        expect_errno(
            file, lambda d: fcntl.fcntl(d, fcntl.F_SETLEASE, fcntl.F_WRLCK), lease_errno
        )


for argument in sys.argv[2:]:
    check_directory(argument, sys.argv[1] == "refused")
