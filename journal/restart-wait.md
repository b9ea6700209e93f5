# How long to wait for machines after a power loss

With boots spread over 60 s, the agents powered off 19 of 32 machines, because `restart_timeout` counted 18 s from the voters' start.
No lock is granted until every machine has returned or is fenced, so a longer wait has a price.

The table is reasoned, except for its first cell and its last row. With the chosen rule, 32 real daemons had their first grant after 61.5 s.

| Rule | Boots over 60 s | One machine never returns | Voters 150 s ahead of the rest |
|---|---|---|---|
| 18 s from the start | 19 of 32 powered off | 18 s | All powered off |
| 5 minutes from the start | None | 5 minutes | None |
| 18 s from the last return | None | 18 s after the last return | All powered off |
| The same, but 180 s while most machines are missing (chosen) | None | 18 s after the last return | None |

A return is the end of a member from before the restart, and not any join, so a daemon that keeps restarting extends nothing. Every voter
sees it in the log, so an election does not shorten the wait. The first version left a suspicion running when the deadline moved.
Those members were then dead before they returned, their returns did not count, and 6 of 16 were powered off.

A minority that returns more than 18 s after all others is still powered off. Nothing tells it from one that has failed.
