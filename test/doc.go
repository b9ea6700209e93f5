// Package test holds the end-to-end tests. Each starts a local cluster and uses the public client and the commands.
// Most run under a load of random locks, conversions, try-locks and timeouts on every node. The load's history is
// checked against the seven promises, and only the nodes that a test names may lose locks or exit. A panic or data
// race in a daemon fails the test.
//
//   - architecture_test.go: Imports follow the package table of architecture.md
//   - semantics_test.go: Modes, kinds, lockspaces, conversion, deadlocks, cancellation, queue order, notifications,
//     value blocks and the cap
//   - input_test.go: Bad arguments, configuration and frames; another client's handle; a client that never reads; the
//     connection limit
//   - fault_test.go: Kill and pause of a daemon, a client or both; full, one-way and partial partitions; resets;
//     elections; loss of quorum; restarts
//   - disk_test.go: A voter on an old or empty disk, also while another is down; a full or stalled disk on the
//     coordinator; recover
//   - restart_test.go: Stops in sequence; a key change; restores of all disks; truncated state; two nodes
//   - fence_test.go: Agents that fail or hang; fence_dummy and device order; fence ack; drain; replacement of voters
//   - outcome_test.go: A fenced or canceled waiter; one of two fences fails; writer starvation; rising sequence
//     numbers; post_fence_command
//   - security_test.go: Peers without the key; socket permissions; operator commands; secrets
//   - serve_test.go: init and serve without the local cluster
//   - supervisor_test.go: cluster up and cluster restart
//   - varying_load_test.go: Load that starts, stops and changes rate suspends no node, on one core, two and all.
//     -varying.nodes and -varying.duration scale it
//   - buffer_test.go: Thousands of stalled connections to each listener take a small part of the cap
//   - operator_test.go: drain NODE; SIGHUP
//
// Three faults are approximations. A full disk is a file size limit of zero, and a stalled disk is a FUSE mount whose
// fsync hangs. No test changes the wall clock: a backward jump is modeled by an epoch far above the clock's floor.
// The loss of unsynced writes is not covered here, and packet loss is in package faultmatrix.
package test
