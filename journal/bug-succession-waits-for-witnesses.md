# With one voter and most seeds stopped, a restart was fenced

**Found by** a model-made test of operators' procedures.

**Symptom.** With three of five nodes stopped, a plain restart of a member's daemon got it powered off after 6 s.

**Cause.** The successor's admission waited for witnesses while the predecessor's timeout ran.

**Fix.** The successor of a witnessed member needs none. A disk without that admission either lacks the witnessed one too, or has a member on the same node. The voter then waits for that node's answer, and its fence stops the clients of both daemons.

**Cost.** None.

**Tests.** `TestSuccessionNeedsNoWitness`.
