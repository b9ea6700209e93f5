# A demoted node lists outdated holders

**Found** again by seed 31,001,145 of `TestSeedsWithRackTakeovers`, also on the released version. It is open, and `TestListingOnDemotedNodeShowsNewHolder` shows it.

**Cause.** A node that is both directory and master answers its own client's dump from its old copy until it gets the view that demotes it. A mount's check of a rename reads such dumps.

**Considered, not built.** The directory could route a dump only under its service lease. An idle member has that for 0.75 s of each second, so a quarter of an idle cluster's dumps, and with them nested locks and renames, would wait up to 250 ms.
The route that is left is a confirmation by the shard's backup while the lease is missing, which costs one round trip.
