"""Modes, kinds and names."""

from __future__ import annotations

import enum
import os
import posixpath
import re
from collections.abc import Mapping
from typing import AnyStr, TypeVar, Union

MAX_NAME_LENGTH = 4096
MAX_LOCKSPACE_LENGTH = 64
MAX_LABELS_LENGTH = 255
ALL_BYTES = range(2**64)

Name = Union[str, bytes, os.PathLike[str], os.PathLike[bytes]]
_EnumT = TypeVar("_EnumT", bound="_NamedEnum")


class _NamedEnum(enum.IntEnum):
    @classmethod
    def parse(cls: type[_EnumT], value: _EnumT | str) -> _EnumT:
        """Return the member that `value` is, or names in any letter case."""
        if isinstance(value, cls):
            return value
        if isinstance(value, str) and value.upper() in cls.__members__:
            return cls[value.upper()]
        raise ValueError(
            f"{cls.__name__.lower()} is {value!r}: expected {', '.join(cls.__members__)}"
        )


class Mode(_NamedEnum):
    """A VMS lock mode."""

    NL = 0
    """Null: conflicts with nothing, and keeps the value block."""
    CR = 1
    """Concurrent read: conflicts with EX."""
    CW = 2
    """Concurrent write: conflicts with PR, PW and EX."""
    PR = 3
    """Protected read (shared): conflicts with CW, PW and EX."""
    PW = 4
    """Protected write: compatible with NL and CR."""
    EX = 5
    """Exclusive: compatible with NL."""

    def covers(self, other: Mode) -> bool:
        """Return whether a conversion from this mode to `other` is a down-conversion."""
        return self >= other and (self, other) != (Mode.PR, Mode.CW)

    def conflicts_with(self, other: Mode) -> bool:
        """Return whether locks in this mode and in `other` exclude each other."""
        return not _STRONGEST_COMPATIBLE_MODES[self].covers(other)


_STRONGEST_COMPATIBLE_MODES = (Mode.EX, Mode.PW, Mode.CW, Mode.PR, Mode.CR, Mode.NL)


class Kind(_NamedEnum):
    """One of the three independent resources that share a name."""

    META = 0
    """A file's attributes, or a directory's entries."""
    WRITE = 1
    """A file's content."""
    OPEN = 2
    """Held while a file is open."""


def check_byte_range(byte_range: object, mode: Mode) -> None:
    """Raise ValueError unless `byte_range` can be locked in `mode`."""
    if not (
        isinstance(byte_range, range)
        and byte_range.step == 1
        and 0 <= byte_range.start < byte_range.stop <= ALL_BYTES.stop
    ):
        expected = "range(start, stop) with 0 <= start < stop <= 2**64"
        raise ValueError(f"byte_range is {byte_range!r}: expected {expected}")
    if mode not in (Mode.PR, Mode.EX):
        raise ValueError(f"the mode of a range is {mode.name}: expected PR or EX")


def clean_path(path: AnyStr) -> AnyStr:
    """Clean `path` lexically as Go's path.Clean does, but keep an empty path empty."""
    if not path:
        return path
    cleaned = posixpath.normpath(path)
    # POSIX preserves exactly two leading slashes, and Go does not.
    return cleaned[1:] if cleaned[:2] == ("//" if isinstance(path, str) else b"//") else cleaned


def encode_name(name: Name) -> bytes:
    """Return `name` in the file system's encoding, or raise ValueError for its length."""
    if type(name) is str and name and len(name) <= MAX_NAME_LENGTH and name.isascii():
        return name.encode()
    return _encode_field("name", name, 1, MAX_NAME_LENGTH)


def encode_lockspace(lockspace: str | bytes) -> bytes:
    """Return `lockspace` in the file system's encoding, or raise ValueError for its length."""
    return _encode_field("lockspace", lockspace, 0, MAX_LOCKSPACE_LENGTH)


def _encode_field(label: str, text: Name, min_length: int, max_length: int) -> bytes:
    encoded = os.fsencode(text)
    if not min_length <= len(encoded) <= max_length:
        raise ValueError(f"{label} has {len(encoded)} bytes: expected {min_length} to {max_length}")
    return encoded


def encode_labels(labels: Mapping[str, object]) -> bytes:
    """Return the field of a Lock request for `labels`, or raise ValueError."""
    if not isinstance(labels, Mapping):
        raise TypeError(f"labels is {labels!r}: expected a mapping from keys to values")
    for key, value in labels.items():
        if not isinstance(key, str) or not re.fullmatch(r"[A-Za-z0-9_./-]+", key):
            raise ValueError(f"a label's key is {key!r}: expected letters, digits and _./-")
        if not isinstance(value, (str, int)) or re.search(
            "[\0-\x1f\x7f-\x9f\ud800-\udfff]", str(value)
        ):
            message = "expected an integer, or text without control characters"
            raise ValueError(f"label {key!r} is {value!r}: {message}")
    text = "\n".join(f"{key}={value}" for key, value in sorted(labels.items())).encode()
    if len(text) > MAX_LABELS_LENGTH:
        raise ValueError(f"the labels have {len(text)} bytes: expected at most {MAX_LABELS_LENGTH}")
    return bytes([len(text)]) + text
