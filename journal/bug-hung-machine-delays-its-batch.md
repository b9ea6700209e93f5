# One hung machine delays its batch for many timeouts

**Found by** a model-made test: 32 workers vanished together, and the agent waited for one of them until its `timeout` of 8 s. The last other machine's locks were released after 24 s.

**Cause.** A failed batch ran again in halves, and each half with that machine took the whole timeout again. An agent that gives up by itself after minutes has the same effect.

**Fix.** Once the failed runs of a batch have taken a device's timeout or 10 s together, each machine gets its own run. Quick failures are still found by halving, with few runs.

**Cost.** One slow failure in a batch of 200 starts 200 runs instead of at most 16, within the usual limit on programs.

**Test.** `TestSlowFailureDelaysItsBatchOnce`.
