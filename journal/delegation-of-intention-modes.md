# Delegating CW

## Problem

Creations in a busy directory and tree locks were planned with CW on names that every node uses. A delegate grants only NL, CR and PR.

## What was built

The commit "Delegate CW as well as PR" delegates a resource in CR, CW or PR, and widens one from CR without a recall. A delegate that may
grant CW holds its delegation lock in CW, so that a later master knows which silent delegates can block a reader. It passed the simulator's
default seeds, with a new run for CR and CW. Its speed was not measured.

## Why the next commit removes it

- `AllowDelegation` promises to have no effect on CW, so such grants have distinct sequence numbers. It would need a second option in both clients.
- No caller would use that option. A path lock takes CR or PR on its ancestors, which a delegate grants. The mount keeps CW in `lockcache`,
  and gets it by a conversion, which always goes to the master.
- A silent delegate would block readers until its fence, where it now blocks them until its demotion.

Waiters for CW are [granted in batches](grant-batches.md) instead.

## One mechanism instead of three

Delegation, combining and `lockcache` were not merged. Each serves callers that the others cannot: combining keeps distinct sequence numbers
for the default path, delegation serves unrelated processes without a callback, and `lockcache` keeps exclusive modes and avoids the socket.
The first two share the registration of a lock that the master does not know.
