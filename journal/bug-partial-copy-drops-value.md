# A pause of the master lost a confirmed value block

**Found by** a model-made test of the engine.

**Symptom.** A value block that was stored during a 3 s pause of its master read as invalid afterwards, although a client of that master held NL throughout. A restart did the same.

**Cause.** A partial copy lacks the absent node's locks, and ended the value block with the last lock that it knew.

**Fix.** In a partial copy that lock becomes an NL placeholder of no member, which is purged once the copy is complete.

**Tests.** The simulator's scripts `takeover_keeps_value` and `restart_keeps_value_of_other_writer`.
