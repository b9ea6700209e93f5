"""A daemon that returns between the end of the lease and the end of its failure timeout."""

import os
import resource
import signal
import subprocess
import time
from unittest import mock

from loftlock import Lock, _resume

from .cluster import Cluster, get_binary
from .support import ClusterTestCase, wait_until

FAILURE_TIMEOUT = 6  # the default, in seconds


class ReconnectTest(ClusterTestCase):
    def get_cluster(self):
        cluster = Cluster()
        self.addCleanup(cluster.close)
        return cluster

    def test_client_tries_to_reconnect_after_its_lease(self):
        loss_times = []
        lock = Lock("held", client=self.first, on_lost=lambda _: loss_times.append(read_clock()))
        lock.acquire()
        exit_time = read_clock()
        os.kill(self.cluster.get_pid(1), signal.SIGKILL)
        wait_until(lambda: self.first._connection._resumption, "the client has taken its snapshot")
        lease_deadline = self.first._connection._resumption._session.lease_deadline
        wait_until(lambda: loss_times, "the lock is lost")
        self.assertGreater(loss_times[0] - exit_time, FAILURE_TIMEOUT * 1e9)
        # A lease fence ends at 1.375 times the timeout after the renewal, and the lease at 0.9.
        self.assertLess(loss_times[0] - lease_deadline, FAILURE_TIMEOUT * 0.475e9)

    def test_delay_between_attempts_grows(self) -> None:
        losses = []
        lock = Lock("held", client=self.first, on_lost=losses.append)
        lock.acquire()
        with mock.patch.object(_resume, "_create_socket", wraps=_resume._create_socket) as create:
            os.kill(self.cluster.get_pid(1), signal.SIGKILL)
            wait_until(lambda: losses, "the lock is lost")
        self.assertIn(create.call_count, range(1, 40))

    def test_client_without_a_free_descriptor_reconnects(self):
        lock = Lock("held", client=self.first)
        lock.acquire()
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        self.addCleanup(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        script = 'sleep 0.5; kill -KILL $1; sleep 0.5; "$0" cluster restart --dir="$2" --node=1'
        arguments = [get_binary(), str(self.cluster.get_pid(1)), self.cluster.directory]
        restart = subprocess.Popen(["sh", "-c", script, *arguments], stdout=subprocess.DEVNULL)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        self.assertEqual(restart.wait(), 0)
        lock.release()


def read_clock():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)
