"""Reads and writes through AIO and io_uring. As a program it writes "new" to descriptor 3.

Usage: asynchronous_io.py aio|io_uring OFFSET FLAGS
"""

import ctypes
import mmap
import os
import platform
import struct
import sys

IO_SETUP, IO_SUBMIT, IO_GETEVENTS = (
    (206, 209, 208) if platform.machine() == "x86_64" else (0, 2, 4)
)
IO_URING_SETUP, IO_URING_ENTER = 425, 426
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
    is_write: bool, descriptor: int, data: memoryview, offset: int, flags: int
) -> int:
    parameters = bytearray(120)
    ring_descriptor = invoke_call(IO_URING_SETUP, 1, get_address(parameters))
    tail_offset, results_offset = struct.unpack_from("44xI52xI", parameters)
    ring = mmap.mmap(ring_descriptor, mmap.PAGESIZE)
    entry = mmap.mmap(ring_descriptor, 64, offset=IORING_OFF_SQES)
    opcode = IORING_OP_WRITE if is_write else IORING_OP_READ
    fields = (opcode, descriptor, offset, get_address(data), len(data), flags)
    struct.pack_into("BiqQII", entry, 0, *fields)
    struct.pack_into("I", ring, tail_offset, 1)
    invoke_call(IO_URING_ENTER, ring_descriptor, 1, 1, 1, 0, 0)
    return check_result(struct.unpack_from("8xi", ring, results_offset)[0])


if __name__ == "__main__":
    run_call = globals()[f"run_{sys.argv[1]}"]
    run_call(True, 3, memoryview(bytearray(b"new")), *map(int, sys.argv[2:]))
