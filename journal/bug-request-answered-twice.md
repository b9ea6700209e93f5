# A second answer granted a conversion, or caused a panic

**Found by** a model-made review, with a simulator of overlapping restarts.

**Symptom.** With a few milliseconds of latency, a conversion that followed its lock's grant at once was granted beside a holder. With two kinds, the requester's daemon panicked.

**Cause.** A group's first lookup carries its request, which the master may park. A view made the requester repeat the lookup and then the request, and the master answered both. An
answer named only the lock ID, so the second was taken for that of the conversion.

**Fix.** A later lookup of the same requester drops the parked request (`master.dropParkedLookup`). Answers and grants also carry their mode, and the requester ignores one that does
not cover the outstanding request or has another number of locks. The simulator fails on any such answer. The mode uses bits that earlier releases ignore or do not ask for,
so the peer protocol keeps its version; an earlier master's answers are checked only for their number of locks.

**Tests.** The simulator's script `repeated_lookup_of_parked_request`; `TestAnswerThatDoesNotFitAConversionIsIgnored`.
