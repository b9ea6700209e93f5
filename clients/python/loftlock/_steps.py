"""Operations that are written once, and run in a thread or in an asyncio task.

An operation is a generator that yields each blocking step, and is sent the step's result. After
an interrupt or a cancellation it is closed, and cleans up without waiting.
"""

from __future__ import annotations

import _thread
import contextlib
import math
import queue
import select
import sys
import threading
import time
import types
import weakref
from collections.abc import Callable, Coroutine, Generator
from typing import TYPE_CHECKING, Any, TypeVar, Union

from ._connection import CANCEL_TIMEOUT, LEADER_TIMEOUT, Connection, recover_connections
from ._descriptors import create_above_streams
from ._errors import Timeout
from ._interrupts import check_not_nested, mutex, reraise_interrupt
from ._request import Request

if TYPE_CHECKING:  # Importing asyncio would triple the time that importing this package takes.
    import asyncio
    from concurrent.futures import Executor

_ResultT = TypeVar("_ResultT")


class _LoopReader:
    """Makes an event loop read a connection for LEADER_TIMEOUT, which saves waking a thread."""

    def __init__(self, connection: Connection, loop: asyncio.AbstractEventLoop) -> None:
        self._connection = connection
        self._loop = loop
        # The loop must not watch the socket's own number, which another thread may close.
        self._epoll = create_above_streams(select.epoll)
        self._epoll.register(connection.get_descriptor(), select.EPOLLIN)
        loop.add_reader(self._epoll, connection.read_events)
        loop.call_later(LEADER_TIMEOUT, self._stop_reading)
        _loop_readers[connection, id(loop)] = self

    def _stop_reading(self) -> None:
        del _loop_readers[self._connection, id(self._loop)]
        self._loop.remove_reader(self._epoll)
        self._epoll.close()
        self._connection.leading_tasks.clear()
        self._connection.read_events()


# Only its timer refers to a reader, so closing the loop frees it.
_loop_readers: weakref.WeakValueDictionary[object, _LoopReader] = weakref.WeakValueDictionary()


@types.coroutine
def _yield_to_loop() -> Generator[None, None, None]:
    """Let the other tasks run, like asyncio.sleep(0)."""
    yield


class Wait:
    """A step that sends the output, and returns whether `request` is done before `deadline`."""

    __slots__ = ("connection", "deadline", "request")

    def __init__(self, connection: Connection, request: Request, deadline: float) -> None:
        self.connection = connection
        self.request = request
        self.deadline = deadline

    def run(self) -> bool:
        """Block the thread."""
        return self.connection.wait_for_answer(self.request, self.deadline)

    async def run_async(self, loop: asyncio.AbstractEventLoop) -> bool:
        """Suspend the task."""
        connection, request = self.connection, self.request
        if not request.is_done and connection.spin_for_answer(request):
            await _yield_to_loop()
            return True
        future, thread = loop.create_future(), threading.get_ident()

        def finish_wait() -> None:
            if not future.done():
                future.set_result(None)

        def wake_task() -> None:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                if threading.get_ident() == thread:
                    finish_wait()
                else:
                    loop.call_soon_threadsafe(finish_wait)

        with mutex:
            if request.is_done:
                return True
            request.wakers.append(wake_task)
            if connection.output and connection.is_connected:  # An answer is likely soon.
                if (connection, id(loop)) not in _loop_readers:
                    try:
                        _LoopReader(connection, loop)
                    except OSError as error:  # The reader thread takes over.
                        if error.errno is None:  # from a signal handler, such as TimeoutError
                            raise
                connection.leading_tasks.add(self)
            connection.flush_output()
        remaining = self.deadline - time.monotonic()
        timer = loop.call_later(remaining, finish_wait) if remaining < math.inf else None
        try:
            await future
        finally:
            request.wakers.remove(wake_task)
            if self in connection.leading_tasks:
                with mutex:
                    connection.leading_tasks.discard(self)
                    connection.flush_output()
            if timer:
                timer.cancel()
        return request.is_done


class UncancelableWait(Wait):
    """A Wait that blocks an event loop instead, for at most CANCEL_TIMEOUT."""

    __slots__ = ()

    async def run_async(self, loop: asyncio.AbstractEventLoop) -> bool:
        """Block the thread, so that no cancellation arrives."""
        self.deadline = min(self.deadline, time.monotonic() + CANCEL_TIMEOUT)
        return self.run()


