"""A request in flight, and what a connection and its replay know of a granted lock."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any, Protocol

from . import _wire
from ._resource import Mode


class Request:
    """A request that waits for one event."""

    # Defaults in the class make an instance cheaper to create.
    id = 0
    frame: bytes  # set when the connection queues it
    answer = b""  # the event's body; stays empty if the connection ends first
    is_abandoned = False
    is_canceled = False
    is_done = False
    queued_event = b""  # the body of the last one from the present daemon
    weakest_mode = 0  # of the down-conversions that wait for it

    def __init__(self) -> None:
        self.wakers: list[Callable[[], object]] = []  # one for each waiting thread or task

    def finish(self, answer: bytes) -> None:
        """Store `answer`, and wake the waiters."""
        self.answer = answer
        self.is_done = True
        for wake_waiter in tuple(self.wakers):
            wake_waiter()

    def accept_grant(self, body: bytes) -> None:
        """Apply a Granted event. It may be called again with the same `body`."""
        raise _wire.ProtocolError(f"event {body.hex()} grants a request that asked for no lock")

    def consume_answer(self, connection: Any, data: bytearray) -> bool:
        """Apply and clear `data` if it is exactly the usual answer, which skips the dispatch.

        Only the request's one waiter calls it. An interrupt leaves `data` to the dispatch.
        """
        return False

    def has_accepted_grant(self) -> bool:
        """Return whether `accept_grant` has taken effect, even if it was interrupted."""
        return False


def join_requests(requests: Sequence[Request]) -> Request:
    """Return a request that is done once all `requests` are. The caller holds the mutex.

    Between separate waits, an answer would wake the reader thread.
    """
    if len(requests) == 1:
        return requests[0]
    joined, pending = Request(), list(requests)

    def finish_if_done() -> None:
        while pending and pending[-1].is_done:
            pending.pop()
        if not pending:
            joined.finish(b"")

    for request in requests:
        request.wakers.append(finish_if_done)
    finish_if_done()
    return joined


class GrantedLock(Protocol):
    """The part of a Handle that a replay needs."""

    frame: bytes
    index: int
    mode: Mode
    number: int
    sequence: int

    @property
    def is_released(self) -> bool:
        """Whether the lock was released."""

    @property
    def conversion(self) -> Request | None:
        """The last conversion."""
