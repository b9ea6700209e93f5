"""Restarts of the daemon of node 1, to which the client `first` is connected."""

import asyncio
import multiprocessing
import os
import queue
import signal
import tempfile
import threading
import time

from loftlock import (
    AsyncLock,
    ConnectionClosedError,
    FileLock,
    Kind,
    Lock,
    Mode,
    RangeOwner,
    Timeout,
)

from .cluster import Cluster
from .support import TIMEOUT, ClusterTestCase, wait_until


class RestartTest(ClusterTestCase):
    def get_cluster(self):
        cluster = Cluster()  # A shared one would treat the tests' restarts as a crash loop.
        self.addCleanup(cluster.close)
        return cluster

    def stop_daemon(self, signal_number=signal.SIGKILL):
        os.kill(self.cluster.get_pid(1), signal_number)
        wait_until(lambda: not self.cluster.is_running(1), "the daemon has exited")
        wait_until(lambda: self.first._connection._resumption, "the client has taken its snapshot")

    def restart_daemon(self, signal_number=signal.SIGKILL):
        self.stop_daemon(signal_number)
        self.cluster.start_node(1)

    def test_value_block_outlasts_restart_of_its_writer(self) -> None:
        self.acquire_grant(self.second, mode=Mode.NL)
        writer = self.acquire_grant(self.first)
        writer.value = b"kept"
        writer.convert(Mode.PW)
        self.restart_daemon(signal.SIGTERM)
        writer.release()
        reader = self.acquire_grant(self.second, mode=Mode.PR, read_value=True)
        self.assertEqual(reader.value, b"kept".ljust(64, b"\0"))

    def test_stopped_holder_continues_between_two_daemons(self) -> None:
        context = multiprocessing.get_context("fork")
        parent_end, child_end = context.Pipe()

        def hold_lock() -> None:
            with Lock("child", client=self.first):
                child_end.send(None)
                child_end.recv()

        def terminate_daemon() -> None:
            os.kill(self.cluster.get_pid(1), signal.SIGTERM)
            wait_until(lambda: not self.cluster.is_running(1), "the daemon has exited")

        child = context.Process(target=hold_lock)
        child.start()
        self.addCleanup(child.kill)
        self.assertTrue(parent_end.poll(TIMEOUT))
        os.kill(child.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, child.pid, os.WSTOPPED)
        terminate_daemon()
        self.cluster.start_node(1)
        if not child.is_alive():
            self.skipTest("without unix_diag, the daemon evicts a stopped client")
        time.sleep(2)  # The child's last lease is then overdue by 40% of failure_timeout.
        terminate_daemon()
        os.kill(child.pid, signal.SIGCONT)
        time.sleep(1)
        self.cluster.start_node(1)
        self.assertFalse(self.is_available("child"))
        parent_end.send(None)
        child.join(TIMEOUT)
        self.assertEqual(child.exitcode, 0)

    def test_forked_child_waits_for_restart(self):
        self.acquire_grant(self.first)
        self.stop_daemon()
        lock = Lock("child", client=self.first)
        child = multiprocessing.get_context("fork").Process(target=lock.acquire)
        child.start()
        self.addCleanup(child.kill)
        child.join(0.3)
        self.cluster.start_node(1)
        child.join(TIMEOUT)
        self.assertEqual(child.exitcode, 0)

    def test_missing_daemon_is_no_conflict_for_forked_child(self):
        def try_lock():
            with self.assertRaises(ConnectionClosedError):
                Lock("child", 0, client=self.first).acquire()

        self.stop_daemon()
        child = multiprocessing.get_context("fork").Process(target=try_lock)
        child.start()
        self.addCleanup(child.kill)
        child.join(TIMEOUT)
        self.cluster.start_node(1)
        self.assertEqual(child.exitcode, 0)

    def test_held_locks_survive_while_program_makes_no_call(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        path, lost_grants, blocked_modes = f"{directory.name}/file", [], queue.SimpleQueue()
        file_lock = FileLock(path, client=self.first, on_lost=lost_grants.append)
        file_lock.acquire()
        lock = Lock(
            self.name,
            client=self.first,
            mode={Kind.WRITE: Mode.EX, Kind.OPEN: Mode.CW},
            on_blocking=lambda grant, mode: blocked_modes.put((grant.kind, mode)),
        )
        lock.acquire()
        grant = lock.grants[Kind.WRITE]
        grant.convert(Mode.PR)
        owner = RangeOwner("ranges", client=self.first)
        owner.lock(range(100), Mode.EX)
        owner.unlock(range(40, 50))

        for signal_number in (signal.SIGKILL, signal.SIGTERM):
            restart = self.executor.submit(self.restart_daemon, signal_number)
            while not restart.done():
                sum(range(1000))
            restart.result()
            (holder,) = self.first.get_locks(self.name)["granted"]
            self.assertEqual((holder["mode"], holder["sequence"]), ("PR", grant.sequence))

        waiter = self.executor.submit(self.acquire_grant, self.second)
        self.assertEqual(blocked_modes.get(timeout=TIMEOUT), (Kind.WRITE, Mode.EX))
        self.assertFalse(self.is_available(kind="open", mode=Mode.PR))
        self.assertTrue(self.is_available(kind="open", mode=Mode.CW))
        self.assertFalse(self.is_available(path, FileLock))
        self.assertFalse(self.is_available("ranges", byte_range=range(49, 51)))
        self.assertTrue(self.is_available("ranges", byte_range=range(40, 50)))
        grant.check_valid()
        lock.release()
        file_lock.release()
        owner.unlock(range(100))
        self.assertGreater(waiter.result(TIMEOUT).sequence, grant.sequence)
        self.assertTrue(self.is_available(path, FileLock))
        self.assertTrue(self.is_available("ranges", byte_range=range(100)))
        self.assertEqual(lost_grants, [])

    def test_conversion_and_waiters_keep_queue_order(self):
        converted = self.acquire_grant(self.first, mode=Mode.PR)
        blocker = self.acquire_grant(self.second, mode=Mode.PR)
        conversion = self.executor.submit(converted.convert, Mode.EX)
        self.wait_for_entries(2, 1)
        order, waiters = [], []

        def record_grant(index, client):
            with Lock(self.name, 3 * TIMEOUT, client=client):
                order.append(index)

        def has_tickets():
            requests = list(self.first._connection.requests.values())
            return sum(bool(request.queued_event) for request in requests) == 3

        for index, client in enumerate([self.first, self.second] * 2):
            waiters.append(self.executor.submit(record_grant, index, client))
            self.wait_for_entries(2, index + 2)
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            wait_until(has_tickets, "3 requests have a ticket")
            self.restart_daemon(signal_number)
            self.first.get_status()
            self.wait_for_entries(2, 5)
        blocker.release()
        conversion.result(TIMEOUT)
        self.assertEqual((converted.mode, order), (Mode.EX, []))
        converted.release()
        for waiter in waiters:
            waiter.result(TIMEOUT)
        self.assertEqual(order, [0, 1, 2, 3])

    def test_calls_wait_and_continue(self):
        idle_client, closed_client = self.connect_client(1), self.connect_client(1)
        self.acquire_grant(idle_client).release()
        Lock("closed", client=closed_client).acquire()
        temporary = self.acquire_grant(self.first, mode=Mode.NL)  # The new handles then differ.
        downgraded = self.acquire_grant(self.first)
        released = self.acquire_grant(self.first, kind="meta")
        temporary.release()
        self.stop_daemon(signal.SIGTERM)
        closed_client.close()
        downgraded.value = b"new"
        calls = [
            self.executor.submit(downgraded.convert, Mode.PR),
            self.executor.submit(released.release),
            self.executor.submit(self.acquire_grant, idle_client, kind="open"),
        ]
        self.assertRaises(Timeout, Lock("canceled", 0.01, client=self.first).acquire)
        self.assertEqual([call.done() for call in calls], [False] * 3)
        self.cluster.start_node(1)
        for call in calls:
            call.result(TIMEOUT)
        reader = self.acquire_grant(self.second, mode=Mode.PR, read_value=True)
        self.assertEqual(reader.value, b"new".ljust(64, b"\0"))
        self.assertTrue(self.is_available(kind="meta"))
        self.assertFalse(self.is_available(kind="open"))
        for name in ("closed", "canceled"):
            Lock(name, TIMEOUT, client=self.second).acquire()

    def test_tasks_wait_and_continue(self):
        async def acquire_lock():
            async with AsyncLock(self.name, client=self.first) as lock:
                return lock.sequence

        async def run_tasks():
            async with AsyncLock(self.name, client=self.first) as lock:
                canceled, waiter = (asyncio.create_task(acquire_lock()) for _ in range(2))
                await asyncio.to_thread(self.wait_for_entries, 1, 2)
                await asyncio.to_thread(self.stop_daemon)
                canceled.cancel()
                sequence, start = lock.sequence, self.executor.submit(self.cluster.start_node, 1)
            self.assertGreater(await waiter, sequence)
            start.result(TIMEOUT)

        asyncio.run(asyncio.wait_for(run_tasks(), 3 * TIMEOUT))
        self.wait_for_entries(0, 0)

    def test_child_forked_during_restart_has_own_connection(self):
        grant = self.acquire_grant(self.first)
        context = multiprocessing.get_context("fork")
        has_restarted = context.Event()

        def run_child():
            self.assertTrue(grant.is_released)
            self.assertTrue(has_restarted.wait(TIMEOUT))
            self.assertRaises(Timeout, Lock(self.name, 0, client=self.first).acquire)
            self.first.close()

        self.stop_daemon()
        child = context.Process(target=run_child)
        child.start()
        self.addCleanup(child.kill)
        self.cluster.start_node(1)
        has_restarted.set()
        child.join(TIMEOUT)
        self.assertEqual(child.exitcode, 0)
        self.assertFalse(self.is_available())
        grant.release()

    def test_busy_threads_exclude_each_other_beside_many_held_locks(self):
        for _ in range(3000):  # more than the replay's window
            self.acquire_grant(self.first, kind="open", mode=Mode.PR)
        counter, is_finished = [0], threading.Event()
        self.addCleanup(is_finished.set)

        def increment_counter(client):
            increment_count = 0
            while not is_finished.is_set():
                with Lock(self.name, client=client, mode=Mode.NL) as lock:
                    lock.grant.convert(Mode.EX)
                    value = counter[0]
                    time.sleep(0)
                    counter[0] = value + 1
                    lock.grant.convert(Mode.CR)
                increment_count += 1
            return increment_count

        clients = [self.first, self.first, self.first, self.second]
        workers = [self.executor.submit(increment_counter, client) for client in clients]
        wait_until(lambda: counter[0] > 20, "the workers run")
        self.restart_daemon()
        is_finished.set()
        self.assertEqual(sum(worker.result(TIMEOUT) for worker in workers), counter[0])
        self.assertFalse(self.is_available(kind="open"))
