import asyncio
import cProfile
import itertools
import pstats
import random

from loftlock import (
    ALL_BYTES,
    FileLock,
    Lock,
    LockLostError,
    Mode,
    RangeOwner,
    SelfDeadlockError,
    Timeout,
)

from .support import TIMEOUT, ClusterTestCase, wait_until

BYTE_COUNT = 16


def list_runs(modes):
    runs = []
    for mode, group in itertools.groupby(range(len(modes)), modes.__getitem__):
        offsets = list(group)
        if mode != Mode.NL:
            runs.append((range(offsets[0], offsets[-1] + 1), mode))
    return runs


def list_ranges(owner):
    return [(held.byte_range, held.mode) for held in owner.ranges]


class RangeTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.owner = RangeOwner(self.name, client=self.first)
        self.other = RangeOwner(self.name, client=self.second)

    def wait_for_ranges(self, granted_count, waiting_count):
        def has_entries():
            dump = self.second.get_range_locks(self.name)
            return (len(dump["granted"]), len(dump["waiting"])) == (granted_count, waiting_count)

        wait_until(has_entries, f"{granted_count} holders and {waiting_count} waiters")

    def test_call_count_does_not_grow_with_the_held_ranges(self):
        def count_calls(offsets):
            with cProfile.Profile() as profile:
                for offset in offsets:
                    self.owner.lock(range(2 * offset, 2 * offset + 1))
            return pstats.Stats(profile).total_calls

        first_count = count_calls(range(50))
        count_calls(range(50, 450))
        self.assertLess(count_calls(range(450, 500)), 2 * first_count)

    def test_lock_covers_only_its_bytes(self):
        grant = self.acquire_grant(self.first, byte_range=range(10, 20))
        self.assertFalse(self.is_available(byte_range=range(19, 30), mode="PR"))
        self.assertTrue(self.is_available(byte_range=range(20, 30)))
        self.assertTrue(self.is_available())
        self.assertRaisesRegex(ValueError, "only to PR", grant.convert, "NL")
        self.assertRaisesRegex(ValueError, "no value block", setattr, grant, "value", b"x")
        grant.convert("PR")
        self.assertTrue(self.is_available(byte_range=ALL_BYTES, mode="PR"))

    def test_self_deadlock_needs_an_overlap(self):
        self.other.lock(range(20, 30))
        self.acquire_grant(self.first)
        self.acquire_grant(self.first, byte_range=range(10))
        with self.assertRaises(SelfDeadlockError):
            Lock(self.name, client=self.first, byte_range=range(9, 12)).acquire()

        def unlock_after_timeout():
            self.wait_for_ranges(2, 1)
            self.assertRaises(Timeout, self.other.lock, range(1), timeout=0.1)
            self.other.unlock()

        unlock = self.executor.submit(unlock_after_timeout)
        with Lock(self.name, client=self.first, byte_range=range(20, 21), poll_interval=0.001):
            unlock.result(TIMEOUT)

    def test_invalid_arguments_are_named(self):
        for byte_range in (range(0), range(-1, 5), range(0, 9, 2), range(2**64 + 1), (0, 9)):
            self.assertRaisesRegex(ValueError, "byte_range", self.owner.lock, byte_range)
            self.assertRaisesRegex(ValueError, "byte_range", Lock, "a", byte_range=byte_range)
        self.assertRaisesRegex(ValueError, "PR or EX", self.owner.lock, range(1), "NL")
        self.assertRaisesRegex(ValueError, "byte_range", FileLock, "/a", byte_range=range(1))

    def test_owners_match_a_byte_model(self):
        generator = random.Random(1)
        owners = [self.owner, self.other, RangeOwner(self.name, client=self.first)]
        models = {owner: [Mode.NL] * BYTE_COUNT for owner in owners}
        for _ in range(500):
            owner, start = generator.choice(owners), generator.randrange(BYTE_COUNT)
            offsets = range(start, min(start + generator.randint(1, 6), BYTE_COUNT))
            mode = generator.choice([Mode.NL, Mode.PR, Mode.EX])
            others = [model for key, model in models.items() if key is not owner]
            if any(mode.conflicts_with(model[offset]) for model in others for offset in offsets):
                holder = owner.find_conflict(offsets, mode)
                found = range(holder["range"]["start"], holder["range"]["last"] + 1)
                runs = [run for model in others for run in list_runs(model)]
                self.assertIn((found, Mode.parse(holder["mode"])), runs)
                self.assertRaises(Timeout, owner.lock, offsets, mode, 0)
            else:
                if mode == Mode.NL:
                    owner.unlock(offsets)
                else:
                    self.assertIsNone(owner.find_conflict(offsets, mode))
                    owner.lock(offsets, mode, generator.choice([0, TIMEOUT]))
                models[owner][start : offsets.stop] = [mode] * len(offsets)
            self.assertEqual(list_ranges(owner), list_runs(models[owner]))
        self.wait_for_ranges(sum(len(owner.ranges) for owner in owners), 0)

    def test_tasks_change_ranges_while_one_waits(self):
        async def run_tasks():
            async with self.owner as owner:
                await self.other.lock_async(range(10, 20), "PR")
                await owner.lock_async(range(15), "PR")
                with self.assertRaises(asyncio.TimeoutError):
                    await asyncio.wait_for(owner.lock_async(range(10, 20)), 0.05)
                self.wait_for_ranges(2, 0)
                upgrade = asyncio.create_task(owner.lock_async(range(10, 20), timeout=TIMEOUT))
                await asyncio.to_thread(self.wait_for_ranges, 2, 1)
                await owner.unlock_async(range(3, 13))
                self.assertEqual((await owner.find_conflict_async(ALL_BYTES))["node"], 2)
                await self.other.unlock_async()
                await upgrade
                return list_ranges(owner)

        self.assertEqual(asyncio.run(run_tasks()), [(range(3), Mode.PR), (range(10, 20), Mode.EX)])
        self.wait_for_ranges(0, 0)

    def test_loss_is_reported(self):
        self.owner.lock(ALL_BYTES)
        self.assertTrue(self.owner.is_valid)
        self.first.close()
        self.assertEqual((self.owner.is_valid, self.owner.ranges), (False, []))
        self.assertRaises(LockLostError, self.owner.unlock)
        self.other.lock(ALL_BYTES, timeout=TIMEOUT)
