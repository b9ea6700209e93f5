"""A granted lock: its validity, value block, conversion and release."""

from __future__ import annotations

import functools
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any, Protocol, cast

from . import _wire
from ._clock import compute_deadline
from ._coherence import RecordLockIndex, flush_file
from ._connection import CANCEL_TIMEOUT, TRY_TIMEOUT, Connection
from ._directory import publish_entry
from ._errors import LoftlockError, PathChangedError, SuspendedError, Timeout, UnavailableError
from ._handle import Handle, discard_handles, wait_or_cancel
from ._interrupts import mutex
from ._path import Resolution, ResourceName
from ._pathchange import PathWatch
from ._request import Request, join_requests
from ._resource import Kind, Mode
from ._steps import (
    Call,
    OptionalCall,
    ReleaseCoroutine,
    Steps,
    UncancelableWait,
    Wait,
    run_steps,
    run_steps_async,
)

# A release that must write cached data looks at this interval for the end of a suspension.
_LEASE_POLL_INTERVAL = 0.05
_MOUNT_CHECK_TIMEOUT = 0.5  # for the part of a release that looks inside a Loftlock mount


class GrantOptions(Protocol):
    """The part of LockOptions that a Grant uses."""

    read_value: bool
    tree: bool
    enforce: bool
    byte_range: range | None
    on_blocking: Callable[[Grant, Mode], object] | None
    on_reclaim: Callable[[Grant], object] | None
    on_lost: Callable[[Grant], object] | None

    def create_call(self, function: Callable[[], object], is_shielded: bool = False) -> Call:
        """Return the step that calls the blocking `function`."""


class GrantOwner(Protocol):
    """The part of a Hold that a Grant uses."""

    def strengthen_grant(
        self, grant: Grant, mode: Mode, is_try: bool, deadline: float
    ) -> Steps[None]:
        """Lock in `mode` the names that the file of `grant` has had, and those that it has now."""

    def raise_sequence(self, grant: Grant) -> None:
        """Order `grant` after the tree locks above it."""

    def release_coverage(self, confirmation: Request | None) -> None:
        """Release the guards and the intentions."""

    def has_grant(self) -> bool:
        """Return whether a grant is not released."""