class Call:
    """A step that calls `function`, which may block in the file system."""

    __slots__ = ("executor", "function", "is_inline", "is_shielded", "lock_name", "timeout")

    def __init__(
        self,
        function: Callable[[], object],
        executor: Executor | None = None,
        is_inline: bool = False,
        is_shielded: bool = False,
    ) -> None:
        """A task uses `executor` unless `is_inline`. If `is_shielded`, its cancellation waits."""
        self.function = function
        self.executor = executor
        self.is_inline = is_inline
        self.is_shielded = is_shielded
        # After `timeout` seconds the step raises Timeout for `lock_name`, and `function` continues.
        self.timeout = math.inf
        self.lock_name = ""

    def run(self) -> object:
        """Block the thread."""
        if self.timeout >= threading.TIMEOUT_MAX or sys.is_finalizing():
            return self.function()
        outcomes: queue.SimpleQueue[tuple[object, Exception | None]] = queue.SimpleQueue()

        def call_function() -> None:
            try:
                outcomes.put((self.function(), None))
            except Exception as error:
                outcomes.put((None, error))

        try:  # Thread.start is not safe against an interrupt.
            _thread.start_new_thread(call_function, ())
        except RuntimeError as error:  # The interpreter exits, or has too many threads.
            reraise_interrupt(error)
            return self.function()
        try:
            result, failure = outcomes.get(timeout=self.timeout)
        except queue.Empty:
            raise Timeout(self.lock_name) from None
        if failure:
            raise failure
        return result

    async def run_async(self, loop: asyncio.AbstractEventLoop) -> object:
        """Suspend the task."""
        import asyncio

        if self.is_inline:
            return self.run()
        future = loop.run_in_executor(self.executor, self.function)
        if self.timeout < math.inf:
            try:
                await asyncio.wait([future], timeout=self.timeout)
            finally:
                future.cancel()
            if future.cancelled():
                raise Timeout(self.lock_name)
        try:
            return await (asyncio.shield(future) if self.is_shielded else future)
        except asyncio.CancelledError:
            while not future.done():
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait([future])
            raise


class OptionalCall(Call):
    """A Call that returns None after `timeout` seconds, instead of ending its operation."""

    __slots__ = ()

    def __init__(self, call: Call, timeout: float) -> None:
        super().__init__(call.function, call.executor, call.is_inline)
        self.timeout = timeout

    def run(self) -> object:
        """Block the thread."""
        with contextlib.suppress(Timeout):
            return super().run()
        return None

    async def run_async(self, loop: asyncio.AbstractEventLoop) -> object:
        """Suspend the task."""
        with contextlib.suppress(Timeout):
            return await super().run_async(loop)
        return None


Steps = Generator[Union[Wait, Call], Any, _ResultT]


def run_steps(steps: Steps[_ResultT]) -> _ResultT:
    """Run an operation in this thread and return its result."""
    check_not_nested()
    try:
        result = None
        while True:
            result = steps.send(result).run()
    except StopIteration as stop:
        return stop.value  # type: ignore[no-any-return]
    except BaseException:
        steps.close()
        recover_connections()
        raise


async def run_steps_async(steps: Steps[_ResultT]) -> _ResultT:
    """Run an operation in this task and return its result."""
    import asyncio

    loop = asyncio.get_running_loop()
    try:
        result = None
        while True:
            result = await steps.send(result).run_async(loop)
    except StopIteration as stop:
        return stop.value  # type: ignore[no-any-return]
    except GeneratorExit:  # The garbage collector may close a task amid another call.
        steps.close()
        raise
    except BaseException:
        steps.close()
        recover_connections()
        raise


class ReleaseCoroutine(Coroutine[Any, Any, None]):
    """A coroutine that runs to its first wait even if its task is canceled before it starts."""

    def __init__(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._coroutine = coroutine
        self._has_started = False

    def __await__(self) -> Generator[Any, None, None]:
        self._has_started = True
        return self._coroutine.__await__()

    def send(self, value: Any) -> Any:
        """Resume the coroutine."""
        self._has_started = True
        return self._coroutine.send(value)

    def throw(self, error: Any, *details: Any) -> Any:
        """Start the coroutine if necessary, and raise `error` in it."""
        if not self._has_started:
            try:
                future = self.send(None)
            except StopIteration:
                raise error from None
            if future is not None:  # See _yield_to_loop.
                future.cancel()  # as a task does before it raises CancelledError
        return self._coroutine.throw(error, *details)

    def close(self) -> None:
        """Discard the coroutine."""
        self._coroutine.close()
