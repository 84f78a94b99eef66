# A model tester of the fixes to interrupted commands and to transfers

The tested commit is 3a249cdf, and the changes under test were that one and c90fc1b5. Scripts are in `test/reproductions/command-fixes`.
The later fixes a188c45c and 30c47bef were tested at 67ad8c3b.

## N381 (outage): a refused command that is repeated blocks `recover shard`

- **Promise:** `docs/recovery.md`: the command replaces a shard without a majority. The journal of N332: concurrent commands all apply.
- **Trigger:** two nodes of a shard fall silent. A script repeats `node remove` every 2 s, which is refused each time and changes nothing.
- **Result:** `recover shard` prints no plan. It exits with 1 after 15 s, and says that the cluster is unavailable and that the coordinators should be checked.
- **Cause:** `applyEntry` in `catalog/store.go` lets each reply supersede all running calls, even that of a refused call. The handler, which waits 3 s for the silent nodes, then starts again.
  So a call never finishes if it takes longer than the interval of the others.
- **Script:** `refused-command-starves-recovery.py`. It failed in 2 of 2 runs. The control, which repeats `status`, recovers the shard in 10 s.
- **Parent:** passes, so this is a regression of 3a249cdf.

## N382 (failed command): concurrent admin commands time out on a healthy cluster

- **Promise:** P9, and the journal of N332: concurrent commands all apply.
- **Trigger:** scripts pin and clear prefixes of their own: 100 scripts without any fault, or 32 if the coordinators' syncs take 10 ms longer.
- **Result:** over 50 of 595 commands, and 18 of 202, exit with 1 after 15 s. Most say that the cluster is unavailable.
  With 32 scripts and a fast disk none fails on an idle machine, but the slowest takes 7.4 s instead of 0.7 s.
- **Cause:** each call that takes effect supersedes all others. `admin.Client.Call` repeats those within 100 ms, in no order, and each repetition costs log entries.
- **Script:** `concurrent-commands-time-out.py`. It failed in 3 of 3 runs with those settings. The control with one script passes.
- **Parent:** passes both, with at most 2.2 s for 100 scripts, so this is a regression of 3a249cdf.

## N383 (wrong answer): a cancelled `move` exits with 0

- **Promise:** `docs/operations.md`: a command returns once its end state is reached. The changelog: a retry reports the first outcome.
- **Trigger:** the catalog's leader crashes between the entries of the rule and of the reply, and the command's gateway is paused for a few seconds. The operator runs `cancel` meanwhile.
- **Result:** `move` exits with 0 and prints nothing. No key has moved, since the destination has no majority.
- **Cause:** the retry runs the handler again, and the receipt answers `ReplaceRules`. `replaceRules` in `controller/admin_rules.go` takes the goal from the current rules,
  and not from the requested ones. `getProgress` counts a goal without rules as done.
- **Script:** `retried-move-reports-false-success.py`. It failed in 2 of 2 runs. In the control without the crash, 8 of 8 moves exit with 1.
- **Parent:** fails too.

## N384 (command applied twice): a retry of `split --parts` reverts a later `move`

- **Promise:** `docs/operations.md`: "A command takes effect once, however often it retries and however late an attempt arrives."
- **Trigger:** the faults of N383 during `split --parts 2`, whose rules take effect. Keys are created, and a `move` of the prefix to one shard is accepted. The gateway continues.
- **Result:** the split applies again, at `u/` instead of `c/`, and replaces the rule of the move.
- **Cause:** `newProposal` in `catalog/admin_fence.go` numbers a proposal by the hash of its command. The second run of the handler selects other boundaries, so no receipt matches.
  The new fence does not help, since the running client renews its version.
- **Script:** `retried-split-applies-twice.py`. It failed in 2 of 2 runs. The control without the crash passes 4 rounds.
- **Parent:** fails too.

## N385 (lost write): an undo that began before the activation of format 5 is not fenced

