"""Checks shared mappings. A Go thread that waits in a page fault would stop the garbage collector.

Usage: mappings.py CHECK PATH PATH_ON_OTHER_NODE
"""

import ctypes
import mmap
import os
import sys

ROUND_COUNT = 300
PUNCH_HOLE_FLAGS = 3


def expect_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{subject} is {actual!r}: expected {expected!r}")


def check_system_calls(path: str, other_path: str) -> None:
    """A process stores to word 0 of a page, while system calls change word 1. Neither may undo the other."""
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
            os.fstat(descriptor)  # A new modification time makes the kernel drop the page.
        os._exit(0)

    def expect_word(call: str, expected: bytes) -> None:
        expect_equal(f"the mapping after {call}", page[8:16], expected)
        expect_equal(f"the data after {call}", os.pread(descriptor, 8, 8), expected)

    try:
        for index in range(ROUND_COUNT):
            for writer in (descriptor, write_only):
                value = b"%4d%4d" % (index, writer)
                os.pwrite(writer, value, 8)
                expect_word("pwrite", value)
            os.copy_file_range(copied, descriptor, 8, 0, 8)
            expect_word("copy_file_range", b"copied..")
            ctypes.CDLL(None).fallocate(
                descriptor, PUNCH_HOLE_FLAGS, ctypes.c_long(8), ctypes.c_long(8)
            )
            expect_word("fallocate", bytes(8))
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


globals()[f"check_{sys.argv[1]}"](*sys.argv[2:])
