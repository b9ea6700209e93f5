# Limiting delegations at the first read

## Problem

In `benchmarks/peers` with `AllowDelegation`, uniform exclusive requests after a shared load did 731 to 1,103 thousand operations a second,
against 1,908 to 2,216 in da295f6. Since [single resources are delegated](delegation-of-resources.md), a master delegated every name that a node read
once, up to 1/32 of its cap. Most names of a Zipf load are not read again, and each costs a later writer a recall.

Temporary counters in one master confirmed that. Its shared loads opened 39,400 files for 255,000 requests. Of the 81,300 exclusive requests that followed,
9.8% recalled a resource, and they ran at half the rate of a cluster without delegation. With the filter below, a master opened 8,700 files
for 168,000 requests, and 2.1% of 111,000 exclusive ones recalled.

## Options

A master does not learn of a delegate's grants, so it cannot compute a hit rate without a new message. It can see that a name is read again.

Four engines in one process and in virtual time took 500,000 Zipf reads a second for 3 s, and then 500,000 uniform exclusive requests. A quarter of the
reads have a local master, so at most 75% can be delegated grants. The shares are those of the third second. One seed.

| Files that are not popular are delegated | A million names: delegated grants | Recalls | 50,000 names: delegated grants | Recalls |
|---|---|---|---|---|
| At each first read, as before | 57.1% | 93,189 | 71.6% | 48,304 |
| At 1,000 first reads a second, in bursts of 4,000 | 46.6% | 10,761 | 69.4% | 41,497 |
| **So, or at a second read within about 2,048 rejected ones** | 51.3% | 17,345 | 70.6% | 45,978 |
| So, within about 8,192 | 53.0% | 23,595 | 70.9% | 46,653 |

The chosen row gives up 6 points of delegated grants for a fifth of the recalls. Its table takes 4 KiB on each node. A master with fewer than 1,000 first
reads a second behaves as before, and so do popular files. The filter decides only whether to delegate, so exclusion does not depend on it.

Ending a term after several recalls, as da295f6 did, was not built. It makes every delegate register all of its locks, and a silent one
keeps the group from being delegated until its fence.

## With daemons

`benchmarks/peers -warmup 400ms -duration 1s -rounds 1 -rate 100000 -distributions zipf-95%-shared,zipf-all-shared,uniform`, seeds 11 to 13 in turn.
Four daemons shared 2 cores and the clients 2 others, on a machine with a load average of about 55. In thousands of operations a second:

| | 95% shared | All shared | Then exclusive | All shared, 50,000 names |
|---|---|---|---|---|
| da295f6 | 423, 750, 423 | 1,109, 3,034, 1,222 | 652, 916, 583 | |
| Without the filter | 374, 365, 265 | 800, 686, 525 | 445, 409, 456 | 2,205, 2,513, 2,217 |
| **With the filter** | 240, 486, 419 | 501, 1,030, 848 | 280, 770, 540 | 2,188, 1,784, 1,413 |
| Without `AllowDelegation` | 781, 913, 656 | 1,238, 833, 859 | 992, 926, 1,184 | |

The noise is as large as the effect. In three simultaneous runs on the same cores, the exclusive load had 299, 135 and 266 with the filter and 203, 183 and 162
without it. The load on 50,000 names had 291, 198 and 186 against 248, 221 and 208.

## What remains

The filter recovers only a part of the regression. On a million names, delegation is still slower than in da295f6, and gains nothing over requests without it.
A recall still makes the delegate pass over its locks in the group, and each request in a group with delegates still looks its file up on both nodes.
