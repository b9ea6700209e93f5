"""Locks on paths, with the constructor arguments of filelock's classes."""

from __future__ import annotations

import builtins
import functools
import os
import stat
import sys
import warnings
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Literal

from ._base import BaseLock
from ._conversion import FileHold
from ._descriptors import open_above_streams
from ._errors import LoftlockError
from ._hold import Hold
from ._lock import AsyncLock, Lock
from ._options import LockArguments, check_callback
from ._path import Resolution
from ._resource import Kind, Mode, Name, clean_path
from ._steps import Steps

if TYPE_CHECKING:
    from typing_extensions import Unpack

_OWNER_READ_WRITE = stat.S_IRUSR | stat.S_IWUSR
_CONTEXT_POLICIES = (None, "chain", "group") if sys.version_info >= (3, 11) else (None, "chain")
_CLOSE_POLICIES = ("default", "raise", "suppress")


class BaseFileLock(BaseLock):
    """A lock on a file, whatever its spelling. The file need not exist, and is not created."""

    _is_opaque = False

    def __init__(
        self,
        lock_file: Name | None = None,
        timeout: float = -1,
        mode: Mode | str | int | Mapping[Kind, Mode] = Mode.EX,
        thread_local: bool = True,
        *,
        name: Name | None = None,
        lifetime: float | None = None,
        context_error_policy: Literal["chain", "group"] | None = None,
        close_error_policy: Literal["default", "raise", "suppress"] = "default",
        fallback_to_soft: bool = True,
        preserve_lock_file: bool = False,
        on_acquired: Callable[[int], object] | None = None,
        **options: Unpack[LockArguments],
    ) -> None:
        """Describe a lock on the path `lock_file`, or `name`. docs/python.md lists the others."""
        path = name if lock_file is None else lock_file
        if path is None or (lock_file is not None and name is not None):
            raise TypeError(f"{type(self).__name__} needs one path, as lock_file or as name")
        self._path = os.fsencode(path)
        if b"\0" in self._path:
            raise ValueError(f"path {path!r} has a zero byte: for an opaque name, use Lock")
        self._permissions = 0o666
        if isinstance(mode, int) and not isinstance(mode, Mode):
            if mode != -1:  # filelock's default
                self._permissions = _check_permissions(mode)
            mode = Mode.EX
        _check_choice("context_error_policy", context_error_policy, _CONTEXT_POLICIES)
        _check_choice("close_error_policy", close_error_policy, _CLOSE_POLICIES)
        if on_acquired is not None:
            check_callback("on_acquired", on_acquired)
        if lifetime is not None:
            warnings.warn("lifetime is ignored: a lock lasts as long as its holder", stacklevel=3)
        self._context_error_policy = context_error_policy
        self._on_acquired = on_acquired
        if options.get("byte_range") is not None:
            raise ValueError("a file lock has no byte_range: use Lock, or fcntl.lockf on a mount")
        super().__init__(clean_path(self._path), timeout, mode, thread_local, **options)

    @property
    def lock_file(self) -> str:
        """The path as it was given, cleaned lexically."""
        return self.name

    def _get_singleton_name(self) -> bytes:
        return os.path.realpath(self._path)

    def _list_arguments(self) -> dict[str, object]:
        return super()._list_arguments() | {
            "mode as permissions": oct(self._permissions),
            "context_error_policy": self._context_error_policy,
            "on_acquired": self._on_acquired,
        }

    def _list_files(self) -> list[tuple[bytes, Mode]]:
        return [(self._path, mode) for mode in self._options.modes.values()]

    def _create_hold(self, owner: object, is_async: bool) -> Hold:
        return FileHold(self._name, self._options, owner, is_async)

    def _resolve_name(self, hold: Hold, is_locked: bool) -> Steps[Resolution]:
        return hold.resolve_file(self._path, is_locked)

    def _complete_acquisition(self, hold: Hold) -> Steps[None]:
        if self._on_acquired:
            call = functools.partial(self._lend_descriptor, hold.resolution.path, self._on_acquired)
            yield self._options.create_call(call, is_shielded=True)

    def _lend_descriptor(self, path: bytes, callback: Callable[[int], object]) -> None:
        os.makedirs(os.path.dirname(path), exist_ok=True)
        descriptor = open_above_streams(path, os.O_RDWR | os.O_CREAT, self._permissions)
        try:
            callback(descriptor)
        finally:
            os.close(descriptor)

    def _handle_exit_error(self, error: LoftlockError, block_error: BaseException | None) -> None:
        if block_error is not None and self._context_error_policy == "group":
            group_type = vars(builtins)["BaseExceptionGroup"]
            raise group_type(f"the block and the release of {self!r} failed", [block_error, error])
        super()._handle_exit_error(error, None if self._context_error_policy else block_error)


class FileLock(BaseFileLock, Lock):
    """A Lock on a file. It conflicts with `loftlock run`, and on a mount with flock(2)."""


class AsyncFileLock(BaseFileLock, AsyncLock):
    """An AsyncLock on a file; see FileLock."""


def _check_permissions(mode: int) -> int:
    if not 0 <= mode <= 0o777 or mode & _OWNER_READ_WRITE != _OWNER_READ_WRITE:
        message = "expected a Mode, or permissions that let the owner read and write"
        raise ValueError(f"mode is {mode} ({mode:#o}): {message}")
    return mode


def _check_choice(label: str, value: object, choices: tuple[object, ...]) -> None:
    if value not in choices:
        raise ValueError(f"{label} is {value!r}: expected one of {choices}")
