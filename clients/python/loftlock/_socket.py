"""Connecting to the daemon's Unix socket."""

from __future__ import annotations

import os
import socket
import time

_MAX_ADDRESS_LENGTH = 107
_RETRY_INTERVAL = 0.005


def connect_socket(client_socket: socket.socket, path: str, deadline: float) -> None:
    """Connect the non-blocking `client_socket` to `path`, which may have any length."""
    if len(os.fsencode(path)) <= _MAX_ADDRESS_LENGTH:
        _connect_with_retry(client_socket, path, deadline)
        return
    directory, name = os.path.split(path)
    descriptor = os.open(directory or ".", os.O_PATH | os.O_DIRECTORY)
    try:
        _connect_with_retry(client_socket, f"/proc/self/fd/{descriptor}/{name}", deadline)
    finally:
        os.close(descriptor)


def _connect_with_retry(client_socket: socket.socket, address: str, deadline: float) -> None:
    while True:
        try:
            client_socket.connect(address)
            return
        except BlockingIOError:  # The listen queue is full.
            if time.monotonic() >= deadline:
                raise
            time.sleep(_RETRY_INTERVAL)
