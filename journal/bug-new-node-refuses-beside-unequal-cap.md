# A new node of an empty cluster refused locks

**Found by** the simulator, in seed 2,002,601 of `TestSeedsWithRestarts`.

**Symptom.** A new daemon that used 2 KB of 4 MB refused its client for memory. That can last until 10 s after its start.

**Cause.** It leaves room for its share of the groups, by the other nodes' usage in its first load summary. It took their caps to be the summary's total without its own.
A summary lacks that cap while the node drains or before its first report. With one other node of nearly the same cap, the divisor was then almost zero.

**Fix.** The divisor is at least the smallest cap in the view.

**Cost.** None.

**Tests.** `TestSummaryWithoutOwnCapRefusesNothing`.
