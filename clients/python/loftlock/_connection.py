"""The connection to the daemon: frames, the lease, waiting, threads and fork.

Reading. A caller that waits for an answer becomes the leader if there is none: it takes the
socket out of the reader thread's epoll set and reads by itself, so an uncontended request wakes
no other thread. At all other times the reader thread reads.

Interrupts. A signal handler may raise an exception, such as KeyboardInterrupt, in the main thread.
CPython runs handlers only on function entry, at jumps and after calls. So assignments that are
followed by one call of a built-in function happen together or not at all; such statements are
marked "Atomic". An event is removed from the input only after it has been applied, and applying
it again changes nothing.
"""

from __future__ import annotations

import collections
import contextlib
import logging
import math
import os
import queue
import select
import socket
import struct
import threading
import time
from collections.abc import Callable

from . import _wire
from ._errors import ConnectionClosedError, LoftlockError
from ._socket import connect_socket

# All times are in seconds.
CANCEL_TIMEOUT = 0.25  # for the daemon to confirm a cancellation
TRY_TIMEOUT = 2.0  # for the master to answer a request that may not wait
_CLOSE_TIMEOUT = 1.0  # for the daemon to accept the buffered requests
_LEADER_TIMEOUT = 0.02  # after which a leader leaves the reading to the reader thread
_RECHECK_INTERVAL = 1.0  # bounds the delay if an interrupt suppressed a wake-up

_RECEIVE_SIZES = (16 << 10,)
_WELCOME_ID = 0
_logger = logging.getLogger("loftlock")

# fork_mutex keeps a fork from copying a descriptor that is not yet in _connections.
fork_mutex = threading.RLock()
_connections: set[Connection] = set()


def compute_deadline(timeout: float | None) -> float:
    """Return the monotonic time at which `timeout` ends. None or a negative value never ends."""
    if timeout is None or timeout < 0:
        return math.inf
    if math.isnan(timeout):
        raise ValueError("timeout is NaN: expected a number of seconds")
    return time.monotonic() + timeout


class Request:
    """A request that waits for one event."""

    __slots__ = ("answer", "id", "is_abandoned", "is_done", "waiter", "weakest_mode")

    def __init__(self) -> None:
        self.id = 0
        self.answer = b""  # the event's body; stays empty if the connection ends first
        self.is_abandoned = False
        self.is_done = False
        self.weakest_mode = 0  # of the down-conversions that wait for it
        self.waiter = threading.Lock()
        self.waiter.acquire()

    def accept_grant(self, body: bytes) -> None:
        """Apply a Granted event. It may be called again with the same `body`."""
        raise _ProtocolError(f"event {body.hex()} grants a request that asked for no lock")


