import contextlib
import copy
import os
import subprocess
import sys
import tempfile
import threading
from unittest import mock

import loftlock
from loftlock import AsyncLock, FileLock, Kind, Lock, Mode, Timeout

from .cluster import REPOSITORY
from .support import TIMEOUT, ClusterTestCase

CLOSE_DESCRIPTORS_SCRIPT = """
import gc, os, socket, sys, threading, loftlock
lock = loftlock.FileLock(sys.executable)
lock.acquire()
grant = lock.grant
os.closerange(3, 1024)
sockets = [end for _ in range(4) for end in socket.socketpair()]  # These reuse the numbers.
assert not grant.is_valid and grant.is_lost and not lock.is_locked
try:
    lock.release()
    sys.exit("release did not report the loss")
except loftlock.LockLostError as error:
    assert "closed the client's descriptor" in str(error), error
for thread in set(threading.enumerate()) - {threading.current_thread()}:
    thread.join()
with lock:
    del grant
    gc.collect()
for end in sockets:
    end.send(b"x")
assert all(end.recv(100) == b"x" for end in sockets)
"""

CLOSED_STREAMS_SCRIPT = """
import os, sys, loftlock
def check_streams(_):
    assert not any(os.path.exists(f"/proc/self/fd/{number}") for number in range(3))
os.closerange(0, 3)
with loftlock.FileLock(sys.argv[1], on_acquired=check_streams):
    check_streams(None)
"""


class MisuseTest(ClusterTestCase):
    def test_decorator_refuses_body_that_would_run_later(self):
        def generate_rows():
            yield 1

        async def generate_rows_async():
            yield 1

        async def save_file():
            pass

        lock = FileLock(self.name, client=self.first)
        for function in [
            generate_rows,
            generate_rows_async,
            contextlib.contextmanager(generate_rows),
            lambda: generate_rows(),
            lambda: save_file(),
        ]:
            with self.subTest(function), self.assertRaisesRegex(TypeError, "would run after"):
                lock(function)()

    def test_misuse_of_arguments_is_named(self):
        async def handle_loss(_):
            pass

        lock = Lock(self.name, client=self.first)
        for pattern, call in [
            ("on_lost.*synchronous", lambda: Lock("a", on_lost=handle_loss)),
            ("on_blocking is True", lambda: Lock("a", on_blocking=True)),
            ("mode is a mapping", lambda: Lock("a", mode={Kind.META: Mode.EX}, kind="open")),
            ("timeout is True", lambda: lock.acquire(True)),
            ("cannot be copied", lambda: copy.copy(lock)),
            ("async with", lambda: contextlib.ExitStack().enter_context(AsyncLock("a"))),
            ("only coroutine functions", lambda: AsyncLock("a")(print)),
            ("read_value", lambda: self.acquire_grant(self.first).value),
        ]:
            with self.subTest(pattern), self.assertRaisesRegex((TypeError, ValueError), pattern):
                call()

    def test_release_by_other_thread_raises_unless_it_cleans_up(self):
        def try_with_cleanup():
            try:
                lock.acquire(0)
            finally:
                lock.release()

        with Lock(self.name, client=self.first) as lock:
            error = self.executor.submit(lock.release).exception(TIMEOUT)
            self.assertIsInstance(error, loftlock.NotHeldError)
            self.assertIsInstance(
                self.executor.submit(try_with_cleanup).exception(TIMEOUT), Timeout
            )
            self.assertFalse(self.is_available())

    def test_unlimited_wait_for_own_lock_raises(self):
        with FileLock(self.name, client=self.first):
            with self.assertRaisesRegex(loftlock.SelfDeadlockError, "held by the caller"):
                FileLock(self.name + "/.", client=self.second).acquire()
            self.wait_for_entries(1, 0)

    def test_unlimited_wait_behind_writer_that_own_lock_blocks_raises(self):
        with Lock(self.name, mode=Mode.PR, client=self.first):
            writer = self.executor.submit(self.acquire_grant, self.second)
            self.wait_for_entries(1, 1)
            with self.assertRaises(loftlock.SelfDeadlockError):
                Lock(self.name, mode=Mode.PR, client=self.first).acquire()
        writer.result(TIMEOUT)

    def test_unlimited_wait_behind_writer_of_same_process_raises(self):
        def acquire_twice():
            with Lock(self.name, mode=Mode.PR, client=self.first):
                self.executor.submit(self.acquire_grant, self.first)
                self.wait_for_entries(1, 1)
                Lock(self.name, mode=Mode.PR, client=self.first).acquire()

        error = self.executor.submit(acquire_twice).exception(TIMEOUT / 2)
        self.assertIsInstance(error, loftlock.SelfDeadlockError)

    def test_unlimited_wait_behind_writer_raises_in_other_pid_namespace(self):
        with mock.patch("os.getpid", return_value=1):
            test = self.test_unlimited_wait_behind_writer_that_own_lock_blocks_raises
            self.executor.submit(test).result(TIMEOUT / 2)

    def test_unlimited_wait_for_ended_thread_raises(self):
        lock = Lock(self.name, client=self.first)
        thread = threading.Thread(target=lock.acquire)
        thread.start()
        thread.join()
        self.assertRaisesRegex(loftlock.SelfDeadlockError, "ended without releasing", lock.acquire)
        lock.release(force=True)
        self.assertTrue(self.is_available())

    def test_force_frees_lock_of_ended_thread_after_own_grant_is_released(self):
        lock = Lock(self.name, client=self.first)
        lock.acquire()
        lock.grant.release()
        thread = threading.Thread(target=lock.acquire)
        thread.start()
        thread.join()
        lock.release(force=True)
        self.assertTrue(self.is_available())

    def test_closed_standard_streams_stay_closed(self):
        with tempfile.NamedTemporaryFile() as file:
            subprocess.run(
                [sys.executable, "-c", CLOSED_STREAMS_SCRIPT, file.name],
                cwd=REPOSITORY / "clients/python",
                env=os.environ | {"LOFTLOCK_SOCKET": self.cluster.get_socket_path(1)},
                timeout=TIMEOUT,
                check=True,
            )

    def test_closed_descriptors_lose_lock_and_spare_their_successors(self):
        result = subprocess.run(
            [sys.executable, "-c", CLOSE_DESCRIPTORS_SCRIPT],
            cwd=REPOSITORY / "clients/python",
            env=os.environ | {"LOFTLOCK_SOCKET": self.cluster.get_socket_path(1)},
            capture_output=True,
            text=True,
            timeout=TIMEOUT,
        )
        self.assertEqual((result.returncode, result.stderr), (0, ""))
