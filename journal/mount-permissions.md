# Permissions in the mount

`test/guest/nfs-semantics.sh` compares the mount with its NFS source. The mount denied what an NFS 4 ACL granted, let a user into a
directory that an ACL closed, applied the umask despite inherited entries, and did not run programs with mode 0711.

## NFS 4 ACLs

| Option | Result | Chosen |
|---|---|---|
| Leave all checks to the server | Without `default_permissions`, `fuse_permission` checks neither cached directories nor FIFOs and sockets. Not built | No |
| Translate the ACL | Needs the names' mapping to IDs, and loses the order of denials. Not built | No |
| Ask the server for the caller's permissions, and present them as an uncached POSIX ACL | Equal to plain NFS in the script. Files without such an ACL keep their caches | Yes |

`acl_permission_check` ignores the ACL for the owner, and if the mode's group bits are zero. Linux's server puts the mask there, so
only other servers can meet that limit.

The source now applies the umask itself, from the creating thread. That replaced a query of the default ACL before each creation.

## Programs that may only be executed

The server permits the read. The client's `open` does not, unless it has `__FMODE_EXEC`, which only `execve` sets. Opening as the file's owner
fails for root's files under `root_squash`. The mount therefore executes the program as the caller under `ptrace`, extends its first
mapping to the whole file with one `mremap`, and copies that. Copying only what `execve` maps would be simpler, but the loader
zeroes the end of the data segment, and all users share the mount's page cache. `PTRACE_POKETEXT` failed with `EIO`, since such a process is not dumpable.

## Owners and set-ID bits

`setattr_prepare` uses the cached owner even after its timeout. A random history showed a previous owner's `chmod` succeeding. The
mount now repeats the check under the lock. For the new owner's sake, `chown` also ends the file's cached entries and passes the size
barrier. A directory passes its location barrier instead, whose lookup brings the owner. `O_PATH` and `fifo_open` send no request, so
the mount does not know those descriptors, and the kernel refuses.

xfstests generic/355, 375 and 683 to 685 showed set-ID bits that stayed. A write had cleared them in the source, but not in the kernel's
cache, and the other calls ran with the mount's `CAP_FSETID`.
