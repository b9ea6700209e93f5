# How to compare with the peers

**Problem.** Earlier side-by-side runs used each peer's usual client in a closed loop. They measured the clients more than
the servers: Valkey reached 220–415k operations/s at 51–82k per total CPU-second, and PostgreSQL was not pipelined. On Zipf names
the queueing systems were bound by the hottest name, while Valkey skipped it.

**Options.**

| Question | Options | Choice |
|---|---|---|
| Conflicts | Each system's own behavior; waiting everywhere; try-locks everywhere | Try-locks. A waiting PostgreSQL call stalls its pipeline, and Valkey cannot wait. All five then refuse 28–30% of saturated Zipf acquires |
| Driver | A goroutine per request; batches in lock step; callbacks | Callbacks. Lock step would add the wait for the previous batch to every open-loop latency |
| Valkey and PostgreSQL clients | valkey-go and pgx; own encoders | Own encoders, about 40 lines each. valkey-go and pgx's batches were not measured in this harness |
| Valkey on several cores | I/O threads; independent shards | Shards, beside one process. Eight I/O threads had not raised pipelined throughput |
| Exclusion check | Release at once; hold some locks | Hold four per client. An immediate release leaves nanoseconds in which a double grant could be seen |

**First numbers.** One round of 1 s, uniform names, 4 server cores, 8 clients at depth 128, load average 20 on 32 vCPUs:

| System | k operations/s | k per server CPU-second | k per total CPU-second |
|---|---|---|---|
| Loftlock, 75% remote | 1,331 | 374 | 197 |
| Valkey | 453 | 478 | 226 |
| Valkey, 4 shards | 1,282 | 361 | 151 |
| PostgreSQL | 885 | 239 | 179 |
| etcd 3.4.16 | 8 | 2 | 2 |

As a check of the driver, `valkey-benchmark` gave 534k plain `SET`s a second on one core at the same depth, over a Unix socket.

**Wrong guesses.** Pipelining raised PostgreSQL from about 40k to 239k operations per server CPU-second, far more than expected, and
sharded Valkey is the best peer. So Loftlock started level with the best peer, not five times ahead. The packaged etcd is
not representative either: 3.7.5 gave 18k operations/s where 3.4.16 gave 5k, in consecutive runs on a loaded machine.
