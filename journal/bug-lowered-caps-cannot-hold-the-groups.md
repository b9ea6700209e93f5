# Checked reductions of the caps got a server fenced

**Found by** a model-made test.

**Symptom.** Three servers at 42% of 32 MiB were restarted with 8 MiB, one at a time. Each `serve --check` passed. The last replay stalled, and about 9,000 groups stayed unmastered.

**Cause.** A lower cap was compared only with the node's own clients' locks, or on a reload with its own usage.

**Fix.** The check, the successor and a reload also require that all servers' usage stays below the sum of their new admission watermarks. Otherwise the node keeps its cap.

**Cost.** Each server checks against the others' present caps, so reductions at the same instant are not checked together.

**Tests.** `TestLoweredCapMustHoldTheServersUsage`, `TestCapIsNotLoweredBelowWhatTheServersUse`.
