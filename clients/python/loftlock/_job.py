"""The holders of a name that are this process or its ancestors; see "Jobs" in docs/trees.md."""

from __future__ import annotations

import itertools
import os
from typing import Any, NamedTuple, Protocol

from ._client import create_locks_command, request_admin
from ._connection import Connection
from ._dumps import has_local_holders
from ._errors import DeadlockError, Timeout, UnavailableError
from ._nameset import RANK_ABSOLUTE, NameSet, get_rank
from ._path import Resolution
from ._request import Request
from ._resource import Kind, Mode
from ._steps import Steps

# The process IDs of the enclosing `loftlock run` commands whose descendants may lock their paths.
_JOB_VARIABLE = "LOFTLOCK_JOBS"
QUERY_INTERVAL = 0.1  # between two queries while the answer is incomplete

JobLockspaces = dict[tuple[bytes, Kind], bytes]  # by name and kind


class Member(NamedTuple):
    """One resource and a mode."""

    lockspace: bytes
    name: bytes
    kind: Kind
    mode: Mode


class Requester(Protocol):
    """The part of a Hold that waits on behalf of intentions and jobs; see Hold."""

    connection: Connection
    name: str
    is_try: bool
    deadline: float
    intentions: list[Any]
    guards: list[NameSet]

    def get_query_timeout(self) -> float:
        """Return how long an administrative query may take."""

    def sleep(self, duration: float) -> Steps[None]:
        """Wait for `duration` seconds."""

    def describe_conflict(self, error: Timeout, member: Member) -> None:
        """Make `error` name the holders that conflict with `member`."""

    def wait_for_batch(self, batch: Request) -> Steps[None]:
        """Wait for the answers to try-locks."""

    def create_member_hold(self, member: Member, flags: int, timeout: float) -> Requester:
        """Return a requester of one lock."""

    def try_acquire_member(self, member: Member) -> Steps[bool]:
        """Return false after a conflict or a timeout."""

    def get_sequence(self) -> int:
        """Return the highest sequence number of the granted requests, or 0."""

    def abandon(self, confirmation: Request | None = None) -> None:
        """Release every lock without waiting."""


class Holder(NamedTuple):
    """A granted lock of a relative."""

    node: int
    pid: int
    mode: Mode
    sequence: int
    is_own: bool  # it is this process, and not an ancestor

    def is_exported_job(self) -> bool:
        """Return whether the holder outlasts this process."""
        return not self.is_own and str(self.pid) in os.environ.get(_JOB_VARIABLE, "").split()

    def get_job_lockspace(self) -> bytes:
        """Return the lockspace in which the holder's job locks what the holder has."""
        return b"job-%d-%d" % (self.node, self.pid)

    def create_deadlock_error(self) -> DeadlockError:
        """Return the error for a request that would wait for this holder."""
        job = f"the enclosing job, process {self.pid},"
        return DeadlockError(f"{job} holds a weaker lock that conflicts with this one")


class Relatives(NamedTuple):
    """The part of a dump that concerns this process and its ancestors."""

    holders: list[Holder]
    waiters: list[dict[str, Any]]
    is_complete: bool  # no silent node hides one of `holders`

    def holds_back_waiters(self) -> bool:
        """Return whether the first waiter waits for one of the holders that preceded it."""
        if not self.waiters:
            return bool(self.holders)
        mode, ticket = Mode.parse(self.waiters[0]["mode"]), self.waiters[0].get("ticket", 0)
        return any(h.mode.conflicts_with(mode) and h.sequence <= ticket for h in self.holders)


def query_relatives(hold: Requester, member: Member) -> Steps[Relatives]:
    """Return the relatives among the holders of `member`."""
    connection, command = hold.connection, create_locks_command(*member[:3])
    try:
        dump = yield from request_admin(connection, command, hold.get_query_timeout())
        local = [entry for entry in dump.get("granted") or () if entry["node"] == connection.node]
        ancestry: dict[str, Any] = {}
        if local:
            timeout = hold.get_query_timeout()
            ancestry = yield from request_admin(connection, {"command": "ancestors"}, timeout)
    except UnavailableError:
        return Relatives([], [], False)
    own_pid = ancestry.get("pid")
    holders = [
        Holder(connection.node, pid, Mode.parse(e["mode"]), e.get("sequence", 0), pid == own_pid)
        for e in local
        if (pid := e["pid"]) and pid in (own_pid, *(ancestry["ancestors"] or ()))
    ]
    return Relatives(holders, dump.get("waiting") or [], has_local_holders(dump, connection.node))


def is_in_job() -> bool:
    """Return whether this process may be a descendant of an exported job."""
    return _JOB_VARIABLE in os.environ


def find_job_lockspace(hold: Requester, member: Member) -> Steps[bytes]:
    """Return the lockspace of the innermost exported job that holds `member`, or b""."""
    lockspace, is_done = b"", not is_in_job()
    while not is_done:
        relatives = yield from query_relatives(hold, member)
        if not relatives.is_complete:
            yield from hold.sleep(QUERY_INTERVAL)
            continue
        is_done = True
        for holder in filter(Holder.is_exported_job, relatives.holders):
            if holder.mode.covers(member.mode) and holder.get_job_lockspace() != lockspace:
                lockspace, is_done = holder.get_job_lockspace(), False
                member = member._replace(lockspace=lockspace)
                break
            if holder.mode.conflicts_with(member.mode):
                raise holder.create_deadlock_error()
    return lockspace


def find_job_lockspaces(
    hold: Requester, resolution: Resolution, modes: dict[Kind, Mode]
) -> Steps[JobLockspaces]:
    """Return the lockspace of each name and kind that an exported job holds.

    If it holds the path, the other spellings follow, since another job's waiter may hold one.
    """
    lockspaces: JobLockspaces = {}
    for name, (kind, mode) in itertools.product(reversed(resolution.names), modes.items()):
        is_spelling = name is resolution.names[0] or get_rank(name.name) == RANK_ABSOLUTE
        lockspace = lockspaces.get((resolution.path_names[0].name, kind)) if is_spelling else None
        member = Member(name.lockspace, name.name, kind, name.select_mode(mode))
        if lockspace := lockspace or (yield from find_job_lockspace(hold, member)):
            lockspaces[name.name, kind] = lockspace
    return lockspaces
