# A conversion gave EX beside another holder

**Found by** model-made tests of the three client libraries.

**Symptom.** A path lock was converted to EX beside the holder of a new hard link, inside another node's tree lock after its path had become a symbolic
link, and in Python beside other nodes' readers under `run -s --tree`. Python also missed a rename of a file that the conversion had gained.

**Cause.** A conversion had its own, shorter procedure. It skipped the search for locked links if it had the inode's name, and took the intentions of the old
resolution. Python's lacked the check of the enclosing job, and kept watching the old resolution.

**Fix.** A conversion runs the loop of an acquisition on the union of the held and the present names, in locking order. It converts the names that it
holds, and requests the others.

The search had been skipped because a waiter for the lock holds the name of its own link, and waiting for that would deadlock. The conversion now omits a link
only if a dump shows that each of its holders waits for the converting lock. Dumps identify processes, not requests, so it compares the counts of each process.

**Cost.** The up-conversion of a file with several links lists the path locks, as its acquisition does.

**Tests.** pathlock/testdata/conversions.sh has the cases, which `TestSharedConversionCases`, `TestLibrary/SharedConversionCases` and Python's
`test_shared_cases` run with their own client.
