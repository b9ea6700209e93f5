"""Keeping the package's descriptors apart from the standard streams.

A program that was started without one of those may still print to it, or replace it with dup2.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from typing import TypeVar

_ResultT = TypeVar("_ResultT")
MIN_DESCRIPTOR = 3


def create_above_streams(create: Callable[[], _ResultT]) -> _ResultT:
    """Call `create` while the number of each closed standard stream is in use."""
    placeholders: list[int] = []
    try:
        while not placeholders or placeholders[-1] < MIN_DESCRIPTOR:
            placeholders.extend(map(os.open, [b"/"], [os.O_PATH]))  # No interrupt loses it.
        os.close(placeholders.pop())
        return create()
    finally:
        while placeholders:
            os.close(placeholders.pop())


def open_above_streams(path: bytes, flags: int, permissions: int = 0o666) -> int:
    """Like os.open; see `create_above_streams`."""
    return create_above_streams(lambda: os.open(path, flags, permissions))
