# Finds of a model tester of override-fixes

The tested commit is 5ba0249. Scripts are in `test/reproductions/override-fixes`. "The earlier build" is that of its parent.
Each find has three zones with one coordinator each. It ends with the failure of zone b and the return of coordinator 3 of zone c.
Two coordinators and a majority of the shard then run, but no put succeeds in 45 s. The causes come from reading, and agree with the logs.

## N491 (outage): after a catalog recovery, an override omits a zone that starts late

- **Promise:** P8, and `docs/disks.md#restarted-machines`: "If they are in three, one zone may be absent." A regression of 5ba0249.
- **Trigger:** all machines restart, and coordinators 1 and 2 lose their disks. The plan of `recover catalog` is applied everywhere, but zone c starts only 80 s after the others.
- **Result:** coordinator 3 waits for nodes 2 and 5, and asks for `--accept-copied-disk`.
- **Cause:** the emptied coordinators have no `ownerList` of its disk. `ownerListRecord.listNodes` returns nil, which `selectOverrideList` takes for a list without nodes.
  The override {4}, {5} replaces {4}, {5}, {6}, and its read quorum needs both nodes, as in N281. An unknown list could instead suppress an override of two domains.
- **Script:** `recovery-omits-returning-zone.py`. 3 of 3 runs, including one of its first version.
- **Controls:** if zone c first runs for 5 s, the longest stall is 2.4 s. So it is with the earlier build, in 2 of 2 runs. With v0.4.0 it is 1.8 s.

## N492 (outage): a restart of the absent coordinator itself keeps a dead node in its override

- **Promise:** P8, and `docs/failures.md#limits`: "A storage node stops counting a minute after its failure". It is N451 with the owner restarting in place of a proposer.
- **Trigger:** storage node 6 of zone c fails. Coordinator 3 restarts after 45 s, and stops after 90 s. Zone b fails after 165 s.
- **Result:** coordinator 3 waits for nodes 2, 5 and 6, although only its process had stopped. With `SECOND_NODE=1`, it returns from a power loss together with another storage node of zone c, and waits too.
- **Cause:** `witnessSelector.setRecord` counts each silence from the start of the process, so the owner still lists node 6 when it stops. The proposers have dropped that node,
  but `selectOverrideList` takes it from the owner's list for the whole absence. It makes a third domain, so a write quorum needs two. In the variant, the read quorum needs all of that domain.
- **Script:** `restarted-owner-keeps-dead-zone.py`. 2 of 2 runs, and 3 of 3 with `SECOND_NODE=1`.
- **Controls:** without the restart the longest stall is 2.7 s, and 2.0 s in the variant. With v0.4.0 it is 2.2 s.
  The variant is a regression of 5ba0249: the earlier build passes 2 of 2 runs. A third was invalid, since its shard had not been repaired and lacked a majority.
- **A second cause:** the earlier build fails the default case too (one run), but later: it passes the check, and logs that votes wait for nodes 2, 5 and 6.
  After `adoptOverride`, node 6 still has the silence of zero that the start gave it. `selectList` adds it again, in a handover that cannot finish. That code is unchanged, so a fix needs both.

## N493 (outage): an override drops a zone that only an earlier override has listed

- **Promise:** P8, and the sentence of N491.
- **Trigger:** storage node 6 of zone c is down for 75 s. Coordinator 3 loses power, and node 6 returns. 20 s later it loses power too. After 75 s both return.
- **Result:** coordinator 3 waits for nodes 2 and 5, and asks for `--accept-copied-disk`.
- **Cause:** the first override is {4}, {5}, {6}. The next takes its third domain only from the owner's last own list, {4}, {5}, so it has two domains.
  By reading, the same follows if the zone's storage node is replaced during the absence, and the new one falls silent for a minute.
- **Script:** `override-drops-later-witness.py`. 2 of 2 runs. The earlier build fails too (one run).
- **Controls:** if node 6 returns before the coordinator stops, the longest stall is 2.3 s. With v0.4.0 it is 1.8 s.

## Tried without a find

- `check-returning-zone.py`, one run each: zone c loses power 5 s after the activation that ends an upgrade from v0.4.0, after a catalog recovery,
  after all coordinators were wiped in turn, and after both proposers were replaced. The longest stall was 2.4 s. If it fails before `finish-upgrade`, that command does not succeed, and the zone returns as quickly.
- `check-moves-beside-cut-leader.py`, five rounds for each fault, during continuous moves (ef69542). The catalog's leader lost its links to all storage nodes, the same with
  its only useful successor 360 ms away, or its links to the other coordinators. No put stalled for over 1.6 s. The longest time between two moves was 10.4 s.
- The trigger of 65673ec was only read: it filters messages by their type, which link faults cannot. The last fault above runs that code beside a former leader that still answers.

## Leads

- No script here checks a history or restores a snapshot. They measure only availability.
- In the rounds above, no put waited for a relay. A fence that does would last 6 s plus a failed attempt, which is close to the 10 s of LV1.
- A coordinator that is also a gateway still takes relays after 1.5 s, so it may keep the catalog's leadership as before ef69542.
- A coordinator that fails between the activation of format version 5 and its first probe has no `ownerList` either, as in N491.
- `ownerListRecord` never drops the list of a replaced disk, and has no cluster ID.
