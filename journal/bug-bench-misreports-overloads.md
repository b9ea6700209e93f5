# The benchmark misreported overloads

A model-made test found three faults of the benchmark when it overloaded 96 nodes on separate machines.

## Machines stopped while others still worked

Each machine killed its daemons two `--settle-time` after the traffic's planned end. Eight nodes were still working off a queue, so the checker reported 512 unanswered requests and 8 suspensions.

The machines have no channel but the cluster, so a lock is now their barrier: each holds it in CW until its load processes have ended, and then waits for PR. A fence releases the lock
of a lost machine, and a machine that stays suspended for 90 s stops waiting. With three hosts on loopback, and one load process stopped for 8 s across the end, the old benchmark
had 22 unanswered requests and the new one none. A machine whose barrier node is fenced without a plan no longer holds the others back; that run has failed anyway.

Test: `TestMachineOutlastsTheLoadProcessesOfOthers`.

## The merge had not finished after 9 minutes

That history was not kept. The checker read all session files again for each set of shards that fit in memory, so its time grew with the square of the history. A pass also never had more
shards than the one before, so one shard with a long queue shrank all later passes.

It now reads the files once, and divides the steps by shard in a temporary file. I overloaded 16 nodes to get 25 million records with waits of up to 46 s, and scaled the checker down to
500 shards and 10 MiB for each pass. On four cores it took 58.9 s in 95 passes before, and 5.0 s in 44 after, with equal counts. With its own limits that history needs few passes,
and the whole merge took 14.4 s either way. I did not run it at full size. The cost is the temporary file.

Test: `TestLongQueueDoesNotShrinkLaterPasses`.

## Violations of unknown kind

The error of `bench` and `check`, and the lines of `benchmarks/targets.sh`, had only the total. The 20 examples were the earliest, so a flood of late requests could hide a second holder's.
Each count now names the promises, and each promise has its own examples. Test: `TestReportNamesAndListsEachBrokenPromise`.

## Not changed

A request for several kinds of one file has a ticket only for the kind that it waits for. The checker sees each kind as a request of its own, so after 30 s in a moving queue it counts
the other kinds as violations of resumption. One that I traced had its ticket after 1.9 s and its grant after 30.1 s. Counts of that promise from an overload are therefore upper bounds.
