# Shortening the Python client's round trip

**Problem.** A `Lock` and its release with a local master should take at most 0.4 times as long as in da295f6. python-client.md concluded that this
needs a C extension. That was wrong. A pair ran 3,088 bytecodes in 105 calls (da295f6: 3,699 in 141), and each of its two round trips made two `epoll_ctl` and two `fstat` calls.
It now runs 1,938 bytecodes in 62 calls, and a round trip makes `fstat`, `send`, `poll` and `recv`.

**Method.** CPython 3.11, with the client and three daemons at nice 0 on two vCPUs of a shared AMD EPYC guest, whose load average was 30 to 55. Each version runs in its own process,
and they take turns for 0.1 to 0.35 s, 5 to 25 times. Figures are the median (range) of the turns' medians, in microseconds. Each pair creates its lock object. Cold is a pause of 10 ms
before each pair, and busy is `stress-ng` on both cores. da295f6 has its own daemon. "Before" is the client of 0d8a3a3d with today's daemon, which polls after a hot client's request.

## Results

| Pair | Cores | da295f6 | Before | After |
|---|---|---|---|---|
| `Lock`, hot | Idle | 173 (127–285) | 98 (56–197) | 40 (29–46) |
| The same in two other series | Idle | 136; 260 | 56; 178 | 29; 37 (29–224) |
| | One core for all | 109 (89–233) | 93 (86–101) | 67 (51–84) |
| | Busy | 121 (100–170) | 115 (98–121) | 90 (59–91) |
| `Lock`, cold | Idle | 800 (777–936) | 733 (645–880) | 643 (603–708) |
| | Busy | 843 (686–935) | 684 (541–776) | 622 (482–639) |
| `AsyncLock`, hot | Idle | 297 (229–339) | 291 (226–314) | 179 (163–193) |
| | Busy | 161 (127–175) | 125 (120–194) | 130 (110–141) |
| `AsyncLock`, cold | Idle | 966 (625–1,165) | 773 (672–1,150) | 840 (752–1,045) |
| | Busy | 685 (656–855) | 695 (505–743) | 728 (646–792) |
| `FileLock`, hot | Idle | 759 (591–782) | 832 (652–920) | 755 (637–868) |
| | Busy, two series | 813; 638 | 880; 859 | 1,017; 747 |
| `FileLock`, cold | Idle | 1,492 (1,297–1,927) | 1,911 (1,674–2,538) | 1,678 (1,394–2,104) |
| | Busy, two series | 1,515; 1,886 | 2,352; 4,742 | 3,470; 3,264 |
| `AsyncFileLock`, hot | Idle | 1,094 (1,004–1,264) | 1,450 (1,154–1,640) | 1,150 (876–1,308) |
| 2,000 opaque names, ms | Idle, four series | | 7.8; 9.0; 11.8; 10.5 | 7.8; 6.9; 9.6; 8.9 |
| | Busy | | 15 (12–23) | 12 (11–13) |
| 2,000 existing files, ms | Idle | | 89 (80–96) | 87 (73–107) |
| | Busy | | 192 (153–316) | 152 (136–172) |

The target holds only for a hot client with a free core for the daemon. It also needs the daemon's polling: without that, a pair took 0.5 to 0.6 times da295f6's time,
and a bare socket that spins took 44 to 64 µs. A cold `FileLock` is still slower than in da295f6, which took no intention locks.

## Each change by itself

| Change | Without | With |
|---|---|---|
| The reader thread ignores input while only leases can arrive; one `fstat` for each round trip; the iterators of `send` and `recv` are built once | 160; on one core 93 | 136; 91 |
| The `Grant` is created at its first use; shared options; cheaper requests, outcomes and `run_atomically` | 143; on one core 91 | 94; 67 |
| Of that, the shared options, with the polling daemon | 43 | 37 |
| `consume_answer` applies the usual answer without the dispatch, with the polling daemon | 44 | 37 |
| A task spins as a thread does, and then yields once (`AsyncLock`) | 313 | 226 |
| A run of `Released` events is applied at once, also behind a lease (2,000 names, ms) | 8.6 | 7.8 |
| A file's later names are tried together, and its releases share one wait (`FileLock`) | 923; busy 755 | 783; busy 747 |

**Leases.** They now wait in the socket for up to a second. So each check of a lock's validity polls the socket, which costs 0.7 µs, and sees a shorter lease without another thread.
The end of the connection still wakes the reader thread at once.

**Trying names together** holds a later name briefly while another caller has an earlier one. Two try-locks could then both fail, and on a mount the holder's own `flock` could.
So try-locks, locks with callbacks and locks on a Loftlock mount still take a round trip for each name.

## What failed, and what was not built

- `SO_COOKIE` identifies the socket in 0.6 µs instead of `fstat`'s 0.9, which is not worth a fallback for older kernels.
- `sched_yield` in the spin of a bare socket gained nothing: 47 to 57 µs against 44 to 64.
- `benchmark.py` runs inside a task, where the short path did not apply, so it had never timed that path. It applies there now.
- The spin let a release yield without a future, and a cancellation before its first step then raised `AttributeError`. An existing test found that in the second full run.
- A test raises `KeyboardInterrupt` at each bytecode through `sys.settrace`. On 3.14 it leaked locks at `NOT_TAKEN`, which is outside the exception table. No signal handler runs there, so the test skips it.
- A `FileLock` runs 13,900 bytecodes with a flat profile, and reads the mount table twice, at 55 µs each. Reusing the first reading would save 7%, and needs a rule for mounts that change during the wait.
- Shared-memory rings need memory fences, which pure Python lacks.
