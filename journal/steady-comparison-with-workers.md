# The studio's steady figures after workers and racks

**Question.** Did workers, racks and the new rounds make the studio's load slower? da295f6 and 64a20d5f ran alternately on one machine with 32 vCPUs, whose host
had other tenants.

```sh
loftlock bench --nodes 96 --resources 3000000 --memory-cap 150MB --names mixed --duration 8s --echo-duration 2s
loftlock bench --scenario heavy-master --nodes 96 --resources 6000000 --names mixed --duration 15s --echo-duration 2s
```

| | da295f6 | 64a20d5f |
|---|---|---|
| Seconds that the vCPUs waited for the host, in each pair of runs | 137, 670, 442 | 259, 542, 358 |
| `studio`: p99, ms | 6.4, 84, 42 | 6.3, 67, 21 |
| Cores of all daemons | 15.1, 14.3, 14.5 | 15.5, 14.3, 14.7 |
| Resident bytes of a resource | 223, 224, 221 | 212, 216, 206 |
| `heavy-master`: p99, ms | 22, 124, 56 | 36, 89, 60 |
| Recovery after the fence, s | 0.70, 3.1, 1.3 | 0.93, 1.2, 1.1 |

No run had a violation, refusal or suspension, and no node passed 25% of its cap. The latencies follow the host's load, so they show neither a gain nor a loss.
An earlier series, with b5d8d416, had p99s of 2.8, 2.9 and 734 ms before and 2.8, 160 and 265 ms after; only its first three runs had a quiet host. There, an
idle daemon had 38 to 40 MB resident instead of 33 to 35. A first series is void, since another cluster still ran beside it.
