# The operator's tools

A model tester ran the operator's commands at 7e49007d, beside paused processes and stalled disks. The scripts are in test/reproductions/operator-tools.

## N331 (wrong data): a paused gateway applies an interrupted undo after a later undo has succeeded

- **Promise:** docs/undo.md: "a gateway that was paused cannot apply it later", and "After an interruption, repeat it" (UN4).
- **Trigger:** a gateway is paused while `restore --prefix --overwrite` of a wrong file writes through it. The operator presses Ctrl-C, and restores
  the right file through the other gateways. That exits 0, and a list shows 20 correct values. The gateway continues.
- **Result:** up to 19 of the 20 keys get the wrong file's values, with no command running. Format version 5.
- **Cause:** `putIfUnchanged` is fenced only by a change of its key, and the second undo does not write a key that is `identical`.
  The gateway executes the buffered requests although their connection is closed. The error of the first command does not say to restart the gateway.
- **Script:** `interrupted-undo-overwrites-later.py`, 2 of 2 (19 and 2 keys). The control, a restart of the gateway, passes.

## N332 (lost history): a paused gateway applies an interrupted admin command over a later one

- **Promise:** CHANGELOG.md: "A delayed attempt of an admin command no longer reverts a later command".
- **Trigger:** a gateway is paused between the two calls of `kshard settings --min-retention 0s`, a window of milliseconds that the script hits with a proxy. The operator presses Ctrl-C,
  repeats the command, and later sets `--min-retention 2h`, as docs/undo.md advises. The gateway continues.
- **Result:** the retention is 0s again, and the history for the undo is discarded at once: `backup --revision` fails.
- **Cause:** only `finishAdminCall` fences a call (catalog/admin_fence.go). A repeated command has another token, and the abandoned call stays valid until its
  catalog version is evicted from 4,096 receipts. By reading, the same holds for `shard remove` and `node drain` after a `cancel`.
- **Script:** `interrupted-command-reverts-later-command.py`, 2 of 2. The control, the same pause without Ctrl-C, passes.

## N333 (outage): one etcd follower with a stalled disk fails the cut-over after 3 minutes

- **Promise:** IM5, docs/migration.md: the failure of an etcd member needs no action, and one that "answers, but commits nothing" extends the cut-over by 60 s.
- **Trigger:** `fdatasync` stalls on the follower that serves the import's watch. The other two members accept writes.
- **Result:** the import stops following, and prints nothing. With the API servers stopped, it waits 182 s and exits 1 with
  `etcd is at revision 12, but has sent no event above revision 2 for 2m0s`. The whole import must be repeated.
- **Cause:** that member answers pings and still believes that it has a leader, so the watch stays open. `followSource` never compares its revision with etcd's,
  and `catchUp` only waits. Neither opens the watch at a member whose probes succeed.
- **Script:** `stalled-etcd-member-fails-cutover.py`, 2 of 2 with 11 keys and etcd 3.7.4. The control, a stall of the other follower, passed once with 311 keys, in 88 s.

## N334 (failed command): a paused etcd follower fails `restore --to-etcd`

- **Promise:** none explicit. docs/migration.md provides for a paused member during the load, and the command retries its puts.
- **Trigger:** one follower of three is paused during the load of 20,000 Events with TTLs of up to an hour, with `--allow-lower-revisions`.
- **Result:** exit 1 after about 42 s with `requested lease not found`. etcd must be recreated while the API servers are stopped.
- **Cause:** `leaseGranter.getLease` allows 10 s for a put to arrive. A put at the paused member waits 40 s for the keepalive, and `createObject` retries it with the expired lease.
- **Script:** `paused-etcd-member-fails-export.py`, 3 of 5, since a waiting put must have a short TTL. The control, the same pause with TTLs above 10 minutes, passed once.

## Tried without a find

- One upgrade from v0.4.0, a return and a second upgrade, one node at a time, with 250,000 objects, 2,200 writes/s, moves, and the activation during a move. The checker found no violation.
- About 15 kills of all nodes during or just after `finish-upgrade`, each followed by a start of v0.4.0 or with `--max-format-version 4`, and then of this release. No key was lost.
  An activation that was under way at the kill can still complete, also with that flag.
- One run of upgrade-and-backup/`random-operations.py` from v0.4.0, without a violation. It exited 1 because `shard add` was refused while one of three storage nodes was down.
- Backups that waited for a lost shard during `recover shard`, with each of its three sources. They failed, and saved no partial state.

## Leads

- A stalled etcd follower that does not serve the watch slows the comparison at the cut-over. With 11 keys, it was unfinished after 8 minutes (once) and after 100 s (3 of 3):
  `CONTROL=1 SECRET_COUNT=0` in N333's script. By reading, `callEtcd` sends every third call to that member, and a scan of under 256 keys takes about 256 pages. Millions of keys should take minutes too.
- By reading: the plan of `recover shard` does not say that its survivor is inside a restore or an import, as that of `recover catalog` does.
- Not run: certificate renewal and catalog recovery (only read), kube-apiserver, zones, the return to etcd with a raised revision, and a removed gateway of v0.4.0 that continues after the activation.