class Grant:
    """A granted lock of one kind. Any thread or task may use it. `Lock.grant` returns one."""

    def __init__(
        self, connection: Connection, name: str, kind: Kind, options: GrantOptions
    ) -> None:
        """Create a grant that has no locks yet. Only this package calls it."""
        self._connection = connection
        self._name = name
        self._kind = kind
        self._options = options
        self._handles: list[Handle] = []  # one for each name of the resolution
        self._early_notifications: list[bytes] = []
        self._conversion: object = None  # identifies the conversion in progress
        self._has_value = options.read_value
        self._is_loss_reported = False
        self._watch: PathWatch | None = None

    def _activate(self, handles: list[Handle], resolution: Resolution) -> None:
        self._resolution = resolution
        self._pin = resolution.pin
        if resolution.path:
            self._watch = PathWatch(resolution, self._kind)
        self._primary = handles[resolution.primary_index]
        self._handles = handles
        self._update_sequence()
        if self._early_notifications:  # The caller holds the mutex.
            self._repeat_notifications()

    def _repeat_notifications(self) -> None:
        with mutex:
            for body in self._early_notifications:
                self._connection.callbacks.put((self._run_callback, body))
            self._early_notifications.clear()

    def _update_sequence(self) -> None:
        # A release carries its node's Lamport clock, which has passed all these numbers, to the
        # master of each name. So the next grant of any name is higher.
        if len(self._handles) == 1:
            self._sequence = self._handles[0].sequence
            return
        self._sequence = max([handle.sequence for _, handle in self._list_relevant_handles()])

    def _list_relevant_handles(self) -> list[tuple[ResourceName, Handle]]:
        pairs = zip(self._resolution.names, self._handles)
        return [pair for pair in pairs if not self._resolution.is_exclusion_only(pair[0])]

    def _forget(self) -> None:
        self._pin = self._watch = None
        with mutex:
            self._connection.holds.pop(self, None)

    def _get_mode(self, name: ResourceName) -> Mode:
        """Return the mode in which the grant holds `name`, or NL."""
        for held, handle in zip(self._resolution.names, self._handles):
            is_same_lockspace = (held.lockspace or b"default") == (name.lockspace or b"default")
            if held.name == name.name and is_same_lockspace and not handle.is_released:
                return handle.mode
        return Mode.NL

    def __repr__(self) -> str:
        return f"<Grant {self._name!r} {self._kind.name} {self.mode.name} #{self._sequence}>"

    @property
    def name(self) -> str:
        """The name of the resource."""
        return self._name

    @property
    def kind(self) -> Kind:
        """The kind of the resource."""
        return self._kind

    @property
    def mode(self) -> Mode:
        """The held mode, or after the release the last held one."""
        return self._primary.mode

    @property
    def sequence(self) -> int:
        """The fencing token, higher than that of every earlier grant on the resource."""
        return self._sequence

    @property
    def is_remote(self) -> bool:
        """Whether another node was the master at the last grant. It is a diagnostic."""
        return bool(self._primary.path & _wire.PATH_REMOTE)

    @property
    def is_released(self) -> bool:
        """Whether the lock was released. In a forked child, every inherited lock counts as such."""
        return self._primary.is_released or self._connection.is_inherited

    @property
    def is_lost(self) -> bool:
        """Whether the connection ended while the lock was held. That is final."""
        return not (self.is_released or self._has_lease()) and bool(self._connection.close_reason)

    @property
    def is_valid(self) -> bool:
        """Whether the lock protects its resource now. It can become true after a suspension.

        For a file lock this calls lstat, and after a rename it asks the daemon for at most 1 s.
        It is false while a silent node may then hide another holder.
        """
        try:
            return not self._find_path_change() and self._has_lease()
        except UnavailableError:
            return False

    def _has_lease(self) -> bool:
        return self._connection.refresh_lease() and not self._primary.is_released

    def _find_path_change(self) -> str:
        if not (watch := self._watch) or not self._has_lease():
            return ""
        if names := watch.list_unheld_names(self.mode.covers(Mode.CW)):
            run_steps(self._check_other_holders(watch, names, is_release=False))
        return watch.change or watch.link_switch

    def _list_sequences(self, names: list[ResourceName]) -> list[tuple[bytes, int]]:
        """Return the text and the sequence number of each of `names` that the grant holds."""
        pairs = zip(self._resolution.names, self._handles)
        return [(name.name, handle.sequence) for name, handle in pairs if name in names]

    def _check_other_holders(
        self, watch: PathWatch, names: list[ResourceName], is_release: bool
    ) -> Steps[None]:
        with mutex:
            grants = cast("list[Grant]", [grant for grant, _ in self._connection.list_holds()])
        own_grants = {pair for grant in grants for pair in grant._list_sequences(names)}
        yield from watch.check_other_holders(
            self._connection, names, self.mode, own_grants, is_release
        )

    def _check_path_before_release(self, may_wait: bool) -> Steps[str]:
        if not (watch := self._watch):
            return ""
        list_names = functools.partial(watch.list_unheld_names, self.mode.covers(Mode.CW))
        is_held = not (self.is_released or self._connection.close_reason)  # even if suspended
        if watch.may_block and is_held:
            names = yield self._options.create_call(list_names, is_shielded=True)
        else:
            names = [] if watch.may_block else list_names()
        if may_wait and watch.enters_mount and self._connection.is_connected and is_held:
            call = self._options.create_call(functools.partial(list_names, includes_mounts=True))
            names = yield OptionalCall(call, _MOUNT_CHECK_TIMEOUT)
        if names and may_wait and is_held:
            yield from self._check_other_holders(watch, names, is_release=True)
        return watch.change

    def check_valid(self) -> None:
        """Raise NotHeldError, LockLostError, SuspendedError or UnavailableError if not valid."""
        if change := self._find_path_change():
            raise PathChangedError(change)
        if not self._has_lease():
            self._check_held()
            raise SuspendedError(f"lock {self._name!r} is suspended: the node's lease has expired")

    def _check_held(self) -> None:
        self._primary.check_held()

    @property
    def value(self) -> bytes | None:
        """The 64-byte value block, or None if it is invalid. Reading it needs `read_value`.

        A PW or EX holder may assign up to 64 bytes, which are padded with zeros, or None to
        invalidate the block. The next release or down-conversion stores the change.
        """
        if not self._has_value:
            raise ValueError(f"lock {self._name!r} has no value block: pass read_value=True")
        value, resolution = self._primary.value, self._resolution
        if not resolution.path:
            return value
        # A writer with another spelling has changed only the names that both have.
        for name, handle in self._list_relevant_handles():
            is_relevant = handle.value is not None or name in resolution.common_names
            if is_relevant and handle.value != value and not name.is_intention:
                return None
        return value

    @value.setter
    def value(self, value: bytes | None) -> None:
        if value is not None:
            value = bytes(memoryview(value)).ljust(_wire.VALUE_SIZE, b"\0")
            if len(value) > _wire.VALUE_SIZE:
                raise ValueError(f"value has {len(value)} bytes: expected at most 64")
        run_steps(self._set_value(value))

    def _set_value(self, value: bytes | None) -> Steps[None]:
        yield from ()
        with mutex:
            self._check_held()
            if self._options.byte_range:
                raise ValueError(f"range lock {self._name!r} has no value block")
            if self.mode < Mode.PW:
                raise ValueError(f"setting value needs mode PW or EX, not {self.mode.name}")
            self._has_value = True
            for handle in self._handles:
                if handle.mode >= Mode.PW:
                    handle.value, handle.is_value_modified = value, True

    def convert(
        self, mode: Mode | str, timeout: float | None = None, *, blocking: bool = True
    ) -> None:
        """Change the mode, and wait at most `timeout` seconds for that.

        A down-conversion takes effect at once, even if its confirmation raises Timeout, and keeps
        the sequence number. Any other conversion gets a new one, or raises and keeps the mode.
        A conversion between PR and CW ends the old mode before it returns.
        A changed value block first waits for the answer to a conversion that has timed out.
        """
        run_steps(self._convert(Mode.parse(mode), timeout, blocking))

    async def convert_async(
        self, mode: Mode | str, timeout: float | None = None, *, blocking: bool = True
    ) -> None:
        """Like `convert`, without blocking the event loop."""
        await run_steps_async(self._convert(Mode.parse(mode), timeout, blocking))

    def _convert(self, mode: Mode, timeout: float | None, blocking: bool) -> Steps[None]:
        if self._options.byte_range and mode != Mode.PR:
            raise ValueError(f"range lock {self._name!r} converts only to PR, not to {mode.name}")
        if self._options.tree or self._options.enforce:
            raise ValueError(f"lock {self._name!r} has tree or enforce, so it cannot be converted")
        flags = _wire.FLAG_TRY if not blocking or timeout == 0 else 0
        deadline = compute_deadline(TRY_TIMEOUT if flags else timeout)
        conversion = object()
        try:
            with mutex:
                self._check_held()
                if self._conversion:
                    raise RuntimeError(f"lock {self._name!r} has an unanswered conversion")
                self._conversion = conversion
            if not mode.covers(self.mode):
                yield from self._flush_file()
            if self.mode.covers(mode):
                yield from self._downgrade(mode, deadline)
            else:
                yield from self._upgrade(mode, flags, deadline)
            self._conversion = None
            self._repeat_notifications()
        except BaseException:  # An interrupt could cut a `finally` block short.
            if self._conversion is conversion:
                self._conversion = None
            self._repeat_notifications()
            raise

    def _list_targets(self, mode: Mode) -> list[tuple[Handle, Mode]]:
        modes = [name.select_mode(mode) for name in self._resolution.names]
        return list(zip(self._handles, modes))

    def _downgrade(self, mode: Mode, deadline: float) -> Steps[None]:
        for handle in self._handles:
            if handle.is_value_modified:  # A replay in `mode` could not store the value block.
                yield from handle.wait_for_abandoned_conversion(deadline)
            # A confirmation names only the mode, so that of an earlier value block looks the same.
            earlier = self._connection.downgrades.get(handle.number)
            is_same_mode = mode == handle.mode and handle.is_value_modified
            if earlier and is_same_mode and not (yield Wait(self._connection, earlier, deadline)):
                raise Timeout(self._name)
        with mutex:
            self._check_held()
            # The primary name goes first, so that `mode` never claims more than is held.
            requests = [self._primary.append_downgrade(mode)]
            for handle, target in self._list_targets(mode):
                if handle is not self._primary:
                    requests.append(handle.append_downgrade(target))
        for request in requests:
            if not (yield from wait_or_cancel(self._connection, request, deadline)):
                raise Timeout(self._name)
            if not request.answer:
                self._check_held()

    def _upgrade(self, mode: Mode, flags: int, deadline: float) -> Steps[None]:
        previous, targets = self._list_targets(self.mode), self._list_targets(mode)
        try:
            yield from self._strengthen_handles(mode, flags, deadline)
        except BaseException as error:
            confirmations = self._weaken_handles(previous)
            if isinstance(error, LoftlockError):
                deadline = time.monotonic() + CANCEL_TIMEOUT
                for confirmation in confirmations:
                    yield Wait(self._connection, confirmation, deadline)
            raise
        # Between PR and CW, each name keeps the old mode until all have the new one.
        for confirmation in self._weaken_handles(targets):
            yield UncancelableWait(self._connection, confirmation, deadline)

    def _strengthen_handles(self, mode: Mode, flags: int, deadline: float) -> Steps[None]:
        with mutex:
            self._check_held()
            hold = cast("GrantOwner", self._connection.holds[self])
        if self._resolution.path:
            yield from hold.strengthen_grant(self, mode, bool(flags), deadline)
        else:
            yield from self._primary.convert(mode, flags, deadline)
        self._update_sequence()
        hold.raise_sequence(self)

    def _weaken_handles(self, targets: list[tuple[Handle, Mode]]) -> list[Request]:
        """Convert each handle down to its target, and return the confirmations."""
        # The primary name goes first, so that `mode` never claims more than is held.
        targets = sorted(targets, key=lambda pair: pair[0] is not self._primary)
        with mutex:
            confirmations = [
                handle.append_downgrade(mode)
                for handle, mode in targets
                if handle.mode != mode and not (handle.is_released or self._connection.close_reason)
            ]
            self._connection.flush_output()
            return confirmations

    def _flush_file(self) -> Steps[None]:
        if self._resolution.volume.is_cached:
            yield self._options.create_call(self._write_changes, is_shielded=True)

    def _write_changes(self) -> None:
        while not self._has_lease():  # During a suspension the file may not be written.
            if self.is_released or self.is_lost:
                return
            time.sleep(_LEASE_POLL_INTERVAL)
        flush_file(self._resolution.path, RecordLockIndex())
        if self._resolution.volume.is_nfs3 and self.mode.covers(Mode.CW):
            publish_entry(self._resolution)

    def release(self, *, confirm: bool = True) -> None:
        """Release the lock, unless it is released already. Raise LockLostError if it was lost.

        With `confirm`, return once a non-blocking request on any node would see the release.
        """
        run_steps(release_grants([self], confirm))

    def release_async(self, *, confirm: bool = True) -> Coroutine[Any, Any, None]:
        """Like `release`. A cancellation ends only the wait for the confirmation."""
        return ReleaseCoroutine(run_steps_async(release_grants([self], confirm)))

    def _run_callback(self, body: bytes) -> None:
        options = self._options
        with mutex:
            is_blocking = bool(self._handles and body) and body[0] == _wire.EVENT_BLOCKING
            is_compatible = is_blocking and not self.mode.conflicts_with(Mode(body[5]))
            # During a conversion, another name can have the new mode before the primary one.
            if not self._handles or (is_compatible and self._conversion):
                self._early_notifications.append(body)
                return
        if self._primary.is_released or self._is_loss_reported:
            return
        if not body:
            self._is_loss_reported = True  # Each name reports it.
            if options.on_lost:
                options.on_lost(self)
        elif body[0] == _wire.EVENT_RECLAIM:
            if options.on_reclaim:
                options.on_reclaim(self)
        elif options.on_blocking and not is_compatible:
            options.on_blocking(self, Mode(body[5]))


