"""Lock objects in the style of filelock: reentrant context managers and decorators."""

from __future__ import annotations

import functools
import inspect
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, Generic, NoReturn, TypeVar

from ._base import BaseLock, create_deferred_error, find_generator_frame
from ._errors import LoftlockError, NotHeldError
from ._hold import get_current_task
from ._steps import ReleaseCoroutine, Steps, run_steps, run_steps_async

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
        self._run_acquisition(self._acquire(None, timeout, poll_interval, blocking, cancel_check))
        return acquisition

    def _run_acquisition(self, steps: Steps[None]) -> None:
        counter = self.lock_counter if self._holds else 0
        try:
            run_steps(steps)
        except BaseException:  # An interrupt may have come after the last step.
            if self._options.thread_local and self.lock_counter > counter:
                self.release()
            raise

    def release(self, force: bool = False) -> None:
        """Undo one `acquire` of the caller, or with `force` all. Do nothing if nobody holds it.

        With `confirm_release`, return once a non-blocking request on any node would see that.
        Raise LockLostError if the lock was lost, and NotHeldError if only others hold it.
        """
        run_steps(self._release(get_current_task(), force))

    def __enter__(self) -> Self:
        self._run_acquisition(self._enter_block(None, find_generator_frame()))
        return self

    def __exit__(self, _: object, block_error: BaseException | None, *__: object) -> None:
        try:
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
            run_steps(self.lock._exit_block())
        except LoftlockError as error:
            self.lock._handle_exit_error(error, block_error)

    async def __aenter__(self) -> _LockT:
        return self.__enter__()

    async def __aexit__(self, _: object, block_error: BaseException | None, *__: object) -> None:
        await self.lock.__aexit__(None, block_error)
