# Python reported its own set as another holder

**Found by** a model-made test.

**Symptom.** A rename onto a path of the same client's `MultiLock` raised `PathChangedError`.

**Cause.** The list of the client's own grants had only the names of single locks.

**Fix.** Each grant lists its own names, also that of a set.

**Test.** Python's `test_own_set_is_no_other_holder`.
