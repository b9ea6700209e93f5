"""The locks on the directories above a path, which conflict with tree locks; see docs/trees.md.

A lock never waits for one while it holds a name, so they are outside the locking order.
"""

from __future__ import annotations

import itertools
import math
import time
from typing import cast

from . import _wire
from ._batch import Batch
from ._connection import Connection, list_holds
from ._errors import MemoryLimitError, Timeout
from ._interrupts import mutex
from ._job import QUERY_INTERVAL, Holder, Member, Relatives, Requester, query_relatives
from ._nameset import Key, NameSet, join_modes
from ._options import LockOptions
from ._path import Resolution
from ._request import Request
from ._resource import Kind, Mode
from ._steps import Steps
from ._treenames import list_tree_names

GUARD_KIND = Kind.OPEN
# The job of a guard's holder takes this kind instead. The next holder waits for it.
NESTED_KIND = Kind.META

_OPTIONS = LockOptions(-1, Mode.CR, True, GUARD_KIND, allow_delegation=True)
# Later locks of a directory share its intentions for this long. Overlapping ones would otherwise
# starve a tree lock.
_SHARING_TIME = 0.25
_RECHECK_INTERVAL = 1.0  # bounds a wait for an intention whose holders are not all known

Plan = tuple[tuple[Key, Mode], ...]


def list_intentions(resolution: Resolution, mode: Mode) -> Plan:
    """Return the intentions of a lock in `mode`, which are the same for a directory's files."""
    if mode == Mode.NL:
        return ()
    tree_mode = Mode.PR if mode.covers(Mode.CW) else Mode.CR
    plan = tuple(zip(list_tree_names(resolution).above, itertools.repeat(tree_mode)))
    for lockspace, inode, is_last in resolution.symlinks:  # The mount then keeps the link.
        last_mode = Mode.NL if mode.covers(Mode.CW) else Mode.CR
        plan += (((0, b"//link/%d" % inode, lockspace), last_mode if is_last else Mode.PR),)
    return plan


