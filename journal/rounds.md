# Rounds that survive later views

## Problem

A moved shard needed a report from every member, collected under a barrier that each view restarted. With one of 40 nodes lost every 2 s, no round ever ended:
28 to 33% of the non-conflicting requests waited over 1.5 s, up to 63 s, and joins waited as long. A certificate covered one silent node, so a rack's loss delayed 23% until its fence.

## Options

| Option | Outcome |
|---|---|
| Keep the barrier, and carry its steps across views | Not built. A silent inner node hides its subtree, and a reporter's progress differs for each directory once one of them is silent |
| Members push reports at each view, and gossip their progress | Not built. A report can arrive before the directory has dropped the shard's old entries, and an entry has no room for the shard's epoch |
| The directory asks each member, and keeps the set of missing ones | Chosen. A request is sent only when the directory is ready, and the link's order replaces the acknowledgements |

Asking directly connects all pairs, which the barrier was built to avoid ([survey.md](survey.md)). So a request and an empty answer go through a relay in a square of
the servers, unless the link is in use. The first version used relays in every cluster, and two scripts then waited 0.5 s for a stalled relay. Below 16 servers there are none,
and `RelaysEagerly` gives the simulator some. Taking the column from the receiver's ID and the row from the sender's index used 21 links for each of 64 nodes; both from the index need at most 16.

A reporter shares one pass among all requests. A circular pass that a request joins anywhere would miss a group whose bucket splits between the two halves. A late request therefore
has a pass of its own that catches up, and a directory that falls silent is left behind in the same way.

## The model

`recovery/model_test.go` has one group, four servers, two failures, skipped views and demoted nodes that keep running. With three generations its 12 first scenarios had 36 million states and no
violation; CI runs six of them with two generations. It confirms that a group can be served as soon as its master has reported it. It finds a counterexample without each of 11 rules. Three of those were not obvious:

- **A migration needs the end of its source's reports.** Otherwise the target commits and evicts the group, and the frozen source then reports the old generation.
- **A removal is no report.** A certificate relies on the masters that it does not cover, and a removed one leaves groups that only a silent user knows.
- **The certificate of an incomplete shard includes its hidden groups.** That lets a shard move on, as at a promotion, while a silent worker is still missing.

## Certificates for a rack

[Shard backups](shard-backups.md) have since replaced the certificates.

A certificate now lists the groups of all servers in the directory's rack, of the demoted ones, and those without a master. The previous directory hands it over too, so a drain beside silent
workers creates groups at once. It still holds for one epoch. Carrying it further needs a witness that is the same across views and a witnessed takeover; it was not built.
So membership demotes a rack in one view, and a server that fails just before an unrelated view has none.

A promotion no longer assigns the shards anew, since a late report is merged. A promoted master used to discard its copies in every moved shard, and their rebuild waited for any silent worker
(10 of 300 requests after a stall of 2.5 s). It now first hears from the former directory, whose frame follows all news of takeovers.

## What each change gains

Real daemons on a machine whose cores were over 90% busy with other work, one run each unless a range is given. A node sends equal shares of requests for its own groups, new names, shared files and its frames in team groups.

| One of 40 nodes lost every 2 s for 60 s | Over 1.5 s | Longest wait | A joiner's first grant |
|---|---|---|---|
| Before | 28–33% | 63 s | 54–61 s |
| Rounds that survive views | 14% | 33.9 s | 61 s |
| Also demotions beside other failures, and no hold on joins | 6%, 8% | 16.7, 14.8 s | 5.4, 3.0 s |

| 11 of 48 nodes lose power | Over 1.5 s | New names | Shared and team |
|---|---|---|---|
| Before | 23.0% | | |
| No labels | 18.8% | 22% | 26% |
| With `rack`; also with fences of 45 s | 13.2%; 13.0% | 0% | 26% |

What is left are groups that the rack both masters and uses. They need a rebuild that lacks several users, which was not built.
`bench --scenario rack-loss --nodes 16 --names mixed` delayed 1.9 to 10% in 12 runs, and the release 8.6% in one. In one of the 12, first uses in the rack's shards waited until the fence; its logs were not kept, and the cause is unknown.

## Checks

`TestSeedsWithRacks` passed 12,000 new seeds before the change for promoted masters, and 9,000 after it. The other seeded tests passed 27,900. Each of 23 mutations of the rounds and certificates is caught.
With 40 seeds for each pair of connection resets and a lossy node, in runs that were cut off after 280 s, 3 missed a limit on the wait before the changes to membership, and 4 after.
Pinging every silent member after an election kept a cluster of 1,000 from recovering within 30 s, hence the bound of 64.
