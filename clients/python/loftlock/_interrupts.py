"""Tools for code that an exception from a signal handler can interrupt after any bytecode.

Every state change in this package is idempotent, or is one call of run_atomically. On Python 3.9
an interrupt can also skip the exit of a `with` block, so _steps.py releases the mutex after one.
From Python 3.13 on, an interrupt at the end of a loop's body can skip the enclosing `try`, so a
`try` that cleans up calls a function for its loops.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import gc
import itertools
import operator
import os
import sys
import threading
from collections.abc import Iterator

# Guards every connection and lock of the process. No blocking call is made under it.
mutex = threading.RLock()
is_mutex_owned = mutex._is_owned  # type: ignore[attr-defined]

# Runs an iterator of built-in functions to its end without executing bytecode.
exhaust_iterator = collections.deque[object](maxlen=0).extend

if sys.version_info >= (3, 11):

    def run_atomically(*calls: tuple[object, ...]) -> None:
        """Make `calls`, each a built-in function and its arguments, without a signal handler."""
        exhaust_iterator(itertools.starmap(operator.call, calls))

else:

    def run_atomically(*calls: tuple[object, ...]) -> None:
        """Like the above, without operator.call."""
        partials = itertools.starmap(functools.partial, calls)
        exhaust_iterator(map(functools.partial.__call__, partials))


def check_not_nested() -> None:
    """Raise RuntimeError if this thread was interrupted while it held the mutex."""
    if is_mutex_owned():
        raise RuntimeError("a signal handler or finalizer interrupted another loftlock call")
    if sys.is_finalizing():  # The other threads have ended, and one may have held the mutex.
        mutex._at_fork_reinit()  # type: ignore[attr-defined]


def reraise_interrupt(error: BaseException) -> None:
    """Raise `error` if code outside this package raised it, as a signal handler does."""
    traceback = error.__traceback__
    while traceback and traceback.tb_next:
        traceback = traceback.tb_next
    if traceback and traceback.tb_frame.f_globals.get("__package__") != __package__:
        raise error


@contextlib.contextmanager
def suppress_system_errors() -> Iterator[None]:
    """Suppress an OSError, unless a signal handler raised it."""
    try:
        yield
    except OSError as error:
        reraise_interrupt(error)


@contextlib.contextmanager
def defer_finalizers() -> Iterator[None]:
    """Disable the garbage collector, which may close a task and so release its locks."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


os.register_at_fork(
    before=mutex.acquire,
    after_in_parent=mutex.release,
    after_in_child=mutex._at_fork_reinit,  # type: ignore[attr-defined]
)
