# Splitting membership, and its second network stack

**Problem.** One package held the protocol, the failure detector, the replicated state, its store and the runner, so none could be
tested without the others. The runner also had 839 lines of network code on top of `transport`: a hello with its own version and
cluster check, dial slots, a pool of writers, a dispatcher and an epoll set.

**Decision.** `detector`, `replicated`, `store` and `runner` are packages. `transport.Messenger` replaces the network code with one
reader for each connection and a writer for each burst. The TLS handshake already checks the key and the version, and is already paced.
One mutex replaces the dispatcher: members' connections take turns on it, and voters' connections bypass it.

The member, the coordinator and the Raft replica stay in one package. They share the clock, the disk's write serial and the
outgoing messages of one step, and the simulator's invariants read all three.

## What each deletion cost

`cluster up --nodes N --memory-cap 150MB --fence-method lease`, idle for 45 s, then `/proc` over 15 to 20 s. All three builds use
`crypto/tls`. Other work kept the load average above 100 on 32 cores, so the CPU figures are noisy. At 96 nodes the three ran at the same time.

| Build | Nodes | Coordinator: % of a core; resident MiB | Median member |
|---|---|---|---|
| Before | 96 | 2.74, 2.52; 25.6, 26.5 | 0.207, 0.201; 22.2, 22.5 |
| Without the epoll set | 96 | 2.73, 3.12; 26.3, 26.7 | 0.207, 0.212; 22.6, 22.7 |
| Messenger | 96 | 2.77, 3.00; 27.0, 26.5 | 0.193, 0.200; 22.5, 22.8 |
| Before | 400 | 9.47; 32.4 | 0.230; 20.8 |
| Messenger | 400 | 10.98; 34.8 | 0.233; 21.3 |

At 96 nodes the epoll set saved the coordinator about 0.5 MiB and the rest about 0.3, both within the spread of two runs. At 400 the
two together saved 2.4 MiB, or 6 kB for each member. 1,000 real daemons were not run again.

A further round at 96 nodes fell into a load average of about 400. The old build was ready after 89 s, and the other two never were. Their logs
were not kept, so I do not know whether that was chance. One later start of 96 nodes, confined to two cores at a load average of
about 300, was ready after 44 s.
