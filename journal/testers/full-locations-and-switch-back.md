# Full locations, standbys and switching back

A model tester ran the unchanged programs of 25960d19 as separate processes, on one overloaded machine. Each restore and promotion that
exited with status 0 was compared, key by key, with its source at that revision. A load checked the source against the acknowledged writes.

| Test | Runs | Result |
|---|---|---|
| Full location: a file, standard output, a continuous backup on tmpfs and on ext4 without blocks or inodes; a full `TMPDIR` | 2 scripts | Each fails or resumes as documented. The former file stays intact. |
| Undo of a namespace with `--time`, under kshard-apiserver and kube-apiserver with all controllers | 2, and 1 refused while terminating | UIDs and specs are equal, and node ports stay reserved. |
| Erasure with 12 to 170 MiB of 700 free | 4 | No node exits. It waits for space. The one run that got space finished, and left no marker. |
| Upgrade from v0.6.0, with old and new commands, across the automatic activation | 3 standbys | Equal. One standby had not activated after about 640 s, perhaps because a stall restarted the delay. |
| A partly stored segment that a takeover rewrote: revert, reload, interruption, upgrade, catalog recovery | 9 promotions | Equal |
| Partitions, replaced disks, and catalog recoveries of source and standby, with two followers | 33 rounds | 30 equal, and 3 refused during a reload |
| Restores and checks that are paused until their base is pruned | 9 | Equal or intact |
| Switch-overs between two clusters, which are emptied by a range delete or get new disks | 4 | Equal. Watches expire, and revisions rise. |
| Drain and replacement of a standby's nodes; `recover shard --backup` beside a running backup | 1 and 2 | Equal |

## Finds

- **N930.** A follower that was cut off stores its old segment after a promotion has skipped it, so a deleted key returns with exit status 0 (3 of 3).
  The segment must be pruned or lost. The follower did not check the refreshed record, and a skip left no fence.
- **N931.** After the location has lost its last segments, a follower that lags behind another omits the rewritten ones, because it compared only their numbers.
  The promotion reports a clean stop, and lacks acknowledged writes (4 of 4, idle and under load).
- **N932.** The documents omit limits of a standby. If no coordinator survives, both forms of `--promote` refuse after `recover catalog`, whose plan names no such loss.
  `recover shard` prints a plan, and then refuses its code. `erase` and `shard remove` do not work. An erasure needs the disk's reserve.

Each control passes. At 03d705d1 the scripts of N930 and N931 pass, and so do 23 further promotions, with lost segments, lost writes and interrupted skips.

## Leads

- Not run: a full S3 server, import and export under faults, and a skip that replaces a partly stored segment whose writes a recovery has lost.
- If a backup stops cleanly and cannot start again, a later restore still reports the clean stop. Only its time shows that writes are missing.
- A skip gives returned keys revisions from a hash, so two objects can share a resourceVersion.
- TTLs on a standby ended late after all its nodes had been down. The delay was not compared with the downtime.
