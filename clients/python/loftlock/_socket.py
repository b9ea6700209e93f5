"""The Unix socket to the daemon, with its buffers."""

from __future__ import annotations

import contextlib
import errno
import itertools
import os
import select
import socket
import time

from ._descriptors import create_above_streams
from ._interrupts import reraise_interrupt, suppress_system_errors

_MAX_ADDRESS_LENGTH = 107
_RETRY_INTERVAL = 0.005
_RECEIVE_SIZE = 16 << 10
_SEND_FLAGS = int(socket.MSG_NOSIGNAL)


class BufferedSocket:
    """A non-blocking socket whose transfers an interrupt cannot separate from their buffers."""

    def __init__(self) -> None:
        self.input = bytearray()
        self._socket = create_above_streams(lambda: socket.socket(socket.AF_UNIX))
        self._socket.setblocking(False)
        self.descriptor = self._socket.fileno()
        status = os.fstat(self.descriptor)
        self.inode, self._device = status.st_ino, status.st_dev
        self.epoll = create_above_streams(select.epoll)  # for the reader thread
        self.epoll_mask = select.EPOLLIN
        # Each `next` transfers bytes and updates the buffer without executing bytecode.
        chunks = map(self._socket.recv, itertools.repeat(_RECEIVE_SIZE))
        self._receipts = map(self.input.extend, chunks)
        self.set_output(bytearray())

    def set_output(self, output: bytearray) -> None:
        """Make `output` the buffer that `send_output` sends."""
        lengths = map(self._socket.send, itertools.repeat(output), itertools.repeat(_SEND_FLAGS))
        self.output, self._sends = output, map(output.__delitem__, map(slice, lengths))

    def connect(self, path: str, deadline: float) -> None:
        """Connect to `path`, which may have any length."""
        with contextlib.ExitStack() as stack:
            if len(os.fsencode(path)) > _MAX_ADDRESS_LENGTH:
                directory, name = os.path.split(path)
                descriptor = os.open(directory or ".", os.O_PATH | os.O_DIRECTORY)
                stack.callback(os.close, descriptor)
                path = f"/proc/self/fd/{descriptor}/{name}"
            while True:
                try:
                    self._socket.connect(path)
                    break
                except BlockingIOError:  # The listen queue is full.
                    if time.monotonic() >= deadline:
                        raise
                    time.sleep(_RETRY_INTERVAL)
        self.epoll.register(self.descriptor, self.epoll_mask)

    def check_descriptor(self) -> None:
        """Raise OSError if other code has closed the descriptor, which wakes no thread."""
        try:
            status = os.fstat(self.descriptor)
            if status.st_ino == self.inode and status.st_dev == self._device:
                return
        except OSError as error:
            reraise_interrupt(error)
        raise OSError(errno.EBADF, f"the program closed the client's descriptor {self.descriptor}")

    def send_output(self) -> None:
        """Send as much of `output` as the socket accepts."""
        self.check_descriptor()
        try:
            next(self._sends)
        except BlockingIOError as error:
            reraise_interrupt(error)
        except ConnectionError as error:  # Reading reports the daemon's reason.
            reraise_interrupt(error)
            self.output.clear()

    def create_poller(self) -> select.poll:
        """Return an object with which one thread can wait for input."""
        poller = select.poll()
        poller.register(self.descriptor, select.POLLIN)
        return poller

    def receive_input(self, is_checked: bool = False) -> None:
        """Append the available bytes to `input`. Raise EOFError at the end of the connection.

        `is_checked` says that the caller has not slept since its `check_descriptor`.
        """
        if not is_checked:
            self.check_descriptor()
        length = len(self.input)
        try:
            next(self._receipts)
        except BlockingIOError as error:
            reraise_interrupt(error)
            return
        if len(self.input) == length:
            raise EOFError("the daemon has exited or closed it")

    def set_epoll_mask(self, mask: int) -> None:
        """Select the events that wake the reader thread."""
        if mask != self.epoll_mask:
            self.epoll_mask = -1  # After an interrupt, the next call repeats the change.
            self.epoll.modify(self.descriptor, mask)
            self.epoll_mask = mask

    def shut_down(self, keeps_input: bool = False) -> None:
        """End the connection, which wakes the reader thread, or with `keeps_input` the output."""
        with suppress_system_errors():  # The socket may not be connected.
            self.check_descriptor()
            self._socket.shutdown(socket.SHUT_WR if keeps_input else socket.SHUT_RDWR)

    def close(self) -> None:
        """Close the descriptors, unless their numbers may belong to other files by now."""
        if self._socket.fileno() < 0:
            return
        try:
            self.check_descriptor()
        except OSError as error:
            reraise_interrupt(error)
            import ctypes

            self._socket.detach()
            # An epoll object cannot be detached, so its finalizer must never run.
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(self.epoll))
            return
        self._socket.close()
        self.epoll.close()
