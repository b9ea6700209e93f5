# A C host loses its locks at ordinary limits

**Found by** model-made tests.

| Symptom | Cause | Fix |
|---|---|---|
| Under a limit of 4 GB of address space, the helper exited once 256 threads of the host waited | Each channel blocked a thread, for which glibc reserved a stack of `RLIMIT_STACK` and, up to a limit, an arena of 64 MB | Only 16 channels have a thread, and the others use the runtime's poller. The helper starts with one arena and stacks of at most 2 MB |
| A stopped host with one CPU was evicted after a crash of its daemon | With one processor the session reads without the mutex that `PauseReading` holds. So the helper kept reading, and the daemon saved nothing | That path takes the mutex before each read |
| The same happened with any number of CPUs if 1,000 of its locks had just blocked waiters | Their events filled the control socket, and the helper blocked in the send that precedes its timeout | The timeout includes the send |
| A host at its limit of descriptors was evicted after a crash. After a planned restart, its unlock hung | Each attempt to reconnect opened a socket while the old one stayed open | The socket is opened in advance, and serves every attempt until one connects. A long socket path also has a number in reserve for its directory |
| `SIGRTMIN` ended the helper | Go's runtime installs no handler for signal 34, and `signal.Ignore` skips it | The helper calls `rt_sigaction` itself |

The Python client raises its soft limit of descriptors for a moment instead. That fails where the soft and the hard limit are equal, as after `ulimit -n`, and could give another thread of a C host a number that `select` cannot take.

**Cost.** A client has one more descriptor, or two. A request on a channel after the 16th wakes the poller's thread first; that was not timed.

**What remains.** The helper reserves 1,263 MiB at its start, nearly all for Go's runtime. It started under limits of 800, 1,000 and 1,400 MiB, and not under 600 or 1,200. `loftlock_connect` then names the limit.
The reserve is replaced by a `close` and a `socket`, so a thread that opens a file in between can take its number. The library then tries again at each renewal of the lease and each attempt.

**Tests.** `TestWaitingThreadsTakeLittleAddressSpaceInTheHelper`, `TestLocksOfAStoppedHostAreSaved`, `TestHostAtItsDescriptorLimitOutlastsRestarts` and `TestLibrary/SignaledHelper`.
