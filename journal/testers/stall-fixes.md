# Finds of a model tester of stall-fixes

The tested commit is a4e9a2e6, which includes 7eaba44f. "The parent" is f137f1ad, that of 7eaba44f. Scripts are in `test/reproductions/stall-fixes`.
No find is a regression of those commits. The causes come from reading, and agree with the controls.

## N561 (delay): a gateway that only lists a shard holds all its lists while the followers' disks stall

- **Promise:** `docs/failures.md#the-model`: a gateway holds only eight lists, also "when its followers' disks stall". It is a remainder of N525.
- **Trigger:** the disks of both followers of shard 2 stall while one gateway writes there. Another gateway only lists there, and writes to shard 1.
- **Result:** 12 s and 22 s into the stall, all of 100 new lists wait until their deadline of 10 s. None is refused. The effect on an API server was not measured.
- **Cause:** the leader keeps its heartbeats and answers each probe. With `operations.Len() == 0`, `observeResult` counts that as progress, although `failedScanCount` is positive.
- **Script:** `stalled-shard-holds-all-lists.py`. 3 of 3 runs. The parent and v0.4.0 fail too, in one run each.
- **Controls:** 96 lists are refused if that gateway also writes to shard 2, or if the followers are killed, paused or isolated.

## N562 (outage): with round trips above 1 s, a leader with a stalled disk keeps its shard

- **Promise:** LV1, LV11 (round trips up to 1.2 s) and `docs/failures.md`: the node "loses the leadership of each shard with a healthy majority after 3 to 5 s".
- **Trigger:** all links between nodes have a round trip of 1.1 s. Only the leader's disk stalls, for 50 s.
- **Result:** no transfer starts, and no put succeeds for 55 to 58 s. The limit is 32 s. The controller has named the disk as slow after about 6 s.
- **Cause:** one number reports both a follower's links and its disk, so `recordReport` takes a quorum latency above `stalledDiskLatency` for a stall.
  The controller's `listSuccessors` omits each follower that is 750 ms away or more.
- **Script:** `distant-followers-keep-stalled-leader.py`. 3 of 3 runs. The parent (56 s) and v0.4.0 (51 s) fail too, in one run each.
- **Controls:** with 0.9 s, the leader transfers after 4.5 s, and the gap is 14 to 16 s in 2 runs. The parent fails there too (51 s), so 7eaba44f has fixed that part.
- **Variant:** packet loss delays the transfer below 1 s too. With `DELAY_MS=400 LOSS_PERCENT=2` it starts after 6 to 12 s, and 2 of 3 runs exceed the limit of 26 s, by up to 2 s.

## N563 (delay): beside a slow shard, a leader whose writes take 2 to 4 s stays, and range deletes fail

- **Promise:** LV9 and `docs/failures.md`: with a slow disk, "its shards are slow for up to 5 s". `docs/balancer.md` and N514's entry state that this leader stays,
  but not the consequence, and the README has no known issue for it.
- **Trigger:** the layout of N514, but each fsync of the three nodes takes 3 s. Both followers of shard 1 are healthy, and the balancer is on.
- **Result:** the leader stays for all 45 s. Puts of shard 1 take up to 6 s, and no range delete succeeds for 37 to 50 s: "has not fenced the range within 3.0s".
  In one run, a watch got no event for 12 s. With fsyncs of 2 s and 4 s, the gaps between range deletes are 34 s and 48 s.
- **Cause:** N514's median in the controller. `transferIfDiskIsStalled` looks only at the age of the current write. Two successive writes exceed the fence's timeout.
- **Script:** `slow-shard-hides-slow-leader.py`. 2 of 2 runs. The parent fails too, in one run. With v0.4.0 the leader stays too, but all range deletes succeed (one run).
- **Controls:** if only the leader is slow, all gaps are below 4 s. With stalled disks or fsyncs of 6 s they are below 6 s.

## Tried without a find

- Six records of `promise-record/check-record.py`, 940 s in all, with stalled and slow disks, power losses, kills, pauses, isolation and moves, on three and five replicas.
  Two mixed nodes of v0.4.0 with current ones. None has a lost write or a wrong answer. One reported stalls, all of Leases, which its setup had left on the shard without a majority. A repetition with a third shard passed.
- A stalled leader with draining followers, beside a cut link, a follower's pause or power loss, a stalled catalog leader, or followers of v0.4.0: gaps of 4.6 to 6.4 s (`check-stalled-leader.py`).
- Reads continue after a transfer to a follower that has not noticed its own stall (`check-reads-beside-stalled-disks.py`).
- Lists over a saturated link still succeed after a4e9a2e6 (`connection-fixes/lists-collapse-on-saturated-link.py`).

## Leads

- A stalled leader selects the first eligible voter, not the fastest. If that voter's fsyncs start to take 0.95 s with the stall, five replicas had gaps of up to 9.5 s, and up to 7.9 s with the parent (`check-stalled-leader.py five slow-follower`).
- With three replicas and fsyncs of 1.2 s on one follower, the controller selects that follower, and the gap is 12.5 s. The parent does the same. That majority is not healthy.
- Each brief stall of a follower restarts its 4.5 s: the gap was 9 s with `drain brief-stalls`. A follower that also writes for another shard might prevent the transfer.
- While all storage disks were stalled for 25 s, `kshard status` said "no problems", also with the parent.
- Not tried: a stalled database of one shard, which `GetLogWrites` reports for all groups of its node.
