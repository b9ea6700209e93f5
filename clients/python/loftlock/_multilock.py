"""Lock objects for several files or names, all or none."""

from __future__ import annotations

import itertools
import os
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING

from ._base import BaseLock
from ._hold import Hold
from ._lock import AsyncLock, Lock
from ._options import LockArguments
from ._resource import MAX_NAME_LENGTH, Mode, Name, encode_name
from ._sethold import SetHold

if TYPE_CHECKING:
    from typing_extensions import Unpack

MAX_SET_SIZE = 100_000
_SINGLE_LOCK_ARGUMENTS = ("byte_range", "is_singleton", "on_blocking", "on_reclaim", "read_value")


class BaseMultiLock(BaseLock):
    """A lock on several files. Two of them never deadlock, and a large one does not starve."""

    _is_opaque = False

    def __init__(
        self,
        paths: Iterable[Name] | Mapping[Name, Mode | str],
        timeout: float = -1,
        mode: Mode | str = Mode.EX,
        thread_local: bool = True,
        *,
        exact: bool = False,
        **options: Unpack[LockArguments],
    ) -> None:
        """Describe a lock on 1 to 100,000 `paths`, each in `mode` or in its own of a mapping.

        With `exact` they are opaque names. docs/python.md lists the other arguments.
        """
        if isinstance(paths, (str, bytes, os.PathLike)):
            raise TypeError(f"paths is {paths!r}: expected several paths, such as a list")
        for label in filter(options.get, _SINGLE_LOCK_ARGUMENTS):
            raise ValueError(f"a set takes no {label}: use a Lock or a FileLock")
        names = list(map(os.fsencode, itertools.islice(paths, MAX_SET_SIZE + 1)))
        if not 1 <= len(names) <= MAX_SET_SIZE:
            count = f"more than {MAX_SET_SIZE}" if names else "0"
            raise ValueError(f"the set has {count} members: expected 1 to {MAX_SET_SIZE}")
        encode_name(min(names, key=len))
        encode_name(max(names, key=len))
        if not exact and b"\0" in b"".join(names):
            raise ValueError("a path has a zero byte: for opaque names, pass exact=True")
        modes: Iterable[Mode] = itertools.repeat(Mode.parse(mode))
        if isinstance(paths, Mapping):
            modes = map(Mode.parse, paths.values())
        self._requested, self._is_exact = list(zip(names, modes)), exact
        suffix = b" and %d more" % (len(names) - 1) if len(names) > 1 else b""
        name = names[0][: MAX_NAME_LENGTH - len(suffix)] + suffix
        super().__init__(name, timeout, mode, thread_local, **options)

    @property
    def names(self) -> list[str]:
        """The members, as they were given."""
        return [os.fsdecode(name) for name, _ in self._requested]

    def _list_files(self) -> list[tuple[bytes, Mode]]:
        return [] if self._is_exact else self._requested

    def _create_hold(self, owner: object, is_async: bool) -> Hold:
        arguments = (self._name, self._options, owner, is_async)
        return SetHold(*arguments, requested=self._requested, is_exact=self._is_exact)


class MultiLock(BaseMultiLock, Lock):
    """A Lock on several files, all or none. Each conflicts as a FileLock does."""


class AsyncMultiLock(BaseMultiLock, AsyncLock):
    """An AsyncLock on several files; see MultiLock."""