- **Promise:** the changelog: "In format version 5, a paused gateway no longer applies an interrupted undo or admin command over a later one." Another case of N331.
- **Trigger:** after an upgrade from v0.4.0, version 5 is activated while an undo runs. Only then is its gateway paused, the undo interrupted, and the right file restored.
- **Result:** that undo exits with 0, and 18 or 19 of 20 keys get the wrong values when the gateway continues.
  The same happens long after the activation if the interrupted undo was run with the program of v0.4.0. No document warns of either.
- **Cause:** `putIfUnchanged` uses the format version from the command's start, so it compares the mod revision, which `applyUndoFloor` ignores.
- **Script:** `undo-across-activation-is-not-fenced.py`. It failed in 2 of 2 runs. The control, which activates first, passes, and fails with `FIRST_PROGRAM=kshard-v0.4.0`.
- **Parent:** fails too, so the fix is incomplete.

## N386 (outage): an etcd follower with a stalled disk slows `restore --to-etcd` to one lease in 5 s

- **Promise:** none is explicit. It is the trigger of N333 in an export, during which the API servers are stopped.
- **Trigger:** the disk of one follower of three stalls. The backup has 120 Events, whose TTLs are spread over 50 minutes.
- **Result:** after 200 s, etcd has 37 to 39 of them, and the command has printed no warning. At that rate, the 360 leases of one hour of Events take 30 minutes.
- **Cause:** only an import excludes a failing endpoint. `leaseGranter.writeObjects` grants the leases one at a time, and each call to that member waits for etcd's request timeout.
- **Script:** `stalled-etcd-member-blocks-export.py`. It failed in 2 of 2 runs. The control, which kills that follower, takes 1.4 s.
- **Parent:** that of c90fc1b5 fails too.

## N387 (outage): a coordinator's restart adds a long dead node to the witnesses of an absent one

- **Promise:** P8, and `docs/disks.md#restarted-machines`: a coordinator needs "the storage nodes that ran in its last minute", and "one zone may be absent". Another case of N281.
  The journal of N342 names this cost; the README and the documents do not.
- **Trigger:** a spare storage node of zone c fails, and 80 s later the zone loses power. Coordinator 1 restarts. After 80 s more, zone b fails, and zone c returns without the spare node.
  `dead_node_timeout` is 30 minutes, so that the shard keeps one replica in each zone.
- **Result:** no put succeeds in 45 s. Coordinator 3 logs `absent="[2 5 9]"`, and asks for `--accept-copied-disk`.
- **Cause:** `updateOverrides` in `internal/raftgroup/override_proposer.go` presumes all storage nodes after a start, and overrides {4}, {5}, {6} with {4}, {5}, {6, 9}.
- **Script:** `restarted-proposer-adds-dead-witness.py` (about 240 s). It failed in 2 of 2 runs. The control without the restart stalls for 2.0 s.
- **Parent:** stalls for 1.7 s, so this is a regression of a188c45c.

## Tried without a find

- `check-undos-during-moves.py`: 9 rounds of an interrupted undo and three concurrent ones during moves, followed by further moves or a crash of all storage nodes. The parent fails in the first round.
- `check-import-beside-failing-member.py`: a stalled follower from the start and during the cut-over, a stalled leader while the import follows, and a paused leader during the cut-over. Each import ended with equal keys.
- 1,656 moves to an unreachable shard beside `rule clear --all`, on a busy machine or with pauses of the only coordinator, all exited with 1.
- The scripts of N291, N332, N334, N341 and N344, and `plan-drops-deletion-of-lost-shard.py`, passed once each. d068b021 was only read.

## Leads

- One `rule clear` of about 3,000 concurrent commands printed `no rule to clear` after its `rule pin` had succeeded, on a busy machine. It is probably a second run of the handler, as in N383.
- By reading, `cancelWork` ignores `ErrSuperseded` from `DecideMove`, and its second run no longer knows the shards of a cancelled reservation, so their moves continue.
- By reading, an undo does not fence the keys that only the interrupted undo's file has. A late Service can then share a node port with a restored one.
- Two of four storage nodes without zones were down with a coordinator for 80 s, and returned as the other two and another coordinator failed. Writes stalled in 2 runs, and with the parent of a188c45c too,
  which fits the documented limit of a minute. Only since that commit does the returning coordinator wait at its start, probably because the override counts both nodes as one domain.
