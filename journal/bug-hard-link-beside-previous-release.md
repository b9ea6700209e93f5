# Path locks of two releases miss each other on a new hard link (open)

**Found by** a model-made test of the clients.

**Symptom.** A client of 23c630f locks a missing path on a local disk, creates the file and links it. A current client is granted the link.

**Cause.** The search for locked links lists VOLUME`path/` names, which 23c630f does not take on a local disk.

**Fix.** None was tried. A second search would be code that only old programs need, so CHANGELOG.md has an upgrade step: update a machine's users of path locks together.

**Tests.** `TestNewHardLinkConflictsWithPreviousRelease` takes the names of 23c630f, and is expected to fail.