def release_grants(grants: list[Grant], confirm: bool) -> Steps[None]:
    """Release `grants`, which belong to one acquisition; see Grant.release."""
    first = grants[0]
    connection = first._connection
    # The first name goes last, so that its next holder finds the others free.
    handles = [handle for grant in grants for handle in reversed(grant._handles)]
    hold = cast("GrantOwner | None", next(filter(None, map(connection.holds.get, grants)), None))
    hold = hold if first._resolution.path else None
    coverage_confirmation = Request() if confirm and hold else None
    try:
        if first._resolution.volume.is_cached:
            yield from max(grants, key=lambda grant: grant.mode.covers(Mode.CW))._flush_file()
        path_change = ""
        for grant in grants:
            if grant._watch and not path_change:
                path_change = yield from grant._check_path_before_release(confirm)
        with mutex:
            for grant in grants:
                if connection.close_reason and not grant.is_released:
                    raise grant._primary.create_loss_error()
                grant._forget()
            if connection.close_reason:
                return
            confirmations = [each for handle in handles if (each := handle.append_unlock(confirm))]
            if hold and not hold.has_grant():
                hold.release_coverage(coverage_confirmation)
            if not (confirm and confirmations):
                connection.flush_output()
                if connection.close_reason:
                    raise first._primary.create_loss_error()
                confirmations = []
            answers = join_requests(confirmations)
        if not answers.is_done:
            yield Wait(connection, answers, math.inf)
        for confirmation in confirmations:
            if not confirmation.answer:
                raise first._primary.create_loss_error()
        while coverage_confirmation and connection.rearm_confirmation(coverage_confirmation):
            yield Wait(connection, coverage_confirmation, math.inf)
    except BaseException:
        discard_handles(connection, handles)
        if hold and not hold.has_grant():
            hold.release_coverage(None)
        for grant in grants:
            grant._forget()
        raise
    if path_change:
        raise PathChangedError(path_change)
