# A full node's first migration reserved more than its allowance

**Found by** seed 644 of `TestSeedsWithWraparounds`, before any ID was reused: a node had allocated 12,160 bytes above its record limit. That test's range of seeds was first shortened to avoid it, and has been restored.

**Cause.** A source reserves the announcements of an abort, one key for each requester. A node without another migration may do so unchecked, so that it can always shed a group. With workers and long keys, that passed the 1% of the cap that is meant for it.

**Fix.** That reservation is at most the 1%. One announcement on each link fits in the link's own share.

**Test.** `TestFirstMigrationReservesAtMostTheAbortReserve`.
