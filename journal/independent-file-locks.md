# File locks, intermittent load and delegation in the black-box test

The black-box test passed on b52b25e although the mount failed try-locks without a holder, and load after an idle period
suspended healthy nodes. It took only blocking exclusive flocks, and its load never paused.

| Addition | On b52b25e |
|---|---|
| Shared and exclusive flock, fcntl and OFD locks, try-locks and `F_GETLK`. A query or a failed try-lock is no cause for another failure, nor is a lock whose close has returned | 14 conflicts without a cause in 14 s, with no fault but migrations |
| `intermittent-load`: idle for 4 s, then up to 1,400 requests a second on each node for 9 s, twice. The harness's own status requests and migrations pause too | Suspensions in one of four runs |

The second finds its fault much less often than `TestVaryingLoadSuspendsNoNode` does ([lease-starvation.md](lease-starvation.md)).
What it adds is a checked history of such a load. I guessed that `GOMAXPROCS=2` in the daemons' environment hid the fault, and
the one run without it did fail. But the daemon sets its own value, so the guess is unconfirmed. The variable stays removed.

Readers with `AllowDelegation` were added too. Two grants may share a sequence number only if both requests had the option.
About 3,000 grants do so in each scenario of the short form.

All ten scenarios of the long form passed once after the engine's rewrite, on commits from f2bbf51 to 9bb9e59. `agent` and `lease`
ran before the delegated readers were added.
