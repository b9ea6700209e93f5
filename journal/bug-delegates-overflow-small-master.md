# Delegates overflow a small master

**Symptom.** Seven nodes each took 28,000 shared locks with `AllowDelegation` on the same 4,000 files, whose master had a cap of 8 MiB. Requests were refused that da295f6 served.

**Cause.** Since [single resources](delegation-of-resources.md) are delegated, each has a record of about 130 bytes at its master. Once those took 1/32 of the cap, the master delegated nothing more,
not even an existing record to a further delegate. The 49 locks of each remaining file then took 1,568 bytes there. So the limit that was to save memory exhausted it.

| Option | Outcome |
|---|---|
| No limit | Not built. Records of files that one node has read once would displace locks for 20 to 40 s |
| Raise the limit to 1/8 | Not built. It has the same fault, for an eighth of the cap |
| Up to 1/8, but beyond 1/32 only for a resource that has four locks | Chosen. Its record takes what those locks do, and replaces all further ones. A delegate's own cache is full at about the same number of files |

The master now ends the test with 1.3 MB in use. Files beyond both limits are locked as without the option.

**Tests.** `TestDelegatesOfManyFilesFitOnASmallMaster`, `TestDelegationOfUnpopularFilesTakesLittleMemory`.

**A bug of the first version.** It counted a file's locks inside the loop of a read-ahead, which must not use the lock table. If two leaves had one index, that overwrote the listed leaf with the other,
and the term opened a delegated resource a second time. A delegate of the first record then granted a lower sequence number, and a recall would have missed it. Two of 12,000 new seeds of `TestSeedsWithDelegation` found that,
and both pass with a copy of the leaf as the only change. Beyond 1/32, a read-ahead now lists only popular files. See `TestReadAheadAboveSpeculativeLimitOpensEachResourceOnce`.
