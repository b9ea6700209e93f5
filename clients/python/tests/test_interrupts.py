"""Exceptions from signal handlers, and the end of the interpreter."""

import contextlib
import dis
import errno
import functools
import itertools
import os
import random
import signal
import subprocess
import sys
import time
import unittest
from unittest import mock

import loftlock
from loftlock import FileLock, Lock, Mode, MultiLock, RangeOwner
from loftlock._hold import Hold
from loftlock._interrupts import defer_finalizers, is_mutex_owned

from .cluster import REPOSITORY
from .support import TIMEOUT, ClusterTestCase, wait_until

EXIT_SCRIPT = """
import sys, loftlock
def generate_rows():
    with loftlock.Lock(sys.argv[1] + "/inner"):
        yield
loftlock.Lock(sys.argv[1]).acquire()
rows = generate_rows()
next(rows)
print(flush=True)
sys.stdin.read()
"""


def run_with_interrupt(function, bytecode_index):
    """Raise KeyboardInterrupt at `bytecode_index` in the package, or return false."""
    directory, indexes = os.path.dirname(loftlock.__file__), itertools.count()

    def trace_frame(frame, event, _):
        if not frame.f_code.co_filename.startswith(directory):
            return None
        frame.f_trace_opcodes = True
        # The marker NOT_TAKEN of Python 3.14 runs no signal handler, and is outside any `try`.
        is_marker = dis.opname[frame.f_code.co_code[frame.f_lasti]] == "NOT_TAKEN"
        if event == "opcode" and not is_marker and next(indexes) == bytecode_index:
            raise KeyboardInterrupt
        return trace_frame

    with defer_finalizers():  # A finalizer would swallow the interrupt.
        sys.settrace(trace_frame)
        try:
            function()
        except KeyboardInterrupt:
            return True
        finally:
            sys.settrace(None)
    return False