class Connection:
    """A connection and its two threads. `mutex` guards it and the state of its grants."""

    def __init__(self, socket_path: str, timeout: float | None) -> None:
        self.mutex = threading.RLock()
        self.node = 0
        self.lease_deadline = 0  # CLOCK_BOOTTIME in nanoseconds
        self.close_reason = ""  # empty while the connection is open
        self.is_inherited = False  # true in a forked child
        self.output: collections.deque[bytes] = collections.deque()
        self.requests: dict[int, Request] = {}  # by ID
        self.releases: dict[int, Request] = {}  # by handle
        self.downgrades: dict[int, Request] = {}  # by handle
        # A listener gets each notification's body, and an empty one when its lock is lost.
        self.listeners: dict[int, Callable[[bytes], None]] = {}  # by handle
        self._last_id = _WELCOME_ID
        self._leader = 0  # a thread identifier
        self._chunks: list[bytes] = []
        self._input = b""
        self._deferred: list[bytes] = []  # grants read while suspended, and later notifications
        self._epoll_mask = select.EPOLLIN
        self._callbacks: queue.SimpleQueue[tuple[Callable[[bytes], None], bytes] | None]
        self._callbacks = queue.SimpleQueue()
        deadline = compute_deadline(timeout)
        with fork_mutex:
            self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
            self._epoll = select.epoll()
            _connections.add(self)
        try:
            self._socket.setblocking(False)
            connect_socket(self._socket, socket_path, deadline)
            self._epoll.register(self._socket, self._epoll_mask)
            threading.Thread(target=self._run_reader, name="loftlock-reader", daemon=True).start()
            self._exchange_greetings(deadline)
        except BaseException as error:
            self.terminate("the connection was not established")
            self._close_descriptors()
            if isinstance(error, OSError):
                message = f"cannot connect to the daemon at {socket_path!r}: {error}"
                raise ConnectionClosedError(message) from error
            raise

    def _exchange_greetings(self, deadline: float) -> None:
        request = Request()
        with self.mutex:
            self.check_open()
            self.requests[_WELCOME_ID] = request
            self.output.append(_wire.HELLO)
        if not self.wait_for_answer(request, deadline):
            raise TimeoutError("it did not answer in time")
        if not request.answer:
            self.check_open()

    def check_open(self) -> None:
        """Raise ConnectionClosedError if the connection has ended."""
        if self.close_reason:
            raise ConnectionClosedError(f"the connection has ended: {self.close_reason}")

    def check_not_nested(self) -> None:
        """Raise RuntimeError if this thread was interrupted while it held `mutex`."""
        if self.mutex._is_owned():  # type: ignore[attr-defined]
            raise RuntimeError("a signal handler or finalizer interrupted another loftlock call")

    def has_lease(self) -> bool:
        """Return whether the lease is valid now, according to the events read so far."""
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME) < self.lease_deadline

    def refresh_lease(self) -> bool:
        """Return has_lease, after reading any renewal that the reader thread has not seen."""
        if not self.has_lease():
            self.check_not_nested()
            with self.mutex:
                self._receive_events()
                self.flush_output()
        return self.has_lease()

    def allocate_id(self) -> int:
        """Return an unused request ID. The caller holds `mutex`."""
        while True:
            self._last_id = self._last_id % _wire.MAX_ID + 1
            if self._last_id not in self.requests:
                return self._last_id

    def cancel_request(self, request: Request) -> None:
        """Ask the daemon to withdraw `request` if it is unanswered."""
        with self.mutex:
            if self.requests.get(request.id) is request:
                self.output.append(_wire.encode_cancel(request.id))
            self.flush_output()

    def wait_or_cancel(self, request: Request, deadline: float) -> bool:
        """Wait for an answer, cancel at `deadline`, and return whether `request` is done."""
        if self.wait_for_answer(request, deadline):
            return True
        self.cancel_request(request)
        return self.wait_for_answer(request, time.monotonic() + CANCEL_TIMEOUT)

    def wait_for_answer(self, request: Request, deadline: float) -> bool:
        """Send the output and return whether `request` is done before `deadline`."""
        thread = threading.get_ident()
        try:
            with self.mutex:
                self._leader = self._leader or thread
                self.flush_output()
            if self._leader == thread:
                self._read_as_leader(request, min(deadline, time.monotonic() + _LEADER_TIMEOUT))
        finally:
            if self._leader == thread:
                self._leader = 0
                with self.mutex:
                    self.flush_output()
        while not request.is_done:
            remaining = deadline - time.monotonic()
            if remaining <= 0:
                return False
            if request.waiter.acquire(timeout=min(remaining, _RECHECK_INTERVAL)):
                request.waiter.release()  # Several threads may wait for one request.
        return True

    def _read_as_leader(self, request: Request, deadline: float) -> None:
        poller = select.poll()
        with self.mutex:
            if self.close_reason:
                return
            poller.register(self._socket, select.POLLIN)
        while not (request.is_done or self.close_reason):
            remaining = deadline - time.monotonic()
            if remaining <= 0 or not poller.poll(remaining * 1000):
                return
            with self.mutex:
                self._receive_events()

    def flush_output(self) -> None:
        """Send what the socket accepts, and update the epoll set. The caller holds `mutex`."""
        if self.close_reason:
            return
        self._set_epoll_mask(0 if self._leader else select.EPOLLIN)
        while self.output:
            try:
                # Atomic. Linux sends a frame this small whole or not at all.
                frame = self.output[0]
                del self.output[0]
                self._socket.send(frame, socket.MSG_NOSIGNAL)
            except BlockingIOError:
                self.output.appendleft(frame)
                break
            except ConnectionError:  # Reading reports the daemon's reason.
                self.output.clear()
            except OSError as error:
                self.terminate(str(error))
                return
        if (self.output or self._has_unapplied_event()) and not self._leader:
            self._set_epoll_mask(select.EPOLLIN | select.EPOLLOUT)

    def _has_unapplied_event(self) -> bool:
        return bool(self._chunks) or (len(self._input) > 4 and self._find_frame_end() > 0)

    def _set_epoll_mask(self, mask: int) -> None:
        if mask != self._epoll_mask:
            self._epoll_mask = mask  # Atomic.
            self._epoll.modify(self._socket, mask)

    def _find_frame_end(self) -> int:
        """Return the size of the input's first frame, or 0 if that is incomplete."""
        end: int = 4 + _wire.UINT32.unpack_from(self._input)[0]
        return end if end <= len(self._input) else 0

    def _receive_events(self) -> None:
        if self.close_reason:
            return
        close_reason = ""
        try:
            # Atomic: no bytecode runs between the system call and the storing of its result.
            self._chunks.extend(map(self._socket.recv, _RECEIVE_SIZES))
            if not self._chunks[-1]:
                close_reason = "the daemon has exited or closed it"
        except BlockingIOError:
            pass
        except OSError as error:
            close_reason = str(error)
        self._input += b"".join(self._chunks)  # Atomic, from the end of the join.
        self._chunks.clear()
        try:
            self._apply_input()
        except _ProtocolError as error:
            close_reason = str(error)
        if close_reason:
            self.terminate(close_reason)

    def _apply_input(self) -> None:
        while len(self._input) >= 4 and not self.close_reason:
            (length,) = _wire.UINT32.unpack_from(self._input)
            if not 1 <= length <= _wire.MAX_EVENT_LENGTH:
                raise _ProtocolError(f"frame length {length} is out of range")
            if len(self._input) < 4 + length:
                return
            body = self._input[4 : 4 + length]
            try:
                self._apply_event(body)
            except (struct.error, IndexError) as error:
                raise _ProtocolError(f"event {body[:32].hex()} is malformed") from error
            self._input = self._input[4 + length :]

    def _apply_event(self, body: bytes) -> None:
        event_type = body[0]
        if event_type == _wire.EVENT_GRANTED:
            if self._deferred or not self.has_lease():
                self._deferred.append(body)
            else:
                self._apply_grant(body)
        elif event_type == _wire.EVENT_RELEASED:
            _finish_request(self.releases, _read_key(body), body)
        elif event_type == _wire.EVENT_DOWNGRADED:
            self._apply_downgrade(body)
        elif event_type in (_wire.EVENT_FAILED, _wire.EVENT_ADMIN):
            _finish_request(self.requests, _read_key(body), body)
        elif event_type in (_wire.EVENT_BLOCKING, _wire.EVENT_RECLAIM):
            if self._deferred:
                self._deferred.append(body)
            else:
                self._queue_notification(body)
        elif event_type == _wire.EVENT_LEASE:
            (self.lease_deadline,) = _wire.LEASE.unpack_from(body, 1)
            self._apply_deferred_events()
        elif event_type == _wire.EVENT_WELCOME:
            version, self.node, self.lease_deadline = _wire.WELCOME.unpack_from(body, 1)
            if version != _wire.VERSION:
                raise _ProtocolError(f"protocol version is {version}: expected {_wire.VERSION}")
            _finish_request(self.requests, _WELCOME_ID, body)
        elif event_type == _wire.EVENT_FATAL:
            raise _ProtocolError(f"the daemon reported: {body[1:].decode(errors='replace')}")
        else:
            raise _ProtocolError(f"event type {event_type} is unexpected")

    def _apply_deferred_events(self) -> None:
        while self._deferred and self.has_lease():
            body = self._deferred[0]
            if body[0] == _wire.EVENT_GRANTED:
                self._apply_grant(body)
            else:
                self._queue_notification(body)
            del self._deferred[0]

    def _apply_downgrade(self, body: bytes) -> None:
        handle, applied_mode = _read_key(body), body[-1]
        request = self.downgrades.get(handle)
        # A down-conversion to a weaker mode has crossed the event, and gets a later one.
        if request is not None and applied_mode <= request.weakest_mode:
            _finish_request(self.downgrades, handle, body)

    def _apply_grant(self, body: bytes) -> None:
        request = self.requests.get(_read_key(body))
        if request is not None:
            request.accept_grant(body)
            _finish_request(self.requests, request.id, body)

    def _queue_notification(self, body: bytes) -> None:
        listener = self.listeners.get(_read_key(body))
        if listener is not None:  # Otherwise the notification crossed the release.
            self._callbacks.put((listener, body))

    def _run_reader(self) -> None:
        try:
            name = "loftlock-callbacks"
            threading.Thread(target=self._run_callbacks, name=name, daemon=True).start()
            while not self.close_reason:
                self._epoll.poll(_RECHECK_INTERVAL, 1)
                with self.mutex:
                    if not self._leader:
                        self._receive_events()
                        self.flush_output()
        except Exception as error:  # Without this thread, no caller could rely on its locks.
            self.terminate(f"the reader thread failed: {error!r}")
        with self.mutex:
            self._fail_requests()
            for listener in self.listeners.values():
                self._callbacks.put((listener, b""))
            self.listeners.clear()
            self._callbacks.put(None)
        self._close_descriptors()

    def _run_callbacks(self) -> None:
        for listener, body in iter(self._callbacks.get, None):
            try:
                listener(body)
            except BaseException:  # SystemExit would end only this thread.
                _logger.exception("a lock's callback raised an exception")

    def _fail_requests(self) -> None:
        for table in (self.requests, self.releases, self.downgrades):
            for key in list(table):
                _finish_request(table, key, b"")

    def terminate(self, reason: str) -> None:
        """Invalidate every lock, and only then end the connection. The first `reason` stays."""
        with self.mutex, contextlib.suppress(OSError):  # The socket may not be connected.
            if not self.close_reason:
                self.close_reason = reason  # Atomic. The shutdown wakes the reader thread.
                self.lease_deadline = 0
                self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Send the buffered requests and end the connection."""
        self.check_not_nested()
        deadline = time.monotonic() + _CLOSE_TIMEOUT
        while self.output and not self.close_reason and time.monotonic() < deadline:
            time.sleep(0.001)
        self.terminate("the client was closed")

    def _close_descriptors(self) -> None:
        with fork_mutex:
            self._socket.close()
            self._epoll.close()
            _connections.discard(self)

    def detach_after_fork(self) -> None:
        """Close a child's copies of the descriptors, which leaves the parent's locks alone."""
        self.mutex = threading.RLock()
        self.close_reason = "it belongs to the parent process"
        self.lease_deadline = 0
        self.is_inherited = True
        self._close_descriptors()


class _ProtocolError(LoftlockError):
    """An event that ends the connection."""


def _read_key(body: bytes) -> int:
    """Return the request ID or the handle that an event starts with."""
    key: int = _wire.UINT32.unpack_from(body, 1)[0]
    return key


def _finish_request(table: dict[int, Request], key: int, answer: bytes) -> None:
    request = table.get(key)
    if request is not None:
        del table[key]  # Atomic.
        request.answer = answer
        request.is_done = True
        request.waiter.release()


def _detach_connections() -> None:
    fork_mutex._at_fork_reinit()  # type: ignore[attr-defined]
    for connection in list(_connections):
        connection.detach_after_fork()


os.register_at_fork(
    before=fork_mutex.acquire,
    after_in_parent=fork_mutex.release,
    after_in_child=_detach_connections,
)
