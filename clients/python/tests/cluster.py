"""A local cluster for the tests and the benchmark."""

from __future__ import annotations

import atexit
import contextlib
import functools
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]


@functools.cache
def get_binary() -> str:
    """Return $LOFTLOCK_BINARY, or build the repository's command."""
    if binary := os.environ.get("LOFTLOCK_BINARY"):
        return binary
    directory = tempfile.mkdtemp(prefix="loftlock-binary-")
    atexit.register(shutil.rmtree, directory)
    subprocess.run(["go", "build", "-o", directory, "./cmd/loftlock"], cwd=REPOSITORY, check=True)
    return f"{directory}/loftlock"


class Cluster:
    """A running `loftlock cluster up` with three nodes."""

    def __init__(self, *flags: str) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="loftlock-"))
        command = [get_binary(), "cluster", "up", "--nodes=3", f"--dir={self.directory}", *flags]
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert self._process.stdout
        if not any(line.startswith("ready") for line in self._process.stdout):
            self.close()
            raise RuntimeError(f"{command} exited before it was ready")

    def close(self) -> None:
        self._process.terminate()
        self._process.communicate()
        shutil.rmtree(self.directory)

    def get_socket_path(self, node: int) -> str:
        return f"{self.directory}/node-{node}/loftlock.sock"

    def get_pid(self, node: int) -> int:
        return int((self.directory / f"node-{node}/pid").read_text())

    @contextlib.contextmanager
    def pause_nodes(self, *nodes: int) -> Iterator[None]:
        pids = [self.get_pid(node) for node in nodes]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
                while not is_stopped(pid):
                    time.sleep(0.002)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def start_node(self, node: int) -> None:
        """Start the daemon of a stopped node, and wait until it serves."""
        command = [get_binary(), "cluster", "restart", f"--dir={self.directory}", f"--node={node}"]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def is_running(self, node: int) -> bool:
        return (self.directory / f"node-{node}/pid").exists()

    def run_command(self, *arguments: str) -> int:
        """Run a client command against node 1 and return its exit status."""
        environment = os.environ | {"LOFTLOCK_SOCKET": self.get_socket_path(1)}
        return subprocess.run([get_binary(), *arguments], env=environment, check=False).returncode


def is_stopped(pid: int) -> bool:
    with open(f"/proc/{pid}/stat") as stat:
        return stat.read().rpartition(")")[2].split()[0] == "T"
