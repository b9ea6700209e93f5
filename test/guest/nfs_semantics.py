"""Runs the same commands as several users on NFS and on a mount of it, and compares their results.

Usage: nfs_semantics.py EXPORTED_DIRECTORY NFS_MOUNTPOINT MOUNTPOINT
"""

import os
import shutil
import struct
import subprocess
import sys
from pathlib import Path

NAMED_USER_ID, OTHER_USER_ID = 1000, 1001
OWNER_TAG, USER_TAG, GROUP_TAG, MASK_TAG, OTHER_TAG = 1, 2, 4, 16, 32
WAL_PROGRAM = 'import sqlite3; sqlite3.connect("db").executescript("pragma journal_mode=wal; create table t(x)")'
COMMANDS = [
    "cat granted",
    "echo more >> granted",
    "cat denied",
    "test -r denied",
    "cat granted.d/file",
    "stat -c %s denied.d/file",
    "cp -p granted copy; rm copy",
    "touch inheriting/new; mkdir inheriting/new.d; stat -c %a inheriting/*; rm -r inheriting/*",
    "touch masked; stat -c %a masked; rm masked",
    "./execute_only output",
    "cat execute_only",
    "./private_program",
    "echo data 1<> set_id; echo data > set_id; cat set_id",
    "touch -d @1000 empty; : > empty; test $(stat -c %Y empty) = 1000; echo $?; rm empty",
    f"python3 -c '{WAL_PROGRAM}'; rm db*",
]


def set_acl(path: Path, kind: str, named_bits: int, other_bits: int) -> None:
    """Gives NAMED_USER_ID named_bits, and everyone else but the owner other_bits."""
    entries = [
        (OWNER_TAG, 7, -1),
        (USER_TAG, named_bits, NAMED_USER_ID),
        (GROUP_TAG, other_bits, -1),
        (MASK_TAG, 7, -1),
        (OTHER_TAG, other_bits, -1),
    ]
    encoded = b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(path, f"system.posix_acl_{kind}", struct.pack("<I", 2) + encoded)


def create_files(directory: Path) -> None:
    os.umask(0)
    (directory / "inheriting").mkdir(parents=True)
    set_acl(directory / "inheriting", "default", 7, 7)
    for name, named_bits, other_bits in (("granted", 7, 0), ("denied", 0, 5)):
        (directory / f"{name}.d").mkdir()
        (directory / f"{name}.d/file").write_text("nested")
        (directory / name).write_text(name)
        for path in (directory / name, directory / f"{name}.d"):
            set_acl(path, "access", named_bits, other_bits)
    for name, mode in (
        ("execute_only", 0o711),
        ("private_program", 0o700),
        ("set_id", 0o4777),
    ):
        shutil.copy("/bin/echo", directory / name)
        (directory / name).chmod(mode)


def run_command(command: str, directory: str, user_id: int) -> tuple[int, bytes]:
    result = subprocess.run(
        ["sh", "-c", f"cd {directory}; exec 2>&1; {command}"],
        user=user_id,
        group=user_id,
        extra_groups=[],
        umask=0o022,
        stdout=subprocess.PIPE,
        check=False,
    )
    return result.returncode, result.stdout


def count_differences(export: str, nfs_mountpoint: str, mountpoint: str) -> int:
    for name in ("plain", "mounted"):
        create_files(Path(export, name))
    difference_count = 0
    for command in COMMANDS:
        # Each user follows the other, whose permissions the kernel may have cached.
        for user_id in (NAMED_USER_ID, OTHER_USER_ID, NAMED_USER_ID):
            expected = run_command(command, f"{nfs_mountpoint}/plain", user_id)
            actual = run_command(command, f"{mountpoint}/mounted", user_id)
            if actual != expected:
                print(f"{command!r} as {user_id} gave {actual}: expected {expected}")
                difference_count += 1
    return difference_count


sys.exit(count_differences(*sys.argv[1:]) > 0)
