"""The checks of nfs.sh. Guests 1 and 2 run the same check at the same time.

Usage: nfs_checks.py GUEST_NUMBER DIRECTORY CHECK
"""

import fcntl
import mmap
import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import loftlock

BARRIER_ADDRESS = ("192.0.2.1", 7999)
UPDATE_COUNT = 100
ROUND_COUNT = 30
guest_number = int(sys.argv[1])


def connect_peer() -> socket.socket:
    if guest_number == 1:
        return socket.create_server(BARRIER_ADDRESS).accept()[0]
    for _ in range(600):
        try:
            return socket.create_connection(BARRIER_ADDRESS)
        except ConnectionRefusedError:
            time.sleep(0.1)
    raise TimeoutError("guest 1 does not listen")


def wait_for_peer() -> None:
    """Returns once both guests have made the call. It does not use the file system."""
    peer.sendall(b"x")
    if not peer.recv(1):
        sys.exit("the other guest has failed")


def alternate_writers() -> Iterator[tuple[int, bool]]:
    """Yields each round's index, and whether this guest writes in it."""
    for index in range(ROUND_COUNT):
        wait_for_peer()
        yield index, index % 2 + 1 == guest_number


def expect_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"got {actual!r}: expected {expected!r}")


def increment_counter(descriptor: int) -> None:
    os.pwrite(descriptor, b"%08d" % (int(os.pread(descriptor, 8, 0) or 0) + 1), 0)


def check_counter() -> None:
    descriptor = os.open("counter", os.O_CREAT | os.O_RDWR)
    for index in range(UPDATE_COUNT):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        increment_counter(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        if index > UPDATE_COUNT / 2:
            os.close(descriptor)
            descriptor = os.open("counter", os.O_RDWR)
    wait_for_peer()
    expect_equal(int(os.pread(descriptor, 8, 0)), 2 * UPDATE_COUNT)


def check_appends() -> None:
    appended = os.open("appended", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    sought = os.open("sought", os.O_CREAT | os.O_WRONLY)
    for _ in range(UPDATE_COUNT):
        os.write(appended, b"record\n")
        fcntl.lockf(sought, fcntl.LOCK_EX)
        os.lseek(sought, 0, os.SEEK_END)
        os.write(sought, b"record\n")
        fcntl.lockf(sought, fcntl.LOCK_UN)
    wait_for_peer()
    for name in ("appended", "sought"):
        expect_equal(Path(name).read_text().count("record\n"), 2 * UPDATE_COUNT)


def check_entries() -> None:
    os.makedirs("frames", exist_ok=True)
    for index, is_writer in alternate_writers():
        frame = Path(f"frames/beauty.{1001 + index}.exr")
        expect_equal(frame.exists(), False)
        wait_for_peer()
        if is_writer:
            frame.write_text("pixels")
        wait_for_peer()
        expect_equal(frame.read_text(), "pixels")
        expect_equal(len(os.listdir("frames")), index + 1)


def check_replacement() -> None:
    for index, is_writer in alternate_writers():
        content = str(index) * (1 + index % 7)
        if is_writer:
            Path("layer.tmp").write_text(content)
            os.rename("layer.tmp", "layer")
            Path("rewritten").write_text(content)
        wait_for_peer()
        expect_equal(Path("layer").read_text(), content)
        expect_equal(Path("rewritten").read_text(), content)


def check_attributes() -> None:
    """Also maps a file shared and read-only, on a kernel before 6.6."""
    writer = os.open("changed", os.O_CREAT | os.O_WRONLY)
    os.pwrite(writer, b"x", 0)
    pages = mmap.mmap(os.open("changed", os.O_RDONLY), 1, prot=mmap.PROT_READ)
    for index, is_writer in alternate_writers():
        size, mode = 1 + index * 7 % 5, 0o600 + index % 8
        if is_writer:
            os.ftruncate(writer, size)
            os.fchmod(writer, mode)
            os.pwrite(writer, bytes([index]), 0)
        wait_for_peer()
        expect_equal(pages[0], index)
        expect_equal(os.lseek(writer, 0, os.SEEK_END), size)
        expect_equal(os.stat("changed").st_mode & 0o777, mode)


def check_removal() -> None:
    """A descriptor that the mount keeps would leave a .nfsXXXX file in the directory."""
    for _, is_writer in alternate_writers():
        if is_writer:
            os.mkdir("removed")
            Path("removed/file").write_text("content")
        wait_for_peer()
        expect_equal(Path("removed/file").read_text(), "content")
        wait_for_peer()
        if is_writer:
            os.unlink("removed/file")
            os.rmdir("removed")
        wait_for_peer()
        expect_equal(os.path.exists("removed"), False)


def check_permissions() -> None:
    expect_equal(Path("public/readable").read_text(), Path("/etc/hosts").read_text())
    expect_equal(os.access("public/readable", os.W_OK), False)
    expect_equal(os.access("team/counter", os.F_OK), False)
    created = Path(f"public/created{guest_number}")
    created.write_text("content")
    created.chmod(0o600)
    expect_equal((created.stat().st_uid, created.read_text()), (os.getuid(), "content"))
    created.unlink()


def check_run_once() -> None:
    for index in range(5):
        output = f"output{index}"
        expect_equal(
            os.path.exists(output), False
        )  # The client now caches the missing name.
        wait_for_peer()
        script = f"test -e {output} || echo {guest_number} >> {output}"
        subprocess.run(["loftlock", "run", f"{output}.lock", "-c", script], check=True)
        wait_for_peer()
        expect_equal(len(Path(output).read_text().split()), 1)


def check_file_lock() -> None:
    descriptor = os.open("guarded", os.O_CREAT | os.O_RDWR)
    lock = loftlock.FileLock(os.path.abspath("guarded"))
    for _ in range(UPDATE_COUNT):
        with lock:
            increment_counter(descriptor)
    wait_for_peer()
    with lock:
        expect_equal(int(os.pread(descriptor, 8, 0)), 2 * UPDATE_COUNT)


peer = connect_peer()
os.chdir(sys.argv[2])
globals()[f"check_{sys.argv[3]}"]()
wait_for_peer()
