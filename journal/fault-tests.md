# Fault tests on real processes

## Problem

The simulation replays protocol logic, but has no sockets, file system or signals. The promises must also
hold on real processes, and a fault that silently does nothing must not count.

## Decisions

| Need | Options | Choice |
|---|---|---|
| Partitions | A TCP proxy per link; a namespace per node; one namespace with nftables | One namespace. Each node runs under its own group ID, which marks its connections. Addresses stay on loopback, and a drop counter proves the effect. |
| One-way partitions | Drop all packets in one direction; drop only data | Only segments with PSH. Dropping acknowledgements too stalls both directions of a TCP connection. |
| Disk faults | tmpfs; ext4 on a loop device | ext4, with the image on a tmpfs. It gives `ENOSPC`, a stall (`FIFREEZE`) and power loss (shutdown without a journal flush). A kill alone loses no unsynced write. |
| Starting nodes | `kshard dev`; `kshard node` | `kshard node`, since the tests need zones, groups and mounts per node. |
| Phases of a move | Random offsets; polling the phase | Poll, wait 0 to 1 ms at random, send SIGSTOP, and then kill or partition. The status gained the phase `fencing` for this. The move may pass into its next phase before the signal. |

Only the chosen options were built.

## Bugs found

1. **Wrong answer after a damaged manifest.** A snapshot was copied in key order, so its applied index reached
   the disk in the first of several flushes. Pebble takes a damaged end of its manifest for a torn write and opens
   an earlier state. The replica then had the full index and a part of the data: a list returned 192 of 512 keys.
   The index is now sent last, and a database without one is replaced. The nemesis exposed Pebble's behavior,
   reading the snapshot code gave the hypothesis, and `TestTruncatedManifestOfASnapshotIsDetected` reproduced it.
2. **Discarded history stayed on disk.** Pebble compacts only in response to writes. Two minutes after its missed
   compactions, an idle replica held 127 MiB for 4 MiB of live values. A near-full shard refuses writes, so deletes
   could not have freed it. Replicas now compact when they have garbage and are idle or near full.
3. **A partly cut-off leader kept its shard down.** It reached its followers but no coordinator, so it stayed
   leader and could allocate no revision; writes failed after 20 s. A caller that hears only from followers now
   asks one to take over. Service resumed after 5.4 and 6.3 s without coordinators, where the caller is the
   controller, and after 1.4 and 1.5 s without gateways. The alternative, a leader that resigns when an allocation
   is slow, would cause endless elections on every shard while the coordinators are down.
4. **The status hid a reduced quorum**, found by reading. During a replacement a group has four voters, one on a
   lost disk, yet no problem was listed. It is now.

## Tests that were wrong

- The nemesis expected a quarantine after every corrupt manifest. Reopening an earlier state and replaying the
  Raft log is also right. Manifests now have their own fault kind, which accepts both. Logs and tables must still
  end in a quarantine, and bug 1's test requires one where replay is impossible.
- `TestClusterServesWhileALeaderIsCutOff` first compacted to the head with `min_retention: 0s` during failovers.
  221 retried writes ended with `Unavailable`, the documented result of discarding the history that resolves them.
  It now uses the default retention and still requires no error.

### The independent check

A model that wrote none of these tests checked both corrections, and a third change.

| Change | Was the original wrong? | As strict? | Action |
|---|---|---|---|
| Corrupt manifest | Yes. No promise names the means of recovery. | **No.** Without a quarantine it required only `/readyz`. Nothing showed that replay ever ran, and the load might never read the victim. | Added `TestTruncatedManifestIsRepairedFromTheLog`. |
| Leader cut off | Yes. `docs/architecture.md` gave `Unavailable` for an inconclusive search before the test existed. | **No.** With 30 minutes of retention, no compaction took effect during a partition. | The test now runs with both retentions. |
| 89fe186, smaller data in the controller's tests of moves under writes | No, only slower: 7.7 s against 1.0 s. | **Yes**, for all 8 planted bugs below. No assertion changed. | None. |

The new manifest test cuts off the last flush, forbids a quarantine, makes the victim the leader and reads every key
from it. A listing of the directory confirmed that the database reopened without that flush's tables. It passed 10 of
10 runs. It covers a storage node; a coordinator's replay is still covered only by the nemesis.

`ZeroRetention` requires service during each partition, no violation and no failed point read. Its other errors may only
be `Unavailable` for a write, or expiry. One run reproduced the original result with 213 such writes and no violation.
Two drafts of this subtest were wrong themselves. The first did not tell the checker about the test's own Compact calls,
so 3 runs reported false expiries against a "highest requested compaction" of 0. The second did not expect that the
report groups messages after the 50th, whose text the subtest therefore cannot check. The final form passed 3 of 3 runs.

An independent review of 3f8bdb7 found both additions sound, and both passed one run on 1e1151e; the manifest test is as
strict as the original, although it does not assert that the flush was lost and compares revisions but not values.
`ZeroRetention` is as strict about wrong answers but not about errors: `ExternalCompaction` disables the false-expiry
rule, canceled watches are not checked, and the pattern accepts `Unavailable` for lists and counts too, as well as any
write, list or count error after the 50th distinct message. The subtest now also requires that no watch is canceled and
accepts `Unavailable` for writes only; it passed 4 of 4 runs. It then closed the other two gaps with
callbacks of the load: it matches every error's text, and requires each expired revision to be below a compaction that the
test had requested by then. A planted expiry of continuation pages fails it. Two earlier plants did not: the second also hit the
first page, which the gateway retries, and the first was probably too rare. No rule covers the expiry of a first page.

