"""Event sequences that a real daemon does not produce on demand."""

import os
import queue
import select
import socket
import struct
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import loftlock
from loftlock._wire import FLAG_ACKNOWLEDGE, encode_cancel, encode_downgrade

from .support import TIMEOUT, wait_until

FAR_DEADLINE = 1 << 62
DAEMON_CLOCK_OFFSET = 100 * 10**9


class ScriptedDaemonTestCase(unittest.TestCase):
    def send_welcome(self):
        self.send_event("BHIq", 1, 1, 3, FAR_DEADLINE)

    def setUp(self):
        self.executor = ThreadPoolExecutor(1)
        self.addCleanup(self.executor.shutdown)
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.listener = socket.socket(socket.AF_UNIX)
        self.addCleanup(self.listener.close)
        self.listener.settimeout(TIMEOUT)
        self.listener.bind(os.path.join(directory.name, "socket"))
        self.listener.listen()
        client = self.executor.submit(loftlock.Client, self.listener.getsockname())
        self.accept_connection()
        self.client = client.result(TIMEOUT)
        self.addCleanup(self.client.close)

    def accept_connection(self):
        self.daemon, _ = self.listener.accept()
        self.addCleanup(self.daemon.close)
        self.daemon.settimeout(TIMEOUT)
        self.assertEqual(self.read_request(), bytes([1, 1, 0, 5, 0]))
        self.send_welcome()

    def read_request(self):
        return self.daemon.recv(struct.unpack("<I", self.daemon.recv(4))[0])

    def send_event(self, layout, *fields):
        body = struct.pack("<" + layout, *fields)
        for byte in struct.pack("<I", len(body)) + body:
            self.daemon.send(bytes([byte]))

    def start_acquisition(self, **options):
        return self.executor.submit(loftlock.Lock("/a", client=self.client, **options).acquire)

    def grant_request(self):
        self.send_event("B4sBBIQB", 2, self.read_request()[1:5], 0, 1, 42, 7, 0)

    def refuse_request(self, retry_milliseconds):
        self.send_event("B4sBI6s", 3, self.read_request()[1:5], 3, retry_milliseconds, b"node 2")


class TimeNamespaceTest(ScriptedDaemonTestCase):
    def read_daemon_clock(self):
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME) + DAEMON_CLOCK_OFFSET

    def send_welcome(self):
        self.send_event("BHIqqq", 1, 2, 3, 0, self.read_daemon_clock(), DAEMON_CLOCK_OFFSET)

    def test_lease_expires_on_daemon_clock(self):
        self.send_event("Bq", 9, self.read_daemon_clock() + TIMEOUT * 10**9)
        self.assertFalse(self.client.is_suspended)
        self.send_event("Bq", 9, self.read_daemon_clock())
        wait_until(lambda: self.client.is_suspended, "the lease has expired")


