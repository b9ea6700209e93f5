"""Print the NFS requests and times of a studio's access patterns, on plain NFS and through the mount.

Usage: nfs_costs.py EXPORTED_DIRECTORY NFS_MOUNTPOINT MOUNTPOINT OTHER_MOUNTPOINT
The exit status is 1 if a repeated read through the mount sends more requests than MAX_REPEATED_COUNT.
"""

import collections
import os
import re
import subprocess
import sys
import time
from pathlib import Path

USER_ID = 1000
FILE_COUNT = 200
MODULE_COUNT = 50
SEARCH_PATH_COUNT = 5
# It exceeds the timeouts of the mount's kernel caches, and the NFS client's shortest one.
REPETITION_DELAY_SECONDS = 8
# A directory's attributes can expire. The mount's probe adds one GETATTR in each second.
MAX_REPEATED_COUNT = 10
PERIODIC_REQUESTS = ("STATFS", "FSSTAT", "SEQUENCE", "RENEW")

READ_SCRIPTS = {
    "ls -l": f'test "$(ls -l frames | grep -c beauty)" = {FILE_COUNT}',
    "small files": f'test "$(cat assets/* | wc -c)" = {FILE_COUNT * 4096}',
    "failed stats": "for name in $(seq 200); do test ! -e search/$((name % 4))/$name; done",
    "find": 'test -z "$(find search -name x)"',
    "job launch": (
        f"PYTHONPATH=$(seq -s : -f job/%g 0 {SEARCH_PATH_COUNT - 1}) python3 -B job/launch.py"
    ),
}
WRITE_SCRIPTS = {
    "write 2 MiB in 4 KiB calls": "dd if=/dev/zero of=output/frame bs=4k count=512 status=none",
    "create 50": "for name in $(seq 50); do : > output/$name; done",
}


def prepare_files(root: Path) -> None:
    for name in (
        "frames",
        "assets",
        "output",
        "trusted",
        "job/textures",
        *(f"job/{index}" for index in range(SEARCH_PATH_COUNT)),
        *(f"search/{index}" for index in range(4)),
    ):
        (root / name).mkdir(parents=True)
    (root / "output").chmod(0o777)
    (root / "trusted").chmod(0o777)
    for name in ("protected", "removed", "replaced", "extended"):
        (root / "trusted" / name).write_text("old")
        os.chown(root / "trusted" / name, USER_ID, USER_ID)
    for index in range(FILE_COUNT):
        (root / f"frames/beauty.{index:04}.exr").touch()
        (root / f"assets/{index}_prop.usd").write_bytes(bytes(4096))
        (root / f"job/textures/{index:04}.tx").write_bytes(bytes(5000))
    for index in range(MODULE_COUNT):
        (root / f"job/{index % SEARCH_PATH_COUNT}/module{index}.py").write_text("x = 1")
    (root / "job/launch.py").write_text(
        f"for index in range({MODULE_COUNT}): __import__(f'module{{index}}')\n"
        f"for index in range({FILE_COUNT}): open(f'job/textures/{{index:04}}.tx').read()\n"
    )


def read_request_counts(nfs_mountpoint: str) -> collections.Counter[str]:
    section = (
        Path("/proc/self/mountstats")
        .read_text()
        .split(f" mounted on {nfs_mountpoint} ")[1]
    )
    operations = section.split("\ndevice ")[0].split("per-op statistics")[1]
    counts = {
        name: int(count) for name, count in re.findall(r"(\w+): (\d+)", operations)
    }
    return collections.Counter(
        {name: count for name, count in counts.items() if name not in PERIODIC_REQUESTS}
    )


def measure_script(label: str, script: str, directory: str, nfs_mountpoint: str) -> int:
    previous_counts = read_request_counts(nfs_mountpoint)
    start_time = time.monotonic()
    subprocess.run(
        ["sh", "-ec", f"cd {directory}; {script}"],
        user=USER_ID,
        group=USER_ID,
        extra_groups=[],
        check=True,
    )
    duration = time.monotonic() - start_time
    counts = read_request_counts(nfs_mountpoint) - previous_counts
    print(
        f"{label}: {duration:.2f} s, {counts.total()} {dict(counts.most_common(6))}",
        flush=True,
    )
    return counts.total()


def measure_all(nfs_mountpoint: str, mountpoint: str) -> bool:
    """Return whether the repeated reads through the mount have stayed within their limit."""
    directories = {
        "plain": f"{nfs_mountpoint}/costs/plain",
        "mount": f"{mountpoint}/costs/mount",
    }
    for name, script in (READ_SCRIPTS | WRITE_SCRIPTS).items():
        for target, directory in directories.items():
            measure_script(
                f"{name}, first, {target}", script, directory, nfs_mountpoint
            )
    time.sleep(REPETITION_DELAY_SECONDS)
    is_within_limit = True
    for name, script in READ_SCRIPTS.items():
        for target, directory in directories.items():
            start_time = time.monotonic()
            count = measure_script(
                f"{name}, repeated, {target}", script, directory, nfs_mountpoint
            )
            max_count = MAX_REPEATED_COUNT + time.monotonic() - start_time
            if name == "job launch":
                max_count += SEARCH_PATH_COUNT
            is_within_limit &= target == "plain" or count <= max_count
    return is_within_limit


def check_trusted_files(first: str, second: str) -> None:
    """Change files through the second mount while the first trusts them, and has deferred their opens."""
    script = f"""
        cd {first}/mount/trusted
        for name in *; do cat $name $name > /dev/null; cat $name > /dev/null; done
        exec 3< protected 4< removed 5< replaced 6< extended
        cd {second}/mount/trusted
        for name in *; do printf new >> $name; done
        chmod 0 protected; rm removed; echo other > other; mv other replaced
        for descriptor in 3 4 5 6; do test "$(cat <&$descriptor)" = oldnew; done
        cd {first}/mount/trusted
        test "$(stat -c %a,%s protected) $(cat replaced) $(echo *)" = "0,6 other extended protected replaced"
        if cat protected 2> /dev/null; then exit 1; fi
    """
    subprocess.run(
        ["sh", "-ec", script], user=USER_ID, group=USER_ID, extra_groups=[], check=True
    )


if __name__ == "__main__":
    os.umask(0o022)
    export, nfs_path, first_path, second_path = sys.argv[1:]
    for subdirectory in ("plain", "mount"):
        prepare_files(Path(export, "costs", subdirectory))
    is_passed = measure_all(nfs_path, first_path)
    check_trusted_files(f"{first_path}/costs", f"{second_path}/costs")
    sys.exit(0 if is_passed else 1)
