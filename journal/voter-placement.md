# Voters follow racks and sites

The first nodes given to `init` were the voters, and consecutive numbers are usually one rack, whose loss then ended the quorum.

A choice by `init` alone would not survive the first substitution, and `init` does not know the racks. So the coordinator's rule that a configured
voter takes its vote back became the last of three costs, after the site and the number of voters in the same rack. Each move lowers the group's cost, so the moves end.

The first version read a voter's rack from its member. A stopped voter has none, so its rack looked empty, and another voter was replaced during
the stop. The rack and site are now stored with the vote.
