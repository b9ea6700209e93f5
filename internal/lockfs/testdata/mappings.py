"""Checks shared mappings. A Go thread that waits in a page fault would stop the garbage collector.

Usage: MOUNT_PID=PID mappings.py CHECK PATH PATH_ON_OTHER_NODE
"""

import contextlib
import ctypes
import errno
import mmap
import os
import signal
import sys
import time
from pathlib import Path

ROUND_COUNT = 300
PUNCH_HOLE_FLAGS = 3
libc = ctypes.CDLL(None, use_errno=True)


def expect_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{subject} is {actual!r}: expected {expected!r}")


def flush_tlb(scratch: mmap.mmap) -> None:
    """Linux flushes all of a process's translations when it unmaps this many pages."""
    scratch[0] = scratch[-1] = 1
    scratch.madvise(mmap.MADV_DONTNEED)


def check_system_calls_with_old_tlb(path: str, other_path: str) -> None:
    check_system_calls(path, other_path, flushes_tlb=False)


def check_system_calls(path: str, other_path: str, flushes_tlb: bool = True) -> None:
    """A process stores to word 0 of a page, while system calls change word 1. Neither may undo the other.

    A stat that drops the page can be preempted before it flushes this process's TLB, which is a
    known issue. The flush here changes neither the page table nor the page cache.
    """
    scratch = mmap.mmap(-1, 256 * mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    write_only = os.open(path, os.O_WRONLY)
    appender = os.open(path, os.O_RDWR | os.O_APPEND)
    copied = os.open(path + ".input", os.O_CREAT | os.O_RDWR)
    os.write(copied, b"copied..")
    os.ftruncate(descriptor, mmap.PAGESIZE)
    page = mmap.mmap(descriptor, 0)
    words = memoryview(page).cast("q")
    # Word 0 ends the children's loops, and word 1 counts the stores.
    control = memoryview(mmap.mmap(-1, 16)).cast("q")
    if os.fork() == 0:
        while not control[0]:
            words[0] += 1
            control[1] += 1
        os._exit(0)
    if os.fork() == 0:
        while not control[0]:
            os.fstat(
                descriptor
            )  # A new modification time makes the kernel drop the page.
        os._exit(0)

    def expect_word(call: str, expected: bytes) -> None:
        if flushes_tlb:
            flush_tlb(scratch)
        actual = [page[8:16], os.pread(descriptor, 8, 8), page[8:16]]
        expect_equal(f"[load, pread, load] after {call}", actual, [expected] * 3)

    try:
        for index in range(ROUND_COUNT):
            for writer in (descriptor, write_only):
                value = b"%4d%4d" % (index, writer)
                os.pwrite(writer, value, 8)
                expect_word("pwrite", value)
            os.copy_file_range(copied, descriptor, 8, 0, 8)
            expect_word("copy_file_range", b"copied..")
            word = (ctypes.c_long(8), ctypes.c_long(8))
            if libc.fallocate(descriptor, PUNCH_HOLE_FLAGS, *word) == 0:
                expect_word("fallocate", bytes(8))
            else:  # NFS 3 has no holes.
                expect_equal("the error", ctypes.get_errno(), errno.EOPNOTSUPP)
            page[8:16] = b"stored.."
            expect_equal("a stored word", os.pread(appender, 8, 8), b"stored..")
    finally:
        control[0] = 1
    expect_equal("the exit statuses", [os.wait()[1], os.wait()[1]], [0, 0])
    with open(other_path, "rb") as file:
        counter = int.from_bytes(file.read(8), sys.byteorder)
    expect_equal("the counter", counter, control[1])


def check_growth(path: str, other_path: str) -> None:
    """A fault past the size that the kernel has gives SIGBUS, without a request to the mount."""
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, 20 * mmap.PAGESIZE)
    written = mmap.mmap(descriptor, 0)
    observed = mmap.mmap(os.open(other_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    for index in range(20):
        os.ftruncate(descriptor, (index + 1) * mmap.PAGESIZE)
        written[index * mmap.PAGESIZE] = index
        if index % 2:  # The other truncations find a dirty page.
            expect_equal("the new page", observed[index * mmap.PAGESIZE], index)


def check_truncations(path: str, other_path: str) -> None:
    """A truncation stops the writeback of dirty pages, for which other requests wait. No call may hang."""
    size = 2 * mmap.PAGESIZE
    Path(path).write_bytes(bytes(size))
    for index in range(6):
        if os.fork() != 0:
            continue
        signal.alarm(60)
        descriptor = os.open((path, other_path)[index % 2], os.O_RDWR)
        pages = mmap.mmap(descriptor, size)
        for round_index in range(ROUND_COUNT // 3):
            pages[index] += 1
            if index < 4:
                os.ftruncate(descriptor, size + (index + round_index * 7) % 10)
            else:
                mmap.mmap(descriptor, size).close()
        os._exit(0)
    expect_equal("the exit statuses", [os.wait()[1] for _ in range(6)], [0] * 6)
    expect_equal(
        "the counters", Path(path).read_bytes()[:6], bytes([ROUND_COUNT // 3] * 6)
    )


def check_pending_read(path: str, control_directory: str) -> None:
    """Faults once the test has removed the marker. Another node writes byte 5 before the fault is served."""
    page = mmap.mmap(os.open(path, os.O_RDWR), 0)
    marker = Path(control_directory, "mapped")
    marker.touch()
    while marker.exists():
        time.sleep(0.001)
    loaded_values = set()
    for _ in range(100_000):
        page[0] = ord("s")
        loaded_values.add(page[5])
    expect_equal("the set of values of byte 5", loaded_values, {ord("n")})


def expect_no_old_data(descriptor: int, pages: mmap.mmap, other_path: str) -> None:
    """Kills the mount. Once another node has written, the last page must be unreadable."""
    os.kill(int(os.environ["MOUNT_PID"]), signal.SIGKILL)
    os.pwrite(os.open(other_path, os.O_WRONLY), b"new", len(pages) - 1)
    if (reader := os.fork()) == 0:
        os._exit(pages[-1])
    status = os.waitstatus_to_exitcode(os.waitpid(reader, 0)[1])
    expect_equal("the status of a load", status, -signal.SIGBUS)
    for offset in (len(pages) - 1, len(pages)):
        with contextlib.suppress(OSError):
            length = os.sendfile(os.pipe()[1], descriptor, offset, 1)
            raise AssertionError(f"sendfile returned {length}: expected an error")


def check_kill(path: str, other_path: str) -> None:
    Path(path).write_text("old")
    descriptor = os.open(path, os.O_RDONLY)
    pages = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    expect_equal("the mapping", pages[:], b"old")
    expect_no_old_data(descriptor, pages, other_path)


def check_kill_during_writeback(path: str, other_path: str) -> None:
    """The killed mount cannot exit, since one of its threads waits for the writeback of a page."""
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, 16 << 20)
    pages = mmap.mmap(descriptor, 0)
    pages[:] = b"o" * len(pages)
    Path(path + ".clean").write_text("old")
    clean_descriptor = os.open(path + ".clean", os.O_RDONLY)
    clean_pages = mmap.mmap(clean_descriptor, 0, prot=mmap.PROT_READ)
    expect_equal("the mapping", clean_pages[:], b"old")
    counters = Path(f"/proc/{os.environ['MOUNT_PID']}/io")

    def read_written_bytes() -> int:
        return int(counters.read_text().split()[3])

    threshold = read_written_bytes() + (100 << 10)
    if os.fork() == 0:
        os.stat(other_path)
        os._exit(0)
    while read_written_bytes() < threshold:
        time.sleep(0.001)
    expect_no_old_data(clean_descriptor, clean_pages, other_path + ".clean")


globals()[f"check_{sys.argv[1]}"](*sys.argv[2:])
