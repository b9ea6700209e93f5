# A nested reader that passed a writer held only the inode

**Found by** a model-made test.

**Symptom.** A `run -s` that outlasted its enclosing `run -s --close` excluded neither a tree lock nor, after the file's replacement, a writer of its path.

**Cause.** If the waiting writer held one of its names, it fell back to the inode's name alone.

**Fix.** It takes the whole path lock. Only a name whose holders all wait for one of its later names is taken in NL.

**Test.** `TestNestedReaderThatPassesWriterHoldsItsPath`.
