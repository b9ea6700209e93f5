"""Lock objects in the style of filelock: reentrant context managers and decorators."""

from __future__ import annotations

import functools
import inspect
import threading
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, Generic, NoReturn, TypeVar

from ._base import BaseLock, create_deferred_error, find_generator_frame
from ._client import find_connection
from ._clock import compute_deadline
from ._connection import recover_connections
from ._errors import LoftlockError, NotHeldError
from ._hold import get_current_task
from ._interrupts import check_not_nested
from ._shortpath import ShortHold, ShortRequest
from ._steps import ReleaseCoroutine, run_steps, run_steps_async

if TYPE_CHECKING:
    from typing_extensions import Self

_LockT = TypeVar("_LockT", bound=BaseLock)


class Lock(BaseLock):
    """A lock on an opaque name, whose `acquire` and `release` block the thread."""

    def acquire(
        self,
        timeout: float | None = None,
        poll_interval: float | None = None,
        *,
        blocking: bool | None = None,
        cancel_check: Callable[[], bool] | None = None,
    ) -> _Acquisition[Self]:
        """Acquire the lock, and return a context manager that releases it.

        `timeout` and `blocking` default to the constructor's. `cancel_check` is called every
        `poll_interval` seconds, and ends the wait by returning true. After an exception, including
        KeyboardInterrupt, the request leaves neither a lock nor a queue entry. A refusal for lack
        of memory is retried, and raised as MemoryLimitError only if no time is left for that.

        Raises:
            Timeout: The lock was not granted in time.
            DeadlockError: The request would never be granted.
            LockLostError: The caller held the lock already and has lost it.
            ConnectionClosedError: The daemon cannot be reached.
        """
        acquisition = _Acquisition(self)
        self._run_acquisition(False, timeout, poll_interval, blocking, cancel_check)
        return acquisition

    def _run_acquisition(
        self,
        is_block: bool,
        timeout: float | None = None,
        poll_interval: float | None = None,
        blocking: bool | None = None,
        cancel_check: Callable[[], bool] | None = None,
    ) -> None:
        options, request = self._options, None
        counter = self.lock_counter if self._holds else 0
        try:
            is_short = options.has_short_path and self._is_opaque and not self._holds
            if is_short and (connection := find_connection(options.client)):
                check_not_nested()
                timeout = self.timeout if timeout is None else timeout
                if timeout != -1:
                    compute_deadline(timeout)  # It refuses an invalid one.
                is_try = timeout == 0 or not (self.blocking if blocking is None else blocking)
                request = ShortRequest(connection, self._name, options.mode_values)
                if request.acquire_hold(self, is_try, is_block):
                    return
            generator_frame = find_generator_frame() if is_block else None
            run_steps(self._acquire(None, timeout, poll_interval, blocking, cancel_check, request))
            self._record_block(generator_frame)
        except BaseException:  # An interrupt may have come after the last step.
            if request:
                recover_connections()
            if options.thread_local and self.lock_counter > counter:
                self.release()
            elif request:
                request.abandon()
                self._record_outcome(threading.current_thread(), False)
            raise

    def _try_short_release(self) -> bool:
        holds = self._holds
        hold = holds.get(threading.current_thread())
        if type(hold) is not ShortHold or len(holds) > 1 or len(hold.entries) != 1:
            return False
        check_not_nested()
        return hold.release_entry(holds)

    def release(self, force: bool = False) -> None:
        """Undo one `acquire` of the caller, or with `force` all. Do nothing if nobody holds it.

        With `confirm_release`, return once a non-blocking request on any node would see that.
        Raise LockLostError if the lock was lost, and NotHeldError if only others hold it.
        """
        if not self._try_short_release():
            run_steps(self._release(get_current_task(), force))

    def __enter__(self) -> Self:
        self._run_acquisition(True)
        return self

    def __exit__(self, _: object, block_error: BaseException | None, *__: object) -> None:
        try:
            if not self._try_short_release():
                run_steps(self._exit_block())
        except LoftlockError as error:
            self._handle_exit_error(error, block_error)

    def _wrap_function(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(function)
        def run_locked(*arguments: Any, **keywords: Any) -> Any:
            with self:
                result = function(*arguments, **keywords)
            is_generator = inspect.isgenerator(result) and result.__name__ != "<genexpr>"
            if inspect.iscoroutine(result):
                result.close()
            elif not (is_generator or inspect.isasyncgen(result)):
                return result
            raise create_deferred_error(self, function)

        return run_locked


class AsyncLock(BaseLock):
    """A lock on an opaque name, whose `acquire` and `release` are awaited. Tasks hold it."""

    def acquire(
        self,
        timeout: float | None = None,
        poll_interval: float | None = None,
        *,
        blocking: bool | None = None,
        cancel_check: Callable[[], bool] | None = None,
    ) -> Coroutine[Any, Any, _Acquisition[Self]]:
        """Like Lock.acquire. A cancellation leaves neither a lock nor a queue entry.

        The holder is the calling task, even if asyncio.wait_for runs the coroutine in another.
        """
        caller = get_current_task()

        async def acquire_lock() -> _Acquisition[Self]:
            owner = caller or get_current_task()
            arguments = (timeout, poll_interval, blocking, cancel_check)
            await run_steps_async(self._acquire(owner, *arguments))
            return _Acquisition(self)

        return acquire_lock()

    def release(self, force: bool = False) -> Coroutine[Any, Any, None]:
        """Like Lock.release. A cancellation ends only the wait for the confirmation."""
        return ReleaseCoroutine(run_steps_async(self._release(get_current_task(), force)))

    def __enter__(self) -> NoReturn:
        raise TypeError(f"{self!r} needs `async with`")

    def __exit__(self, *_: object) -> None:
        raise TypeError(f"{self!r} needs `async with`")


class _Acquisition(Generic[_LockT]):
    """The result of `acquire`: a context manager that releases, and does not acquire again."""

    def __init__(self, lock: _LockT) -> None:
        self.lock = lock

    def __enter__(self) -> _LockT:
        if not self.lock.lock_counter:
            raise NotHeldError(f"{self.lock!r} is not held by this thread or task")
        self.lock._record_block(find_generator_frame())
        return self.lock

    def __exit__(self, _: object, block_error: BaseException | None, *__: object) -> None:
        try:
            if not (isinstance(self.lock, Lock) and self.lock._try_short_release()):
                run_steps(self.lock._exit_block())
        except LoftlockError as error:
            self.lock._handle_exit_error(error, block_error)

    async def __aenter__(self) -> _LockT:
        return self.__enter__()

    async def __aexit__(self, _: object, block_error: BaseException | None, *__: object) -> None:
        await self.lock.__aexit__(None, block_error)
