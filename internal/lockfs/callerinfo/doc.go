// Package callerinfo reads from /proc what FUSE does not tell a server about the thread behind a request: its state, its
// counters, and its system call with the arguments. A thread that is not visible gives empty results.
package callerinfo
