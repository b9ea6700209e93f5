"""Who holds a lock object: ownership by thread or task, reentrancy and singletons."""

from __future__ import annotations

import dataclasses
import functools
import inspect
import sys
import threading
import time
import types
import weakref
from collections.abc import Callable, Mapping
from types import FrameType
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar, cast

from ._client import connect_client, find_connection
from ._clock import compute_deadline
from ._connection import TRY_TIMEOUT, Connection
from ._errors import LockLostError, LoftlockError, NotHeldError, Timeout
from ._grant import Grant
from ._handle import LockRequest
from ._hold import Hold, get_current_task
from ._interrupts import mutex
from ._options import LockArguments, get_options
from ._path import Resolution, ResourceName
from ._request import Request
from ._resource import Kind, Mode, Name, encode_name
from ._scope import ScopeRequest, check_scope
from ._steps import Call, Steps, Wait, run_steps_async

if TYPE_CHECKING:
    from typing_extensions import Self, Unpack

_InstanceT = TypeVar("_InstanceT")
_FunctionT = TypeVar("_FunctionT", bound=Callable[..., Any])

# A thread that shares a hold looks at this interval for the end of another thread's acquisition.
_SHARED_POLL_INTERVAL = 0.002

_NAME_ENCODING, _NAME_ERRORS = sys.getfilesystemencoding(), sys.getfilesystemencodeerrors()
_GENERATOR_FLAGS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR

_singletons: weakref.WeakValueDictionary[object, BaseLock] = weakref.WeakValueDictionary()


class _LockType(type):
    def __call__(cls: type[_InstanceT], *arguments: Any, **keywords: Any) -> _InstanceT:
        lock = type.__call__(cls, *arguments, **keywords)
        return lock._find_singleton() if lock._options.is_singleton else lock  # type: ignore[no-any-return]


