"""Checks shared mappings beside other I/O.

Usage: mapped_io.py CHECK SOURCE MOUNTPOINT MOUNTPOINT MOUNTPOINT
"""

import ctypes
import errno
import mmap
import os
import resource
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import asynchronous_io

PAGE_BYTES = mmap.PAGESIZE
MIN_FULL_REQUEST_BYTES = (1 << 20) - PAGE_BYTES
AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC = 0x2000, 0x4000
libc = ctypes.CDLL(None, use_errno=True)
check_name = sys.argv[1]
source_path, path, other_path, third_path = (
    Path(name, check_name) for name in sys.argv[2:]
)


def expect_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        sys.exit(f"{subject} is {actual!r}: expected {expected!r}")


def create_file(size: int, flags: int = 0) -> int:
    descriptor = os.open(path, os.O_CREAT | os.O_TRUNC | os.O_RDWR | flags)
    os.ftruncate(descriptor, size)
    return descriptor


def open_input(content: bytes, flags: int = os.O_RDWR) -> int:
    input_path = path.with_suffix(".input")
    input_path.write_bytes(content)
    return os.open(input_path, flags)


@contextmanager
def repeat_in_child(operation: Callable[[], object]) -> Iterator[None]:
    is_stopped = mmap.mmap(-1, 1)
    if (process_id := os.fork()) == 0:
        signal.alarm(120)
        while not is_stopped[0]:
            operation()
        os._exit(0)
    try:
        yield
    finally:
        is_stopped[0] = 1
        expect_equal("the child's status", os.waitpid(process_id, 0)[1], 0)


def read_into_mapping(
    input_descriptor: int, content: bytes, *calls: Callable[[memoryview], int]
) -> None:
    """Each call reads all of content to another unaligned position of a mapping."""
    size, half = len(content), len(content) // 2
    calls = calls or (
        lambda view: libc.read(input_descriptor, get_array(view), size),
        lambda view: libc.pread(input_descriptor, get_array(view), size, 0),
        lambda view: os.readv(input_descriptor, [view[:half], view[half:]]),
        lambda view: os.preadv(input_descriptor, [view[:half], view[half:]], 0),
        lambda view: asynchronous_io.run_aio(False, input_descriptor, view, 0, 0),
    )
    for index, call in enumerate(calls * 2):
        start = PAGE_BYTES + index * 512
        descriptor = create_file(start + size)
        pages = mmap.mmap(descriptor, 0, offset=PAGE_BYTES)
        os.lseek(input_descriptor, 0, os.SEEK_SET)
        with memoryview(pages) as view:
            expect_equal("the length", call(view[start - PAGE_BYTES :]), size)
        pages.flush()
        is_equal = source_path.read_bytes() == bytes(start) + content
        expect_equal(f"the equality of copy {index}", is_equal, True)
        pages.close()
        os.close(descriptor)


def get_array(view: memoryview) -> object:
    return (ctypes.c_char * len(view)).from_buffer(view)


def repeat_remote_stat() -> AbstractContextManager[None]:
    def read_attributes() -> None:
        other_path.stat()
        time.sleep(0.002)

    os.close(create_file(0))
    return repeat_in_child(read_attributes)


def check_read_beside_stat() -> None:
    content = os.urandom(4 << 20)
    with repeat_remote_stat():
        read_into_mapping(open_input(content), content)


def repeat_mmap() -> AbstractContextManager[None]:
    """The kernel drops all pages of the file for each mmap, and does not tell the mount."""
    descriptor = create_file(0)

    def map_file() -> None:
        address = libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
        libc.munmap(ctypes.c_void_p(address), 1)
        time.sleep(0.002)

    libc.mmap.restype = ctypes.c_void_p
    return repeat_in_child(map_file)


def check_read_beside_mmap() -> None:
    content = os.urandom(4 << 20)
    with repeat_mmap():
        read_into_mapping(open_input(content), content)


def check_read_from_other_mount() -> None:
    content, input_path = os.urandom(1 << 20), third_path.with_suffix(".input")
    input_path.write_bytes(content)
    with repeat_remote_stat():
        read_into_mapping(os.open(input_path, os.O_RDWR), content)


