"""Runs random lock programs on Loftlock mounts and on their source, and compares every result.

Usage: differential.py FIRST_SEED SEED_COUNT SOURCE MOUNTPOINT...

A program is a sequence of system calls by several processes. Each call has returned before the
next starts, so the source's kernel defines the one right result. Meanwhile other
processes query the locks on the mounts, which must have no effect.
"""

import errno
import fcntl
import itertools
import os
import random
import signal
import socket
import struct
import sys
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

STEP_COUNT = 400
MAX_PROCESS_COUNT = 6
MAX_DESCRIPTOR_COUNT = 4
CALL_TIMEOUT_SECONDS = 30
FLOCK_FORMAT = "hhqqi4x"
QUERY_COMMANDS = [fcntl.F_GETLK, fcntl.F_OFD_GETLK]
Call = tuple[object, ...]


def call_fcntl(
    descriptor: int, command: int, lock_type: int, start: int, length: int
) -> tuple[int, ...]:
    """Returns the type, start and length of the result."""
    request = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)
    result = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(descriptor, command, request))
    return (result[0], *result[2:4])


def reduce_query_result(result: object, call: Call) -> object:
    """Keeps what is the same for every range lock that the query may return."""
    if not isinstance(result, tuple) or result[0] == fcntl.F_UNLCK:
        return result
    if call[-1] != 1:
        return "conflict"
    return result if result[0] == fcntl.F_WRLCK else result[0]


def serve_calls(connection: Connection, directory: str) -> None:
    """Makes the calls that arrive on connection. Descriptors are named by slot."""
    descriptors: dict[int, int] = {}
    while True:
        name, slot, *arguments = connection.recv()
        result: object = None
        try:
            if name == "open":
                descriptors[slot] = os.open(
                    f"{directory}/{arguments[0]}", os.O_CREAT | os.O_RDWR
                )
            elif name == "dup":
                descriptors[arguments[0]] = os.dup(descriptors[slot])
            elif name == "close":
                os.close(descriptors.pop(slot))
            elif name == "flock":
                fcntl.flock(descriptors[slot], arguments[0])
            elif name == "fcntl":
                result = call_fcntl(descriptors[slot], *arguments)
            elif name == "fork":
                connection = fork_process(connection)
            elif name == "poll":
                while not connection.poll(0.001):
                    for descriptor in descriptors.values():
                        call_fcntl(descriptor, fcntl.F_GETLK, fcntl.F_WRLCK, 0, 0)
        except OSError as error:
            result = errno.errorcode[error.errno or 0]
        connection.send(result)


def fork_process(connection: Connection) -> Connection:
    """Returns connection in the parent, and in the child the one that arrives on it."""
    with socket.socket(fileno=os.dup(connection.fileno())) as channel:
        child_connection = Connection(socket.recv_fds(channel, 1, 1)[1][0])
    if os.fork() == 0:
        connection.close()
        return child_connection
    child_connection.close()
    return connection


def start_process(directory: str) -> Connection:
    own_end, other_end = (end.detach() for end in socket.socketpair())
    if os.fork() == 0:
        os.closerange(3, other_end)
        os.closerange(other_end + 1, 1024)
        try:
            serve_calls(Connection(other_end), directory)
        finally:
            os._exit(0)
    os.close(other_end)
    return Connection(own_end)


def receive_result(connection: Connection) -> object:
    return connection.recv() if connection.poll(CALL_TIMEOUT_SECONDS) else "no result"


@dataclass
class Process:
    """One process on the source, and its twin on a mount."""

    connections: list[Connection]
    slots: list[int] = field(default_factory=list)

    def fork(self) -> "Process":
        child = Process([], list(self.slots))
        for connection in self.connections:
            own_end, other_end = socket.socketpair()
            connection.send(("fork", None))
            with (
                other_end,
                socket.socket(fileno=os.dup(connection.fileno())) as channel,
            ):
                socket.send_fds(channel, [b"x"], [other_end.fileno()])
            child.connections.append(Connection(own_end.detach()))
            receive_result(connection)
            receive_result(child.connections[-1])
        return child


