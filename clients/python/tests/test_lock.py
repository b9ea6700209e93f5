import itertools
import os
import pathlib
import pickle
import queue
import time
from unittest import mock

import loftlock
from loftlock import FileLock, Kind, Lock, Mode, Timeout

from .support import TIMEOUT, ClusterTestCase, wait_until


class LockTest(ClusterTestCase):
    def test_modes_follow_compatibility_matrix(self):
        compatible = {"NL": "NL CR CW PR PW EX", "CR": "NL CR CW PR PW", "CW": "NL CR CW"}
        compatible |= {"PR": "NL CR PR", "PW": "NL CR", "EX": "NL"}
        for held, requested in itertools.product(compatible, repeat=2):
            with self.subTest(held=held, requested=requested):
                grant = self.acquire_grant(self.first, mode=held.lower())
                self.assertEqual(self.is_available(mode=requested), requested in compatible[held])
                grant.release()

    def test_sequence_numbers_rise_across_nodes(self):
        sequences = []
        for client in [self.first, self.second] * 5:
            with Lock(self.name, client=client) as lock:
                sequences.append(lock.sequence)
        self.assertEqual(sequences, sorted(set(sequences)))

    def test_lock_is_reentrant(self):
        lock = Lock(self.name, client=self.first)
        with lock:
            with lock.acquire(timeout=0):
                self.assertEqual(lock.lock_counter, 2)
            self.assertFalse(self.is_available())
        self.assertFalse(lock.is_locked)
        lock.acquire()
        lock.acquire()
        lock.release(force=True)
        lock.release()
        self.assertTrue(self.is_available())
        with self.assertRaises(loftlock.NotHeldError):
            _ = lock.sequence

    def test_unconfirmed_release_precedes_next_request(self):
        for client in (self.first, self.second):
            self.wait_for_entries(0, 0)
            for _ in range(200):
                with Lock(self.name, 0, confirm_release=False, client=client):
                    pass

    def test_decorator_holds_lock(self):
        self.assertFalse(Lock(self.name, client=self.first)(self.is_available)())
        self.assertTrue(self.is_available())

    def test_timeout_leaves_no_queue_entry(self):
        self.acquire_grant(self.first)
        start = time.monotonic()
        with self.assertRaises(TimeoutError) as caught:
            Lock(self.name, client=self.second).acquire(0.1)
        self.assertGreaterEqual(time.monotonic() - start, 0.1)
        self.assertEqual(pickle.loads(pickle.dumps(caught.exception)).lock_file, self.name)
        self.wait_for_entries(1, 0)

    def test_waiter_is_granted_after_release(self):
        grant = self.acquire_grant(self.first)
        waiter = self.executor.submit(self.acquire_grant, self.second)
        self.wait_for_entries(1, 1)
        grant.release(confirm=False)
        self.assertGreater(waiter.result(TIMEOUT).sequence, grant.sequence)
        self.assertFalse(grant.is_valid)

    def test_kinds_and_lockspaces_are_independent(self):
        self.acquire_grant(self.first)
        self.assertTrue(self.is_available(kind="meta"))
        self.assertTrue(self.is_available(lockspace="other"))
        self.assertFalse(self.is_available(lockspace="default"))

    def test_file_request_takes_all_kinds_or_none(self):
        modes = {Kind.OPEN: Mode.PR, Kind.META: Mode.EX}
        with FileLock(self.name, mode=modes, client=self.first) as lock:
            self.assertEqual({kind: grant.mode for kind, grant in lock.grants.items()}, modes)
            lock.grants[Kind.META].release()
            self.assertTrue(self.is_available(kind=Kind.META))
            with self.assertRaises(Timeout):
                FileLock(
                    self.name, 0, mode=dict.fromkeys(Kind, Mode.EX), client=self.first
                ).acquire()
            wait_until(lambda: self.is_available(kind=Kind.META), "the meta lock is free")
        self.assertTrue(self.is_available(kind=Kind.OPEN))

    def test_file_lock_cleans_paths_like_run_command(self):
        for path in ["//a//b/", "/../a/./c/..", "a/../../b", "./", "///", os.fsdecode(b"/\xff//x")]:
            with self.subTest(path=path), FileLock(path, client=self.second):
                self.assertEqual(self.cluster.run_command("run", "-nE9", path, "--", "true"), 9)
        self.assertEqual(FileLock(pathlib.Path("//a/b")).lock_file, "/a/b")
        self.assertEqual(Lock("/a//b").name, "/a//b")

    def test_invalid_arguments_are_named(self):
        for pattern, options in [
            ("name has 0 bytes", {"name": ""}),
            ("name has 4097 bytes", {"name": "x" * 4097}),
            ("lockspace has 65 bytes", {"lockspace": "x" * 65}),
            ("mode is 5", {"mode": 5}),
            ("kind is 'read'", {"kind": "read"}),
            ("empty mapping", {"mode": {}}),
            ("owner is -1", {"owner": -1}),
            ("timeout is NaN", {"timeout": float("nan")}),
        ]:
            with self.subTest(pattern), self.assertRaisesRegex(ValueError, pattern):
                FileLock(**{"name": "x", "client": self.first} | options).acquire()
        with Lock("x" * 4096, lockspace="y" * 64, client=self.first) as lock:
            self.assertTrue(lock.grant.is_valid)

    def test_conversion_changes_mode_and_sequence(self):
        grant = self.acquire_grant(self.first, mode=Mode.PR)
        reader, shared_sequence = self.acquire_grant(self.second, mode=Mode.PR), grant.sequence
        for timeout in (0, 0.05):
            with self.assertRaises(Timeout):
                grant.convert(Mode.EX, timeout)
        self.assertEqual(grant.mode, Mode.PR)
        reader.release()
        grant.convert(Mode.EX)
        exclusive_sequence = grant.sequence
        self.assertGreater(exclusive_sequence, shared_sequence)
        self.assertFalse(self.is_available(mode=Mode.CR))
        grant.convert(Mode.PR)
        self.assertEqual(grant.sequence, exclusive_sequence)
        self.assertTrue(self.is_available(mode=Mode.PR))
        grant.convert(Mode.CW)
        self.assertFalse(self.is_available(mode=Mode.PR))

    def test_second_converter_gets_deadlock_error(self):
        first, second = (self.acquire_grant(c, mode=Mode.PR) for c in (self.first, self.second))
        conversion = self.executor.submit(first.convert, Mode.EX)
        self.wait_for_entries(2, 1)
        with self.assertRaises(loftlock.DeadlockError):
            second.convert(Mode.EX, TIMEOUT)
        first.release()
        with self.assertRaises(loftlock.NotHeldError):
            conversion.result(TIMEOUT)

    def test_owners_detect_cycle(self):
        names = [self.name + "/a", self.name + "/b"]
        locks = [Lock(name, owner=1, client=c) for name in names for c in (self.first, self.second)]
        held_grants = {}
        for lock, waiting_lock in [(locks[0], locks[2]), (locks[3], locks[1])]:
            lock.acquire()
            held_grants[waiting_lock] = lock.grant

        def acquire_other(lock):
            try:
                lock.acquire(TIMEOUT)
            except loftlock.DeadlockError:
                held_grants[lock].release()
                return "deadlock"
            return "granted"

        self.assertIn("deadlock", list(self.executor.map(acquire_other, held_grants)))

    def test_value_block_is_stored_and_invalidated(self):
        reader = self.acquire_grant(self.second, mode=Mode.NL, read_value=True)
        self.assertIsNone(reader.value)
        with self.assertRaisesRegex(ValueError, "PW or EX"):
            reader.value = b"x"
        for value, expected in [(b"size=7", b"size=7" + bytes(58)), (None, None)]:
            with Lock(self.name, client=self.first) as lock:
                lock.grant.value = value
                with self.assertRaisesRegex(ValueError, "65 bytes"):
                    lock.grant.value = bytes(65)
            reader.convert(Mode.PR)
            self.assertEqual(reader.value, expected)
            reader.convert(Mode.NL)

    def test_blocking_callback_can_convert(self):
        modes = queue.SimpleQueue()

        def downgrade_grant(grant, mode):
            modes.put(mode)
            grant.convert(Mode.PR)

        self.acquire_grant(self.first, on_blocking=downgrade_grant)
        self.acquire_grant(self.second, mode=Mode.PR)
        self.assertEqual(modes.get_nowait(), Mode.PR)

    def test_closing_client_loses_locks(self):
        lost_grants = queue.SimpleQueue()
        lock = Lock(self.name, client=self.first, on_lost=lost_grants.put)
        with self.assertRaisesRegex(loftlock.LockLostError, "client was closed"), lock:
            self.first.close()
            self.assertFalse(lock.is_locked or lock.grant.is_valid)
            self.assertIs(lost_grants.get(timeout=TIMEOUT), lock.grant)
        with self.assertRaises(loftlock.ConnectionClosedError):
            lock.acquire()
        self.wait_for_entries(0, 0)

    def test_default_client_reconnects_through_long_path(self):
        link = self.cluster.directory / ("x" * 120)
        link.symlink_to(self.cluster.directory / "node-3")
        with mock.patch.dict(os.environ, LOFTLOCK_SOCKET=f"{link}/loftlock.sock"):
            for _ in range(2):
                with FileLock(self.name):
                    self.assertEqual(self.first.get_locks(self.name)["granted"][0]["node"], 3)
                self.assertEqual(len(loftlock.get_default_client().get_status()["nodes"]), 3)
                loftlock.get_default_client().close()

    def test_missing_socket_is_named(self):
        with self.assertRaisesRegex(ConnectionError, "missing.sock.*No such file"):
            loftlock.Client(self.cluster.directory / "missing.sock")
