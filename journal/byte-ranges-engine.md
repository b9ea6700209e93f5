# Byte ranges in the engine

## Options

| Option | Cost |
|---|---|
| The master keeps each owner's set of ranges, and splits and merges it | An unlock can need memory at both ends and can fail. It is no longer idempotent, so a resend to a new master needs operation numbers. Migration and rebuild need a second record format |
| **One ordinary lock for each range**, with the rule that an owner's ranges never conflict | A split takes a round trip for the remainders before the release |

The second was built. A remainder lies inside a range that its owner holds, so it conflicts with no holder and passes
every waiter that it overlaps: it is granted at once, unless memory is short. That refusal is the one that POSIX allows,
and it comes before anything has changed. A release still never needs memory. Tickets, acknowledgements, transfers and
deadlock probes are the existing code, and 1,000 simulator seeds passed on the first run.

Other locks pay nothing: a bit of the file index marks ranges, and the range is an attachment.

## No interval tree, at first

[byte-ranges-index.md](byte-ranges-index.md) replaced this.

Each decision compares all range locks of the resource. A resource may have 4,096 of them, 1,024 of which may wait, which
bounds a step. The rule that a request passes the waiters that its owner blocks, also through other waiters, needs a pass
over the queue in any case. Without "through other waiters", FIFO order would create deadlocks that Linux does not have.
