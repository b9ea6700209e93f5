"""The exchange with a restarted daemon; see "Restarts" in docs/protocol.md.

Only the reader thread runs it, so no signal handler interrupts it.
"""

from __future__ import annotations

import errno
import resource
import select
import time
from collections.abc import Callable
from typing import Protocol

from . import _wire
from ._clock import ClockComparison, read_boot_time
from ._errors import ConnectionClosedError, MemoryLimitError
from ._interrupts import mutex
from ._replay import Snapshot
from ._socket import BufferedSocket

_MIN_RECONNECT_DELAY = 0.02  # in seconds
_MAX_RECONNECT_DELAY = 1.0
# The client tries for the first multiple of failure_timeout, but at most for the second beyond its
# lease. It must report a loss before 0.47, when another node may get the locks under lease fencing.
_RESTART_TIMEOUT_FACTOR = 1.05
_OVERDUE_FACTOR = 0.4
_POLL_TIMEOUT = 1.0  # in seconds; bounds the delay of noticing a closed descriptor
_MAX_UNANSWERED_COUNT = 16384  # of the replays of held locks
_CONNECTION_ERRORS = (OSError, EOFError, _wire.ProtocolError)


class Session:
    """What a connection needs to continue with the next daemon."""

    def __init__(self, socket_path: str) -> None:
        self.socket_path = socket_path
        self.token = 0  # zero if the session ends with its daemon
        self.lease_deadline = 0  # like that of Connection, but it outlasts `close`
        self._clock_offset = 0  # this process's boot time minus the daemon's
        self._failure_timeout = 0  # as in Welcome

    def apply_welcome(self, welcome: _wire.Welcome, clocks: ClockComparison) -> None:
        """Take the token and the clock of `welcome`. `clocks` was created before the Hello."""
        self.token, self._failure_timeout = welcome.token, welcome.failure_timeout
        if welcome.clock:
            self._clock_offset = clocks.compute_offset(*welcome.clock)

    def set_lease(self, daemon_deadline: int) -> None:
        """Convert `daemon_deadline` to this process's clock."""
        self.lease_deadline = daemon_deadline and daemon_deadline + self._clock_offset

    def read_proxy_lease(self, socket_inode: int) -> int:
        """Return the last lease deadline of a daemon that has kept this session's locks, or 0."""
        try:
            with open(f"{self.socket_path}.lease", "rb") as file:
                content = file.read()
        except OSError:  # The file exists only beside a client that has missed a restart.
            return 0
        inodes = (content[offset : offset + 4] for offset in range(8, len(content), 4))
        if _wire.UINT32.pack(socket_inode & 0xFFFFFFFF) not in inodes:
            return 0
        return int.from_bytes(content[:8], "little") + self._clock_offset

    def compute_restart_timeout(self, lease_deadline: int) -> float:
        """Return the nanoseconds for which the client waits for the next daemon."""
        remaining_lease, timeout = lease_deadline - read_boot_time(), self._failure_timeout
        if not timeout:  # The lease fence of such a daemon ends at 1.11 times a whole lease.
            return remaining_lease * _RESTART_TIMEOUT_FACTOR
        return min(timeout * _RESTART_TIMEOUT_FACTOR, remaining_lease + timeout * _OVERDUE_FACTOR)


class PausedConnection(Protocol):
    """The part of a Connection that a Resumption uses."""

    node: int
    close_reason: str
    has_requested_lock: bool

    def set_lease(self, deadline: int, /) -> None:
        """Apply a lease of the next daemon."""

    def replace_socket(self, socket: BufferedSocket, /) -> None:
        """Continue on `socket`."""


