import atexit
import functools
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from loftlock import Client, Lock, Timeout

from .cluster import Cluster

TIMEOUT = 20


@functools.cache
def get_shared_cluster():
    cluster = Cluster()
    atexit.register(cluster.close)
    return cluster


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"not true after {TIMEOUT} s: {description}")
        time.sleep(0.002)


class ClusterTestCase(unittest.TestCase):
    """Provides a unique name, and the clients `first` and `second` on different nodes."""

    def get_cluster(self):
        return get_shared_cluster()

    def setUp(self):
        self.cluster = self.get_cluster()
        self.name = "/" + self.id()
        self.executor = ThreadPoolExecutor(8)
        self.addCleanup(self.executor.shutdown)
        self.first, self.second = self.connect_client(1), self.connect_client(2)

    def connect_client(self, node):
        client = Client(self.cluster.get_socket_path(node))
        self.addCleanup(client.close)
        return client

    def acquire_grant(self, client, **options):
        lock = Lock(self.name, TIMEOUT, client=client, **options)
        lock.acquire()
        return lock.grant

    def is_available(self, name=None, lock_type=Lock, **options):
        try:
            with lock_type(name or self.name, 0, client=self.second, **options):
                return True
        except Timeout:
            return False

    def wait_for_entries(self, granted_count, waiting_count):
        def has_entries():
            dump = self.second.get_locks(self.name)
            return (len(dump["granted"]), len(dump["waiting"])) == (granted_count, waiting_count)

        wait_until(has_entries, f"{granted_count} holders and {waiting_count} waiters")
