"""The connection to the daemon: frames, the lease, waiting, threads and fork.

Reading. A caller that waits for an answer becomes the leader if there is none, and reads by itself,
so an uncontended request wakes no other thread. A waiting task makes its event loop the leader.
Input wakes the reader thread only while there is no leader, and an answer or a notification may
come. Otherwise only leases arrive, which `refresh_lease` reads, or else the reader thread after
_RECHECK_INTERVAL. The end of the connection always wakes it.

An event is removed from the input only after it has been applied, and applying it again changes
nothing; see _interrupts.py.

Restarts. When its daemon exits, the connection is paused: it applies no event and sends nothing.
Calls work as usual, with the old handles, and their frames collect in the output. The reader thread
replays a snapshot (_replay.py) to the next daemon (_resume.py), and then replaces all handles.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import logging
import os
import queue
import select
import struct
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from . import _wire
from ._batch import Batch
from ._clock import ClockComparison, compute_deadline, read_boot_time
from ._errors import ConnectionClosedError, UnavailableError
from ._interrupts import (
    check_not_nested,
    defer_finalizers,
    exhaust_iterator,
    is_mutex_owned,
    mutex,
    reraise_interrupt,
    run_atomically,
)
from ._replay import Snapshot
from ._request import GrantedLock, Request
from ._resume import Resumption, Session, wait_for_close_confirmation
from ._socket import BufferedSocket

# All times are in seconds.
CANCEL_TIMEOUT = 0.25  # for the daemon to confirm a cancellation
TRY_TIMEOUT = 2.0  # for the master to answer a request that may not wait
_CLOSE_TIMEOUT = 1.0  # for the daemon to accept the buffered requests
LEADER_TIMEOUT = 0.02  # after which a leader leaves the reading to the reader thread
_RECHECK_INTERVAL = 1.0  # bounds the delay of a signal handler, and of noticing a closed socket
# A leader polls for _SPIN_TIME before it sleeps, since its wake-up would take as long as a local
# answer. If that fails, the next _SPIN_BACKOFF_COUNT leaders sleep at once.
_SPIN_TIME = 100e-6
_SPIN_BACKOFF_COUNT = 32

_IDLE_EPOLL_MASK = select.EPOLLRDHUP

_WELCOME_ID = 0
_CLOSED_REASON = "the client was closed"
_unpack_key = struct.Struct("<xI").unpack_from
_logger = logging.getLogger("loftlock")

_connections: set[Connection] = set()


class Connection:
    """A connection and its two threads. The mutex guards it."""

    def __init__(self, socket_path: str, timeout: float | None) -> None:
        self.node = 0
        self.boot_id = b""  # of the daemon's machine, once a path lock has needed it
        self._version = 0
        self.lease_deadline = 0  # CLOCK_BOOTTIME in nanoseconds
        self.close_reason = ""  # empty while the connection is open
        self.is_inherited = False  # true in a forked child
        self.requests: dict[int, Request] = {}  # by ID
        self.releases: dict[int, Request] = {}  # by handle
        self.downgrades: dict[int, Request] = {}  # by handle
        # A listener gets each notification's body, and an empty one when its lock is lost.
        self.listeners: dict[int, Callable[[bytes], None]] = {}  # by handle
        self.intentions: dict[object, object] = {}  # those that later locks may share, by plan
        self.holds: dict[object, object] = {}  # the Hold of each unreleased Grant; see ShortHold
        self.handles: dict[int, GrantedLock] = {}  # An interrupt can leave a released one here.
        self.batches: set[Batch] = set()  # those that may have a lock
        self.pending_batches: list[Batch] = []  # those that may lack an answer
        self.request_flags = 0  # for each Lock and Convert
        self.has_requested_lock = False  # If so, the next daemon may wait for a replay.
        self.is_connected = True  # false while the connection is paused, and after its end
        self._is_paused = False
        self._is_closed = False  # by the application
        self._session = Session(socket_path)
        self._resumption: Resumption | None = None
        self._confirmations: dict[int, Request] = {}  # that the previous daemon has not sent
        self._last_id = _WELCOME_ID
        self._leader = 0  # a thread identifier
        self._spin_backoff = 0
        self.leading_tasks: set[object] = set()  # the waits whose event loop reads
        self.deferred: list[bytes] = []  # grants read while suspended, and later notifications
        self.callbacks: queue.SimpleQueue[tuple[Callable[[bytes], None], bytes] | None]
        self.callbacks = queue.SimpleQueue()
        deadline = compute_deadline(timeout)
        check_not_nested()
        with mutex:
            self._socket = BufferedSocket()
            self.output = self._socket.output
            _connections.add(self)
        try:
            self._socket.connect(socket_path, deadline)
            threading.Thread(target=self._run_reader, name="loftlock-reader", daemon=True).start()
            self._exchange_greetings(deadline)
        except BaseException as error:
            self.terminate("the connection was not established")
            self._close_descriptors()
            recover_connections()
            if isinstance(error, OSError):
                reraise_interrupt(error)
                message = f"cannot connect to the daemon at {socket_path!r}: {error}"
                raise ConnectionClosedError(message) from error
            raise

    def _exchange_greetings(self, deadline: float) -> None:
        request = Request()
        self._clocks = ClockComparison()
        with mutex:
            self.append_request(request, _wire.HELLO)
        if not self.wait_for_answer(request, deadline):
            raise TimeoutError("it did not answer in time")
        if not request.answer:
            self.check_open()

    def get_descriptor(self) -> int:
        """Return the socket's descriptor."""
        return self._socket.descriptor

    def check_open(self) -> None:
        """Raise ConnectionClosedError if the connection has ended."""
        if self.close_reason:
            raise ConnectionClosedError(f"the connection has ended: {self.close_reason}")

    def check_range_support(self) -> None:
        """Raise UnavailableError if the daemon has no byte ranges."""
        self.check_version("byte ranges", _wire.RANGE_VERSION)

    def check_version(self, features: str, version: int) -> None:
        """Raise UnavailableError if the daemon lacks `version`, which introduced `features`."""
        if self._version < version:
            message = f"{features} need client protocol version {version}"
            raise UnavailableError(f"{message}, not {self._version}: upgrade the daemon")

    def refresh_lease(self) -> bool:
        """Return whether the lease is valid, after reading what the reader thread has not seen."""
        socket = self._socket
        try:
            socket.check_descriptor()
            if self._has_lease() and (is_mutex_owned() or not socket.create_poller().poll(0)):
                return True
        except OSError as error:
            reraise_interrupt(error)
        check_not_nested()
        try:
            with mutex:
                if not (self._leader and self._has_lease()):  # A leader would miss its answer.
                    self.read_events()
        except BaseException:
            recover_connections()
            raise
        return self._has_lease()

    def check_descriptor(self) -> None:
        """End the connection if the program has closed its descriptor."""
        try:
            self._socket.check_descriptor()
        except OSError as error:
            reraise_interrupt(error)
            self.refresh_lease()

    def read_events(self) -> None:
        """Apply the events that have arrived."""
        with mutex:
            self._receive_events()
            self.flush_output()

    def _has_lease(self) -> bool:
        return read_boot_time() < self.lease_deadline

    def append_request(self, request: Request, frame: bytes) -> None:
        """Queue `frame`, whose answer finishes `request`. The caller holds `mutex`."""
        if self.close_reason:
            self.check_open()
        request.frame = frame
        run_atomically((self.requests.setdefault, request.id, request), (self.output.extend, frame))

    def allocate_id(self) -> int:
        """Return an unused request ID. The caller holds `mutex`."""
        while True:
            self._last_id = self._last_id % _wire.MAX_ID + 1
            if self._last_id not in self.requests:
                return self._last_id

    def allocate_ids(self, count: int) -> range:
        """Return `count` consecutive unused request IDs. The caller holds `mutex`."""
        while True:
            start = self._last_id + 1 if self._last_id + count <= _wire.MAX_ID else 1
            ids, self._last_id = range(start, start + count), start + count - 1
            if not any(map(ids.__contains__, self.requests)):
                return ids

    def rearm_confirmation(self, confirmation: Request) -> bool:
        """Return whether a release that shares `confirmation` is unconfirmed, and so not done."""
        with mutex:
            tables = (self.releases, self._confirmations)
            confirmation.is_done = not any(confirmation in table.values() for table in tables)
            return not confirmation.is_done

    def list_holds(self) -> list[tuple[object, object]]:
        """Return the grants that are not released, with their holds. The caller holds `mutex`."""
        holds: list[tuple[Any, Any]] = list(self.holds.items())
        return [(hold.grants[0] if key is hold else key, hold) for key, hold in holds]

    def cancel_request(self, request: Request) -> None:
        """Ask the daemon to withdraw `request` if it is unanswered."""
        with mutex:
            if self.requests.get(request.id) is request:
                request.is_canceled = True
                self.output.extend(_wire.encode_cancel(request.id))
            self.flush_output()

    def wait_for_answer(self, request: Request, deadline: float) -> bool:
        """Send the output and return whether `request` is done before `deadline`.

        After an exception, the caller calls recover_connections.
        """
        if request.is_done:
            return True
        with mutex:
            has_output = bool(self.output)
            self.send_as_leader()
        return self.read_answer(request, deadline, has_output)

    def spin_for_answer(self, request: Request) -> bool:
        """Like `wait_for_answer` without sleeping. It sends nothing if spinning is unpromising."""
        if self._leader or self.leading_tasks or not self.output:
            return False
        if self._spin_backoff > 0:
            self._spin_backoff -= 1
            return False
        return self.wait_for_answer(request, 0)

    def send_as_leader(self) -> None:
        """Begin `wait_for_answer`. The caller holds `mutex`, and then calls `read_answer`."""
        if not self._leader:
            self._leader = threading.get_ident()
        self.flush_output()

    def read_answer(self, request: Request, deadline: float, has_sent: bool) -> bool:
        """Complete `wait_for_answer`. `has_sent` says that `send_as_leader` had output."""
        if self._leader == threading.get_ident():
            try:
                poller = self._socket.create_poller()
                if self._spin_until_readable(poller):
                    with mutex:
                        self._receive_events(request if has_sent else None)
                        if request.is_done:
                            self._leader = 0
                            self.flush_output()
                            return True
                self._read_as_leader(poller, request, deadline)
            except BaseException:
                self._leader = 0
                raise
            with mutex:
                self._leader = 0
                self.flush_output()
        if sys.is_finalizing():
            return self._wait_without_reader(request, deadline)
        return request.is_done or _wait_for_reader(request, deadline)

    def _wait_without_reader(self, request: Request, deadline: float) -> bool:
        """Wait while the interpreter exits. No other thread runs, so a restart ends the session."""
        while not request.is_done and time.monotonic() < deadline:
            self.read_events()
            if self.is_connected:
                self._read_as_leader(self._socket.create_poller(), request, deadline)
            else:
                self.terminate("the daemon has exited during the interpreter's exit")
                self._report_loss()
                break
        return request.is_done

    def _read_as_leader(self, poller: select.poll, request: Request, deadline: float) -> None:
        deadline = min(deadline, time.monotonic() + LEADER_TIMEOUT)
        while self.is_connected and not request.is_done:
            remaining = deadline - time.monotonic()
            if remaining <= 0 or not poller.poll(remaining * 1000):
                return
            with mutex:
                self._receive_events()
                if self.output:  # It was more than the socket accepted.
                    self.flush_output()

    def _spin_until_readable(self, poller: select.poll) -> bool:
        if self._spin_backoff > 0:
            self._spin_backoff -= 1
            return False
        deadline = time.monotonic() + _SPIN_TIME
        while not poller.poll(0):
            if time.monotonic() >= deadline:
                self._spin_backoff = _SPIN_BACKOFF_COUNT
                return False
        return True

    def flush_output(self) -> None:
        """Send what the socket accepts, and update the epoll set. The caller holds `mutex`."""
        if not self.is_connected:
            return
        socket = self._socket
        try:
            if self._leader or self.leading_tasks:
                if socket.epoll_mask != _IDLE_EPOLL_MASK:
                    socket.set_epoll_mask(_IDLE_EPOLL_MASK)
                if self.output:
                    socket.send_output()
                return
            if self.output:
                socket.send_output()
            if self.output:
                socket.set_epoll_mask(select.EPOLLIN | select.EPOLLOUT)
            elif (
                self.requests
                or self.releases
                or self.downgrades
                or self.listeners
                or self.pending_batches
            ):
                socket.set_epoll_mask(select.EPOLLIN)
            elif socket.epoll_mask != _IDLE_EPOLL_MASK:
                socket.set_epoll_mask(_IDLE_EPOLL_MASK)
        except OSError as error:
            reraise_interrupt(error)
            self._receive_events()  # It may find a more specific reason.
            self.terminate(str(error))

    def _receive_events(self, sent_request: Request | None = None) -> None:
        """`sent_request` has just been sent by this thread, which has checked the descriptor."""
        if self.close_reason:
            return
        try:
            if self.is_connected:
                self._read_socket(sent_request)
            else:
                self._socket.check_descriptor()
        except (OSError, EOFError, _wire.ProtocolError) as error:
            reraise_interrupt(error)
            self.terminate(str(error))

    def _read_socket(self, sent_request: Request | None) -> None:
        try:
            self._socket.receive_input(sent_request is not None)
        except (EOFError, ConnectionResetError) as error:
            reraise_interrupt(error)
            _wire.consume_events(self._socket.input, self._apply_event)
            if not self._session.token:
                raise
            self._socket.set_epoll_mask(select.EPOLLIN)  # This wakes the reader thread.
            run_atomically(
                (setattr, self, "is_connected", False), (setattr, self, "_is_paused", True)
            )
        else:
            if sent_request and sent_request.consume_answer(self, self._socket.input):
                return
            has_runs = self.pending_batches or len(self.releases) > 2
            consume_run = self._consume_run if has_runs else None
            _wire.consume_events(self._socket.input, self._apply_event, consume_run)
        if self.pending_batches:
            self._finish_batches()

    def _consume_run(self, data: bytearray) -> bool:
        """Apply and remove a leading run of releases or of a batch's grants, or return false."""
        if match := _wire.RELEASED_RUN.match(data):
            releases = self.releases
            numbers = [number for _, number in _wire.RELEASED_FRAME.iter_unpack(match[0])]
            for request in filter(None, set(map(releases.get, numbers))):
                request.finish(_wire.RELEASED_HEADER[4:])
            exhaust_iterator(map(releases.pop, numbers, itertools.repeat(None)))
            del data[: match.end()]
            return True
        if not self.pending_batches or self.deferred or not self._has_lease():
            return False
        return self.pending_batches[-1].consume_grants(data)

    def _finish_batches(self) -> None:
        for batch in self.pending_batches:
            batch.finish_if_answered()
        self.pending_batches = [batch for batch in self.pending_batches if not batch.is_done]

    def _fail_batches(self) -> None:
        for batch in self.pending_batches:
            batch.fail_unanswered()
        self._finish_batches()

    def _apply_batch_answer(self, body: bytes) -> None:
        for batch in self.pending_batches:
            if (request_id := _read_key(body)) in batch.unanswered_ids:
                batch.apply_answer(request_id, body, self.output)

    def _apply_event(self, body: bytes) -> None:
        event_type = body[0]
        if event_type == _wire.EVENT_GRANTED:
            if self.deferred or read_boot_time() >= self.lease_deadline:
                self.deferred.append(body)
            else:
                self._apply_grant(body)
        elif event_type == _wire.EVENT_RELEASED:
            _finish_request(self.releases, _unpack_key(body)[0], body)
        elif event_type == _wire.EVENT_DOWNGRADED:
            self._apply_downgrade(body)
        elif event_type in (_wire.EVENT_FAILED, _wire.EVENT_ADMIN):
            self._apply_batch_answer(body)
            _finish_request(self.requests, _read_key(body), body)
        elif event_type in (_wire.EVENT_BLOCKING, _wire.EVENT_RECLAIM):
            if self.deferred:
                self.deferred.append(body)
            else:
                self._queue_notification(body)
        elif event_type == _wire.EVENT_QUEUED:
            if request := self.requests.get(_read_key(body)):
                request.queued_event = body
        elif event_type == _wire.EVENT_LEASE:
            self.set_lease(*_wire.LEASE.unpack_from(body, 1))
            self._apply_deferred_events()
        elif event_type == _wire.EVENT_WELCOME:
            self._apply_welcome(body)
        elif event_type == _wire.EVENT_FATAL:
            raise _wire.decode_fatal(body)
        else:
            raise _wire.ProtocolError(f"event type {event_type} is unexpected")

    def _apply_welcome(self, body: bytes) -> None:
        welcome = _wire.decode_welcome(body)
        self._version, self.node = welcome.version, welcome.node
        self._session.apply_welcome(welcome, self._clocks)
        self.request_flags = _wire.FLAG_REPORT_QUEUED if welcome.token else 0
        self.set_lease(welcome.lease_deadline)
        _finish_request(self.requests, _WELCOME_ID, body)

    def set_lease(self, daemon_deadline: int) -> None:
        """Apply a lease deadline on the daemon's clock. The caller holds `mutex`."""
        self._session.set_lease(daemon_deadline)
        if not self.close_reason:
            self.lease_deadline = self._session.lease_deadline

    def _apply_deferred_events(self) -> None:
        while self.deferred and self._has_lease():
            body = self.deferred[0]
            if body[0] == _wire.EVENT_GRANTED:
                self._apply_grant(body)
            else:
                self._queue_notification(body)
            del self.deferred[0]

    def _apply_downgrade(self, body: bytes) -> None:
        handle, applied_mode = _read_key(body), body[-1]
        request = self.downgrades.get(handle)
        # A down-conversion to a weaker mode has crossed the event, and gets a later one.
        if request is not None and applied_mode <= request.weakest_mode:
            _finish_request(self.downgrades, handle, body)

    def _apply_grant(self, body: bytes) -> None:
        request = self.requests.get(_unpack_key(body)[0])
        if request is not None:
            request.accept_grant(body)
            _finish_request(self.requests, request.id, body)
        else:
            self._apply_batch_answer(body)

    def _queue_notification(self, body: bytes) -> None:
        listener = self.listeners.get(_read_key(body))
        if listener is not None:  # Otherwise the notification crossed the release.
            self.callbacks.put((listener, body))

    def _run_reader(self) -> None:
        try:
            name = "loftlock-callbacks"
            threading.Thread(target=self._run_callbacks, name=name, daemon=True).start()
            while not self.close_reason:
                self._socket.epoll.poll(_RECHECK_INTERVAL, 1)
                self.leading_tasks.clear()  # Their event loop may be blocked.
                with mutex:
                    if not self._leader:
                        self.read_events()
                if self._is_paused and not self.close_reason:
                    self._resume_session()
        except Exception as error:  # Without this thread, no caller could rely on its locks.
            self.read_events()  # It may find a more specific reason.
            self.terminate(f"the reader thread failed: {error!r}")
        self._report_loss()
        try:
            self._end_session()
        finally:
            self._close_descriptors()

    def _resume_session(self) -> bool:
        """End the pause and return True, or terminate the connection."""
        with mutex, defer_finalizers():
            snapshot = self._take_snapshot()
            resumption = self._resumption = Resumption(self, self._session, snapshot)
        try:
            events = resumption.replay_snapshot(self._socket.inode)
            with mutex, defer_finalizers():
                self._resumption, self._is_paused = None, False
                if not self.close_reason:
                    self._continue_session(snapshot, events)
        except (ConnectionClosedError, _wire.ProtocolError) as error:
            self.terminate(str(error))
            return False
        return True

    def _take_snapshot(self) -> Snapshot:
        # A deferred grant counts as never received, and the unsent output as sent.
        for body in self.deferred:
            request = self.requests.get(_read_key(body))
            if body[0] == _wire.EVENT_GRANTED and request and request.has_accepted_grant():
                self._apply_grant(body)
        self.deferred.clear()
        self._fail_batches()
        self.output.clear()
        self._confirmations = dict(enumerate([*self.releases.values(), *self.downgrades.values()]))
        snapshot = Snapshot(self)
        self.releases.clear()
        self.downgrades.clear()
        return snapshot

    def replace_socket(self, socket: BufferedSocket) -> None:
        """Close the previous daemon's socket. The caller holds `mutex`."""
        previous, self._socket = self._socket, socket
        previous.close()

    def _continue_session(self, snapshot: Snapshot, events: bytearray) -> None:
        snapshot.update_connection(self)
        self._socket.set_output(self.output)
        self._socket.input[:0] = events
        self.is_connected = True
        for request in snapshot.canceled_requests:
            _finish_request(self.requests, request.id, _wire.encode_cancellation(request.id))
        for key in list(self._confirmations):
            _finish_request(self._confirmations, key, bytes([_wire.EVENT_RESUMED]))
        _wire.consume_events(self._socket.input, self._apply_event)
        self._finish_batches()
        self.flush_output()

    def _end_session(self) -> None:
        """Ensure that no daemon waits for a closed client's replay, and then evicts it."""
        if self._resumption:  # It has failed, and the program may still use the replayed locks.
            while self._resumption.is_accepted and not self._is_closed:
                time.sleep(_RECHECK_INTERVAL)
        elif self._needs_close_confirmation():
            while self._is_paused or not wait_for_close_confirmation(self._socket, self._session):
                self._is_paused = True
                if not self._resume_session():
                    return

    def _needs_close_confirmation(self) -> bool:
        is_resumable = self.has_requested_lock and self._session.token != 0
        return is_resumable and self.close_reason == _CLOSED_REASON

    def _run_callbacks(self) -> None:
        for listener, body in iter(self.callbacks.get, None):
            try:
                listener(body)
            except BaseException:  # SystemExit would end only this thread.
                _logger.exception("a lock's callback raised an exception")

    def _report_loss(self) -> None:
        with mutex:
            for table in (self.requests, self.releases, self.downgrades, self._confirmations):
                for key in list(table):
                    _finish_request(table, key, b"")
            self._fail_batches()
            self.batches.clear()
            for listener in self.listeners.values():
                self.callbacks.put((listener, b""))
            self.listeners.clear()
            self.handles.clear()
            self.holds.clear()
            self.callbacks.put(None)

    def terminate(self, reason: str) -> None:
        """Invalidate every lock, and only then end the connection. The first `reason` stays."""
        with mutex:
            run_atomically(
                (setattr, self, "lease_deadline", 0),
                (setattr, self, "close_reason", self.close_reason or reason),
                (setattr, self, "is_connected", False),
            )
            if self._is_paused:  # The reader thread is busy, and needs the socket.
                self._report_loss()
            elif self._needs_close_confirmation():
                self._socket.shut_down(keeps_input=True)
                self._report_loss()
            else:
                self._socket.shut_down()

    def close(self) -> None:
        """Send the buffered requests and end the connection."""
        check_not_nested()
        deadline = time.monotonic() + _CLOSE_TIMEOUT
        while self.output and not self.close_reason and time.monotonic() < deadline:
            time.sleep(0.001)
        self._is_closed = True
        self.terminate(_CLOSED_REASON)

    def _close_descriptors(self) -> None:
        with mutex:
            self._socket.close()
            if self._resumption:
                self._resumption.close_socket()
            self.holds.clear()
            _connections.discard(self)

    def detach_after_fork(self) -> None:
        """Close a child's copies of the descriptors, which leaves the parent's locks alone."""
        self.close_reason = "it belongs to the parent process"
        self.lease_deadline = 0
        self.is_inherited = True
        self.is_connected = self._is_paused = False
        self._close_descriptors()


