"""Locks in generators, which another thread or task may finish."""

import asyncio
import contextlib

from loftlock import AsyncLock, Lock, Mode, NotHeldError

from .support import TIMEOUT, ClusterTestCase


class GeneratorTest(ClusterTestCase):
    def test_other_task_closes_generator_beside_second_holder(self):
        lock = AsyncLock(self.name, TIMEOUT, Mode.PR, client=self.first)

        async def generate_with_block():
            async with lock:
                yield

        async def generate_with_stack():
            async with contextlib.AsyncExitStack() as stack:
                await stack.enter_async_context(await lock.acquire())
                yield

        async def start_rows(rows):
            await rows.__anext__()

        async def close_rows(rows):
            await rows.aclose()

        async def run_tasks(rows):
            await asyncio.create_task(start_rows(rows))
            async with lock:
                await asyncio.create_task(close_rows(rows))
                self.assertTrue(lock.is_locked)
            self.assertTrue(self.is_available())

        for generate_rows in generate_with_block, generate_with_stack:
            asyncio.run(run_tasks(generate_rows()))

    def test_closed_generator_spares_lock_of_other_thread(self):
        lock = Lock(self.name, TIMEOUT, client=self.first)

        def generate_rows():
            with lock:
                yield

        rows = generate_rows()
        next(rows)
        lock.release()
        self.executor.submit(lock.acquire).result(TIMEOUT)
        with contextlib.suppress(NotHeldError):
            rows.close()
        self.assertFalse(self.is_available())

    def test_ended_generator_is_not_taken_for_one_of_other_thread(self):
        lock = Lock(self.name, TIMEOUT, Mode.PR, client=self.first)

        def call_in_generator(function, *arguments):
            return tuple(function(*arguments) for _ in range(1))

        self.executor.submit(call_in_generator, lock.__enter__).result(TIMEOUT)
        for _ in range(100):  # A new frame usually has the address of the one that was freed last.
            self.executor.submit(call_in_generator, lock.__enter__).result(TIMEOUT)
            lock.acquire()
            call_in_generator(lock.__exit__, None, None, None)
            self.assertFalse(lock.is_locked)