class InterruptTest(ClusterTestCase):
    def interrupt_repeatedly(self, error, use_lock, clean_up):
        def raise_error(*_):
            raise error.with_traceback(None)

        def use_until_alarm():
            while signal.getitimer(signal.ITIMER_REAL)[0]:
                use_lock()

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, raise_error))
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        # An interrupt in a finalizer is reported instead of raised.
        self.addCleanup(setattr, sys, "unraisablehook", sys.unraisablehook)
        sys.unraisablehook = lambda _: None
        generator = random.Random(1)
        for _ in range(2000):
            with contextlib.suppress(type(error)):
                signal.setitimer(signal.ITIMER_REAL, generator.uniform(1e-6, 8e-4))
                use_until_alarm()
                time.sleep(0.001)
            clean_up()

    def test_os_error_from_handler_releases_no_other_lock(self):
        grant = self.acquire_grant(self.first)
        lock = FileLock(self.cluster.directory / "interrupted", TIMEOUT, client=self.first)

        def use_lock():
            with lock:
                lock.grant.check_valid()

        for error in TimeoutError("alarm"), OSError(errno.EBADF, "alarm"), BrokenPipeError():
            self.interrupt_repeatedly(error, use_lock, lambda: lock.release(force=True))
            grant.check_valid()
        self.assertFalse(self.is_available())

    def test_interrupt_in_cleanup_after_timeout_leaves_no_intention(self):
        directory = self.cluster.directory / "polled"
        lock, abandon = FileLock(directory / "scene", 0, client=self.first), Hold.abandon
        interrupts = [KeyboardInterrupt]

        def interrupt_once(hold):
            if interrupts:
                raise interrupts.pop()
            abandon(hold)

        patch = mock.patch.object(Hold, "abandon", interrupt_once)
        with FileLock(lock.lock_file, client=self.second), patch:
            self.assertRaises(KeyboardInterrupt, lock.acquire)
        wait_until(lambda: self.is_available(directory, FileLock, tree=True), "the tree is free")

    @unittest.expectedFailure  # See docs/known-issues.md.
    def test_interrupt_while_a_file_is_closed_reaches_the_program(self):
        lock = FileLock(self.cluster.directory / "closed", TIMEOUT, client=self.first)
        lock.acquire()
        self.addCleanup(lock.release, force=True)
        interrupt = mock.patch("loftlock._path._read_descriptor_identity")
        with mock.patch("sys.unraisablehook"), interrupt as read_identity:
            read_identity.side_effect = KeyboardInterrupt
            self.assertRaises(KeyboardInterrupt, lock.release)

    def test_interrupts_leak_no_uncontended_lock(self):
        lock = Lock(self.name, TIMEOUT, client=self.first)

        def use_lock():
            with lock:
                pass

        self.interrupt_repeatedly(KeyboardInterrupt(), use_lock, lambda: lock.release(force=True))
        self.acquire_grant(self.second)

    def test_interrupt_at_each_bytecode_leaks_no_uncontended_lock(self):
        lock, connection = Lock(self.name, TIMEOUT, client=self.first), self.first._connection

        def use_lock():
            with lock:
                pass

        def is_idle():
            return not (connection.requests or connection.releases or connection.holds)

        use_lock()
        bytecode_index = 0
        while run_with_interrupt(use_lock, bytecode_index):
            self.assertFalse(is_mutex_owned() or connection._leader, bytecode_index)
            lock.release(force=True)
            with lock:
                self.assertEqual(lock.lock_counter, 1, bytecode_index)
            wait_until(is_idle, f"the interrupt at bytecode {bytecode_index} has left nothing")
            bytecode_index += 1
        self.assertGreater(bytecode_index, 500)
        self.acquire_grant(self.second)

    @mock.patch("loftlock._shortpath._ANSWER_TIMEOUT", 0)
    @mock.patch("loftlock._connection.Connection._spin_until_readable", lambda *_: False)
    def test_interrupt_at_each_bytecode_leaks_no_lock_with_late_answer(self):
        self.test_interrupt_at_each_bytecode_leaks_no_uncontended_lock()

    def test_interrupts_leak_no_range(self):
        owner = RangeOwner(self.name, client=self.first)

        def use_ranges():
            for start in range(0, 40, 10):
                owner.lock(range(start, start + 15), Mode.PR if start % 20 else Mode.EX, TIMEOUT)
            owner.unlock(range(3, 7))

        def clean_up():
            self.assertIsNone(owner._changer)
            owner.unlock()

        self.interrupt_repeatedly(KeyboardInterrupt(), use_ranges, clean_up)
        wait_until(lambda: not self.second.get_range_locks(self.name)["granted"], "no range")

    def test_interrupts_leak_no_member_of_a_set(self):
        names = [f"{self.name}/{index}" for index in range(12)]
        held = self.acquire_grant(self.first)
        for paths, is_exact in (names, True), (names[:3], False):
            lock = MultiLock(paths, TIMEOUT, exact=is_exact, client=self.first)

            def use_set(lock=lock):
                with lock:
                    pass

            self.interrupt_repeatedly(
                KeyboardInterrupt(), use_set, functools.partial(lock.release, force=True)
            )
            held.check_valid()
            with MultiLock(paths, TIMEOUT, exact=is_exact, client=self.second):
                pass

    def test_release_at_interpreter_exit_outlasts_paused_daemon(self):
        with subprocess.Popen(
            [sys.executable, "-c", EXIT_SCRIPT, self.name],
            cwd=REPOSITORY / "clients/python",
            env=os.environ | {"LOFTLOCK_SOCKET": self.cluster.get_socket_path(1)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as process:
            try:
                process.stdout.readline()
                with self.cluster.pause_nodes(1):
                    process.stdin.close()
                    time.sleep(0.4)
                self.assertEqual(process.wait(TIMEOUT), 0)
            finally:
                process.kill()
        Lock(self.name, TIMEOUT, client=self.second).acquire()
