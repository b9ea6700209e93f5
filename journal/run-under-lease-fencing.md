# The descendants of `run` under lease fencing

## Problem

Under `lease` fencing only the supervisor stops a command. It cannot signal a descendant that has become another user, and nobody signals
any if all three processes of `run` are killed.

## Another user

The command gets `no_new_privs` unless `run` is root, so `sudo` fails before it writes. The supervisor learns the fence method from the welcome of client
protocol 5. A status query would have added a round trip and a read of `/proc` to each `run`.

## No process of `run` is left

| Option | Result |
|---|---|
| A PID namespace | Works: `TestDescendantsEndWithRunInItsOwnPIDNamespace`. It is no default, because it changes correct scripts. In four runs, the shell had the process IDs 25, 22, 26 and 21. So `/tmp/frame.$$` collides between concurrent jobs, and a PID file or `kill` names the wrong process. The manual gives the command for those who want it |
| A cgroup | Not built. It keeps the process IDs, but a cgroup does not end with its creator, so the daemon would have to kill it. That needs a live daemon with root, and takes the job out of the scheduler's own accounting of leaf cgroups |
| `PTRACE_O_EXITKILL` | Not built. No debugger or leak checker could attach to the job |
| `F_SETSIG` with SIGKILL on a pipe of the supervisor | Not built. It reaches one process group, which the command shares with its calling script |

So that case stays a known issue.
