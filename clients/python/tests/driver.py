"""Executes the commands of pathlock/testdata/conversions.sh, and prints the C library's status."""

import sys

from loftlock import DeadlockError, FileLock, PathChangedError, Timeout

STATUSES = {Timeout: 1, DeadlockError: 4, PathChangedError: 7}

if __name__ == "__main__":
    for command, _, *words in map(str.split, sys.stdin):
        try:
            if command == "path":
                lock = FileLock(words[1], mode=words[0])
                lock.acquire()
            elif command == "convert":
                lock.grant.convert(words[-1], blocking="timeout=0" not in words)
            elif command == "unlock":
                lock.release()
            print(0, flush=True)
        except tuple(STATUSES) as error:
            print(STATUSES[type(error)], error, flush=True)