def add_fallback(
    descriptor: int, read: Callable[[memoryview], int]
) -> Callable[[memoryview], int]:
    """The result copies the part of descriptor that read has not reported."""

    def read_input(view: memoryview) -> int:
        try:
            start = read(view)
            # A refusal of a later request shortens the call to its earlier ones.
            is_too_short = start < min(len(view), MIN_FULL_REQUEST_BYTES)
            expect_equal(f"the shortness of {start} bytes", is_too_short, False)
        except OSError as error:
            expect_equal("the error", error.errno, errno.EFAULT)
            start = 0
        buffer = memoryview(mmap.mmap(-1, len(view)))
        length = os.preadv(descriptor, [buffer], 0)
        view[start:] = buffer[start:]
        return length

    return read_input


def read_through_ring(
    run_call: Callable[..., int],
    repeat: Callable[[], AbstractContextManager[None]] = repeat_remote_stat,
) -> None:
    content = os.urandom(4 << 20)
    descriptor = open_input(content)
    read = add_fallback(
        descriptor, lambda view: run_call(False, descriptor, view, 0, 0)
    )
    with repeat():
        read_into_mapping(descriptor, content, read, read)


def check_io_uring_read() -> None:
    read_through_ring(asynchronous_io.run_io_uring)


def check_io_uring_fixed_read() -> None:
    read_through_ring(asynchronous_io.run_io_uring_fixed)


def check_io_uring_erased_read() -> None:
    read_through_ring(asynchronous_io.run_io_uring_erased)


def check_io_uring_erased_read_beside_mmap() -> None:
    read_through_ring(asynchronous_io.run_io_uring_erased, repeat_mmap)


def check_io_uring_erased_read_beside_store() -> None:
    """No invalidation has occurred, so the read must not be refused."""
    page, buffer = mmap.mmap(create_file(1), 1), memoryview(bytearray(1))
    page[0] = 1
    page.flush()
    asynchronous_io.run_io_uring_erased(False, open_input(b"x"), buffer, 0, 0)
    expect_equal("the buffer", bytes(buffer), b"x")


def check_io_uring_appends() -> None:
    """The kernel truncates the file to its own size after each refused append."""
    record_count = 300
    os.close(create_file(0))
    process_id = os.fork()
    descriptor = os.open(path if process_id else other_path, os.O_WRONLY)
    record, written_count = memoryview(bytearray(b"record")), 0
    while written_count < record_count:
        with suppress(BlockingIOError):
            asynchronous_io.run_io_uring(True, descriptor, record, 0, os.RWF_APPEND)
            written_count += 1
    if process_id == 0:
        os._exit(0)
    expect_equal("the child's status", os.waitpid(process_id, 0)[1], 0)
    expect_equal("the size", source_path.stat().st_size, 2 * record_count * len(record))


def read_from_source(is_resident: bool) -> None:
    content = os.urandom(64 << 10 if is_resident else 4 << 20)
    input_path = source_path.with_suffix(".input")
    input_path.write_bytes(content)
    descriptor = os.open(input_path, os.O_RDONLY | os.O_DIRECT)

    def read_directly(view: memoryview) -> int:
        if is_resident:
            bytes(view)
        return os.preadv(descriptor, [view], 0)

    def submit_read(view: memoryview) -> int:
        return asynchronous_io.run_aio(False, descriptor, view, 0, 0)

    calls = [add_fallback(descriptor, read) for read in (read_directly, submit_read)]
    with repeat_remote_stat():
        read_into_mapping(descriptor, content, *calls * (40 if is_resident else 2))


def check_local_direct_read() -> None:
    read_from_source(is_resident=False)


def check_local_direct_read_after_load() -> None:
    read_from_source(is_resident=True)


