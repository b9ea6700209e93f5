import os
import queue
import signal
import time
from unittest import mock

import loftlock
from loftlock import Lock, Mode, Timeout

from .cluster import Cluster
from .support import TIMEOUT, ClusterTestCase, wait_until


class FaultTest(ClusterTestCase):
    """The fence agent spares this process, which is an ancestor of the cluster's supervisor."""

    def get_cluster(self):
        cluster = Cluster("--failure-timeout=3s")
        self.addCleanup(cluster.close)
        return cluster

    def test_killed_daemon_loses_locks_and_fails_waiters_at_lease_deadline(self):
        lost_grants = queue.SimpleQueue()
        lock = Lock(self.name, client=self.first, on_lost=lost_grants.put)
        with self.assertRaises(loftlock.LockLostError), lock:
            waiter = self.executor.submit(self.acquire_grant, self.first)
            self.wait_for_entries(1, 1)
            os.kill(self.cluster.get_pid(1), signal.SIGKILL)
            connection = self.first._connection
            wait_until(lambda: not connection.is_connected, "the client has read the end of file")
            lease_deadline = connection.lease_deadline / 1e9
            self.assertTrue(lock.grant.is_valid)
            grant = lost_grants.get(timeout=TIMEOUT)
            self.assertGreaterEqual(time.clock_gettime(time.CLOCK_BOOTTIME), lease_deadline)
            self.assertTrue(grant.is_lost)
            self.assertRaises(loftlock.LockLostError, grant.check_valid)
            self.assertRaises(loftlock.LockLostError, lock.acquire)
            self.assertRaises(loftlock.ConnectionClosedError, waiter.result, TIMEOUT)
        self.assertGreater(self.acquire_grant(self.second).sequence, grant.sequence)

    def test_frozen_daemons_suspend_locks_until_they_resume(self):
        grant = self.acquire_grant(self.first)
        with self.cluster.pause_nodes(1, 2, 3):
            wait_until(lambda: not grant.is_valid, "the lease has expired")
            self.assertRaises(loftlock.SuspendedError, grant.check_valid)
        wait_until(lambda: grant.is_valid, "the lease is renewed")
        self.assertFalse(self.is_available())

    def test_late_grants_are_undone(self):
        upgraded = self.acquire_grant(self.first, mode=Mode.PR, kind="meta")
        sideways = self.acquire_grant(self.first, mode=Mode.PR, kind="open")
        with self.cluster.pause_nodes(1):
            self.assertRaises(Timeout, Lock(self.name, 0.01, client=self.first).acquire)
            self.assertRaises(Timeout, upgraded.convert, Mode.EX, 0.01)
            self.assertRaises(Timeout, sideways.convert, Mode.CW, 0.01)
        upgraded.convert(Mode.PR, TIMEOUT)
        self.assertTrue(self.is_available(mode=Mode.PR, kind="meta"))
        self.assertFalse(self.is_available(kind="meta"))
        wait_until(lambda: self.is_available(kind="open", mode=Mode.PR), "the open lock is PR")
        self.assertFalse(self.is_available(kind="open", mode=Mode.CW))
        sideways.release()
        self.assertTrue(self.is_available(kind="open"))
        self.wait_for_entries(0, 0)

    def test_releases_beyond_socket_buffer_are_sent_later(self):
        grants = [self.acquire_grant(self.first, mode=Mode.PR) for _ in range(2000)]
        with self.cluster.pause_nodes(1):
            for grant in grants:
                grant.release(confirm=False)
        self.wait_for_entries(0, 0)

    def test_timeout_covers_first_connection(self):
        environment = {"LOFTLOCK_SOCKET": self.cluster.get_socket_path(1)}
        with (
            mock.patch.dict(os.environ, environment),
            mock.patch("loftlock._client._default_client", None),
            self.cluster.pause_nodes(1),
        ):
            for acquire in (
                Lock(self.name, 0.1).acquire,
                lambda: loftlock.RangeOwner(self.name).lock(range(1), Mode.EX, 0.1),
            ):
                self.assertIsInstance(self.executor.submit(acquire).exception(TIMEOUT), Timeout)
