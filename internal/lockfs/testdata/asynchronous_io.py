"""Reads and writes through AIO and io_uring. As a program it writes "new" to descriptor 3.

Usage: asynchronous_io.py aio|io_uring|io_uring_fixed|io_uring_erased OFFSET FLAGS
"""

import ctypes
import mmap
import os
import platform
import struct
import sys
from functools import partial

IO_SETUP, IO_SUBMIT, IO_GETEVENTS = (
    (206, 209, 208) if platform.machine() == "x86_64" else (0, 2, 4)
)
IO_URING_SETUP, IO_URING_ENTER, IO_URING_REGISTER = 425, 426, 427
IORING_REGISTER_FILES, IORING_OP_TIMEOUT = 2, 11
IOSQE_FIXED_FILE, IOSQE_IO_DRAIN = 1, 2
IORING_OP_READ, IORING_OP_WRITE = 22, 23
IORING_OFF_SQES = 0x10000000
libc = ctypes.CDLL(None, use_errno=True)


def check_result(result: int) -> int:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def invoke_call(*arguments: int) -> int:
    result = libc.syscall(*map(ctypes.c_long, arguments))
    return check_result(result if result >= 0 else -ctypes.get_errno())


def get_address(buffer: bytearray | memoryview) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def run_aio(
    is_write: bool, descriptor: int, data: memoryview, offset: int, flags: int
) -> int:
    context, event = ctypes.c_ulong(), bytearray(32)
    invoke_call(IO_SETUP, 1, ctypes.addressof(context))
    fields = (flags, is_write, descriptor, get_address(data), len(data), offset)
    block = bytearray(struct.pack("<12xIH2xIQQq16x", *fields))
    pointer = ctypes.c_void_p(get_address(block))
    invoke_call(IO_SUBMIT, context.value, 1, ctypes.addressof(pointer))
    invoke_call(IO_GETEVENTS, context.value, 1, 1, get_address(event), 0)
    return check_result(struct.unpack_from("q", event, 16)[0])


def run_io_uring(
    is_write: bool,
    descriptor: int,
    data: memoryview,
    offset: int,
    flags: int,
    entry_flags: int = 0,
) -> int:
    parameters = bytearray(120)
    ring_descriptor = invoke_call(IO_URING_SETUP, 1, get_address(parameters))
    tail_offset, results_offset = struct.unpack_from("44xI52xI", parameters)
    ring = mmap.mmap(ring_descriptor, mmap.PAGESIZE)
    entry = mmap.mmap(ring_descriptor, 64, offset=IORING_OFF_SQES)
    opcode = IORING_OP_WRITE if is_write else IORING_OP_READ
    if entry_flags == IOSQE_FIXED_FILE:
        table = bytearray(struct.pack("i", descriptor))
        arguments = (ring_descriptor, IORING_REGISTER_FILES, get_address(table), 1)
        invoke_call(IO_URING_REGISTER, *arguments)
        descriptor = 0
    index = 0
    # A timeout delays the transfer until its entry has been erased.
    if entry_flags == IOSQE_IO_DRAIN:
        delay = bytearray(struct.pack("qq", 0, 300_000_000))
        struct.pack_into("B15xQI", entry, 0, IORING_OP_TIMEOUT, get_address(delay), 1)
        struct.pack_into("I", ring, tail_offset, 1)
        index = invoke_call(IO_URING_ENTER, ring_descriptor, 1, 0, 0, 0, 0)
    fields = (descriptor, offset, get_address(data), len(data), flags)
    struct.pack_into("BBiqQII", entry, 0, opcode, entry_flags, *fields)
    struct.pack_into("I", ring, tail_offset, index + 1)
    invoke_call(IO_URING_ENTER, ring_descriptor, 1, 0, 0, 0, 0)
    if entry_flags == IOSQE_IO_DRAIN:
        entry[:] = bytes(len(entry))
    for _ in range(index + 1):  # The timeout ends one wait.
        invoke_call(IO_URING_ENTER, ring_descriptor, 0, index + 1, 1, 0, 0)
    return check_result(struct.unpack_from("8xi", ring, results_offset + 16 * index)[0])


run_io_uring_fixed = partial(run_io_uring, entry_flags=IOSQE_FIXED_FILE)
run_io_uring_erased = partial(run_io_uring, entry_flags=IOSQE_IO_DRAIN)

if __name__ == "__main__":
    run_call = globals()[f"run_{sys.argv[1]}"]
    run_call(True, 3, memoryview(bytearray(b"new")), *map(int, sys.argv[2:]))