class Resumption:
    """Connects a paused connection to the next daemon, and replays a snapshot to it."""

    def __init__(self, connection: PausedConnection, session: Session, snapshot: Snapshot) -> None:
        self.is_accepted = False  # whether the next daemon's leases apply
        self._connection = connection
        self._session = session
        self._snapshot = snapshot
        self._needs_resume = connection.has_requested_lock
        self._socket: BufferedSocket | None = None
        self._welcome: _wire.Welcome | None = None
        self._is_resumed = False
        self._events = bytearray()  # frames that the connection applies after the pause
        # The request ID of a lock's replay is its index in the snapshot.
        self._unsent_ids = list(reversed(range(len(snapshot.locks))))
        self._unanswered_ids: set[int] = set()
        self._retry_time = 0.0

    def replay_snapshot(self, old_socket_inode: int) -> bytearray:
        """Return the events that arrived meanwhile, or raise ConnectionClosedError."""
        socket = self._reconnect_socket(old_socket_inode)
        if self._needs_resume:
            try:
                self._replay_locks(socket)
                if not self._connection.close_reason:
                    socket.output += b"".join(self._snapshot.encode_queued_requests())
                socket.output += _wire.END_REPLAY
                while not self._is_resumed:
                    _exchange_frames(socket, self._apply_event)
            except _CONNECTION_ERRORS as error:
                raise _create_error("the replay to its successor failed", error) from error
        return self._events

    def close_socket(self) -> None:
        """Close the socket of the last attempt."""
        with mutex:
            if self._socket:
                self._socket.close()

    def _reconnect_socket(self, old_socket_inode: int) -> BufferedSocket:
        # The first attempt is made even without a lease, since this thread may have had to wait
        # for the global interpreter lock. The locks are suspended until the daemon accepts it.
        lease_deadline = self._session.lease_deadline
        timeout = self._session.compute_restart_timeout(lease_deadline)
        start_time = read_boot_time()
        while self._needs_resume or not self._connection.close_reason:
            is_last_attempt = read_boot_time() - start_time >= timeout
            try:
                return self._open_session()
            except _CONNECTION_ERRORS as error:
                is_refused = self._welcome is not None and isinstance(error, _wire.ProtocolError)
                can_start_anew = self._needs_resume and not self._snapshot.needs_replay
                if self.is_accepted or (is_refused and not can_start_anew):
                    raise _create_error("the session cannot be resumed", error) from error
                self.close_socket()
                if is_refused:
                    self._needs_resume = False
                    continue
                if self._welcome:  # A daemon has answered, and has exited in its turn.
                    start_time = read_boot_time()
                elif is_last_attempt:
                    deadline = self._session.read_proxy_lease(old_socket_inode)
                    if deadline <= lease_deadline:
                        raise _create_error("did not return in time", error) from error
                    lease_deadline, start_time = deadline, read_boot_time()
                    timeout = self._session.compute_restart_timeout(lease_deadline)
                time.sleep(_compute_reconnect_delay(read_boot_time() - start_time, timeout))
        raise ConnectionClosedError(self._connection.close_reason)

    def _open_session(self) -> BufferedSocket:
        self._welcome = None
        with mutex:  # A forked child must find the socket to close it.
            socket = self._socket = _create_socket()
        socket.connect(self._session.socket_path, deadline=0)
        self._clocks = ClockComparison()
        socket.output += _wire.HELLO
        if self._needs_resume:
            socket.output += _wire.encode_resume(self._session.token)
        while not self.is_accepted:
            _exchange_frames(socket, self._apply_event)
        return socket

    def _replay_locks(self, socket: BufferedSocket) -> None:
        unsent_ids, unanswered_ids = self._unsent_ids, self._unanswered_ids
        # A closed client skips its remaining locks, which releases them.
        while unanswered_ids or (unsent_ids and not self._connection.close_reason):
            delay = self._retry_time - time.monotonic()
            while delay <= 0 and unsent_ids and len(unanswered_ids) < _MAX_UNANSWERED_COUNT:
                request_id = unsent_ids.pop()
                unanswered_ids.add(request_id)
                socket.output += self._snapshot.locks[request_id].encode_replay(request_id)
            _exchange_frames(socket, self._apply_event, delay if delay > 0 else _POLL_TIMEOUT)

    def _apply_event(self, body: bytes) -> None:
        event_type = body[0]
        if event_type == _wire.EVENT_FATAL:
            raise _wire.decode_fatal(body)
        if not self.is_accepted:
            self._apply_greeting(body)
        elif event_type == _wire.EVENT_LEASE:
            with mutex:
                self._connection.set_lease(*_wire.LEASE.unpack_from(body, 1))
        elif event_type in (_wire.EVENT_GRANTED, _wire.EVENT_FAILED) and self._unanswered_ids:
            self._apply_answer(body)
        elif event_type == _wire.EVENT_RESUMED:
            self._is_resumed = True
        else:
            self._events += _wire.encode_frame(body)

    def _apply_greeting(self, body: bytes) -> None:
        if body[0] == _wire.EVENT_WELCOME:
            welcome = self._welcome = _wire.decode_welcome(body)
            if welcome.node != self._connection.node or not welcome.token:
                raise _wire.ProtocolError(
                    f"node {welcome.node} answered with protocol version {welcome.version}:"
                    f" expected node {self._connection.node} and a session token"
                )
            if not self._needs_resume:
                self._accept_session(welcome, welcome.lease_deadline)
        elif body[0] == _wire.EVENT_RESUMING and self._welcome:
            self._accept_session(self._welcome, None)
        elif body[0] != _wire.EVENT_LEASE:  # Before Resuming, it does not cover the old locks.
            raise _wire.ProtocolError(f"event type {body[0]} is unexpected before Resuming")

    def _accept_session(self, welcome: _wire.Welcome, lease_deadline: int | None) -> None:
        assert self._socket
        with mutex:
            self.is_accepted = True
            self._session.apply_welcome(welcome, self._clocks)
            self._connection.replace_socket(self._socket)
            if lease_deadline is not None:
                self._connection.set_lease(lease_deadline)

    def _apply_answer(self, body: bytes) -> None:
        (request_id,) = _wire.UINT32.unpack_from(body, 1)
        if request_id not in self._unanswered_ids:
            raise _wire.ProtocolError(f"event type {body[0]} has the unknown ID {request_id}")
        self._unanswered_ids.remove(request_id)
        handle = self._snapshot.locks[request_id].handle
        if body[0] == _wire.EVENT_GRANTED:
            self._snapshot.new_numbers[handle.number] = _wire.decode_grants(body)[0][0]
            return
        error = _wire.decode_failure(body, handle.name)
        if not isinstance(error, MemoryLimitError):
            raise _wire.ProtocolError(str(error))
        self._unsent_ids.append(request_id)
        self._retry_time = time.monotonic() + error.retry_after