class Intentions:
    """The locks of one plan, which several holds may share."""

    def __init__(self, connection: Connection, plan: Plan) -> None:
        self.plan = plan
        self.users: set[object] = set()
        self.sharing_deadline = 0.0
        self.sequence = 0  # of the granted locks; above that of each earlier tree lock
        self._connection = connection
        self._names = NameSet(connection, "an intention lock", _OPTIONS)
        self._batch: Batch | None = None
        self._requested: list[tuple[Key, Mode]] = []  # of `_batch`
        self._single_holds: list[Requester] = []  # each has requested one lock by itself
        self._resolved: set[tuple[Key, Mode]] = set()  # the members that those stand for

    @classmethod
    def request(cls, hold: Requester, plan: Plan) -> Intentions:
        """Add `plan` to the intentions of `hold`, and queue its try-locks unless it is shared."""
        with mutex:
            shared = cast("Intentions | None", hold.connection.intentions.get(plan))
            if not shared or not shared.users or time.monotonic() > shared.sharing_deadline:
                shared = cls(hold.connection, plan)
            hold.intentions.append(shared)
            shared.users.add(hold)
        if not shared.sharing_deadline:
            shared.send_requests()
        return shared

    def send_requests(self) -> None:
        """Replace the try-locks with new ones."""
        if self._batch:
            self._names.abandon()
        modes = join_modes([member for member in self.plan if member not in self._resolved])
        self._requested = list(modes.items())
        self._batch = self._names.send_batch(list(modes), modes, 0)

    def wait_for_answers(self, hold: Requester) -> Steps[bool]:
        """Return whether all locks are granted. Otherwise `resolve_conflicts` must follow."""
        if self.sharing_deadline:
            return True
        assert self._batch
        if not self._batch.is_done:
            yield from hold.wait_for_batch(self._batch)
        if self._batch.failures:
            return False
        singles = [single.get_sequence() for single in self._single_holds]
        self.sequence = max([self._names.get_sequence(), *singles])
        self.sharing_deadline = time.monotonic() + _SHARING_TIME
        self._connection.intentions[self.plan] = self
        return True

    def resolve_conflicts(self, hold: Requester) -> Steps[None]:
        """Take the locks whose try-locks have failed, the outermost directory first."""
        while not (yield from self.wait_for_answers(hold)):
            assert self._batch
            failed_id = min(self._batch.failures)
            error = _wire.decode_failure(self._batch.failures[failed_id], hold.name)
            if isinstance(error, MemoryLimitError):
                if hold.is_try or time.monotonic() + error.retry_after >= hold.deadline:
                    raise error
                self._release_locks(None)
                yield from hold.sleep(error.retry_after)
            else:
                key, mode = self._requested[failed_id - self._batch.ids.start]
                member = Member(key[2], key[1], GUARD_KIND, mode)
                try:
                    yield from self._acquire_member(hold, member)
                except Timeout as timeout:
                    hold.describe_conflict(timeout, member)
                    raise
                self._resolved.add((key, mode))
            self.send_requests()

    def _request_member(
        self, hold: Requester, member: Member, flags: int, timeout: float = math.inf
    ) -> Steps[bool]:
        single = hold.create_member_hold(member, flags, timeout)
        self._single_holds.append(single)
        return single.try_acquire_member(member)

    def _acquire_member(self, hold: Requester, member: Member) -> Steps[None]:
        """Take `member` after a failed try-lock. Before any wait, release all other locks."""
        while True:
            relatives = yield from query_relatives(hold, member)
            if guard := _find_job_guard(hold.connection, member, relatives):
                if (yield from self._acquire_nested(hold, member, guard)):
                    return
                yield from hold.sleep(QUERY_INTERVAL)
                continue
            flags = _wire.FLAG_IGNORE_WAITERS if relatives.holds_back_waiters() else 0
            if (yield from self._request_member(hold, member, flags | _wire.FLAG_TRY)):
                return
            if hold.is_try:
                raise Timeout(hold.name)
            self._release_locks(None)
            timeout = math.inf if relatives.is_complete else _RECHECK_INTERVAL
            if (yield from self._request_member(hold, member, 0, timeout)):
                return
            hold.get_query_timeout()

    def _acquire_nested(self, hold: Requester, member: Member, guard: Holder) -> Steps[bool]:
        """Return false if `guard` has ended."""
        if guard.mode != Mode.EX:
            raise guard.create_deadlock_error()
        # A tree lock of the same directory within the job has its guard there.
        in_job = member._replace(lockspace=guard.get_job_lockspace())
        if not (yield from self._request_member(hold, in_job, _wire.FLAG_TRY)):
            yield from self._acquire_member(hold, in_job)
        # A guard that is still there after this grant precedes any that has waited for it.
        nested = member._replace(kind=NESTED_KIND)
        is_granted = yield from self._request_member(hold, nested, _wire.FLAG_TRY)
        if is_granted and guard in (yield from query_relatives(hold, member)).holders:
            return True
        self._release_locks(None)
        return False

    def _release_locks(self, confirmation: Request | None) -> None:
        with mutex:
            for single in self._single_holds:
                single.abandon(confirmation)
            self._single_holds.clear()
            self._resolved.clear()
            self._names.abandon(confirmation)

    def release(self, hold: Requester, confirmation: Request | None) -> None:
        """End the use by `hold`, and release the locks if it was the last."""
        with mutex:
            self.users.discard(hold)
            if self.users:
                return
            if self._connection.intentions.get(self.plan) is self:
                del self._connection.intentions[self.plan]
            self._release_locks(confirmation)


def _find_job_guard(connection: Connection, member: Member, relatives: Relatives) -> Holder | None:
    """Return the guard of this client or of an ancestor that conflicts, and may admit `member`."""
    holds = [cast("Requester", hold) for _, hold in list_holds()]
    own_sequences = {
        names.list_sequences().get((0, member.name, member.lockspace))
        for hold in holds
        if hold.connection is connection
        for names in hold.guards
    }
    for holder in relatives.holders:
        is_conflict = holder.mode.conflicts_with(member.mode) and holder.is_exported_job()
        is_relative = not holder.is_own or holder.sequence in own_sequences
        if is_relative and (holder.mode == Mode.EX or is_conflict):
            return holder
    return None
