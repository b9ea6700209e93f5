"""Reads a page on node 1 between a reply and the zeroing of pages that its kernel does after that reply.

Usage: delayed_zeroing.py CHANGE SOURCE MOUNTPOINT MOUNTPOINT MOUNTPOINT
"""

import ctypes
import mmap
import os
import resource
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

# The kernel visits each mapping before it zeroes a page, which takes milliseconds.
MAPPING_COUNT = 50_000
FILE_BYTES = 8 * mmap.PAGESIZE
PUNCH_HOLE_FLAGS = 3
CACHED_STAT_FLAGS = 0x5000  # AT_EMPTY_PATH | AT_STATX_DONT_SYNC
STATX_SIZE, STATX_SIZE_INDEX = 0x200, 5

libc = ctypes.CDLL(None, use_errno=True)
change = sys.argv[1]
is_remote_truncation = change.startswith("remote_truncation")
paths = [Path(directory, change) for directory in sys.argv[2:]]
paths[1].write_bytes(b"o" * FILE_BYTES)
reader = os.open(paths[1], os.O_RDONLY)
source, first, second, third = (os.open(path, os.O_RDWR) for path in paths)


def read_cached_size() -> int:
    fields = (ctypes.c_uint64 * 32)()
    libc.statx(first, b"", CACHED_STAT_FLAGS, STATX_SIZE, fields)
    return int(fields[STATX_SIZE_INDEX])


def wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.0001)


def start_process(function: Callable[[], bool]) -> int:
    if (process_id := os.fork()) == 0:
        signal.alarm(30)
        os._exit(0 if function() else 1)
    return process_id


def change_on_third_node() -> bool:
    wait_until(lambda: os.pread(source, 1, 5) != b"o")
    if change == "two_truncations":
        os.ftruncate(third, 2)
        return True
    if change == "remote_truncation_and_store":
        third_page[1], has_stored[0] = ord("o"), 1
    if change.endswith(("_and_extension", "_and_store")):
        os.ftruncate(third, 6)
    if change == "remote_truncation_and_allocation":
        os.posix_fallocate(third, 0, 6)
    return os.pwrite(third, b"nn", 4) == 2


def access_mapping() -> bool:
    if change == "remote_truncation_and_store":
        wait_until(lambda: has_stored[0] == 1)
    elif is_remote_truncation:
        wait_until(lambda: read_cached_size() < FILE_BYTES)
    else:
        wait_until(lambda: os.pread(source, 1, 5) == b"n")
    loaded_values = set()
    for _ in range(100):
        was_written = os.pread(source, 1, 5) == b"n"
        page[0] = ord("s")
        if was_written:
            loaded_values.add(page[5])
        time.sleep(0.001)
    return loaded_values <= {ord("n")}


def read_file() -> bool:
    wait_until(lambda: os.fstat(source).st_size == 2)
    return os.sendfile(os.pipe()[1], reader, 0, 8) == 2


resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
page = mmap.mmap(first, mmap.PAGESIZE)
third_page, has_stored = mmap.mmap(third, mmap.PAGESIZE), mmap.mmap(-1, 1)
access = read_file if change == "two_truncations" else access_mapping
process_ids = [start_process(change_on_third_node), start_process(access)]
length, offset = ctypes.c_long(mmap.PAGESIZE), ctypes.c_long(4 * mmap.PAGESIZE)
for _ in range(MAPPING_COUNT):
    libc.mmap(None, length, mmap.PROT_READ, mmap.MAP_SHARED, reader, offset)
if change == "hole":
    hole = (ctypes.c_long(4), ctypes.c_long(FILE_BYTES))
    if libc.fallocate(first, PUNCH_HOLE_FLAGS, *hole) != 0:
        raise OSError(ctypes.get_errno(), "fallocate")
else:
    os.ftruncate(second if is_remote_truncation else first, 4)
statuses = [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in process_ids]
actual = (statuses, os.pread(second, 6, 0))
expected = ([0, 0], b"oo" if change == "two_truncations" else b"sooonn")
if actual != expected:
    sys.exit(f"the exit statuses and content are {actual}: expected {expected}")
