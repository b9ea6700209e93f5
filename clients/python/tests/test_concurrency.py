import contextlib
import multiprocessing
import os
import random
import signal
import sys
import time

from loftlock import FileLock, Lock, Mode, Timeout

from .support import TIMEOUT, ClusterTestCase


class ConcurrencyTest(ClusterTestCase):
    def set_alarm_handler(self, handler):
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, handler))
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)

    def start_child(self, function):
        child = multiprocessing.get_context("fork").Process(target=function)
        child.start()
        self.addCleanup(child.join)
        self.addCleanup(child.kill)
        return child

    def test_threads_that_share_locks_exclude_each_other(self):
        locks = [Lock(self.name, TIMEOUT, client=c) for c in (self.first, self.second)]
        counter = [0]

        def increment_counter(lock):
            for _ in range(100):
                with lock:
                    value = counter[0]
                    time.sleep(0)
                    counter[0] = value + 1

        list(self.executor.map(increment_counter, locks * 4))
        self.assertEqual(counter[0], 800)

    def test_child_acquires_separately_from_parent(self):
        lock = Lock(self.name, client=self.first)
        lock.acquire()
        grant = lock.grant

        def run_child():
            assert not lock.is_locked and not grant.is_valid
            grant.release()
            with lock.acquire(TIMEOUT):
                assert lock.sequence > grant.sequence

        child = self.start_child(run_child)
        self.wait_for_entries(1, 1)
        self.assertTrue(grant.is_valid)
        lock.release()
        child.join(TIMEOUT)
        self.assertEqual(child.exitcode, 0)

    def test_child_does_not_keep_lock_of_exited_parent(self):
        read_end, write_end = os.pipe()
        self.addCleanup(os.close, read_end)
        self.addCleanup(os.close, write_end)

        def run_child():
            self.acquire_grant(self.first)
            if os.fork() == 0:
                os.close(write_end)
                os.read(read_end, 1)
            os._exit(0)

        child = self.start_child(run_child)
        while child.exitcode is None:
            time.sleep(0.01)
        self.assertEqual(child.exitcode, 0)
        self.wait_for_entries(0, 0)

    def test_interrupted_wait_leaves_no_queue_entry(self):
        self.acquire_grant(self.second)
        self.set_alarm_handler(signal.default_int_handler)
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            self.acquire_grant(self.first)
        self.wait_for_entries(1, 0)

    def test_signal_handler_can_release_during_wait(self):
        grant = self.acquire_grant(self.first)
        self.set_alarm_handler(lambda *_: grant.release())
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        self.assertTrue(self.acquire_grant(self.first).is_valid)

    def test_interrupts_at_random_times_leave_connection_consistent(self):
        self.interrupt_repeatedly(Lock)

    def test_interrupts_at_random_times_leak_no_name_of_a_file(self):
        self.name, link = (self.cluster.directory / name for name in ("interrupted", "link"))
        self.name.touch()
        os.link(self.name, link)
        self.interrupt_repeatedly(FileLock)
        FileLock(link, TIMEOUT, client=self.second).acquire()

    def interrupt_repeatedly(self, lock_type):
        self.set_alarm_handler(signal.default_int_handler)
        # An interrupt in a finalizer is reported instead of raised.
        self.addCleanup(setattr, sys, "unraisablehook", sys.unraisablehook)
        sys.unraisablehook = lambda _: None
        lock = lock_type(self.name, TIMEOUT, client=self.first, on_blocking=lambda *_: None)

        # A function, because an interrupt at the end of a `while` body escapes `with` on 3.13.
        def use_until_alarm():
            while signal.getitimer(signal.ITIMER_REAL)[0]:
                with lock:
                    lock.grant.convert(Mode.PR, TIMEOUT)
                    lock.grant.convert(Mode.EX, TIMEOUT)

        generator = random.Random(1)
        for _ in range(3000):
            with contextlib.suppress(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, generator.uniform(1e-6, 6e-4))
                use_until_alarm()
                time.sleep(0.05)
            lock.release(force=True)  # An interrupt on entry to __exit__ skips the release.
        self.assertFalse(self.first.is_closed)
        self.wait_for_entries(0, 0)

    def test_timeouts_that_cross_grants_leak_no_lock(self):
        def acquire_repeatedly(client):
            for index in range(200):
                with contextlib.suppress(Timeout), Lock(self.name, index * 2e-6, client=client):
                    pass

        list(self.executor.map(acquire_repeatedly, [self.first, self.second] * 2))
        self.wait_for_entries(0, 0)
