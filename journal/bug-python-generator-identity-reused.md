# A thread's exit from `with` released another thread's lock

**Found by** a model-made test of the fix in bug-python-generator-hold.md, which had caused it.

**Symptom.** With locks entered in a generator expression through an `ExitStack`, a thread was inside its block without its lock, and another lock leaked.

**Cause.** A hold stored `id(frame)` of the generator. After that had ended, another thread's frame got its address.

**Fix.** The hold stores the frame itself.

**Tests.** `test_ended_generator_is_not_taken_for_one_of_other_thread`.
