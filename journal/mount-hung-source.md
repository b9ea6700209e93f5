# A mount whose source hangs

## Problem

A drain took a mount with a hung NFS rename for idle, because it had no open file and no recent request. The mount gave up
waiting after 10 s and exited, the daemon released its locks, and the rename later replaced a newer file. SIGTERM, SIGKILL, a
restart of the daemon and a connection that the daemon closed all did the same. Where the mount stayed, every other node waited
for it without bound, and nothing said why.

The exit of a process proves nothing on NFS. In Linux 6.1, `nfs_rename` (fs/nfs/dir.c) starts an asynchronous RPC task and only
waits for it killably, and `nfs_direct_wait` (fs/nfs/direct.c) does the same for a write.

## Knowing that a change is in progress

| Option | Result |
|---|---|
| The heartbeat | Up to 1 s old, so a kill can follow an unreported change |
| A message for each change | Two more system calls and a wakeup of the daemon for each write. Not built |
| A counter in memory that both processes map | Chosen. Two atomic additions, and exact after a kill |

The counter is kept by opcode, so it includes changes that still wait for their lock. That errs on the safe side, and no handler
can forget it. The same word lets either process forbid further changes if there is none, by compare-and-swap.

## Knowing that it has ended

| Option | Result |
|---|---|
| Always fence | Right, but a kill of a busy mount would cost the machine |
| A round trip and a pause | Wrong when the server answers `statfs` and defers the rename, as in its grace period |
| Counters in `/proc/self/mountstats` | They count finished requests, of all processes |
| The task list in debugfs, and then a round trip on each connection | Chosen. Without debugfs, and on other network file systems, the locks stay until a fence |

This assumes that a server which has answered later requests on the connection starts a killed caller's synchronous request
within the second for which the locks stay anyway. A FUSE source needs nothing: `request_wait_answer` (fs/fuse/dev.c) keeps a
killed thread until its request is answered, and so keeps the link open.

A later daemon would still have vouched for its predecessor once the mount's process was gone. So a stopping mount now waits for
its changes without a timeout, and a hang adds a record without a process to the registry. That record follows the hang by up to
about 4 s. If both processes were killed sooner, the next daemon vouched for them after a failed fence.

| Option | Result |
|---|---|
| Keep the record all the time | Every crash of a daemon with an NFS mount would need the agent |
| Keep the counter in a file | Exact. Not built: a file cannot be sealed, so a user's mount could give the daemon SIGBUS |
| Never vouch for an exited mount once the machine has had a network source | Chosen. With a broken fence device, even an idle mount's exit without a daemon needs `fence ack` or a reboot |

## Whose failure it is

Each mount calls `statfs` and a synchronous `statx` once a second. The hung node asks up to nine others that have the same source.

- **The witnesses must have been healthy since the hang began.** Asking only whether they are healthy now would fence the
  nodes that reconnect last after an outage, because TCP's backoff differs between them.
- **A majority of them.** One is not enough: the server can be its own client.
- **Only the probe counts.** The model test proposed the age of the oldest call, which would also catch a lost path to a SAN. But
  a grace period, a frozen export or a recall from tape look the same, no witness makes that call, and each next holder of the
  lock would be powered off in turn. Such a mount is shown in `status`, and the operator decides.
- **Not under `lease` fencing while a change is in progress**, since nothing would stop it.
- **Only for an operator's mount.** Any user can make a source of their own hang.

`loftlock locks PATH` hung behind the same directory lock, so after 1 s it resolves the path in the mount's source. On NFS 3 it does
not, because a lookup without the lock could cache an entry that a change in the same tick leaves stale.
