"""The client: one connection to the daemon of this machine."""

from __future__ import annotations

import base64
import contextlib
import json
import math
import os
import threading
import time
import zlib
from collections.abc import Iterator
from typing import Any

from . import _wire
from ._clock import compute_deadline
from ._connection import CANCEL_TIMEOUT, Connection
from ._errors import ConnectionClosedError, Timeout, UnavailableError
from ._interrupts import mutex
from ._request import Request
from ._resource import ALL_BYTES, Kind, Mode, Name, encode_lockspace, encode_name
from ._steps import Steps, Wait, run_steps

SOCKET_VARIABLE = "LOFTLOCK_SOCKET"
DEFAULT_SOCKET_PATH = "/run/loftlock/loftlock.sock"
ENCLOSING_VARIABLE = "LOFTLOCK_ENCLOSING_GRANTS"  # set by `loftlock run`
_DEFAULT_TIMEOUT = 30.0
_RESTART_TIMEOUT = 10.0
_RETRY_INTERVAL = 0.1


class Client:
    """A connection to a daemon, for any number of threads. Its locks end with it.

    It keeps them across a restart of the daemon, but never reconnects once they are lost.
    In a forked child, it opens a connection of its own on first use.
    """

    def __init__(
        self, socket_path: Name | None = None, *, timeout: float | None = _DEFAULT_TIMEOUT
    ) -> None:
        """Connect to `socket_path`, $LOFTLOCK_SOCKET or /run/loftlock/loftlock.sock.

        Raise ConnectionClosedError if that fails or takes more than `timeout` seconds.
        """
        path = socket_path or os.environ.get(SOCKET_VARIABLE) or DEFAULT_SOCKET_PATH
        self._socket_path = os.fsdecode(path)
        if not os.path.isabs(self._socket_path):  # A forked child may change its directory.
            self._socket_path = os.path.join(os.getcwd(), self._socket_path)
        self._timeout = timeout
        self._is_closed = False
        connect = _connect_through_restart if os.environ.get(ENCLOSING_VARIABLE) else Connection
        self._connection = connect(self._socket_path, timeout)

    def _get_connection(self, deadline: float = math.inf) -> Connection:
        if self._connection.is_inherited and not self._is_closed:
            with _hold_connect_mutex(deadline):
                if self._connection.is_inherited:
                    timeout = _limit_timeout(self._timeout, deadline)
                    self._connection = _connect_through_restart(self._socket_path, timeout)
        return self._connection

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End the connection. Locks that are still held are lost, and PW and EX values invalid."""
        self._is_closed = True
        self._connection.close()

    @property
    def node(self) -> int:
        """The number of the connected node."""
        return self._connection.node

    @property
    def is_closed(self) -> bool:
        """Whether the connection has ended, and with it every lock."""
        connection = self._connection
        return self._is_closed or (bool(connection.close_reason) and not connection.is_inherited)

    @property
    def is_suspended(self) -> bool:
        """Whether the node's lease has expired or the connection has ended."""
        return not self._get_connection().refresh_lease()

    def get_status(self, timeout: float | None = _DEFAULT_TIMEOUT) -> dict[str, Any]:
        """Return what `loftlock status --json` prints."""
        return self._call_admin({"command": "status"}, timeout)

    def get_locks(
        self,
        name: Name,
        kind: Kind | str = Kind.WRITE,
        *,
        lockspace: str | bytes = "",
        timeout: float | None = _DEFAULT_TIMEOUT,
    ) -> dict[str, Any]:
        """Return what `loftlock locks --exact --json` prints, without the range locks."""
        command = create_locks_command(
            encode_lockspace(lockspace), encode_name(name), Kind.parse(kind)
        )
        dump = self._call_admin(command, timeout)
        return dump | {key: dump.get(key) or [] for key in ("granted", "waiting")}

    def get_range_locks(
        self,
        name: Name,
        kind: Kind | str = Kind.WRITE,
        *,
        lockspace: str | bytes = "",
        timeout: float | None = _DEFAULT_TIMEOUT,
    ) -> dict[str, Any]:
        """Like `get_locks`, for range locks. Each has a `range` with `start` and `last`."""
        resource = (encode_lockspace(lockspace), encode_name(name), Kind.parse(kind))
        query = (ALL_BYTES, Mode.EX, 0)
        return run_steps(request_range_conflicts(self._get_connection(), resource, query, timeout))

    def _call_admin(self, command: dict[str, str], timeout: float | None) -> dict[str, Any]:
        return run_steps(request_admin(self._get_connection(), command, timeout))


def _connect_through_restart(socket_path: str, timeout: float | None) -> Connection:
    """Connect a process of a running job, which must survive a restart of the daemon."""
    deadline = compute_deadline(timeout)
    retry_deadline = min(deadline, time.monotonic() + _RESTART_TIMEOUT)
    while True:
        try:
            return Connection(socket_path, _limit_timeout(None, deadline))
        except ConnectionClosedError as error:
            if time.monotonic() >= retry_deadline or isinstance(error.__cause__, PermissionError):
                raise
        time.sleep(_RETRY_INTERVAL)


