// Package soak is a black-box test of the documented promises. One worker process per node records what its
// clients send and receive while nodes fail, and a checker compares the records with each promise.
// Workers and checker also run on separate machines; see docs/testing.md.
//
// The checks are the seven promises, value blocks, the cause of each failed try-lock, and the mount's coherence.
// TestChecksRejectDoctoredRecords shows that each can fail.
//
// The load has all six modes, conversions, cancellations, pipelined readers with delegation, lockcache, byte ranges,
// directories that are filled with thousands of names from /usr and emptied, remastering, and a client that fills
// its node's memory. As root it also uses a mount per node. All load pauses periodically.
//
// One node at a time is killed, paused, isolated, restarted on an old or empty disk, or has its connections reset.
// It is the coordinator, a voter or a plain member, and the master or a delegate of the contended groups.
//
// Not covered: agent fencing, several faults at once, drains, deadlock detection by owner, the command run,
// the Python client and embedded nodes.
package soak
