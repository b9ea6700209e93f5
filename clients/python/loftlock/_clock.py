"""Deadlines, and the offset from the daemon's clock; see "The lease" in docs/protocol.md."""

from __future__ import annotations

import functools
import math
import time

from ._interrupts import reraise_interrupt

# Returns CLOCK_BOOTTIME in nanoseconds.
read_boot_time = functools.partial(time.clock_gettime_ns, time.CLOCK_BOOTTIME)


def compute_deadline(timeout: float | None) -> float:
    """Return the monotonic time at which `timeout` ends. None or a negative value never ends."""
    if timeout is None or timeout < 0:
        return math.inf
    if timeout is True:
        raise TypeError("timeout is True: expected seconds; `blocking` is a keyword argument")
    if math.isnan(timeout):
        raise ValueError("timeout is NaN: expected a number of seconds")
    return time.monotonic() + timeout


class ClockComparison:
    """A reading of this process's clock, taken before the daemon is asked for its own."""

    def __init__(self) -> None:
        self._namespace_offset = _read_namespace_offset()
        self._start_time = read_boot_time()

    def compute_offset(self, daemon_time: int, daemon_namespace_offset: int) -> int:
        """Return what to add to the daemon's deadlines. If it is inexact, it makes them earlier."""
        lowest, highest = self._start_time - daemon_time, read_boot_time() - daemon_time
        offset = self._namespace_offset - daemon_namespace_offset
        return offset if lowest <= offset <= highest else lowest


def _read_namespace_offset() -> int:
    try:
        with open("/proc/self/timens_offsets", "rb") as offsets:
            seconds, nanoseconds = offsets.read().partition(b"boottime")[2].split()[:2]
    except (OSError, ValueError) as error:
        reraise_interrupt(error)
        return 0
    return int(seconds) * 10**9 + int(nanoseconds)
