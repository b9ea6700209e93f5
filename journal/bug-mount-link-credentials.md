# Any user of the socket could run operator commands through the mount's link

**Found by** a model-made test of the daemon's sockets.

**Symptom.** A user who was denied `remaster pause` passed its own connection to the daemon as a session of a mount. The daemon then
read the frames that it had itself written to that connection, and ran the command as its own.

**Cause.** The daemon took a session's credentials from `SO_PEERCRED` of a descriptor that the sender had chosen.

**Fix.** A session's socket must have the link's process and user as its peer, and has the link's permissions. A review of everything else that the
daemon takes from a client found two more mistakes:

- The other descriptors had no type check. The daemon wrote FUSE messages to any file with its own privileges, and closed any file in
  its loop, which a hung file system would block. Each type is now checked outside the loop.
- A peer's PID was looked up at its first lock request, when another process could have it. A fence would have killed that process, and its exit
  would have counted as the end of the locks. A process that started after the connection was accepted, or that has none of the peer's user IDs, is now recorded as unknown.

The PIDs that a mount reports for its callers remain unchecked. They appear in listings and let a process lock during a drain, and are never signaled.

**Cost.** One read of `/proc` for each session of a user other than root.

**Tests.** `TestSessionOfMountHasNoOtherPeer`, `TestLinkRefusesDescriptorsOfOtherTypes`, `TestPeerIsNotAnotherProcessWithItsPID`.