class ScriptedDaemonTest(ScriptedDaemonTestCase):
    def test_idle_client_sees_shorter_lease_at_once(self):
        acquisition = self.start_acquisition(thread_local=False)
        self.grant_request()
        grant = acquisition.result(TIMEOUT).lock.grant
        self.assertTrue(grant.is_valid)
        self.send_event("Bq", 9, 1)
        self.assertFalse(grant.is_valid)
        self.send_event("Bq", 9, FAR_DEADLINE)
        self.assertTrue(grant.is_valid)

    def test_uncontended_grant_waits_for_lease(self):
        self.send_event("Bq", 9, 1)
        self.assertTrue(self.client.is_suspended)
        # The grant of the first ID is readable as soon as the request is sent.
        self.send_event("BIBBIQB", 2, 1, 0, 1, 42, 7, 0)
        self.assertRaises(loftlock.Timeout, loftlock.Lock("/a", 0.05, client=self.client).acquire)

    def test_allow_delegation_is_second_byte_of_flags(self):
        self.start_acquisition(mode="PR", allow_delegation=True, read_value=True)
        self.assertEqual(self.read_request()[9:], bytes([0x84, 0x01, 7, 3, 7, 0]) + b"/a")

    def test_grant_and_notification_wait_for_lease(self):
        reclaimed_grants = queue.SimpleQueue()
        self.send_event("Bq", 9, 1)
        acquisition = self.start_acquisition(on_reclaim=reclaimed_grants.put)
        self.grant_request()
        self.send_event("BI", 8, 42)
        time.sleep(0.1)
        self.assertTrue(self.client.is_suspended)
        self.assertFalse(acquisition.done())
        self.send_event("Bq", 9, FAR_DEADLINE)
        acquisition.result(TIMEOUT)
        self.assertEqual(reclaimed_grants.get(timeout=TIMEOUT).sequence, 7)

    def test_confirmation_does_not_finish_later_down_conversion(self):
        lock = loftlock.Lock("/a", client=self.client)
        acquisition = self.executor.submit(lock.acquire)
        self.grant_request()
        acquisition.result(TIMEOUT)
        grant = self.executor.submit(lambda: lock.grant).result(TIMEOUT)
        self.assertRaises(loftlock.Timeout, grant.convert, "PR", 0.01)
        conversion = self.executor.submit(grant.convert, "NL", TIMEOUT)
        self.read_request()
        self.read_request()
        self.send_event("BIB", 5, 42, loftlock.Mode.PR)
        time.sleep(0.1)
        self.assertFalse(conversion.done())
        self.send_event("BIB", 5, 42, loftlock.Mode.NL)
        conversion.result(TIMEOUT)

    def test_confirmation_does_not_finish_later_conversion_to_same_mode(self):
        lock = loftlock.Lock("/a", client=self.client, thread_local=False)
        acquisition = self.executor.submit(lock.acquire)
        self.grant_request()
        acquisition.result(TIMEOUT)
        lock.grant.value = b"first"
        self.assertRaises(loftlock.Timeout, lock.grant.convert, "EX", 0.01)
        lock.grant.value = b"second"
        conversion = self.executor.submit(lock.grant.convert, "EX", TIMEOUT)
        self.assertIn(b"first", self.read_request())
        time.sleep(0.1)
        self.send_event("BIB", 5, 42, loftlock.Mode.EX)
        self.assertIn(b"second", self.read_request())
        time.sleep(0.1)
        self.assertFalse(conversion.done())
        self.send_event("BIB", 5, 42, loftlock.Mode.EX)
        conversion.result(TIMEOUT)

    def test_down_conversion_behind_abandoned_conversion_takes_effect(self):
        lock = loftlock.Lock("/a", mode="PR", client=self.client, thread_local=False)
        acquisition = self.executor.submit(lock.acquire)
        self.grant_request()
        acquisition.result(TIMEOUT)
        for mode in ("EX", "NL"):
            self.assertRaises(loftlock.Timeout, lock.grant.convert, mode, 0.01)
        self.assertEqual(lock.grant.mode, loftlock.Mode.NL)
        self.refuse_request(50)
        while (request := self.read_request()) == encode_cancel(2)[4:]:
            pass
        expected = encode_downgrade(42, FLAG_ACKNOWLEDGE, loftlock.Mode.NL, b"")
        self.assertEqual(request, expected[4:])

    def test_memory_refusal_is_retried_after_hint(self):
        acquisition, start = self.start_acquisition(), time.monotonic()
        self.refuse_request(50)
        self.grant_request()
        acquisition.result(TIMEOUT)
        self.assertGreaterEqual(time.monotonic() - start, 0.05)

    def test_memory_refusal_is_raised_if_hint_exceeds_timeout(self):
        acquisition = self.start_acquisition(timeout=TIMEOUT)
        self.refuse_request(60_000)
        self.assertEqual(acquisition.exception(TIMEOUT).retry_after, 60)
        self.assertIn("node 2", str(acquisition.exception()))

    def test_fatal_event_gives_reason(self):
        acquisition = self.start_acquisition()
        self.send_event("B10s", 12, b"bad handle")
        self.assertIn("bad handle", str(acquisition.exception(TIMEOUT)))

    def test_truncated_event_ends_connection(self):
        acquisition = self.start_acquisition()
        self.send_event("B4sBB", 2, self.read_request()[1:5], 0, 1)
        self.assertIn("malformed", str(acquisition.exception(TIMEOUT)))
        self.assertTrue(self.client.is_closed)


