# The only holder's conversion waited for ever

**Found by** a model-made test.

**Symptom.** A reader converted to EX while a writer waited under the real path, and another reader under a symbolic link. None of the three continued.

**Cause.** The second reader held the link's name, and waited behind the writer for the real path. The conversion needs the link's name.

**Fix.** Every 250 ms, a waiting conversion looks for a holder of its name that waits for one of its later names, and then fails with the deadlock error.

**Rejected.** Leaving the link's name in PR would grant the conversion, but would admit a reader that shares only that name, such as another machine's.

**Cost.** A dump of each remaining name for every 250 ms that a conversion from a mode above NL waits.

**Test.** The case `waiters_with_two_spellings` of pathlock/testdata/conversions.sh.
