// Package faultmatrix tests that one faulty node costs one node. It needs root, iproute2 and nftables.
//
// A cell of the matrix starts nine daemons with default timeouts, each in its own network namespace, and gives one of
// them a fault. A daemon that exits is restarted after 1 s, as by the systemd unit. A machine that the fence agent
// powers off boots 3 s later, and still has its fault. A cell takes about 45 s and a fifth of a core.
//
// A cell is named FAULT/ROLE/SECOND/FENCE. ROLE is the faulty node's: coordinator, voter or member. SECOND is alone;
// death if another node loses its power within 8 s of the fault's start; lossy if another node loses 15% of its
// packets; or restarts if its daemon is replaced every 0.1 to 0.6 s. The last two hit the coordinator where possible.
// FENCE is agent or lease. FAULT is one of these:
//
//   - ACTION-DIRECTION-PEERS: A packet filter. drop is in the switch; reject (ICMP) and reset (TCP) are in the node's
//     firewall. The direction is inbound, outbound or both. The peers are all, voters, members, coordinator,
//     non-coordinators, one-voter, one-member or two-nodes
//   - The same with -brief or -flap-ON-OFF: It applies once, for 0.7 or 2 s; or it alternates, with times in
//     milliseconds
//   - The same with -idle: Only one node's client is busy, so most links carry no lock traffic
//   - lossN-…, drop-large-…, throttle-…, drop-new-…, reset-new-…: It hits N% of the packets, those over 400 bytes,
//     all beyond ten a second, or only new connections
//   - stall, stall-brief, stall-STOP-RUN: SIGSTOP until the end, for 3 s, or in a cycle
//   - crash, reboot, power-loss: The daemon is killed; the machine restarts; the machine stays off
//   - crash-loop-PHASE, reboot-loop-joined, stall-loop-joined: Every new daemon fails at the same phase of its join
//   - disk-…: fsync is slow, hangs or fails, or the disk is full
//   - fence-ack-after-restart: The agent fails. An operator powers off the restarted node and runs fence ack
//   - third-power-loss, third-partition: Four of twelve machines fail together
//   - none: No fault
//
// Each node has a client process. It holds one lock for its whole life, waits for that lock of every other node,
// contends for two resources in random modes, and asks for a free resource five times a second. A cell passes if:
//
//   - No node but the faulty ones and the dead ones is fenced or exits. For a single broken link, either end may be,
//     but not both, unless it has an inbound drop or a reject in one direction.
//     stall-brief and none may not even cost the faulty node.
//   - Healthy nodes get each free lock, and a dead node's lock, within 15 s plus one fence (0.5 s for the agent, 6 s
//     for lease). The limit is 20 s plus one fence if only some links or packets are affected, and 30 s if several
//     nodes die. A contended lock has 30 s. The fault lasts 10 s longer than the limit.
//   - At most one healthy node is demoted, which a busy test machine can cause. After stall or power-loss alone, the
//     node is demoted within 3 s, or 5 s if it was the coordinator. From then until its fence, 95% of the free locks
//     are granted within 2 s.
//   - The clients' history keeps the promises, and no daemon panics.
//   - Within 90 s of the fault's end, all nodes are active, none is demoted, and five vote.
//
// -seed changes the targets and the timing, -nodes and -voters the cluster's size, and -binary the executable. A
// failed cell keeps its history and logs, and prints their directory. The load is far below the memory cap, and the
// links have no delay.
package faultmatrix
