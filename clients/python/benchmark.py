"""Time this client against a bare socket and redis-py's lock: uncontended acquire and release.

It starts its own servers. redis-py is left out unless it and valkey-server or redis-server exist.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import importlib.util
import shutil
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import loftlock
from loftlock import _wire
from tests.cluster import Cluster

NAME_PREFIX = "/mnt/studio/shows/harbor_lights/sequences/sq100/sh10010/lighting/renders/linear"
NAME_SUFFIX = "beauty/sh10010_lighting_beauty.1001.exr"
START_TIMEOUT = 10

LockFactory = Callable[[], Any]


class BareLock:
    """The floor: the same two round trips on a blocking socket."""

    def __init__(self, connection: socket.socket, name: str) -> None:
        self._connection = connection
        self._input = connection.makefile("rb")
        modes = bytes([_wire.NO_MODE, loftlock.Mode.EX, _wire.NO_MODE, 0])
        self._frame = _wire.encode_lock(1, 0, 0, modes + name.encode())
        self._exchange_frames(_wire.HELLO, _wire.EVENT_WELCOME)

    def _exchange_frames(self, frame: bytes, event_type: int) -> bytes:
        self._connection.sendall(frame)
        while True:
            body = self._input.read(int.from_bytes(self._input.read(4), "little"))
            if body[0] == event_type:
                return body
            if body[0] != _wire.EVENT_LEASE:
                sys.exit(f"event {body.hex()} is unexpected")

    def __enter__(self) -> None:
        grant = self._exchange_frames(self._frame, _wire.EVENT_GRANTED)
        self._handle = _wire.decode_grants(grant)[0][0]

    def __exit__(self, *_: object) -> None:
        frame = _wire.encode_unlock(self._handle, _wire.FLAG_ACKNOWLEDGE, b"")
        self._exchange_frames(frame, _wire.EVENT_RELEASED)


def start_redis(stack: contextlib.ExitStack, directory: Path) -> dict[str, LockFactory]:
    """Start a server without persistence, and return a case for TCP and one for a Unix socket."""
    binary = shutil.which("valkey-server") or shutil.which("redis-server")
    if not (binary and importlib.util.find_spec("redis")):
        return {}
    redis = importlib.import_module("redis")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    socket_path = directory / "redis.sock"
    flags = ["--bind", "127.0.0.1", "--port", str(port), "--unixsocket", str(socket_path)]
    process = subprocess.Popen([binary, *flags, "--save", ""], stdout=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.terminate)
    deadline = time.monotonic() + START_TIMEOUT
    while not socket_path.exists():
        if process.poll() is not None or time.monotonic() > deadline:
            sys.exit(f"{binary} did not start on port {port}")
        time.sleep(0.01)
    parser = "hiredis" if redis.utils.HIREDIS_AVAILABLE else "its Python parser"
    print(f"Python {sys.version.split()[0]}, redis-py {redis.__version__} with {parser}, {binary}")
    name = f"{NAME_PREFIX}/{NAME_SUFFIX}"
    tcp_client = redis.Redis("127.0.0.1", port)
    unix_client = redis.Redis(unix_socket_path=str(socket_path))
    return {
        "redis-py, TCP": lambda: tcp_client.lock(name, timeout=30),
        "redis-py, Unix socket": lambda: unix_client.lock(name, timeout=30),
    }


def pin_name(cluster: Cluster, client: loftlock.Client, master_node: int) -> str:
    """Return a name that is pinned to `master_node`."""
    name = f"{NAME_PREFIX}/node{master_node}/{NAME_SUFFIX}"
    loftlock.FileLock(name, mode=loftlock.Mode.NL, client=client).acquire()
    if cluster.run_command("remaster", "pin", name, str(master_node)) != 0:
        sys.exit(f"cannot pin {name} to node {master_node}")
    with loftlock.FileLock(name, client=client) as lock:
        if lock.grant.is_remote != (master_node != client.node):
            sys.exit(f"{name} is not mastered by node {master_node}")
    return name


async def measure_pairs(
    create_lock: LockFactory, duration: float, *, is_reused: bool
) -> tuple[float, float]:
    """Return the elapsed and the CPU microseconds of one acquisition and release."""
    lock, pair_count = create_lock(), 0
    is_async = type(lock).__name__.startswith("Async")
    start, start_cpu = time.perf_counter(), time.process_time()
    while (elapsed := time.perf_counter() - start) < duration:
        if is_async:
            async with lock if is_reused else create_lock():
                pair_count += 1
        else:
            with lock if is_reused else create_lock():
                pair_count += 1
    return elapsed / pair_count * 1e6, (time.process_time() - start_cpu) / pair_count * 1e6


def create_cases(stack: contextlib.ExitStack) -> dict[str, LockFactory]:
    """Start the servers, and return a lock factory for each row."""
    cluster = stack.enter_context(contextlib.closing(Cluster()))
    client = stack.enter_context(loftlock.Client(cluster.get_socket_path(1)))
    local_name, remote_name = (pin_name(cluster, client, node) for node in (1, 2))
    connection = stack.enter_context(socket.socket(socket.AF_UNIX))
    connection.connect(cluster.get_socket_path(1))
    bare_lock = BareLock(connection, local_name)
    file = cluster.directory / "beauty.1001.exr"
    file.touch()
    return {
        "Bare socket": lambda: bare_lock,
        "`Lock`": lambda: loftlock.Lock(local_name, client=client),
        "`Lock`, `confirm_release=False`": lambda: loftlock.Lock(
            local_name, client=client, confirm_release=False
        ),
        "`Lock`, remote master": lambda: loftlock.Lock(remote_name, client=client),
        "`FileLock`, existing file": lambda: loftlock.FileLock(file, client=client),
        "`AsyncLock`": lambda: loftlock.AsyncLock(local_name, client=client),
        "`AsyncFileLock`, existing file": lambda: loftlock.AsyncFileLock(file, client=client),
        **start_redis(stack, cluster.directory),
    }


def main() -> None:
    """Measure the cases alternately and print a Markdown table."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=1, help="seconds per case and round")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--reuse", action="store_true", help="create each lock object only once")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cases = create_cases(stack)
        samples: dict[str, list[tuple[float, float]]] = {label: [] for label in cases}
        for _ in range(arguments.rounds):
            for label, create_lock in cases.items():
                measurement = measure_pairs(
                    create_lock, arguments.duration, is_reused=arguments.reuse
                )
                samples[label].append(asyncio.run(measurement))
    print(
        "\n| Client | Microseconds, median | Range | Client's CPU microseconds |\n|---|---|---|---|"
    )
    for label, results in samples.items():
        times, cpu_times = zip(*results)
        print(
            f"| {label} | {statistics.median(times):.0f} | {min(times):.0f} to {max(times):.0f} "
            f"| {statistics.median(cpu_times):.0f} |"
        )


if __name__ == "__main__":
    main()
