# FileLock locked a symbolic link's old target

**Found.** A model-made test of the clients found it. A third node got EX on the link's real target after 1 to 47 rounds, without
a fault.

**Cause.** On a local file system the path was resolved again only if the request had been queued. The previous holder can also
retarget the link and release between the resolution and the request's arrival.

**Fix.** The path is always resolved again, as in Go.

**Cost.** One more `lstat` for each component of a local path.

**Test.** `test_link_is_retargeted_between_resolution_and_grant` failed without the fix.
