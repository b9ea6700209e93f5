"""Time this client against redis-py's lock: one thread, uncontended acquire and release.

Needs redis-py, and valkey-server or redis-server on PATH. It starts its own servers.
"""

from __future__ import annotations

import argparse
import contextlib
import functools
import importlib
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
from tests.cluster import Cluster

NAME_PREFIX = "/mnt/studio/shows/harbor_lights/sequences/sq100/sh10010/lighting/renders/linear"
NAME_SUFFIX = "beauty/sh10010_lighting_beauty.1001.exr"
START_TIMEOUT = 10

LockFactory = Callable[[], contextlib.AbstractContextManager[object, Any]]


def start_redis(stack: contextlib.ExitStack, directory: Path) -> dict[str, LockFactory]:
    """Start a server without persistence, and return a case for TCP and one for a Unix socket."""
    redis = importlib.import_module("redis")
    binary = shutil.which("valkey-server") or shutil.which("redis-server")
    if not binary:
        sys.exit("neither valkey-server nor redis-server is on PATH")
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


def measure_rate(create_lock: LockFactory, duration: float, *, is_reused: bool) -> float:
    """Return the acquire and release pairs per second."""
    lock, pair_count, start = create_lock(), 0, time.perf_counter()
    while (elapsed := time.perf_counter() - start) < duration:
        with lock if is_reused else create_lock():
            pair_count += 1
    return pair_count / elapsed


def main() -> None:
    """Measure the cases alternately and print a Markdown table."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=1, help="seconds per case and round")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--reuse", action="store_true", help="create each lock object only once")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(contextlib.closing(Cluster()))
        client = stack.enter_context(loftlock.Client(cluster.get_socket_path(1)))
        cases = start_redis(stack, cluster.directory)
        for label, master_node in [("Loftlock, local master", 1), ("Loftlock, remote master", 2)]:
            name = pin_name(cluster, client, master_node)
            cases[label] = functools.partial(loftlock.FileLock, name, client=client)
            cases[f"{label}, `confirm_release=False`"] = functools.partial(
                loftlock.FileLock, name, client=client, confirm_release=False
            )
        rates: dict[str, list[float]] = {label: [] for label in cases}
        for _ in range(arguments.rounds):
            for label, create_lock in cases.items():
                rate = measure_rate(create_lock, arguments.duration, is_reused=arguments.reuse)
                rates[label].append(rate)
    tcp_rate, unix_rate, *_ = map(statistics.median, rates.values())
    print("\n| Client | Pairs/s, median | Range | Ratio to TCP | Ratio to Unix socket |")
    print("|---|---|---|---|---|")
    for label, samples in rates.items():
        median = statistics.median(samples)
        print(
            f"| {label} | {median:,.0f} | {min(samples):,.0f} to {max(samples):,.0f} "
            f"| {median / tcp_rate:.2f} | {median / unix_rate:.2f} |"
        )


if __name__ == "__main__":
    main()
