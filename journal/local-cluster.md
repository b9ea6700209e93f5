# The local cluster

`demo`, `bench` and every end-to-end test need real daemons on one machine, without root, many clusters at once, with a
fence that really stops applications. Figures are from a shared 32-core virtual machine that other jobs were loading, one run
each unless stated.

## Ports

| Option | Why not |
|---|---|
| Pick a free port, close it, let the daemon bind it | Another cluster or an outgoing connection can take it in between, and again whenever the node is down |
| Pass a listening socket from the supervisor | A dead daemon's port would accept connections, so the detection of a death by refusal would go untested |
| **Keep a bound socket that never listens** | Chosen |

With `SO_REUSEADDR` on both sockets the daemon can bind the port, the kernel does not give it to anyone else (a test takes 50,000
free ports), and it refuses connections while the daemon is down. The first draft set the option after `bind`, to be stricter; that
would have failed on the previous run's `TIME_WAIT` sockets and changed the ports at most restarts.

Each node has its own address in 127/8. That gives it its own ephemeral ports, and lets one proxy per node identify the source of
a connection, where one listener per ordered pair would need N² ports and N² configuration entries.

## Seeds and large clusters

To survive a change of all ports, the first version listed every node as a seed. A joining node connects to every seed, so 300
nodes made about 90,000 TLS connections to join. They timed out and retried, and no cluster formed in two attempts of 120 s. Now the
seeds are the first five nodes and the node itself; the seeds tell a restarted voter the others' new addresses.

The guess that this was the whole cause was wrong. Each owner of new directory shards surveys every member, so a start builds the full
mesh of lock connections anyway, and both ends of a pair dial at once. On 16 cores:

| Nodes | Variant | Until `ready` | Daemons' CPU time |
|---|---|---|---|
| 96 | | 2.3 to 3.2 s (5 runs) | 27 to 31 s (2 runs) |
| 300 | | 28 s; under more foreign load, not within 25 s (2 runs) | 402 s |
| 300 | At most 4 first dials at a time per node (chosen) | 21 s | 295 s |
| 300 | The same with `GOMAXPROCS=2` | 15 s | 231 s |

All 300-node starts that completed lost leases for a moment, and all ended with 300 members that answered. The foreign load differed
between the runs, so the last row does not show that `GOMAXPROCS` helps, and the local cluster leaves it alone.

## The fence agent

A cgroup or PID namespace per node would catch every descendant, but needs root or user namespaces, and clients are started by the user, outside
it. So the agent reads the daemon's client registry and walks the process tree. It stops everything before it kills anything, since a killed
parent's children are reparented and lost. It kills children first, because the kernel sends SIGCONT to a stopped process group whose parent exits.

A restarted daemon can be running while the agent fences its predecessor, so the pid file cannot name the victim. The registry
records the incarnation, and for any other incarnation the agent kills only inherited clients.

The voters store each member's agent path. `go run` builds at a new path each time, so the path is `/proc/self/exe`.

## Pausing

`PauseNode` first returned right after sending SIGSTOP. Under load, the test of a fenced waiter then failed in about 9 of 60 runs with a
valid grant. It looked like a protocol bug, but those grants came 2 to 25 ms after the request and 3 s before the fence: a thread of the
daemon had not stopped yet. The pause now waits until every thread has. The test is unchanged.

## Building the binary for tests

`go run -n` was tried as a way to find an executable in the build cache, which needs no cleanup. It prints that path only if the sources did not
change since the preceding `go run`. The binary now goes to a temporary directory, which a child shell removes when the test process's pipe closes.

## A reused process ID in a test

`TestClusterUpAndRestart` once reported a daemon that outlived its supervisor, 21 s after its start. All three had logged their
stop, and the supervisor reaps each before it exits. The test had only the process ID. Under the same load the machine used up
to 30,000 of its 32,768 IDs in 20 s, so I take it for a reused one. The test now also compares the start time.
