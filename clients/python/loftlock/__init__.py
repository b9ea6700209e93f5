"""Client of Loftlock, a distributed lock manager.

with loftlock.FileLock("/shots/sh010/beauty.1001.exr", timeout=10) as lock:
    write_frame(fencing_token=lock.sequence)
"""

from ._client import Client, get_default_client
from ._errors import (
    ConnectionClosedError,
    DeadlockError,
    LockLostError,
    LoftlockError,
    MemoryLimitError,
    NotHeldError,
    PathChangedError,
    SelfDeadlockError,
    StorageError,
    SuspendedError,
    Timeout,
    UnavailableError,
)
from ._filelock import AsyncFileLock, BaseFileLock, FileLock
from ._grant import Grant
from ._lock import AsyncLock, Lock
from ._multilock import MAX_SET_SIZE, AsyncMultiLock, MultiLock
from ._ranges import HeldRange, RangeOwner
from ._resource import ALL_BYTES, Kind, Mode, clean_path

__version__ = "0.1.0"

__all__ = [
    "ALL_BYTES",
    "MAX_SET_SIZE",
    "AsyncFileLock",
    "AsyncLock",
    "AsyncMultiLock",
    "BaseFileLock",
    "Client",
    "ConnectionClosedError",
    "DeadlockError",
    "FileLock",
    "Grant",
    "HeldRange",
    "Kind",
    "Lock",
    "LockLostError",
    "LoftlockError",
    "MemoryLimitError",
    "Mode",
    "MultiLock",
    "NotHeldError",
    "PathChangedError",
    "RangeOwner",
    "SelfDeadlockError",
    "StorageError",
    "SuspendedError",
    "Timeout",
    "UnavailableError",
    "clean_path",
    "get_default_client",
]
