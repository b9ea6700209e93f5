# Covering a command's descendants

**Problem.** Under `loftlock run`, no descendant may run without the lock: not after `setsid` or a double fork, not with
a frozen daemon, and not after `run` is killed. There is no root and no cgroup, and a run should take at most 10 ms.

## Options

| Option | Why not |
|---|---|
| Signal the process group | `setsid` leaves it, and a group of its own takes the command off the terminal |
| One process as subreaper | After SIGKILL, nothing stops the descendants |
| A watchdog beside the command | It is not an ancestor, so it cannot find orphans |
| PID and user namespaces | They change what the command sees, and many hosts forbid them |
| `ptrace` with `PTRACE_O_EXITKILL` | It breaks debuggers and setuid programs |
| Two subreapers in a chain that share one socket | Chosen |

Only the last was built. The inner process, the supervisor, calls `connect`, because a fence kills that process and its
descendants. The outer one creates the socket, so its descriptor keeps the lock if the supervisor dies.

Details that the design needed:

- The launcher does not continue a stopped supervisor. That looked like a safeguard, but the local fence agent stops
  the process tree before it kills it, and the two would race.
- A shell's process substitutions are children of the launcher from before `exec`, and must survive its cleanup.
- The supervisor's first name was `lock-supervisor`, which made `loftlock locks` useless. It is now `run:COMMAND`.
- Go cannot see who sent a signal, so the launcher drops SIGINT when it is the terminal's foreground job. Always passing
  it on would interrupt a command's cleanup after Ctrl-C.
- The supervisor always left for a group of its own in the same session. Under cron or `setsid` that made the job's
  orphaned group non-orphaned, the command's exit orphaned it again, and the kernel killed an unrelated stopped process
  with SIGHUP. It showed as a paused lock holder that vanished in another test. Always leaving the session is wrong too:
  the launcher's death then orphans a shell's job, and the same signals reach a suspended command. The supervisor now
  chooses by the group's state, and each choice has a test that fails under the other.

## Start time

Means of 200 runs of `loftlock run x -- true` with hyperfine on an AMD EPYC KVM guest with other load, in one series.

| Version | 2 vCPUs | 32 vCPUs |
|---|---|---|
| Both processes start normally | 15.1 ms | 16.3 ms |
| The launcher runs from `init`; the supervisor catches signals only after 20 ms | 14.5 ms | 16.0 ms |
| The launcher also imports nothing that depends on `unicode` | 12.6 ms | 14.4 ms |
| For comparison: `loftlock --version` | 5.2 ms | 6.7 ms |
| An empty Go program | 2.1 ms | 3.2 ms |
| `true` | 1.2 ms | 1.4 ms |
| `flock f true` | 3.0 ms | 4.0 ms |

The wrong guess was that a package with few imports is initialized early. Go takes ready packages in the order of their
import paths, and `strings` sorts late, so importing it put the launcher behind protobuf, the crypto packages and
`cpuid`. `GOMAXPROCS=2` for both processes gained 0.6 ms of 16.6 and was not kept, since the command would inherit it.

The 10 ms are missed: the best single run took 9.2 ms, and two later series had means of 14.2 and 15.0 ms. Starting the
two processes and `true` alone takes 8.5 ms. Medians of the rest, from timestamps: 0.5 ms to build the command tree, 0.5
each for the greeting and the lock, 0.3 for the release, and 1 to 2.4 for the two exits. A large further gain needs a
supervisor that skips the daemon's initialization too (`cpuid` alone takes 0.54 ms): a second, small executable, or a
second client without `net` and `fmt`.

## Page faults

A run took about 1,300 page faults, and the runtime's setup of 32 processors caused about 150 in each process. Medians of
150 interleaved runs on 32 vCPUs, at a load average near 145:

| Change | Time |
|---|---|
| None | 16.4 ms |
| The supervisor builds only the `run` command, by itself | 16.0 ms |
| That, `GOMAXPROCS=2` for the supervisor (restored for the command) and a CRC table built on first use: kept | 15.3 ms, 1,086 faults |
| No `CPUID` instructions (`-tags noasm`), by itself; they trap in a virtual machine | 15.3 ms |
| An empty Go program | 3.6 ms |

Two later series went from 22.9 to 19.5 ms, and on 2 vCPUs from 19.7 to 17.3 ms. `CPUID` stays, because it comes with the
hash library that assigns directory shards. `MADV_POPULATE` of the heap or the executable, and not waiting for the
supervisor's exit, gained nothing. Linking with cgo, Go's default where a C compiler exists, costs about 5 ms.

## Runtime settings

Medians of 300 interleaved runs on 2 vCPUs, at a load average near 40. None was kept.

| Change | Time |
|---|---|
| None | 15.3 ms |
| `//go:debug` lines that skip the cgroup CPU limit and the naming of mappings | 15.2 ms |
| `GOMAXPROCS=1` for the supervisor, which a blocking `exec` forbids | 15.0 ms |
| A stripped executable, as in the Debian package | 15.1 ms |
| No `CPUID` instructions, which needs a build tag or another hash library | 14.8 ms |

## Removing the launcher

The outer process no longer runs from `init`, and is now called the frontend. With that went the supervisor's `GOMAXPROCS=2`, its
reduced command tree, and the ban on importing `bytes`. Medians of 300 interleaved runs on an existing file, on 32 vCPUs:

| Version | Load average 4 | Load average 200 | Page faults |
|---|---|---|---|
| With the launcher | 18.8 ms | 37.7 ms | 1,078 |
| Without it, by itself | 22.4 ms | 43.9 ms | 1,501 |
| Also resolving the path and locking three names | | 49.1 ms | 1,612 |
| That, linked statically with cgo | | 48.5 ms | 1,443 |
| `flock FILE true` | 4.8 ms | 9.8 ms | 153 |

## Ignored signals

Under flock(1) a command inherits every ignored signal, but the Go runtime installs its handlers before any Go code runs, and
`signal.Ignored` knows only SIGHUP and SIGINT. The runtime's own copy is a private symbol. The parent's `SigIgn` mask is wrong
for an interactive shell or Python, which ignore signals and restore them for children. So a C constructor records the mask,
and a build without cgo passes on only those two.