def check_local_direct_io_beside_thread() -> None:
    """A repeated fault holds the lock of the address space, for which mmap then waits."""
    content, input_path = os.urandom(PAGE_BYTES), source_path.with_suffix(".input")
    input_path.write_bytes(content)
    descriptor = os.open(input_path, os.O_RDONLY | os.O_DIRECT)
    reads: list[Callable[[memoryview], int]] = [
        lambda view: os.preadv(descriptor, [view], 0),
        lambda view: asynchronous_io.run_aio(False, descriptor, view, 0, 0),
    ]

    def map_memory() -> None:
        while True:
            mmap.mmap(-1, 1).close()

    threading.Thread(target=map_memory, daemon=True).start()
    for read in reads * 30:
        with suppress(OSError):
            read(memoryview(mmap.mmap(create_file(PAGE_BYTES), 0)))


def check_store_beside_copy() -> None:
    """A copy to the rest of the first page must keep the stores to its first word."""
    size = 1 << 20
    copied = open_input(bytes(size), os.O_RDONLY)
    path.write_bytes(bytes(size))
    output = os.open(path, os.O_WRONLY)
    with repeat_in_child(lambda: os.copy_file_range(copied, output, size, 0, 8)):
        for index in range(150):
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 8) as page:
                page[:] = b"%8d" % index
                time.sleep(0.002)
                page.flush()
            with source_path.open("rb") as source_file:
                expect_equal("the word", source_file.read(8), b"%8d" % index)
            time.sleep(0.002)


def check_fsync_on_other_node() -> None:
    descriptor = create_file(PAGE_BYTES)
    other_descriptor = os.open(other_path, os.O_RDONLY)
    page = mmap.mmap(descriptor, 0)
    for index, synchronize in enumerate((os.fsync, os.fdatasync), 1):
        page[0] = index
        synchronize(other_descriptor)
        expect_equal("the source's first byte", source_path.read_bytes()[0], index)


def check_time_after_store() -> None:
    descriptor = create_file(PAGE_BYTES)
    for changed in (descriptor, os.open(other_path, os.O_RDONLY)):
        with mmap.mmap(descriptor, 0) as page:
            page[0] += 1
            os.utime(changed, (1000, 1000))
        expect_equal("the modification time", other_path.stat().st_mtime, 1000)


def map_without_descriptor(size: int) -> memoryview:
    descriptor = create_file(size)
    libc.mmap.restype = ctypes.c_void_p
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, 0)
    os.close(descriptor)
    return memoryview((ctypes.c_char * size).from_address(address)).cast("B")


def check_store_after_regrowth() -> None:
    pages = map_without_descriptor(3 * PAGE_BYTES)
    os.truncate(other_path, 1)
    expect_equal("the first byte", pages[0], 0)
    for size in (4, PAGE_BYTES + 4):
        os.truncate(other_path, size)
        pages[size - 2 : size] = b"ab"
        expect_equal("the end of the file", other_path.read_bytes()[-2:], b"ab")


def check_store_after_truncation() -> None:
    pages = map_without_descriptor(3 * PAGE_BYTES)
    for size in (2 * PAGE_BYTES, PAGE_BYTES + 1, 1):
        os.truncate(other_path, size)
        pages[size - 1] = 1
        expect_equal("the end", other_path.read_bytes()[size - 1 :], b"\1")


def check_store_past_end() -> None:
    pages = map_without_descriptor(300 * PAGE_BYTES)
    os.truncate(other_path, 1)
    for offset in (299 * PAGE_BYTES, PAGE_BYTES):
        if (process_id := os.fork()) == 0:
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            pages[offset] = 1
            os._exit(0)
        status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        expect_equal("the exit status", status, -signal.SIGBUS)


def check_shared_semaphore() -> None:
    semaphore = get_array(memoryview(mmap.mmap(create_file(PAGE_BYTES), 0)))
    libc.sem_init(semaphore, 1, 0)
    if (process_id := os.fork()) == 0:
        deadline = (ctypes.c_long * 2)(int(time.time()) + 3, 0)
        os._exit(libc.sem_timedwait(semaphore, deadline) != 0)
    time.sleep(1)
    libc.sem_post(get_array(memoryview(mmap.mmap(os.open(other_path, os.O_RDWR), 0))))
    if os.waitpid(process_id, 0)[1] != 0:
        sys.exit("the waiter was not woken")


