"""The Unix socket to the daemon, with its buffers."""

from __future__ import annotations

import contextlib
import errno
import os
import select
import socket
import time

from ._interrupts import exhaust_iterator, reraise_interrupt, suppress_system_errors

_MAX_ADDRESS_LENGTH = 107
_RETRY_INTERVAL = 0.005
_RECEIVE_SIZES = (16 << 10,)
_SEND_FLAGS = (int(socket.MSG_NOSIGNAL),)


class BufferedSocket:
    """A non-blocking socket whose transfers an interrupt cannot separate from their buffers."""

    def __init__(self) -> None:
        self.input = bytearray()
        self.output = bytearray()
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
        self._socket.setblocking(False)
        self.descriptor = self._socket.fileno()
        self._identity = os.fstat(self.descriptor)
        self.inode = self._identity.st_ino
        self.epoll = select.epoll()  # for the reader thread
        self._epoll_mask = select.EPOLLIN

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
        self.epoll.register(self.descriptor, self._epoll_mask)

    def check_descriptor(self) -> None:
        """Raise OSError if other code has closed the descriptor, which wakes no thread."""
        try:
            if os.path.samestat(os.fstat(self.descriptor), self._identity):
                return
        except OSError as error:
            reraise_interrupt(error)
        raise OSError(errno.EBADF, f"the program closed the client's descriptor {self.descriptor}")

    def send_output(self) -> None:
        """Send as much of `output` as the socket accepts."""
        self.check_descriptor()
        lengths = map(self._socket.send, (self.output,), _SEND_FLAGS)
        try:
            exhaust_iterator(map(self.output.__delitem__, map(slice, lengths)))
        except BlockingIOError as error:
            reraise_interrupt(error)
        except ConnectionError as error:  # Reading reports the daemon's reason.
            reraise_interrupt(error)
            self.output.clear()

    def receive_input(self) -> None:
        """Append the available bytes to `input`. Raise EOFError at the end of the connection."""
        self.check_descriptor()
        length = len(self.input)
        try:
            exhaust_iterator(map(self.input.extend, map(self._socket.recv, _RECEIVE_SIZES)))
        except BlockingIOError as error:
            reraise_interrupt(error)
            return
        if len(self.input) == length:
            raise EOFError("the daemon has exited or closed it")

    def set_epoll_mask(self, mask: int) -> None:
        """Select the events that wake the reader thread."""
        if mask != self._epoll_mask:
            self._epoll_mask = -1  # After an interrupt, the next call repeats the change.
            self.epoll.modify(self.descriptor, mask)
            self._epoll_mask = mask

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