def _read_key(body: bytes) -> int:
    """Return the request ID or the handle that an event starts with."""
    key: int = _unpack_key(body)[0]
    return key


def _finish_request(table: dict[int, Request], key: int, answer: bytes) -> None:
    request = table.get(key)
    if request is not None:
        request.finish(answer)
        del table[key]


def _wait_for_reader(request: Request, deadline: float) -> bool:
    wake_ups: queue.SimpleQueue[None] = queue.SimpleQueue()
    waker = functools.partial(wake_ups.put, None)
    request.wakers.append(waker)
    while not request.is_done and (remaining := deadline - time.monotonic()) > 0:
        with contextlib.suppress(queue.Empty):
            wake_ups.get(timeout=min(remaining, _RECHECK_INTERVAL))
    request.wakers.remove(waker)
    return request.is_done


def list_holds() -> list[tuple[object, object]]:
    """Return the grants of all connections, with their holds."""
    with mutex:
        return [item for connection in _connections for item in connection.list_holds()]


def recover_connections() -> None:
    """Complete what an interrupt has left undone. The caller is in no other call of the client."""
    while is_mutex_owned():
        mutex.release()
    with mutex:
        for connection in _connections:
            if connection._leader == threading.get_ident():
                connection._leader = 0
            if connection.node:  # Otherwise it is still connecting.
                connection.read_events()


def _detach_connections() -> None:
    for connection in list(_connections):
        connection.detach_after_fork()


os.register_at_fork(after_in_child=_detach_connections)
