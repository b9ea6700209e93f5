# A silent delegate blocked new files of a full directory

**Found by** a model-made test of the engine.

**Symptom.** Shared requests beyond a directory's 1,024th file waited for the fence of a paused node that held no lock.

**Cause.** A seal needs the locks of every delegate.

**Fix.** A fragment whose delegates are all demoted does not count as full, and grows until they return or are fenced.

**Cost.** The later seal keeps more names in that fragment.

**Tests.** The script `silent_delegate_of_full_fragment`.
