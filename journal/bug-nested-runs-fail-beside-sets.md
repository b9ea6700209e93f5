# Nested runs deadlocked or failed beside sets

**Found by** model-made tests.

**Symptom.** A nested reader queued behind a writer that waited for the outer run, if the outer set was large or opaque, or the inner run was a set. Under a large
set, tools did not wait for a restarting daemon. Two nested sets of 500 files could not start their command.

**Cause.** The environment listed each grant, so a large set exported nothing, and two smaller ones too much. A set never looked at that list.

**Fix.** A set exports its node and process ID, which stand for all its grants, and the single grants only while they fit. After a conflict, each shared member of
a set passes the waiters if an enclosing run holds it.

**Cost.** One query to the local daemon for each `run` of a set.

**Tests.** `TestNestedSharedSetsPassWriter` and `TestNestedSetsExportShortVariable`.