def _compute_reconnect_delay(elapsed_time: float, timeout: float) -> float:
    """Return the seconds until the next attempt. Both arguments are in nanoseconds.

    The delay grows, so that thousands of clients leave the next daemon the CPU time to start.
    It is at most a fifth of timeout, because that daemon evicts a late client.
    """
    delay = min(elapsed_time / 2, timeout / 5, timeout - elapsed_time) / 1e9
    return max(min(delay, _MAX_RECONNECT_DELAY), _MIN_RECONNECT_DELAY)


def _create_socket() -> BufferedSocket:
    """Exceed the soft limit on descriptors if necessary, since the old socket must stay open."""
    try:
        return BufferedSocket()
    except OSError as error:
        if error.errno != errno.EMFILE:
            raise
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    try:
        return BufferedSocket()
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def _create_error(outcome: str, cause: Exception) -> ConnectionClosedError:
    return ConnectionClosedError(f"the daemon has exited or closed it, and {outcome}: {cause}")


def _exchange_frames(
    socket: BufferedSocket, apply_event: Callable[[bytes], None], timeout: float = _POLL_TIMEOUT
) -> None:
    """Send output, wait at most `timeout` seconds for the socket, and apply its events."""
    if socket.output:
        socket.send_output()
    socket.set_epoll_mask(select.EPOLLIN | (select.EPOLLOUT if socket.output else 0))
    socket.epoll.poll(timeout, 1)
    socket.receive_input()
    _wire.consume_events(socket.input, apply_event)


def wait_for_close_confirmation(socket: BufferedSocket, session: Session) -> bool:
    """End the output, and return whether the daemon confirms the end of `session`."""
    is_confirmed = False

    def apply_event(body: bytes) -> None:
        nonlocal is_confirmed
        is_confirmed = body == _wire.CLOSE_CONFIRMATION
        if body[0] == _wire.EVENT_LEASE:
            session.set_lease(*_wire.LEASE.unpack_from(body, 1))

    socket.shut_down(keeps_input=True)
    socket.set_output(bytearray())  # Calls may still append to the connection's buffer.
    try:
        socket.check_descriptor()
        while not is_confirmed:
            _exchange_frames(socket, apply_event)
    except _CONNECTION_ERRORS:
        return False
    return True
