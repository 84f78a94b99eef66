# A model tester of the late fixes

The tested commit is 10cbbfa6. Scripts are in `test/reproductions/late-fixes`. No lost write or wrong answer was found.

## N421 (outage): a coordinator's restart still adds a long dead node to the witnesses of an absent one

- **Promise:** P8, and `docs/failures.md#limits`: "A storage node stops counting a minute after its failure". Another case of N387, outside the limit that its journal entry names.
- **Trigger:** the only storage node of zone c fails, and its replica is rebuilt in zone a. 80 s after that failure coordinator 3 stops, and then coordinator 1 restarts. After 80 s more, zone b fails and coordinator 3 returns.
- **Result:** no put succeeds in 45 s, although two coordinators and two of the shard's three replicas run. Coordinator 3 logs `absent="[2 5 6]"`.
- **Cause (from the code):** `selectList` in `internal/raftgroup/override_proposer.go` falls back to all storage nodes whenever the stored list and the last override have two domains, even if that is the correct list.
  It overrides {4, 7}, {5} with {4, 7}, {5}, {6}, whose write quorum needs two domains instead of one.
- **Script:** `restarted-proposer-adds-dead-zone.py` (about 240 s). It failed in 2 of 2 runs. The control without the restart stalls for 2.0 s.
- **Earlier builds:** the parent of 4fe85d07 fails too. That of a188c45c and v0.4.0 stall for 2.0 s, so this is a regression of a188c45c.

## N422 (outage): coordinators that restart in the minute after a storage node's failure keep it as a witness of an absent one

- **Promise:** P8, and `docs/disks.md#restarted-machines`: a coordinator needs "the storage nodes that ran in its last minute". Another case of N387.
- **Trigger:** a spare storage node of zone c fails. Coordinators 1 and 2 restart about 50 s later, and zone c loses power 95 s after that failure. After 80 s more, zone b fails, and zone c returns without the spare node.
- **Result:** no put succeeds in 45 s. Coordinator 3 logs `absent="[2 5 9]"`, and asks for `--accept-copied-disk`.
- **Cause (from the code):** `setRecord` in `internal/raftgroup` counts each listed node's silence from the start of the process. So the proposers still list node 9 when coordinator 3, which has dropped it, falls silent.
  `updateOverrides` keeps that list as `ownerNodes`, although node 9 never answered these processes, and overrides {4}, {5}, {6} with {4}, {5}, {6, 9}.
- **Script:** `earlier-restart-keeps-dead-witness.py` (about 240 s). It failed in 2 of 2 runs. The control without the restarts stalls for 1.8 s.
- **Earlier builds:** the parent of a188c45c and v0.4.0 stall for 2.0 s, so this is a regression of a188c45c.

## Tried without a find

- `replays-during-outages` (904cf67a), one run: five outages of a shard, with moves, compactions and paused clients, on 512 parts. 977 watches got exactly their 642,963 events, and each of the 254 expiries was due.
- `check-cancel-of-many-rules.py` (29d9b4e3): one `cancel` of over 5,000 rules took 6.2 s. With the parent it timed out.
- `check-export-beside-failing-member.py` (85cdc5b8): etcd's leader was killed, stalled or paused during the copy. Each export ended with all 39,997 objects, after 18, 21 and 54 s.
- `check-undo-through-outage.py` (4caac22d): in format 4, an undo continued after a pause of 30 s of two coordinators, or of all storage nodes and gateways.
  Without a fault, an undo of 10,000 keys took 10.1 s, and 8.2 s before the fix (one run each, on a busy machine).
- The existing scripts of N206, N362, N381, N383, N384 and N385 passed once each, as did `old-gateway-blocks-fill.py`, `move-to-distant-shard-never-ends.py` and `forked-catalog-deletes-intact-replicas.py`.
  So did `reload-keeps-withdrawn-client-ca.py`, `compact-flood-fails-lease-grants`, `flood-of-one-key-refuses-shared-key` and `second-shard-outage-withdraws-gateways`.

| Depth | Fixes |
|---|---|
| Read, and run with new scripts | 4fe85d07, 29d9b4e3, 904cf67a, 4caac22d, 85cdc5b8 |
| Read, and run with an existing script | cf21bb58, ae97a5da (only HAProxy), d068b021, 98545ef8, 6927688, ffd9cad, 5d893b9, 27bece7, 978faba |
| Only an existing script on withdrawals | 51f8c14 |
| Only read | 5db910d, 390dfd6 |
| Neither read nor run | 329c9eec, 302a561 |

## Leads

- Splits into thousands of parts cause elections of the catalog without a fault: one or two for 3,840 or 6,144 parts, also before 29d9b4e3.
  With 8,192 parts on overloaded CPUs the term reached 40, and commands timed out in two other runs. Puts stayed below 1 s. By reading, `describeRules` takes quadratic time on the catalog's loop.
- With a paused etcd member, an export took over 30 s longer than with a killed one. Its open calls probably wait for the keepalive, although the monitor has excluded the member.
- By reading, each read of the format version by an undo before format 5 adds a receipt to the catalog. After 4,096 of them, a slow concurrent admin command could be refused as too old.
