# An import whose outage does not depend on the size

## Problem

etcd counts every key of a range, whatever the limit. Pages from a key to the end of the key space made each of the import's
three passes quadratic, and the last pass ran during the outage. With 12M keys, v0.2.0 checked 234,100 keys in 90 s before
the run was stopped. Each pass also needed one revision to survive it, and etcd keeps 5 to 10 minutes.

## Bounding the pages

| Option | Result |
|---|---|
| `RangeStream` | Only in etcd 3.7. Not built. |
| A stack of prefixes, returning to the parent after each subtree | Each return counts the parent's remainder: an estimated 20 to 40 visits per key. Not built. |
| **A window whose width follows the density** | 4 to 8 visits per key on four key distributions of 300 pages each, against 150 without a bound. |

With the window, the check pass over the same 12M keys took 102 s, about 45 times the old initial rate. Both ran at load
averages of 80 to 105, once each.

The first version started with an unbounded window, on the guess that a few full counts would not matter. They do: etcd
holds its index lock while it counts, and the writer got `request timed out` (7 s) while the first pages were read. A page
now stays within the types that share an initial, at the cost of 256 empty requests per pass. The next run had no failed
write. One type is still counted whole when the window enters it.

## Compaction

The copy no longer reads one snapshot. It reads for 5 s at the revision through which it has followed etcd, applies the
changes of the keys that it has passed, drops the others, and continues. The result equals etcd at the last section's revision,
where the kept history starts. The verification is the same loop with a comparison in place of the store. The 12M run
went through nine compactions.

## Verification

Verifying before the cut-over removed 205 s from the outage of that run, and left 19.3 s, of which 13.9 s were the quiet period
and the finish. Later changes are not read back. A final count would depend on the size again, so the import checks that
the watch's revisions are consecutive instead.

## Revisions that both clusters have issued

A client could list the empty cluster at a revision inside the kept history, watch after the import, and never learn of the
older objects. Nothing distinguishes it from a client of etcd, so the import now keeps only the history above the cluster's
own revision. [An earlier decision](ingest-preconditions.md) rejected this rule, because a restart of the coordinators adds 2^28
and so causes relists. That cost remains. The exact revisions issued before a restart are not recorded, and a needless relist
is preferable to a missed object. A catalog flag that gateways set before their first response would spare a cluster that no
client has reached; it was not built.

## The window was not linear

Each level of the key tree costs the window a few more visits per key: 5.3 at 50 pages, 7.5 at 200 and 8.6 at 600, with 1,000 namespaces.
Each pass now samples every 256th key, and the next pass ends its pages at those samples, which is one visit per key. It returns to the
window if a page's range has grown fourfold. The first pass, without values, still needs the window.

CPU seconds of the verification, in etcd, kshard and the command, from single runs on a busy machine:

| | 1M keys | 4M keys | Ratio |
|---|---|---|---|
| Window | 7.1 + 5.3 + 2.7 | 40.8 + 30.2 + 11.9 | 5.5 |
| Samples | 4.5 + 5.4 + 2.5 | 22.3 + 20.4 + 9.3 | 4.2 |

## Stopping the API servers

After SIGTERM, kube-apiserver waits up to 60 s for open watches, which made the outage 63 s. The flags that shorten this need an earlier restart.
The procedure now uses SIGKILL, since every acknowledged write is in etcd. With default flags, TLS and a controller manager, the outage was 18.1 s:
15.1 s of quiet period, and 3 s for the API server to become ready.
