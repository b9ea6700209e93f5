# A planned restart lost the value blocks of its last 20 ms

**Found by** a model-made test of the core.

**Symptom.** Under load, each SIGTERM restart invalidated one to four confirmed value blocks.

**Cause.** The daemon served clients between the end of the handover and its exit, and still became the master of new groups.

**Fix.** During the handover a node declines new groups. (Declining only lookups that read the value block missed the repeated ones, which carry no request.) A group's first value block starts another pass, and the daemon exits in the step in which the last has ended.

**Cost.** The exit can take 200 ms more. After that, or after eight passes, a new value block is still lost.

**Tests.** `TestHandoverCoversLaterValues`.
