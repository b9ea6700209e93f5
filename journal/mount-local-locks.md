# Locks that Linux keeps local to a node

FUSE gets no request for a lock on a directory or for `F_SETLEASE`. So two nodes could both hold `flock` on one directory, and another
node's write broke no lease, so that its holder kept old data.

| Option | Result | Chosen |
|---|---|---|
| Find the locks in `/proc/locks` | It can only warn, up to 1 s after the grant | Where the filter is missing |
| Repeat each remote open on the lease holder's node, which breaks the lease | Not built. The mount sees no `F_SETLEASE`, so the repeated descriptor must stay open on every node that has the file open. A write lease needs that for readers too, which doubles the opens of each shared texture. It does nothing for directories | No |
| `fs.leases-enable=0` | It affects every file system of the machine | No |
| Two programs on the BPF security hooks `file_lock` and `file_fcntl` | Both calls fail, as `F_SETLEASE` does on GFS2 | Yes |

The programs compare the superblock's device with the mount's, so they also cover bind mounts and containers. Each has under 20 instructions,
which are assembled in Go with the field offsets from the kernel's BTF, so the build needs no C compiler. They are attached before the process answers its first
request, and end with it. In a live upgrade the successor attaches its own before the predecessor exits.

A kernel whose active modules lack `bpf` accepts the programs and never runs them, so the mount reads that list first.

The library's package `rlimit` probes the kernel in its `init`, which would run in every command. The mount raises the limit itself.
The other packages add 0.3 ms to a command's start.

## The default

A security program runs for every such call on the machine. It was first the default only for a system service, so that the tests changed nothing in a developer's kernel.
That left two holders on each mount that was started by hand. Now every mount tries to attach it, and the tests set `LOFTLOCK_KEEP_LOCAL_LOCKS`.

`test/guest/local-locks.sh` tests the filter on Debian 12's Linux 6.1. No other kernel has run it.

## Still open

Without the filter, both bugs remain. An NFS server takes its delegations inside the kernel, which passes neither hook.
