# An upgrade reported a deadlock with a waiter that held nothing

**Found by** a model-made test of the clients.

**Symptom.** Three processes had shared POSIX locks. The first waited for an exclusive one, and its other thread unlocked. The second one's upgrade then failed with `EDEADLK`.

**Cause.** The first waiter kept the file's upgrade lock, which stands for a waiter that holds a range.

**Fix.** The unlock or `close` that ends an owner's last range also releases that lock.

**Tests.** `TestUpgradeBehindWaiterWithoutRangesIsNoDeadlock`.
