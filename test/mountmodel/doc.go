// Package mountmodel is a black-box test that requires of the mount a result that a local file system could give.
//
// Six worker processes of three users, on three nodes, execute a seeded random program of system calls in a new
// directory. That is one round. In odd seeds the workers run concurrently, and in even seeds one call at a time.
// The checker then searches for an order of the calls' atomic steps that respects their start and end times and
// gives every recorded result in a model of Linux. A program without such an order is minimized and printed.
//
// The model allows what ext4 and tmpfs do. A path is resolved one component at a time. Writes, truncations and
// allocations are atomic among themselves. Each block of a read, field of a stat and name of a listing must have
// been true at some moment of its call. TestLocalDirectory shows that the model accepts Linux, and
// TestCheckerRejectsWrongResults and TestCheckerDecidesConcurrentHistories that it rejects wrong results.
//
// On NFS the model also allows the placeholders, ESTALE and EACCES that NFS itself gives. The type exemptions has the
// only other results that it allows a mount and not a local directory. A read that fails beside another node's
// truncation is a known issue, which one round of a workload may show, and one more in 200.
//
// A fault is a hang of one mount's calls to its source, SIGKILL to a mount, both, signals to the workers, an idle
// period, a source that fails calls, a pause, restart or kill of a daemon, or the replacement of a mount. A call that
// a killed mount fails may have stopped after any step, and one that the source fails must have no effect.
// A call that succeeds must still be right.
//
// Not covered: extended attributes, ACLs, groups, the sticky and set-ID bits, io_uring, deadlock detection,
// path locks, fenced daemons, failed writebacks, lost NFS packets, and advisory locks or dirty pages of a killed mount.
// Timestamps need only agree among the nodes.
package mountmodel