def is_enclosing_holder(name: bytes, holder: dict[str, Any]) -> bool:
    """Return whether `holder`, an entry of `name`, is an enclosing `loftlock run`."""
    grant = f"{zlib.crc32(name):x}:{holder.get('sequence')}"
    process = holder["pid"] and f"{holder.get('node')}/{holder['pid']}"  # all grants of a set
    return not {grant, process}.isdisjoint(os.environ.get(ENCLOSING_VARIABLE, "").split())


def create_locks_command(lockspace: bytes, name: bytes, kind: Kind) -> dict[str, str]:
    """Return the command that lists a resource's holders and waiters."""
    return {
        "command": "locks",
        "lockspace": base64.b64encode(lockspace).decode(),
        "name": base64.b64encode(name).decode(),
        "kind": kind.name.lower(),
    }


def request_range_conflicts(
    connection: Connection,
    resource: tuple[bytes, bytes, Kind],
    query: tuple[range, Mode, int],
    timeout: float | None,
) -> Steps[dict[str, Any]]:
    """Return the holders and waiters that conflict with the range, mode and owner of `query`."""
    connection.check_range_support()
    byte_range, mode, range_owner = query
    bounds = {"start": byte_range.start, "last": byte_range.stop - 1, "owner": range_owner}
    fields = {"command": "ranges", "mode": mode.name, "range": bounds}
    return request_admin(connection, {**create_locks_command(*resource), **fields}, timeout)


def request_admin(
    connection: Connection, command: dict[str, Any], timeout: float | None
) -> Steps[dict[str, Any]]:
    """Return the daemon's answer to an administrative `command`."""
    request, deadline = Request(), compute_deadline(timeout)
    with mutex:
        request.id = connection.allocate_id()
        frame = _wire.encode_admin(request.id, json.dumps(command).encode())
        connection.append_request(request, frame)
    if not (yield Wait(connection, request, deadline)):
        raise UnavailableError(f"{command['command']} got no answer in {timeout} s")
    if not request.answer:
        connection.check_open()
    if request.answer[0] == _wire.EVENT_FAILED:
        raise _wire.decode_failure(request.answer, command["command"])
    answer: dict[str, Any] = json.loads(request.answer[5:])
    return answer


_connect_mutex = threading.RLock()
_default_client: Client | None = None


def get_default_client() -> Client:
    """Return the client of locks that name none. It is replaced if its connection has ended."""
    return _connect_default_client(math.inf)


def _connect_default_client(deadline: float) -> Client:
    global _default_client
    with _hold_connect_mutex(deadline):
        if _default_client is None or _default_client.is_closed:
            client = Client(timeout=_limit_timeout(_DEFAULT_TIMEOUT, deadline))
            client._timeout = _DEFAULT_TIMEOUT
            _default_client = client
        return _default_client


def find_connection(client: Client | None) -> Connection | None:
    """Return the open connection of `client`, or of the default client, without connecting."""
    if client is None and (client := _default_client):
        client._connection.check_descriptor()
    return client._connection if client and not client._connection.close_reason else None


def connect_client(client: Client | None, name: str, deadline: float) -> Connection:
    """Return the connection of `client`, or of the default client, for a request for `name`."""
    deadline = max(deadline, time.monotonic() + CANCEL_TIMEOUT)
    try:
        return (client or _connect_default_client(deadline))._get_connection(deadline)
    except ConnectionClosedError as error:
        cause = error.__cause__
        has_failed = cause and not isinstance(cause, (TimeoutError, BlockingIOError))
        if time.monotonic() >= deadline and not has_failed:
            raise Timeout(name) from error
        raise


@contextlib.contextmanager
def _hold_connect_mutex(deadline: float) -> Iterator[None]:
    """Exclude the other threads that connect, or raise ConnectionClosedError at `deadline`."""
    held = _connect_mutex
    try:
        timeout = _limit_timeout(None, deadline)
        if not held.acquire(timeout=timeout if timeout < threading.TIMEOUT_MAX else -1):
            raise ConnectionClosedError("another thread is still connecting to the daemon")
        yield
    finally:
        with contextlib.suppress(RuntimeError):  # It was not acquired.
            held.release()


def _limit_timeout(timeout: float | None, deadline: float) -> float:
    """Return the seconds until `timeout` or `deadline` ends."""
    return max(min(compute_deadline(timeout), deadline) - time.monotonic(), 0)


def _reset_connect_mutex() -> None:
    global _connect_mutex
    _connect_mutex = threading.RLock()


os.register_at_fork(after_in_child=_reset_connect_mutex)
