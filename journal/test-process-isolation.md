# One process for each test of the mount

## Problem

`TestClientThatWaitsForTheMountKeepsItsLocks` failed once in a full run: the restarted daemon logged its start 7.7 s late, just after
its node's fence. Our first guess was that the daemon reads `/proc` of the client that waits in a page fault. That was wrong: nothing before
the log line does so. Marking the test as a known issue hid the cause, since a marked test runs in its own process.

A sampler read the kernel stacks of the test process's children during one run of internal/lockfs with `-race`. Six children
stayed in `execve`, in `fuse_flush`, for 1.8, 2.0, 4.8, 6.2, 6.8 and 7.6 s. A child has copies of all descriptors of the test process. Its exec
closes them, and the close of a file on a mount that another test has frozen waits until that mount continues. So any test's daemon could
start seconds late, and lose its node.

## Options

| Option | Result |
|---|---|
| Isolate only the tests that freeze a mount | About 20 call sites, and each new one can be missed. A child would still prolong other tests' `flock` until its exec |
| Start children from a thread with its own descriptor table | Not built: `os/exec` uses its pipes from other threads |
| One process for each top-level test, whose subtests run one at a time | Chosen. The package took 262 s with `-race` on 8 loaded cores; the shared process took about 300 s there |

## The output of marked tests

A full run also failed because a known issue showed: `TestUnlockDuringCrashOfMasterKeepsValue` loses its race rarely, and its
fixture's `t.Logf` lines then counted as failures that do not match. The output of a test binary does not tell the two apart. The linter now
forbids `t.Log` in the packages whose marked tests depend on timing.
