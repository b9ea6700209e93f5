# Succession in the view

A restarted daemon must join while the previous one's locks stay, so a view needs two members for one node.

## One record or two

Two replicated records would have needed an exception wherever the coordinator visits members: sessions, the detector, announcements, voters, the
disk check, fences. With the predecessor as a field of the successor's record, none of those sees it, and the successor's lease and fence cover
it by construction. Only the view, the events and the removal expand the field. Two records were not built.

Three cases needed a rule of their own:

- A lease fence waits for the longer of the two failure timeouts, since the restart may have lowered the setting.
- `fence node` may name the predecessor, or be decided while the succession is in the log. It then fences the successor. Otherwise the command would
  report a fence that never ran.
- The predecessor's event is `replaced`. A `left` after the successor's `joined` would make a watcher that tracks node numbers drop a live node.

## Crash loops

The first version gave every exited daemon `failure_timeout` to return. In the simulator's fault matrix, a daemon that crashed at each join then made
healthy nodes wait for up to all 50 s of the fault, against limits of 18 and 21 s: each join restarted the timeout, where a refused connection
had been a death within milliseconds. The model has no takeover, so this is the wait of a request that depends on that node.

A time limit in the coordinator's memory would not do, because a voter's restart causes an election. So the record counts successions, and a renewal
from 0.5 s after the join resets the count. A daemon gets no time to restart at a count of three, which is also the initial count after an early
failure, or while it has a predecessor. With those rules together, every cell is within its limit again.

## Checks

1,500 seeds of random faults completed 14,396 successions without a violated invariant, before the crash loop rule. One seed did not resume for another
reason: an only voter resumed alone, below a term that its previous daemon had reserved at a witness, which then rejected its updates. The voter
now stores that term before it sends it (`TestOnlyVoterResumesAboveItsReservedTerm`).
