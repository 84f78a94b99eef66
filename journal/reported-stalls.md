# Report a stall, instead of inferring it

## Problem

Three components guessed at a stalled shard, and each guess had its reports:

| Component | Guess | Reports |
|---|---|---|
| Gateway | Other shards commit its writes, and this one answers none | [N544](bugs/N544-busy-replies-hide-stalled-shard.md), [N545](bugs/N545-stalled-shard-holds-all-lists.md), [N546](bugs/N546-read-only-shard-starves-beside-stalled-shard.md), [N549](bugs/N549-slow-followers-exhaust-api-server.md) |
| Leader | A follower's one latency, of links and disk together, exceeds 1 s | [N562](bugs/N562-distant-followers-keep-stalled-leader.md) |
| Controller | A disk is slower than the median of the peers of all its groups | [N563](bugs/N563-slow-shard-hides-slow-leader.md) |

## Decision

**Each reply header has the leader's `CommitDelay`:** the age of its oldest unapplied proposal or, if longer, the duration of its latest one. The wait for the
sequencer precedes a proposal, so an outage of the coordinators does not count. A leader is stalled from 2 s plus four round trips. Once the gateway has
seen that for 6 s, the shard is down, like one without a leader.

**Each heartbeat response has the follower's `DiskLatency`,** apart from its links. A leader transfers once a write, or consecutive ones of at least 1.5 s each,
have lasted 4.5 s, if the followers below 1 s are a quorum.

**The controller** compares a disk above 250 ms with its second fastest peer, and moves no leadership within a group whose majority is similarly slow.
Status names each disk above 1 s.

Both fields need format version 7. The former inference and encoding remain for version 6, in `shardclient/outage_format6.go` and `raftgroup/latency/format6.go`.

## Options

| Option | Result |
|---|---|
| The age alone, compared with 8 s | Not built. With fsyncs of 6 s it swings between 6 and 12 s, and returns to zero whenever the eight admitted writes have ended. |
| A shard is down at the first report of 8 s | Not built. After a pause of all nodes, the first replies would end the open writes with unknown outcomes. |
| A limit that falls with the delay | Not built. The gateway does not know how many API servers it serves, nor their seats. |
| A follower is healthy at a third of the leader's latency | Not built. Followers that stall later than their leader would pass that test. |
| Delete the controller's judgement of disks | Rejected. It acts from 10 ms on, keeps reads and feeds away from the node, and returns the leaderships afterward. The group does none of those. |
| Every disk above 1 s is slow for the controller | Rejected. After a stall of all disks, leaderships would move to the first node that recovers, and back. |

## Results

Real processes on three shared cores, with `strace` delaying the fsyncs and a proxy the links. One run each; "before" is 91f6ae7a.
In the first two rows, an unmodified kube-apiserver 1.37 has two gateways, and 125 reads of a healthy shard start 15 s after the fault.

| Fault | Before | After |
|---|---|---|
| Both followers sync in 6 s; 90 creates/s | 105 reads failed or took over 2 s; median 4.1 s | None; median 0.05 s |
| Both followers stall; 20 lists/s; another gateway writes | 117; median over 10 s | None; median 0.02 s |
| All round trips are 1.1 s, and the leader's disk stalls | It still led after 25 s, and a put failed | Replaced after 8.1 s; the put succeeded |
| Three nodes sync in 3 s, and one leads another shard | It still led after 25 s, a range delete failed, and status named no disk | Replaced after 3.5 s; the delete succeeded; status named all three |

## Costs

- A shard whose commits take 2 s or more now completes fewer writes: 308 instead of 1,370 in the first row, of which about 270 preceded the fault. A gateway also holds only one list of it.
- In version 7, a leader that replies but proposes nothing no longer counts as down. That takes a shard whose replicas all lack the sequencer, even through a relay, or a link that drops only writes.
- A reply has one more byte, or up to five while a proposal is recent, and a Raft message two.
