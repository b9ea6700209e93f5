"""A request in flight, and what a connection and its replay know of a granted lock."""

from __future__ import annotations

from collections.abc import Callable
from typing import Protocol

from . import _wire
from ._resource import Mode


class Request:
    """A request that waits for one event."""

    __slots__ = (
        "answer",
        "frame",
        "id",
        "is_abandoned",
        "is_canceled",
        "is_done",
        "queued_event",
        "wakers",
        "weakest_mode",
    )

    frame: bytes  # set when the connection queues it

    def __init__(self) -> None:
        self.id = 0
        self.answer = b""  # the event's body; stays empty if the connection ends first
        self.is_abandoned = False
        self.is_canceled = False
        self.is_done = False
        self.queued_event = b""  # the body of the last one from the present daemon
        self.weakest_mode = 0  # of the down-conversions that wait for it
        self.wakers: list[Callable[[], object]] = []  # one for each waiting thread or task

    def accept_grant(self, body: bytes) -> None:
        """Apply a Granted event. It may be called again with the same `body`."""
        raise _wire.ProtocolError(f"event {body.hex()} grants a request that asked for no lock")

    def has_accepted_grant(self) -> bool:
        """Return whether `accept_grant` has taken effect, even if it was interrupted."""
        return False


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
