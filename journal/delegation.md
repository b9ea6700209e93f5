# Shared locks in a job launch

## Problem

When 96 machines start a job, one directory is in a third of all requests: about 50,000 acquires and as many releases a
second at one master. The released version's p99 was 742 ms, and a quarter of all requests queued behind a writer.

The engine is not what saturates. It needs well under 1 µs for an operation, so that resource costs it under a tenth of a core.
A packet costs a daemon about 70 µs on these machines, and their tunnel more. The roofline of one hot resource is therefore
about 14,000 packets a second, and the load asks for ten times that.

## Steps

Each row is one run of `bench --scenario job-launch --names mixed` on 96 machines, with the p99 of non-conflicting acquires.
Rows marked * held 3 million resources in place of 60, and the last three ran on other machines, so small differences mean nothing.

| Version | Default | With `AllowDelegation` | Without the network |
|---|---|---|---|
| Released | 742 ms | | 3% |
| Two writes in flight on a link | 78 ms; 100 ms* | | 9% |
| Delegation | | 864 ms | 68% |
| Prompt confirmation of a release during a recall | | 380 ms* | 70% |
| Parked requests drain; no scan for each waiter; one write in flight to a crowded master | 69 ms* | 41 ms* | 78% |
| 35ffbbf | 104 ms | 57 ms | 74% |

Delegation was at first ten times worse than none, and no test on one machine had shown it.

- A lock that was released during its registration got a lazy confirmation, and the recall waited for that for up to a second.
- Readers that arrive during a recall are parked behind the writer. The list was drained within the work budget of a step,
  and a step with 95 writes takes 10 ms. That equalled the arrival rate, so the delay stayed constant for the whole launch. The
  sign was a plateau: p99 and p99.9 were 864 and 906 ms. Each arrival now answers two parked requests.

## Combining was not built

It came later; see [combining.md](combining.md).

The plan was one entry at the master for each node and shared mode, with one request in flight for it. That saves messages, but
the cost is in packets. Pacing the link gives one packet for each round trip to a busy master, for all resources and modes together,
and changes no record, sequence number or recovery rule. Combining would add only a saving of engine time and of memory for
locks that many clients of one node share. So it was left out, and has not been measured.

## What is delegated

A delegation covers a group, with one bit for each file and kind. A conflict recalls one bit, so the design spans both ends:
it starts as a delegation of the group and can shrink to one of single resources. A delegation of single resources from the start
was not built. It gains nothing on a file's first use, and a job reads most of its files once on each node.

The delegate registers its locks as ordinary ones, and the lock table then decides as always. We rejected a "held somewhere on
this node" entry: notifications, dumps, deadlock searches and rebuilds would each have needed a second case.

A slot returns to the delegates only with the next round, since all grants of a round share one number. A number for each slot
would shorten the remote period after a publication by about half. We estimated 4 more points of local grants, and left it. About 12% of this
scenario's requests are first uses or writes, which no delegation covers.

## The cost in the studio load

The first version raised the studio's p99 from 12 to 29 ms and the daemons' CPU from 14.9 to 18.4 cores. Clients that take
locks and keep them had a delegation of every group, which each writer had to recall in two round trips, and each eviction was a packet.
Now a pipelining client that has released nothing takes no delegation, a recall takes one round trip, an idle delegation
ends even if it has locks, and evictions travel with other traffic. With 3 million resources, delegation then gave 12.1 ms and
15.3 cores against 10.5 ms and 15.0 without it, and halved the median. Two fifths of the studio's acquires are writes or
first uses, so its p99 stays that of a remote request.