class BaseLock(metaclass=_LockType):
    """What all locks share. `with` makes the thread the holder, and `async with` the task.

    Holders exclude each other as processes do. A holder may acquire the lock again, and must
    release it as many times.
    """

    _is_opaque = True  # whether the lock has exactly one name, which needs no resolution
    _pending_shared_hold: Hold | None = None
    _max_outcome_count = 16

    def __init__(
        self,
        name: Name,
        timeout: float = -1,
        mode: Mode | str | Mapping[Kind, Mode] = Mode.EX,
        thread_local: bool = True,
        **options: Unpack[LockArguments],
    ) -> None:
        """Describe a lock without acquiring it. docs/python.md lists the arguments.

        `name` has 1 to 4,096 bytes. Text is encoded like a file name.
        """
        self._encoded_name = encode_name(name)
        self._name = self._encoded_name.decode(_NAME_ENCODING, _NAME_ERRORS)
        self._options = parsed = get_options(timeout, mode, thread_local, options)
        if parsed.tree or parsed.enforce:
            check_scope(self._list_files())
        self.timeout = timeout
        self.blocking = parsed.blocking
        self.poll_interval = parsed.poll_interval
        self._holds: dict[object, Hold] = {}  # by owner
        # Whether each owner's last acquisition succeeded.
        self._outcomes: dict[weakref.ref[object], bool] = {}

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self._name!r})"

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"{self!r} cannot be copied or pickled: create another from its name")

    @property
    def name(self) -> str:
        """The name of the resource."""
        return self._name

    @property
    def is_singleton(self) -> bool:
        """Whether constructing the same lock again returns this object."""
        return self._options.is_singleton

    def is_thread_local(self) -> bool:
        """Return whether each thread holds the lock separately."""
        return self._options.thread_local

    @property
    def is_locked(self) -> bool:
        """Whether the caller holds the lock, and it is not lost. See also `Grant.is_valid`."""
        hold = self._find_hold(get_current_task())
        return hold is not None and not any(g.is_released or g.is_lost for g in hold.grants)

    @property
    def lock_counter(self) -> int:
        """The number of the caller's acquisitions that are not released."""
        hold = self._find_hold(get_current_task())
        return len(hold.entries) if hold and hold.has_grant() else 0

    @property
    def grants(self) -> Mapping[Kind, Grant]:
        """The caller's grants by kind."""
        hold = self._get_hold()
        hold.is_exposed = True
        return types.MappingProxyType({grant.kind: grant for grant in hold.grants})

    @property
    def grant(self) -> Grant:
        """The caller's grant; of several, the first in the order META, WRITE, OPEN."""
        return next(iter(self.grants.values()))

    @property
    def sequence(self) -> int:
        """The fencing token of `grant`."""
        return self._get_hold().grants[0].sequence

    def _get_thread_owner(self) -> object:
        return threading.current_thread() if self._options.thread_local else None

    def _find_hold(self, task: object) -> Hold | None:
        hold = None if task is None else self._holds.get(task)
        return hold or self._holds.get(self._get_thread_owner())

    def _get_hold(self) -> Hold:
        hold = self._find_hold(get_current_task())
        if hold is None:
            raise NotHeldError(f"this thread or task has not acquired lock {self._name!r}")
        return hold

    def _get_singleton_name(self) -> bytes:
        return self._encoded_name

    def _list_arguments(self) -> dict[str, object]:
        return {f.name: getattr(self._options, f.name) for f in dataclasses.fields(self._options)}

    def _find_singleton(self) -> BaseLock:
        key = (type(self), self._options.encoded_lockspace, self._get_singleton_name())
        with mutex:
            existing = _singletons.setdefault(key, self)
        expected = existing._list_arguments()
        for label, value in self._list_arguments().items():
            if value != expected[label]:
                message = f"{label} is {value!r}, but the singleton {existing!r} has"
                raise ValueError(f"{message} {expected[label]!r}")
        return existing

    def _list_files(self) -> list[tuple[bytes, Mode]]:
        """Return the paths and their modes, unless the names are opaque."""
        return []

    def _create_hold(self, owner: object, is_async: bool) -> Hold:
        return Hold(self._name, self._options, owner, is_async)

    def _resolve_name(self, hold: Hold, is_locked: bool) -> Steps[Resolution]:
        yield from ()
        return Resolution([ResourceName(self._options.encoded_lockspace, self._encoded_name)])

    def _complete_acquisition(self, hold: Hold) -> Steps[None]:
        yield from ()

    def _reenter(self, task: object, is_async: bool) -> bool:
        """Count another acquisition and return true, if the caller holds the lock."""
        hold = self._find_hold(task)
        if hold is None or not hold.has_grant() or not hold.entries:
            return False
        holding_task = next(filter(None, hold.entries), task)
        if holding_task is not task and (hold.owner is not None or task is not None):
            if is_async and hold.entries[0] is not None:
                return False  # The other task can release it meanwhile.
            message = f"{self!r} is held by another asyncio task of this thread"
            raise RuntimeError(f"{message}: acquire it only with `async with`")
        for grant in hold.grants:
            grant._check_held()
        hold.entries.append(task)
        return True

    def _acquire(
        self,
        async_owner: object,
        timeout: float | None = None,
        poll_interval: float | None = None,
        blocking: bool | None = None,
        cancel_check: Callable[[], bool] | None = None,
        sent_request: LockRequest | None = None,
    ) -> Steps[None]:
        """Acquire the lock for the task `async_owner`, or if that is None for this thread."""
        options, task, is_async = self._options, get_current_task(), async_owner is not None
        owner = async_owner or self._get_thread_owner()
        if self._holds:
            with mutex:
                if self._reenter(task, is_async):
                    return
        if options.loop and task and task.get_loop() is not options.loop:
            raise RuntimeError(f"{self!r} belongs to another event loop, {options.loop!r}")
        hold = self._create_hold(owner, is_async)
        timeout = self.timeout if timeout is None else timeout
        hold.is_try = timeout == 0 or not (self.blocking if blocking is None else blocking)
        hold.deadline = compute_deadline(TRY_TIMEOUT if hold.is_try else timeout)
        hold.poll_interval = self.poll_interval if poll_interval is None else poll_interval
        hold.cancel_check, hold.sent_request = cancel_check, sent_request
        try:
            yield from self._acquire_hold(hold, async_owner or task, task)
        except BaseException:  # An interrupt may have cut the first cleanup short.
            hold.abandon()
            self._record_outcome(owner or hold.thread, False)
            raise
        finally:
            if self._pending_shared_hold is hold:
                self._pending_shared_hold = None

    def _acquire_hold(self, hold: Hold, entry: object, task: object) -> Steps[None]:
        """Acquire and register `hold`, or enter the shared hold of another thread."""
        options, owner, sent_request = self._options, hold.owner, hold.sent_request
        try:
            connection = (
                sent_request.connection if sent_request else find_connection(options.client)
            )
            if connection is None:
                arguments = (options.client, self._name, hold.deadline)
                connection = yield Call(functools.partial(connect_client, *arguments))
            if owner is None and (yield from self._wait_for_shared_hold(connection, hold, task)):
                return
            if options.tree or options.enforce:
                hold.connection = connection
                acquire_names = functools.partial(hold.acquire, connection, self._resolve_name)
                yield from ScopeRequest(hold, self._list_files()).acquire(acquire_names)
            else:
                yield from hold.acquire(connection, self._resolve_name)
            yield from self._complete_acquisition(hold)
            self._record_outcome(owner or hold.thread, True)
            self._register_hold(hold, entry)
        except BaseException:
            hold.abandon()
            raise

    def _wait_for_shared_hold(
        self, connection: Connection, hold: Hold, task: object
    ) -> Steps[bool]:
        """Return true after entering another thread's hold, or false once `hold` may request."""
        while not self._join_shared_hold(hold, task):
            if self._pending_shared_hold is hold:
                return False
            yield Wait(connection, Request(), time.monotonic() + _SHARED_POLL_INTERVAL)
        return True

    def _join_shared_hold(self, hold: Hold, task: object) -> bool:
        """Return true after entering another thread's hold. Otherwise try to be the requester."""
        with mutex:
            if self._reenter(task, False):
                return True
            pending = self._pending_shared_hold
            if pending is None or not pending.thread.is_alive():  # A fork ends the other threads.
                self._pending_shared_hold = hold
                return False
        is_canceled = hold.cancel_check is not None and hold.cancel_check()
        if hold.is_try or is_canceled or time.monotonic() >= hold.deadline:
            raise Timeout(self._name)
        return False

    def _record_outcome(self, owner: object, has_succeeded: bool) -> None:
        self._outcomes[weakref.ref(owner)] = has_succeeded
        if len(self._outcomes) > self._max_outcome_count:
            for reference in list(self._outcomes):
                if reference() is None:
                    self._outcomes.pop(reference, None)
            self._max_outcome_count = 2 * len(self._outcomes) + BaseLock._max_outcome_count

    def _register_hold(self, hold: Hold, task: object) -> None:
        existing = self._holds.get(hold.owner)
        if existing and existing.entries and existing.has_grant():
            hold.abandon()  # One owner has made two compatible requests at once.
            hold = existing
        hold.entries.append(task)
        self._holds[hold.owner] = hold

    def _release(self, task: object, force: bool = False) -> Steps[None]:
        with mutex:
            hold = self._find_hold(task)
            if force and (hold is None or not hold.has_grant()):
                hold = next(filter(Hold.has_owner_ended, self._holds.values()), hold)
            if hold is None:
                self._check_unheld_release(task, force)
                return
            del hold.entries[0 if force else -1 :]
            if hold.entries:
                return
        yield from hold.release(self._options.confirm_release)
        with mutex:
            if self._holds.get(hold.owner) is hold:
                del self._holds[hold.owner]

    def _enter_block(self, async_owner: object, generator_frame: FrameType | None) -> Steps[None]:
        yield from self._acquire(async_owner)
        self._record_block(generator_frame)

    def _record_block(self, generator_frame: FrameType | None) -> None:
        if generator_frame:
            hold = self._get_hold()
            # A block that was left outside its generator, as through an ExitStack, is still listed.
            hold.generator_frames[len(hold.entries) - 1 :] = [generator_frame]

    def _exit_block(self) -> Steps[None]:
        """Release the hold of the block, which in a generator may be another thread's or task's."""
        task, generator_frame = get_current_task(), find_generator_frame()
        for hold in (self._find_hold(task), *self._holds.values()) if generator_frame else ():
            if hold and generator_frame in hold.generator_frames:
                hold.generator_frames.remove(generator_frame)
                return self._release(hold.owner)
        return self._release(task)

    def _check_unheld_release(self, task: object, force: bool) -> None:
        """Raise NotHeldError if the caller seems to mean another owner's hold."""
        has_succeeded = self._outcomes.get(weakref.ref(threading.current_thread()))
        if task is not None:
            has_succeeded = self._outcomes.get(weakref.ref(task), has_succeeded)
        # Cleanup code releases after a failed acquisition, and with `force` after any.
        if has_succeeded is False or (has_succeeded and force):
            return
        for owner, hold in list(self._holds.items()):
            if hold.has_grant():
                message = f"{self!r} is held by {owner!r}, not by the caller"
                raise NotHeldError(f"{message}: release it there, or pass its `grant`")

    def _handle_exit_error(self, error: LoftlockError, block_error: BaseException | None) -> None:
        """Raise the `error` of a release, unless a loss would hide the block's own exception."""
        if block_error is None or not isinstance(error, LockLostError):
            raise error

    async def __aenter__(self) -> Self:
        await run_steps_async(self._enter_block(get_current_task(), find_generator_frame()))
        return self

    async def __aexit__(self, _: object, block_error: BaseException | None, *__: object) -> None:
        try:
            await run_steps_async(self._exit_block())
        except LoftlockError as error:
            self._handle_exit_error(error, block_error)

    def __call__(self, function: _FunctionT) -> _FunctionT:
        """Decorate `function`, or a coroutine function, so that it runs under the lock."""
        inner = inspect.unwrap(function)
        if inspect.isgeneratorfunction(inner) or inspect.isasyncgenfunction(inner):
            raise create_deferred_error(self, function)
        if not inspect.iscoroutinefunction(function):
            return cast("_FunctionT", self._wrap_function(function))

        @functools.wraps(function)
        async def run_locked(*arguments: Any, **keywords: Any) -> Any:
            async with self:
                return await function(*arguments, **keywords)

        return cast("_FunctionT", run_locked)

    def _wrap_function(self, function: Callable[..., Any]) -> Callable[..., Any]:
        raise TypeError(f"{self!r} decorates only coroutine functions, not {function!r}")


def find_generator_frame() -> FrameType | None:
    """Return the frame of the innermost generator that the caller runs in."""
    frame: FrameType | None = sys._getframe(1)
    while frame and not frame.f_code.co_flags & _GENERATOR_FLAGS:
        frame = frame.f_back
    return frame


def create_deferred_error(lock: BaseLock, function: object) -> TypeError:
    message = f"the body of {function!r} would run after {lock!r} is released"
    return TypeError(f"{message}: use `with` or `async with` inside it")
