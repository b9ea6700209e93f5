"""Faults on a mapping of a file, and looks the file up while that fault waits. Each step follows a line of input.

Usage: blocked_lookup.py PATH
"""

import mmap
import os
import sys

page = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(os.getpid(), flush=True)
input()
if (process_id := os.fork()) == 0:
    os._exit(page[0] * 0)
print(process_id, flush=True)
input()
os.open(sys.argv[1], os.O_PATH)
os.wait()
