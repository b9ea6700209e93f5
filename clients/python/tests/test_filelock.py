"""The arguments that programs pass to the filelock package."""

import os
import tempfile
from pathlib import Path

import loftlock
from loftlock import FileLock, Mode, Timeout

from .support import TIMEOUT, ClusterTestCase


class FilelockArgumentTest(ClusterTestCase):
    def test_lock_that_is_not_thread_local_is_shared_by_threads(self):
        lock = FileLock(self.name, TIMEOUT, 0o644, False, client=self.first)
        blocker = self.acquire_grant(self.second)
        acquisitions = [self.executor.submit(lock.acquire) for _ in range(4)]
        self.wait_for_entries(1, 1)
        blocker.release()
        for acquisition in acquisitions:
            acquisition.result(TIMEOUT)
        self.assertEqual((lock.lock_counter, lock.grant.mode), (4, Mode.EX))
        lock.release(force=True)
        self.assertTrue(self.is_available())

    def test_singleton_is_reentrant_and_keeps_its_arguments(self):
        options = {"is_singleton": True, "client": self.first}
        with FileLock(lock_file=self.name, **options), FileLock(self.name + "/", **options) as lock:
            self.assertEqual(lock.lock_counter, 2)
            self.assertRaisesRegex(ValueError, "timeout is 5", FileLock, self.name, 5, **options)

    def test_cancel_check_ends_wait(self):
        self.acquire_grant(self.second)
        answers = [True, False, False]
        with self.assertRaises(Timeout):
            FileLock(self.name, client=self.first).acquire(-1, 0.01, cancel_check=answers.pop)
        self.assertEqual(answers, [])
        self.wait_for_entries(1, 0)

    def test_on_acquired_gets_descriptor_and_can_fail_acquisition(self):
        with tempfile.TemporaryDirectory() as directory:
            path = self.name = Path(directory, "new/lock")
            options = {"mode": 0o600, "client": self.first}
            with FileLock(path, on_acquired=lambda file: os.write(file, b"7"), **options):
                self.assertEqual((path.read_text(), path.stat().st_mode & 0o777), ("7", 0o600))
            with self.assertRaises(ZeroDivisionError):
                FileLock(path, on_acquired=lambda _: 1 / 0, **options).acquire()
            self.wait_for_entries(0, 0)

    def test_context_error_policy_selects_exception(self):
        for policy, expected in [(None, KeyError), ("chain", loftlock.LockLostError)]:
            client = self.connect_client(1)
            lock = FileLock(self.name, context_error_policy=policy, client=client)
            with self.assertRaises(expected), lock:
                client.close()
                raise KeyError
