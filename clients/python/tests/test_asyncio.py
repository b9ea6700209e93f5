import asyncio
import random
import unittest
from unittest import mock

import loftlock
from loftlock import AsyncFileLock, AsyncLock, FileLock, Lock, Mode, Timeout

from .support import TIMEOUT, ClusterTestCase


class AsyncioTest(ClusterTestCase, unittest.IsolatedAsyncioTestCase):
    async def test_tasks_that_share_a_lock_exclude_each_other(self):
        async def increment_counter():
            nonlocal counter
            value = counter
            await asyncio.sleep(0.001)
            counter = value + 1

        for lock_type in (AsyncFileLock, FileLock):
            counter, decorated = 0, lock_type(self.name, client=self.first)(increment_counter)
            await asyncio.gather(*(decorated() for _ in range(100)))
            self.assertEqual(counter, 100)

    async def test_canceled_release_takes_place(self):
        async def cancel_release(release, step_count):
            task = asyncio.ensure_future(release)
            for _ in range(step_count):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            self.assertTrue(task.cancelled() or task.result() is None)

        lock = AsyncLock(self.name, client=self.first)
        owner = loftlock.RangeOwner(self.name, client=self.first)
        for step_count in range(3):
            for release in (lock.release, lambda: lock.grant.release_async()):
                await lock.acquire()
                await cancel_release(release(), step_count)
                self.assertFalse(lock.is_locked)
                async with Lock(self.name, TIMEOUT, client=self.second):
                    pass
            await owner.lock_async(range(30))
            await cancel_release(owner.unlock_async(range(10, 20)), step_count)
            self.assertEqual(len(owner.ranges), 2)
        await owner.unlock_async()

    async def test_canceled_release_takes_place_if_it_is_confirmed_during_spin(self):
        self.first._connection._spin_backoff = 0
        with mock.patch("loftlock._connection._SPIN_TIME", TIMEOUT):
            await self.test_canceled_release_takes_place()

    async def test_task_owns_and_reenters_lock(self):
        lock = AsyncLock(self.name, client=self.first)

        async def use_from_other_task():
            self.assertFalse(lock.is_locked)
            with self.assertRaisesRegex(loftlock.NotHeldError, "is held by <Task"):
                await lock.release()
            with self.assertRaises(Timeout):
                await lock.acquire(0.05)

        async with lock, await lock.acquire(0):
            self.assertEqual(lock.lock_counter, 2)
            await asyncio.create_task(use_from_other_task())
        self.assertTrue(self.is_available())

    async def test_wait_for_acquires_for_its_caller(self):
        lock = AsyncFileLock(self.name, client=self.first)
        await asyncio.wait_for(lock.acquire(), TIMEOUT)
        await lock.grant.convert_async(Mode.PR)
        self.assertTrue(self.is_available(mode=Mode.PR))
        await asyncio.shield(lock.release())
        self.assertTrue(self.is_available())

    async def test_canceled_waiter_leaves_queue(self):
        self.acquire_grant(self.second)
        waiter = asyncio.create_task(AsyncLock(self.name, client=self.first).acquire())
        await asyncio.to_thread(self.wait_for_entries, 1, 1)
        waiter.cancel()
        await asyncio.to_thread(self.wait_for_entries, 1, 0)

    async def test_cancellations_at_random_times_leak_no_lock(self):
        async def use_repeatedly(lock):
            while True:
                async with lock:
                    await lock.grant.convert_async(Mode.NL)
                    await lock.grant.convert_async(Mode.EX)

        asyncio.get_running_loop().set_debug(False)
        generator = random.Random(1)
        self.name = "/proc/missing"  # Only the executor resolves paths that are not on a disk.
        locks = [AsyncLock(self.name, client=self.first), FileLock(self.name, client=self.second)]
        for _ in range(300):
            tasks = [asyncio.create_task(use_repeatedly(lock)) for lock in locks * 2]
            await asyncio.sleep(generator.uniform(0, 0.003))
            for task in tasks * 2:
                task.cancel()
                await asyncio.sleep(0)
            results = await asyncio.gather(*tasks, return_exceptions=True)
            self.assertEqual(set(map(type, results)), {asyncio.CancelledError})
        self.assertFalse(self.first.is_closed or self.second.is_closed)
        self.wait_for_entries(0, 0)

    async def test_blocking_use_by_two_tasks_raises(self):
        async def hold_lock(lock):
            with lock:
                await asyncio.sleep(0)

        shared = Lock(self.name, client=self.first)
        for other in (shared, Lock(self.name, client=self.first)):
            calls = map(hold_lock, (shared, other))
            _, error = await asyncio.gather(*calls, return_exceptions=True)
            self.assertIsInstance(error, RuntimeError)
            self.assertIn("async with", str(error))

    async def test_generator_closed_by_other_task_releases(self):
        async def generate_rows():
            async with AsyncLock(self.name, client=self.first):
                yield 1

        rows = generate_rows()
        await rows.__anext__()
        self.assertFalse(self.is_available())
        await asyncio.ensure_future(rows.aclose())
        self.assertTrue(self.is_available())
