# Waiter order across a master's death

## Problem

Linux DLM and o2dlm rebuild a wait queue in arrival order. Tickets stored by the requesters fix that, with one trap: the
master dies after a later waiter's ticket has arrived and an earlier one's has not. The later waiter then wins, although
it has been shown to be second.

## Options

1. **Replicate the queue.** A second wake-up for every waiter, and a second copy under the cap.
2. **Disclose tickets strictly one at a time.** Simple, but 95 readers behind a writer take 95 round trips, and a million
   waiters take minutes.
3. **Disclose a ticket when every earlier conflicting waiter is recoverable.** Chosen. Recoverable means acknowledged, or
   sent earlier on the same link, which is ordered.

## Details that I got wrong first

- A grant from the queue can be lost with the master as well. If the waiter had acknowledged its ticket, nothing is
  needed: the rebuild restores it at the front. Otherwise the grant needs an acknowledgement, and no ticket of that
  resource is disclosed until it comes. I first kept such grants in the queue, which makes a mass grant quadratic. A
  counter replaced that.
- The same-link shortcut is unsound just after a migration. The requester ignores a ticket for a request that it has
  not yet repeated to the new master, but may accept a later one. Migrated waiters therefore get no ticket until their
  request is repeated.
- The first plan has the master count both PR and CW until the requester acknowledges a conversion between them.
  The modes that are compatible with both are NL and CR, which is PW's row of the matrix. So the requester asks for PW
  and downgrades, and the master has no special case.

Blocking notifications go only to the holders that block the first waiter. Notifying for every waiter costs holders
times waiters, and a later waiter cannot be granted sooner anyway.
