# Conversions used up the memory reserve

**Found by** a model-made test of the engine.

**Symptom.** Clients filled the cluster with PR and converted to EX. All nodes reached 92%, and one death left about 850 groups without a master.

**Cause.** A conversion was admitted up to the rebuild limit, and keeps 96 bytes for a value block.

**Fix.** It is refused at the admission watermark, at its node and at its master, unless it is replayed.

**Cost.** In a full cluster, conversions are refused with a retry hint, as new locks are.

**Tests.** `TestConversionsLeaveTheReserveFree`.