class Program:
    def __init__(
        self, seed: int, source: str, mountpoints: list[str], has_ranges: bool
    ) -> None:
        self.has_ranges = has_ranges
        name = f"{seed}-{has_ranges}"
        self.seed = seed
        self.random = random.Random(seed)
        self.history: list[str] = []
        self.conflict_count = 0
        os.mkdir(f"{source}/reference-{name}")
        os.mkdir(f"{mountpoints[0]}/tested-{name}")
        self.processes = [
            Process(
                [
                    start_process(f"{source}/reference-{name}"),
                    start_process(f"{mountpoint}/tested-{name}"),
                ]
            )
            for mountpoint in mountpoints
        ]
        self.poller = start_process(f"{mountpoints[-1]}/tested-{name}")
        for call in [("open", 0, "a"), ("open", 1, "b"), ("poll", None)]:
            self.poller.send(call)

    def compare_call(
        self, process: Process, call: Call, blocking_call: Call = ()
    ) -> None:
        """Makes call on the source and then on the mount, there as blocking_call if it succeeded."""
        reference, tested = process.connections
        reference.send(call)
        expected = receive_result(reference)
        if expected == "EAGAIN":
            self.conflict_count += 1
        elif blocking_call and self.random.random() < 0.3:
            call = blocking_call
        tested.send(call)
        actual = receive_result(tested)
        self.history.append(
            f"process {self.processes.index(process)}: {call} = {actual}"
        )
        if self.has_ranges and call[0] == "fcntl" and call[2] in QUERY_COMMANDS:
            actual = reduce_query_result(actual, call)
            expected = reduce_query_result(expected, call)
        if actual != expected:
            sys.exit(
                "\n".join([*self.history, f"seed {self.seed}: expected {expected}"])
            )

    def run_step(self, new_slot: int) -> None:
        choose = self.random.choice
        process = choose(self.processes)
        action = choose(
            ["open", "dup", "fork"] + 2 * ["close", "query"] + 3 * ["flock", "fcntl"]
        )
        if action in ("open", "dup") and len(process.slots) == MAX_DESCRIPTOR_COUNT:
            action = "close"
        if action == "open" or not process.slots:
            process.slots.append(new_slot)
            self.compare_call(process, ("open", new_slot, choose("ab")))
            return
        slot = choose(process.slots)
        if action == "dup":
            process.slots.append(new_slot)
            self.compare_call(process, ("dup", slot, new_slot))
        elif action == "close":
            process.slots.remove(slot)
            self.compare_call(process, ("close", slot))
        elif action == "flock":
            operation = choose(
                [fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_EX, fcntl.LOCK_UN]
            )
            call = ("flock", slot, operation | fcntl.LOCK_NB)
            self.compare_call(process, call, ("flock", slot, operation))
        elif action in ("fcntl", "query"):
            self.compare_record_lock(process, slot, action == "query")
        elif len(self.processes) < MAX_PROCESS_COUNT and self.random.random() < 0.3:
            self.history.append(f"process {self.processes.index(process)}: fork")
            self.processes.append(process.fork())

    def compare_record_lock(self, process: Process, slot: int, is_query: bool) -> None:
        choose = self.random.choice
        byte_range = (0, 0)
        if self.has_ranges and self.random.random() < 0.9:
            byte_range = (self.random.randrange(12), choose([0, 1, 1, 1, 2, 3, 5]))
        if is_query:
            command = choose(QUERY_COMMANDS)
            lock_type = choose([fcntl.F_RDLCK, fcntl.F_WRLCK])
            self.compare_call(process, ("fcntl", slot, command, lock_type, *byte_range))
            return
        commands = choose(
            [(fcntl.F_SETLK, fcntl.F_SETLKW), (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)]
        )
        lock_type = choose([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_WRLCK, fcntl.F_UNLCK])
        calls = [
            ("fcntl", slot, command, lock_type, *byte_range) for command in commands
        ]
        self.compare_call(process, *calls)


def main() -> None:
    first_seed, seed_count = int(sys.argv[1]), int(sys.argv[2])
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    seeds = range(first_seed, first_seed + seed_count)
    for seed, has_ranges in itertools.product(seeds, [False, True]):
        program = Program(seed, sys.argv[3], sys.argv[4:], has_ranges)
        for step in range(STEP_COUNT):
            program.run_step(step)
        if program.conflict_count == 0:
            sys.exit(f"seed {seed}: no request met a conflict")


if __name__ == "__main__":
    main()
