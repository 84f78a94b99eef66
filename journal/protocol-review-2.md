# Second review of the protocol

This review read the changes since 4356233 against the promises: disks, members, rebuilds, ingests and validated reads.

## A copied disk on three nodes with all roles

Stop C, copy B's directory, write, kill A and B, and put the copy back. B and C waited 10 s for A, elected a leader and lost
the writes. They could not wait forever, because two intact nodes must start after a power loss that destroyed A. The files have
the same bytes in both cases, so the evidence has to come from the file system.

The options were compared by reasoning, not measured.

| Option | Result |
|---|---|
| Inode and birth time of a fixed file | Misses `cp` over the directory, and `rsync`, which skips an unchanged file |
| Its change time | Still misses `rsync`. Each `chown -R` or relabeling would look like a copy. |
| A new file every second | Exact after a second, for two more syncs a second |
| **Inode and birth time of a file whose name follows the log's sequence number** | At most ten renames a second and no sync. An overwrite leaves two files or a recreated one, and an old log ends below the name. |

| What a copy waits for | Result |
|---|---|
| A quorum that does not count itself | Copies vouch for each other if several nodes were put back |
| All witnesses and peers | One dead node blocks the move of any directory to a new volume |
| **A quorum of originals, or all witnesses and peers** | Needs one more field in a witness's reply |

A plain switch to accept a copy would stay in a unit file and accept the next one too, so the flag takes an ID of that one copy.

A snapshot of a volume keeps inodes and birth times. With every witness of the lost writes down, it cannot be told from an intact
disk, and the wait of 10 s remains for it. The simulation's file system has no identities, so its old disks are of that kind.

## Other findings

| Case | Result |
|---|---|
| Power is lost soon after all directories were copied to new volumes | `cp` syncs nothing, so every database was truncated under acknowledged writes. A node now syncs a copy before it uses it. The new test found this by accident. |
| A wiped coordinator and a stale one answer an old disk | They were a quorum, so the disk was accepted. A wiped coordinator now counts once it has a catalog replica, without which it is part of no majority anyway. |
| A rolled-back majority is detected | The group stops for good, by design. But no alarm was raised, and status said to start nodes that were running. Status now names the lost disks, and a rollback raises `damaged_log`. |
| All coordinators are wiped and found a new cluster | The storage nodes stay unready and lose nothing. A test now shows it. |
| A client listed the empty cluster at a revision inside an import's kept history | Unchanged. Its watch is identical to that of a client of the source. An unused cluster's revisions are near 1 or a multiple of 2^28, so the source must be at such a revision during the import. |
| Validated reads | No defect found in bounds, relays, restarts, moves, the seal or the upgrade |
| A crash between moving a forked database aside and resetting its log | Read, not reproduced. The rebuilt replica may keep forked entries of the same term, until a probe or a comparison finds them. |

## Tests that had become less strict

| Test | Lost | Now |
|---|---|---|
| Lost exports of a move | Losses after the fence | A second test loses them, under writes |
| Disk pressure | The 30 s before uncompacted history is discarded | A new test |
| Damage to the log | It accepted a successful open without checking votes and values | It checks both |
| Metrics | No test saw `kshard_cluster_problems` at 0 | A new test with three replicas |

The changes to the tests of older reconfigurations, corrupt tables and manifests are as strict as before. The upgrade test ignores
only the message with which a stopping gateway ends its watch streams, and requires that no watch expires or relists.
