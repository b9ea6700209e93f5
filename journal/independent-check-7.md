# Two recorded checks of the promises

Two models that had not written the code listed the promises, recorded what clients sent and got while nodes failed under load, and checked the records. All nodes were processes on one machine of 32 cores, which other work overloaded.

| | First | Second, on commits up to e0340fc9 |
|---|---|---|
| Lock requests | 6.5 million | 3.3 million, with workers, racks and caps of 1 to 64 MiB |
| Faults beside them | 383 | 296 |
| Operations on mounts | | 119,000, beside 172 faults |
| Violations | One, since fixed | Three, which need no fault and which 09267677 has too |

The second check's three are [a waiter beside a renamed writer](bug-waiter-is-granted-during-rename.md), and a lost append and a false `ENOENT` [beside an enforced lock](bug-open-beside-enforced-lock-gets-replaced-file.md).
Their scripts pass now. The whole check has not been repeated since the fix of the last two. Its checkers caught all 22 planted violations.

**Inconclusive:** the bounds on waits and on needless fences. On the overloaded cores it saw stalls of up to 39 s and one healthy node fenced; 09267677 stalled for up to 29 s.

**Not checked:** NFS, Samba, the C library, `--passthrough`, upgrades, security and the full scale.
