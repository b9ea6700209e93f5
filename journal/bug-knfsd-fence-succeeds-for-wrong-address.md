# `fence knfsd` succeeds for a wrong address

**Found by** a model-made review, and shown by `test/guest/knfsd.sh` on Linux 6.1: with an address that no client had, the command succeeded while a write of the lost client was running.
With the right address it was correct in its first run against a kernel. It waited for the 4 running writes, and the 8 queued ones never ran.

**Cause.** No client at the address counted as a client that had expired.

**Fix.** Failing in that case was rejected: after a slow fence, in a repetition, and for a node that never mounted, it is the normal one, and the locks would stay for good.
The command now waits until each other client has renewed its lease. A machine that is off does not, so the command fails and names its address. The server keeps that client while
a request of it runs, so the retries fail until then, and succeed afterwards.

**Not covered.** The end of a request renews its client's lease too. With a wrong address, a client whose running requests end during the wait passes for a live one, although it may have
queued ones. Before Linux 5.19 the server shows no renewals, and the command only waits for two lease times; that has met only a mock.

**Cost.** A fence without a matching client takes up to an idle client's renewal interval longer, which is two thirds of the lease time.

**Tests.** `TestOnlyASilentClientFailsTheWaitForRenewals`, `test/guest/knfsd.sh`.