def check_untraceable_overwrite() -> None:
    set_dumpable_option = 4
    libc.prctl(set_dumpable_option, 0, 0, 0, 0)
    updater, appender = create_file(0), os.open(other_path, os.O_WRONLY | os.O_APPEND)
    for index in range(5):
        os.write(appender, b"o")
        os.pwrite(updater, b"n", index)
    expect_equal("the content", other_path.read_bytes(), b"nnnnn")


def check_load_beside_chmod() -> None:
    """Nothing truncates the file, so no load may get SIGBUS."""
    create_file(1)
    paths, deadline = (path, other_path, third_path), time.monotonic() + 4
    for index in range(9):
        if os.fork() != 0:
            continue
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        log = os.open(paths[index % 3], os.O_RDWR | os.O_APPEND)
        reader = os.open(paths[index // 3], os.O_RDONLY)
        while time.monotonic() < deadline:
            os.write(log, b"x" * 2100)
            with mmap.mmap(reader, 0, prot=mmap.PROT_READ) as pages:
                expect_equal("the last byte", pages[-1:], b"x")
            os.fchmod(log, 0o600 + time.monotonic_ns() % 8)
        os._exit(0)
    expect_equal("the exit statuses", [os.wait()[1] for _ in range(9)], [0] * 9)


def read_size(descriptor: int, sync_flag: int) -> int:
    empty_path_flag, size_mask, size_index = 0x1000, 0x200, 5
    fields = (ctypes.c_uint64 * 32)()
    libc.statx(descriptor, b"", empty_path_flag | sync_flag, size_mask, fields)
    return int(fields[size_index])


def expect_cached_end(find_end: Callable[[int], int]) -> None:
    """A load past the cached size gets SIGBUS, so no call may show a later end."""
    descriptor, deadline = create_file(0), time.monotonic() + 0.5
    # A write to the source stands for a local one whose reply is not sent yet.
    appender = os.open(source_path, os.O_WRONLY | os.O_APPEND)
    with repeat_in_child(lambda: os.write(appender, b"x")):
        while time.monotonic() < deadline:
            excess = find_end(descriptor) - read_size(descriptor, AT_STATX_DONT_SYNC)
            expect_equal("the length past the cached size", max(excess, 0), 0)


def check_size_after_stat() -> None:
    expect_cached_end(lambda descriptor: read_size(descriptor, AT_STATX_FORCE_SYNC))


def check_size_after_read() -> None:
    def read_to_end(descriptor: int) -> int:
        start = read_size(descriptor, AT_STATX_DONT_SYNC)
        return start + len(os.pread(descriptor, PAGE_BYTES, start))

    expect_cached_end(read_to_end)


def get_free_bytes() -> int:
    usage = os.statvfs(source_path.parent)
    return usage.f_bavail * usage.f_frsize


def check_allocation_after_removal() -> None:
    paths, size = (path, other_path, third_path), get_free_bytes()
    for index in range(30):
        with paths[index % 3].open("wb") as file:
            if index % 2 == 0:
                os.posix_fallocate(file.fileno(), 0, size)
            file.write(bytes(size))
        paths[(index + 1) % 3].stat()
        paths[index % 3].unlink()


def check_failed_writes_beside_removals() -> None:
    descriptor, write_count = create_file(0), 10
    source_path.with_suffix(".filler").write_bytes(bytes(get_free_bytes()))
    start_time = time.monotonic()
    for _ in range(1 + write_count):
        expect_equal("the result of write", libc.write(descriptor, b"x", 1), -1)
        path.with_suffix(".empty").touch()
        path.with_suffix(".empty").unlink()
    if time.monotonic() - start_time > 2 * write_count:
        sys.exit("each write has waited 2 s for space")


def check_store_to_full_source() -> None:
    """The program has closed its descriptor, so only a signal can report the error."""
    size = 2 * get_free_bytes()
    if (process_id := os.fork()) == 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with mmap.mmap(create_file(size), size) as pages:
            pages[:] = b"x" * size
        os._exit(0)
    status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    expect_equal("the exit status", status, -signal.SIGBUS)
    path.unlink()


def check_load_of_large_hole() -> None:
    size = 4 * get_free_bytes()
    with mmap.mmap(create_file(size), size) as pages:
        expect_equal("the number of zeros", pages[:].count(0), size)
    expect_equal("the allocated blocks", source_path.stat().st_blocks, 0)


def check_access_without_allocation() -> None:
    descriptor = create_file(64 * PAGE_BYTES)
    os.posix_fallocate(descriptor, 0, PAGE_BYTES)
    source_path.with_suffix(".filler").write_bytes(bytes(get_free_bytes()))
    with mmap.mmap(descriptor, PAGE_BYTES) as page:
        page[0] = 1
        page.flush()
    with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as pages:
        expect_equal("the last byte", pages[-1], 0)
    length = os.sendfile(os.memfd_create("copy"), descriptor, PAGE_BYTES, 1)
    expect_equal("the copied length", length, 1)


def check_space_of_stores_is_reserved() -> None:
    """Only the first of the two mapped halves gets stores."""
    free_bytes = get_free_bytes()
    size = free_bytes // 8
    descriptor = create_file(2 * size)
    with mmap.mmap(descriptor, 0) as pages:
        os.close(descriptor)
        pages[:size] = b"x" * size
        # No readahead reserves space after this load of all pages.
        expect_equal("the number of zeros", pages[:].count(0), size)
        source_path.with_suffix(".filler").write_bytes(bytes(get_free_bytes()))
    expect_equal("the stored bytes", source_path.read_bytes().count(b"x"), size)
    source_path.with_suffix(".filler").unlink()
    deadline = time.monotonic() + 60
    while get_free_bytes() < free_bytes - size and time.monotonic() < deadline:
        time.sleep(0.01)
    expect_equal("the free bytes", get_free_bytes(), free_bytes - size)


def check_read_only_loads_leave_space() -> None:
    free_bytes = get_free_bytes()
    with mmap.mmap(create_file(free_bytes // 2), 0, prot=mmap.PROT_READ) as pages:
        expect_equal("the number of zeros", pages[:].count(0), len(pages))
        if get_free_bytes() < free_bytes * 0.95:
            sys.exit(f"loads have left {get_free_bytes()} of {free_bytes} free bytes")


def fill_loaded_holes(uses_fallocate: bool) -> None:
    size = get_free_bytes() // PAGE_BYTES * 3 // 4 * PAGE_BYTES
    descriptor = create_file(size)
    with mmap.mmap(descriptor, 0) as pages:
        # The reserve for these pages and the whole file do not fit together.
        expect_equal("the number of zeros", pages[: size // 2].count(0), size // 2)
        if uses_fallocate:
            os.posix_fallocate(descriptor, 0, size)
        for offset in reversed(range(0, size, PAGE_BYTES)):
            os.pwrite(descriptor, b"x" * PAGE_BYTES, offset)
    expect_equal("the written bytes", source_path.read_bytes().count(b"x"), size)


def check_write_uses_reserve() -> None:
    fill_loaded_holes(uses_fallocate=False)


def check_fallocate_uses_reserve() -> None:
    fill_loaded_holes(uses_fallocate=True)


def check_source_fills_after_store() -> None:
    """The source has space for only the first of two dirty pages, which become holes without the mount."""
    descriptor = create_file(0)
    os.write(descriptor, b"o" * 2 * PAGE_BYTES)
    pages = mmap.mmap(descriptor, 0)
    pages[:] = b"x" * len(pages)
    os.truncate(source_path, 0)
    os.truncate(source_path, len(pages))
    source_path.with_suffix(".filler").write_bytes(bytes(get_free_bytes() - PAGE_BYTES))
    pages.close()  # It closes a duplicate of descriptor, and ignores the error.
    result = (libc.close(descriptor), ctypes.get_errno())
    expect_equal("the result of close", result, (-1, errno.ENOSPC))


globals()[f"check_{check_name}"]()