Each bug was planted in `internal/shard` with `go test -overlay`. The old and the new tests failed in the same cases:

| Planted bug | Failing tests |
|---|---|
| No throttle; the throttle counts the tail; the scan step ignores new writes | `MoveOutrunsWrites`, `ScanUnderWrites` |
| The throttle counts the scan's growth | `MoveOutrunsWrites` |
| The stored tail is dropped; the store is not read below the buffer | `ScanUnderWrites` |
| Writers are never limited (the old test ran into a 25 s limit); a truncated tail skips a revision | `MoveSlowsWriters` |

The smaller tests no longer have concurrent writers, and no longer reach the default tail limit of 2 MiB.

## Long runs

Both ran at 1,500 reads/s and 600 writes/s with 300 watches, on a machine at a load average of 28 to 100. They
include the fixes of bugs 1, 2 and 4, and precede that of bug 3; the 53 faults of the short run passed after it.

| Run | Faults | Without effect | Seconds | Moves | Records | Violations |
|---|---|---|---|---|---|---|
| 3 replicas, seed 2 | 400 | 0 | 479 | 1,235 | 2,202,825 | 0 |
| 5 replicas, seed 3 | 320 | 0 | 419 | 970 | 1,994,947 | 0 |

Each of the 40 kinds occurred 18 times:

| Fault | Storage | Coordinator | Gateway | Group | Total |
|---|---|---|---|---|---|
| Kill | 18 | 18 | 18 | 54 | 108 |
| Pause | 18 | 18 | 18 | | 54 |
| Graceful stop | 18 | 18 | 18 | | 54 |
| Symmetric partition | 18 | 18 | 18 | 18 | 72 |
| Inbound or outbound partition | 36 | 36 | 36 | | 108 |
| Some links cut | 18 | | | | 18 |
| Power loss | 18 | 18 | | 36 | 72 |
| Empty disk | 18 | 18 | | | 36 |
| Old disk | 18 | 18 | | | 36 |
| Corrupt log, tables or manifest | 54 | 54 | | | 108 |
| Full disk | 18 | 18 | | | 36 |
| Stalled disk | 18 | | | | 18 |

Kills, pauses, stops, stalls and power losses count as effective once the signal or the system call has succeeded.
A partition must drop a packet, and a full disk must be reported or halt the node.

## Full size, once

| Test | Result |
|---|---|
| Faults in the phases of a move | 72 faults, no violation |
| 1 million expiries, 14 leader kills, a move | Deletes late by 1.6 s at p50 and 2.6 s at most. Other writes had a p99 of 171 ms, which includes the kills and the creation of the keys at 17,000/s; quiet runs had 18 ms. That they keep their p99 is therefore not shown. |
| Two shard outages of 70 s | No error on the other shard; p99 of 10 ms for reads and 18 ms for writes |
| Stalled disk of a leader | No error, the slowest write took 2.3 s, and the node halted after a minute |
| 90% conflicts, 40 kills | Watch lag of at most 81 ms after a kill |
| Bounded history, 4 GiB written to disks of 512 MiB | Peaked at 174 MiB, in 207 s. A first attempt hit a 200 s limit at a load average of up to 130. The reduced size, 512 MiB, peaked at 138 MiB. |

## Failover times

[earlier-figures.md](earlier-figures.md#failover) has the table, from 8885179. The machine was never idle. An earlier series, at a load average
of 22 to 29 and with a maximum of 17 ms without faults, had two worse results:

- One of 8 kills of a coordinator that did not lead the catalog took 253 ms. The cause is unknown, and it did not recur.
- A paused leader or follower delayed the slowest request by 1.0 to 1.2 s, the timeout of a list page. A page now goes to
  another replica once the first fails a probe, which made that 0.77 s for a leader and 0.36 s for a follower.

## Accidents with disks

The nemesis waits for a healthy cluster between two disk faults, so it never met a second accident during a repair.
`TestAccidents` was written from the descriptions of four such losses, before their fixes. Each row runs for storage
nodes and for coordinators, with the same outcome. All 28 tests pass with the fixes.

| Accident | v0.2.0 |
|---|---|
| Wipes at random times; wipes at each step of the repair | Shards, or the catalog, have no leader for 2 minutes |
| Old disk that starts before its witnesses; or cut off from them | Acknowledged writes or moves are lost, or a coordinator never registers again |
| Foreign disk in a running cluster; or starting first | The node does not exit |
| Latent damage and an empty disk | The damaged group does not recover in 2 minutes |
| Swapped disks, both slow starts, wipes in turn, a returning disk, an old log or old databases, two foreign disks | Pass |

The foreign disks have higher terms, but too little data for their logs to be truncated. These tests therefore check
the refusal, and do not reproduce the overwriting by snapshots.

Without root, the suite had dropped 18 of the nemesis's 40 kinds and the partitions of two other tests, and passed. It
now fails. With 5 replicas it had run a third of the kinds; all 40 take 48 s.