class ScriptedRestartTest(ScriptedDaemonTestCase):
    token = 0

    def send_welcome(self):
        self.token += 1
        now = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        self.lease_deadline = now + TIMEOUT * 10**9
        self.send_event("BHIqqqQ", 1, 3, 3, self.lease_deadline, now, 0, self.token)

    def acquire_grant(self):
        lock = loftlock.Lock("/a", client=self.client, thread_local=False)
        acquisition = self.executor.submit(lock.acquire)
        self.grant_request()
        acquisition.result(TIMEOUT)
        return lock.grant

    def restart_daemon(self):
        self.daemon.close()
        self.accept_connection()
        self.assertEqual(self.read_request(), struct.pack("<BQ", 8, self.token - 1))

    def finish_replay(self):
        self.assertEqual(self.read_request(), bytes([9]))
        self.send_event("B", 15)

    def test_replay_is_repeated_after_memory_refusal(self):
        grant = self.acquire_grant()
        self.restart_daemon()
        self.send_event("B", 14)
        start = time.monotonic()
        self.refuse_request(50)
        request = self.read_request()
        self.assertGreaterEqual(time.monotonic() - start, 0.05)
        block = struct.pack("<QBBIQIQIQ", 0, 0, 0, 0, 0, 42, 7, 0, 0)
        self.assertEqual(request[9:], b"\x80\x30" + block + bytes([7, 5, 7, 0]) + b"/a")
        grant.release(confirm=False)
        self.send_event("B4sBBIQB", 2, request[1:5], 0, 1, 43, 7, 0)
        self.finish_replay()
        self.assertEqual(self.read_request(), struct.pack("<BIBB", 5, 43, 0, 0))

    def test_failed_replay_loses_locks_and_sends_nothing_until_close(self):
        grant = self.acquire_grant()
        self.restart_daemon()
        self.send_event("B", 14)
        self.send_event("B4sBI", 3, self.read_request()[1:5], 8, 0)
        wait_until(lambda: grant.is_lost, "the lock is lost")
        self.assertEqual(select.select([self.daemon], [], [], 0.1)[0], [])
        self.client.close()
        self.assertEqual(self.daemon.recv(1), b"")

    def test_refused_resumption_loses_locks(self):
        grant = self.acquire_grant()
        self.restart_daemon()
        self.send_event("B9s", 12, b"bad token")
        wait_until(lambda: grant.is_lost, "the lock is lost")
        self.assertRaisesRegex(loftlock.LockLostError, "bad token", grant.check_valid)

    def test_end_of_file_during_replay_loses_locks(self):
        grant = self.acquire_grant()
        self.restart_daemon()
        self.send_event("B", 14)
        self.grant_request()
        self.daemon.close()
        wait_until(lambda: grant.is_lost, "the lock is lost")
        self.assertRaisesRegex(loftlock.LockLostError, "replay", grant.check_valid)

    def test_lease_before_resuming_is_ignored_and_deferred_grant_is_requested_again(self):
        self.send_event("Bq", 9, 1)
        acquisition = self.start_acquisition()
        self.grant_request()
        self.restart_daemon()
        self.send_event("Bq", 9, self.lease_deadline)
        self.send_event("B", 14)
        self.finish_replay()
        self.grant_request()
        self.assertTrue(self.client.is_suspended)
        self.send_event("Bq", 9, self.lease_deadline)
        acquisition.result(TIMEOUT)

    def test_unconfirmed_close_ends_session_with_next_daemon(self):
        self.acquire_grant()
        self.client.close()
        self.assertEqual(self.daemon.recv(1), b"")
        self.restart_daemon()
        self.send_event("B", 14)
        self.finish_replay()
        self.assertEqual(self.daemon.recv(1), b"")
