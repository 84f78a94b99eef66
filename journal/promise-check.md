# The independent promise check

The model that wrote `test/promises` wrote none of the product and did not read `internal/bench` or
`internal/simulation`. The statements below come from the design and from `docs/`.

## Promises and verdicts

| Source | Checkable statement | Verdict |
|---|---|---|
| P1 | Every acknowledged write is in the change log at its header revision, with its value, lease, version and create revision. Every change has a request or a TTL as its cause. | Held |
| P2 | A write applies only if its compare held just before its revision. A refused write never applies, its compare was false, and its failure branch returns the state at its header. | Held |
| Retries | No write applies twice, also after `Unavailable` or a timeout. | Held |
| P3 | A watch receives exactly the changes of its range from its start, in order, with `prev_kv`, also when resumed on another gateway. Progress is neither below a delivered event nor at or above an undelivered one. Only expiry ends a watch, and all watches catch up at the end. | Held |
| Expiry by range | A watch expires only if an undelivered change in its range (for one key: its namespace) is at or below a requested compaction. | Held |
| P4 | Each point read, page, RangeStream and count equals the state at its pin or header, with exact `count` and `more`. It expires only below a requested compaction. | Held |
| P5 | With all replicas of one shard killed, `/registry/health` and each shard with a majority serve writes, reads, lists and watches. The dead shard acknowledges nothing. | Held; latency was not checked |
| P6 | Revisions of changes are unique and below 2^53. No header is below a revision that any client received earlier in a header, an event or a progress response, and a write's is higher. | Held |
| P7 | All of this while spans move and split. | Held for moves. **Clock skew was not tested.** |
| TTL | No key expires before its TTL after its write. Each expiry is one event, and all TTL keys expire. | Held |
| Errors | The workload gets only `Unavailable`, the compacted error and its own timeout. | Held |
| Disks | An old disk is quarantined. After an old or empty disk the status returns to no problems, without an operator. | Held |

## Method

A `kshard dev` cluster has 3 shards on 9 storage nodes, 3 coordinators, 2 gateways, `--min-retention 0s` and the
balancer off. clientv3 runs 12 writers on 360 keys (half of the traffic on 12), 4 point readers, 4 listers,
10 watchers, progress requests and compaction.

One more watch records all changes. The checker does not trust it: it first proves that this log is a legal
execution of the writes sent, and only then compares every other answer with the log. Revisions name the serial
order, so no search is needed and porcupine was not used. Unlike a search per key, this also covers lists across
keys. Each put has a unique value, so a write with an unknown outcome may appear once, at any later revision.
One ambiguity remains: a delete with an unknown outcome can explain an early expiry of the same version.

The faults run one at a time in a seeded order: kill, pause and graceful stop of a shard leader; the same three
for a gateway together with the catalog leader; kill of all coordinators; an empty disk; an old disk; a crash of the
cluster; kill of a whole shard. Moves and splits run during all but the last.

```sh
go -C test test ./promises     # each fault once: about 45 s
KSHARD_PROMISE_DURATION=6m KSHARD_PROMISE_SEED=2 go -C test test -count=1 -v -timeout 30m ./promises
```

## Results

Binaries were built from `git archive` of the commit. Other jobs kept the load average between 35 and 160.

| Seed | 2 | 3 | 4 | 5 | 6 | Total |
|---|---|---|---|---|---|---|
| Commit | 196082d | 196082d | 196082d | 3cf179b | 3cf179b | |
| Seconds | 129 | 134 | 133 | 152 | 152 | 700 |
| Faults | 55 | 55 | 33 | 55 | 55 | 253 |
| Move and split commands | 582 | 368 | 242 | 573 | 608 | 2,373 |
| Acknowledged writes | 35,103 | 36,953 | 14,041 | 42,451 | 45,299 | 173,847 |
| Conflicts | 22,788 | 24,272 | 8,642 | 27,704 | 29,730 | 113,136 |
| Unknown writes | 188 | 219 | 148 | 205 | 177 | 937 |
| Unknown writes that applied | 35 | 63 | 47 | 68 | 51 | 264 |
| TTL expiries | 2,558 | 2,684 | 1,590 | 3,095 | 3,242 | 13,169 |
| Point reads | 54,685 | 57,633 | 22,882 | 66,537 | 70,979 | 272,716 |
| List pages | 13,784 | 16,199 | 6,873 | 16,794 | 17,183 | 70,833 |
| Range streams | 7,691 | 7,820 | 2,959 | 8,077 | 8,670 | 35,217 |
| Counts | 1,313 | 1,454 | 616 | 1,491 | 1,425 | 6,299 |
| Expired reads | 255 | 349 | 188 | 267 | 278 | 1,337 |
| Failed reads | 217 | 228 | 184 | 221 | 231 | 1,081 |
| Watches | 887 | 944 | 874 | 1,028 | 980 | 4,713 |
| Expired watches | 65 | 80 | 70 | 80 | 71 | 366 |
| Watch events | 138,227 | 132,172 | 64,746 | 173,316 | 182,226 | 690,687 |
| Progress responses | 72,667 | 85,670 | 40,810 | 87,278 | 89,513 | 375,938 |
| Compactions | 35 | 42 | 40 | 37 | 48 | 202 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |

For seeds 5 and 6, the fault "kill shard leaders" is six kills and counts once.

## The repeat after the last fixes

A second model, which wrote neither the product nor the check, ran the unchanged check on a clean clone of **270c608**,
with `KSHARD_PROMISE_DURATION=4m` on 8 CPUs, at a load average of about 20 to 37. Seeds 101 and 102 started together,
and 103 followed.

**Verdict: no violation in three checked histories, with 286 faults and 164,525 acknowledged writes: seeds 101 and 103 on
270c608, and seed 102 on 1e1151e, which has the same product code. The first run of seed 102 failed on a race in the
test, and its history was not checked.**

| Seed | 101 | 103 | Total |
|---|---|---|---|
| Seconds | 268 | 258 | 526 |
| Faults | 99 | 88 | 187 |
| Move and split commands | 606 | 689 | 1,295 |
| Acknowledged writes | 49,340 | 53,890 | 103,230 |
| Conflicts | 32,329 | 35,674 | 68,003 |
| Unknown writes | 322 | 299 | 621 |
| Unknown writes that applied | 87 | 86 | 173 |
| TTL expiries | 4,901 | 5,123 | 10,024 |
| Point reads | 82,007 | 88,262 | 170,269 |
| List pages | 22,013 | 20,884 | 42,897 |
| Range streams | 10,668 | 9,758 | 20,426 |
| Counts | 1,894 | 1,871 | 3,765 |
| Expired reads | 501 | 464 | 965 |
| Failed reads | 347 | 314 | 661 |
| Watches | 1,776 | 1,715 | 3,491 |
| Expired watches | 115 | 116 | 231 |
| Watch events | 215,243 | 205,969 | 421,212 |
| Progress responses | 134,930 | 124,713 | 259,643 |
| Compactions | 91 | 81 | 172 |
| Violations | 0 | 0 | 0 |

### Seed 102

On 270c608 its 30th fault, an old disk, failed after 81 s with `"0" is not greater than "0"` for the quarantines in the
log of node 8. The node did quarantine its store:

| Time | Log |
|---|---|
| 51.448 | Node 8 starts |
| 51.520 | `disk started at sequence 5170, but node 3 witnessed 5477` |
| 51.524 | `moved the store aside` |
| 51.581 | The controller replaces its replica |

`replaceDisk` read the log once, as soon as the status showed the node's new PID. The PID comes from the first heartbeat,
which `sendHeartbeats` sends without waiting for the disk check, so the read could precede the quarantine. No promise
orders the two: `startDisk` starts the Raft groups only after the check.

**Correction.** Since 1e1151e, `replaceDisk` polls the log until it has a new quarantine line, with the harness's timeout
of 2 minutes. The workload, the fault schedule and the checker are unchanged.

**Review by a model that did not write the correction: it is as strict about the promises.**

- The condition is the same. The log is append-only and the first count is taken while the node is down, so only the new
  process can raise it. An old store that is never quarantined still fails the test.
- The load continues during the wait, so the checker sees every answer given before the quarantine.
- Only the deadline is later, and no document promises one. Neither version directly asserts that the node does not vote
  before its quarantine; both detect that only through a wrong answer in the history.

**Result.** Seed 102 ran once on a clean clone of **1e1151e**, with `KSHARD_PROMISE_DURATION=4m` on 32 CPUs at a load
average of about 25 to 35, and **passed**. Nine faults were old disks, including the 30th. The seed does not fix the
timing, so the run does not show that the race recurred.

| Count | Seed 102 |
|---|---|
| Seconds | 273 |
| Faults | 99 |
| Move and split commands | 635 |
| Acknowledged writes | 61,295 |
| Conflicts | 40,513 |
| Unknown writes | 307 |
| Unknown writes that applied | 69 |
| TTL expiries | 5,314 |
| Point reads | 101,119 |
| List pages | 25,204 |
| Range streams | 12,001 |
| Counts | 2,193 |
| Expired reads | 488 |
| Failed reads | 376 |
| Watches | 1,753 |
| Expired watches | 102 |
| Watch events | 226,629 |
| Progress responses | 153,647 |
| Compactions | 83 |
| Violations | 0 |

### The check against the documents

P1 to P7 and the retry and TTL rules of `docs/architecture.md` match the first table, and each has an assertion that
does what the table says, with these limits:

- "All watches catch up at the end" is strict only for the watch of the change log. Another watcher can reach the final
  revision through a new list, so a stall of one of those watches is not detected.
- The errors of Compact calls are recorded but not checked.
- Expiry is accepted for any change at the compaction revision. `docs/lists-and-watches.md` allows that only for an
  update, in a watch that starts below it.
- The load does not reach a list of several 1 MiB segments, the pacing of a replay, or the gateway's queue beyond 1,024
  active operations of a shard. It uses no retention above 0, no watch filter and no `start_revision` 0.

## The repeat after confirmation by the sequencer

A third model, which wrote none of the product, checked the product code of **34e1359** with the check of **6f03aef**.
The promises of the first table are unchanged in the design and in `docs/`. **Verdict: no violation in five runs.**

### What was added

The checker, the 11 faults and the earlier clients remain. Those clients' range of all keys still holds the same keys.

| Product change | Addition |
|---|---|
| The sequencer confirms leadership | A TCP relay cuts a leader off from its followers only, with a rolling restart of the coordinators half of the time. The next leader is cut off too, with one gateway on its side, and is paused until its successor has committed writes. It resumes with queued reads after all coordinators have restarted. Another fault pauses a leader during a rolling restart of the coordinators. |
| Read-ahead of pages and segments | 720 more keys with about 5 MiB of incompressible values, 4 writers, and 2 listers that stay on one gateway, mostly with pages of 65 to 500 keys |
| Concurrent batches, feeds from leaders | 3 watchers that replay those keys |
| Pipelined moves | Moves of those keys. They take longer, so a run has fewer move commands than before. |
| Backlogs, newest first | 5,000 requests in 2.5 s to a shard whose replicas are all paused |

A default run (seed 3) on a binary with coverage counters executed `takeNextPage`, `consumeSegment`, `planReadAhead`,
`tryFinishHandover`, `requestContinuation`, `popNewest` and `ConfirmsLeadership`.

A bug was planted in a scratch copy: a leader trusts a restarted sequencer member. **The first version of the partition
missed it** (seed 2). That version had no gateway on the old leader's side and sent no reads of its own. With both, the same
seed reported 20 stale reads under P4.

### Results

`KSHARD_PROMISE_DURATION=4m`, two runs at a time on 14 shared CPUs, at load averages of up to 60. No run was repeated.
Before them, default runs of the first version passed with seeds 1 and 3. A default run with `-race` for the test passed
on 2 CPUs in 74 s.

| Seed | 201 | 202 | 203 | 204 | 205 | Total |
|---|---|---|---|---|---|---|
| Seconds | 265 | 251 | 278 | 267 | 251 | 1,312 |
| Faults | 70 | 70 | 84 | 84 | 70 | 378 |
| TTL expiries | 4,517 | 4,851 | 5,257 | 5,591 | 4,898 | 25,114 |
| Acknowledged writes | 81,524 | 87,905 | 100,031 | 96,533 | 109,644 | 475,637 |
| Compactions | 81 | 76 | 84 | 83 | 78 | 402 |
| Conflicts | 67,575 | 71,428 | 82,057 | 80,852 | 84,125 | 386,037 |
| Counts | 1,909 | 2,225 | 2,346 | 2,288 | 2,402 | 11,170 |
| Expired reads | 488 | 459 | 472 | 503 | 476 | 2,398 |
| Expired watches | 139 | 121 | 101 | 112 | 103 | 576 |
| Failed reads | 545 | 436 | 422 | 428 | 466 | 2,297 |
| Large pages | 2,113 | 2,211 | 2,355 | 2,585 | 2,415 | 11,679 |
| List pages | 25,812 | 25,779 | 29,336 | 29,449 | 32,668 | 143,044 |
| Move and split commands | 570 | 365 | 593 | 505 | 550 | 2,583 |
| Point reads | 115,950 | 125,620 | 143,206 | 139,329 | 153,608 | 677,713 |
| Progress responses | 152,687 | 153,515 | 164,033 | 162,664 | 166,603 | 799,502 |
| Range streams | 11,172 | 12,869 | 14,480 | 14,073 | 14,896 | 67,490 |
| Unknown writes | 395 | 589 | 312 | 319 | 342 | 1,957 |
| Unknown writes that applied | 117 | 136 | 89 | 66 | 109 | 517 |
| Watch events | 348,129 | 380,316 | 457,705 | 411,773 | 527,163 | 2,125,086 |
| Watches | 2,119 | 2,132 | 2,270 | 2,217 | 2,019 | 10,757 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |

Large pages have a limit above 64 and a following page. Still not covered: the sequencer's relays, which need about
64 shards, the reclaiming of list memory, and the limits under "The check against the documents" other than segments,
the replay pace and the gateway's queue.

### The balancer's test

af49500 runs `TestBalancerSpreadsZipfLoadAndStops` on 24 storage nodes instead of 3. **It is as strict for the behaviour
that is now documented, but does not test the same statement.**

- The load, the ratio of 1.5, the timeout, the 25 s without a move and the check of the operator's move are unchanged.
- The limit of 3 leaders per node, which 24 nodes would satisfy trivially, moved unchanged to a new test on 3 nodes.
  It is no longer checked after the balancer has moved keys.
- On 3 nodes the assertion is reversed: no key may move. That is a change of the product, stated in `docs/operations.md`.
  Neither test has partly shared nodes or a shard near its capacity.

Both tests passed once on 34e1359: ratios of 1.05 and 1.13, with the last move after 22 and 21 s.

### The documents

README's `dev`, `split`, `status`, `etcdctl`, kube-apiserver and `kubectl` commands worked on other ports, as did
`make build` and `make demo`. `make test` and `make tools` were not run. The live metric names equal those of
`monitoring.md`, except the one that needs TLS. c8f1407 corrects the numbers of hazards and of faults, the memory shares
of watches, the page size that read-ahead needs, the snapshot rate, the package table and a statement on `kshard dev`.

## Can the check fail?

`TestCheckerDetectsPlantedErrors` plants 22 errors in a valid history, and each is reported under its promise.
Two bugs were also planted in a scratch copy of the product:

| Bug | Result of the default run |
|---|---|
| A merged watch uses the highest closed revision of its shards, not the lowest | Thousands of violations of P1 to P4 |
| Apply skips the search for a retried request | **Missed at first**: one leader kill rarely falls between a write's replication and its reply. With six kills, one run found a refused write that had applied and a write that applied twice. Seeds 2 to 4 precede this change. |

## The documents, as a user

About 90 `etcdctl` and `kshard` commands covered the errors, refusals and request limits of `etcd-api.md`, the
commands and JSON fields of `operations.md`, the metric names, health checks, file modes, backup and restore.
A write to a dead shard returned `Unavailable` after 20.06 s, while Compact and the other shard worked.
Three statements were false or incomplete, and were corrected:

- `make test` did not run "every test that needs only Go": it omits several packages under `test/`.
- `split --parts` divides the alphabet for any type with fewer keys than parts, not only for an empty one.
- Compact is refused at or below an earlier call's revision, also before that compaction is in effect.

## Not covered

Clock skew, partitions other than those of a leader, power loss, corrupt or full disks, 5 replicas, the balancer, TLS, import, bookmarks, overload
limits, latency targets, and two independent faults at once. "Pause a gateway and the catalog leader" usually took
3 to 10 s and once 14.6 s. The test's own 3 s timeouts on the paused gateway may explain that; it was not verified.

## The repeat after the prefetch of large entries

A model that did not write **5e1abca** ran the unchanged check on a clean clone of that commit.
**Verdict: no violation in four runs, nor in two more on a build that logs prefetches.** No run was repeated after a failure, since none failed.

`KSHARD_PROMISE_DURATION=4m`, all four at once on 32 CPUs. The two other runs overlapped them, and the sampled load averages were 35 to 85.

| Seed | 301 | 302 | 303 | 304 | Total |
|---|---|---|---|---|---|
| Seconds | 290 | 261 | 274 | 275 | 1,100 |
| Faults | 84 | 70 | 70 | 70 | 294 |
| TTL expiries | 5,490 | 4,753 | 4,709 | 5,032 | 19,984 |
| Acknowledged writes | 113,002 | 94,054 | 93,110 | 97,307 | 397,473 |
| Compactions | 91 | 74 | 74 | 72 | 311 |
| Conflicts | 89,823 | 75,408 | 74,515 | 77,492 | 317,238 |
| Counts | 2,565 | 2,247 | 2,209 | 2,287 | 9,308 |
| Expired reads | 505 | 439 | 429 | 416 | 1,789 |
| Expired watches | 142 | 103 | 136 | 128 | 509 |
| Failed reads | 436 | 389 | 475 | 451 | 1,751 |
| Large pages | 2,339 | 2,312 | 2,075 | 2,138 | 8,864 |
| List pages | 32,732 | 28,888 | 27,161 | 29,588 | 118,369 |
| Move and split commands | 603 | 446 | 594 | 587 | 2,230 |
| Point reads | 159,220 | 134,030 | 132,452 | 139,039 | 564,741 |
| Progress responses | 176,253 | 159,153 | 169,119 | 163,496 | 668,021 |
| Range streams | 14,843 | 13,853 | 13,359 | 15,316 | 57,371 |
| Unknown writes | 346 | 344 | 379 | 393 | 1,462 |
| Unknown writes that applied | 72 | 99 | 95 | 138 | 404 |
| Watch events | 468,926 | 444,978 | 406,734 | 436,188 | 1,756,826 |
| Watches | 2,283 | 2,055 | 2,076 | 2,126 | 8,540 |
| Violations | 0 | 0 | 0 | 0 | 0 |

### Coverage of `Store.Prefetch`

A scratch build logged each call that starts goroutines. **The check reaches them, but rarely:** 12 calls over all
replicas, in a run of seed 301 with `KSHARD_PROMISE_DURATION=2m` and 42 faults, which passed. The four runs above were not instrumented.

The same build therefore also ran a checked load on a `kshard dev` cluster with 2 shards, 3 storage nodes and
`--min-retention 0s`, restarted after `kshard-bench load` for a cold cache:

```sh
kshard-bench run --objects 200000 --value-size 1000 --write-concurrency 1024 --read-rate 2000 \
  --watches 300 --duration 50s --compact-interval 15s --keys-only-snapshots
```

Meanwhile the pods moved to shard 2 and back. The source's leader was killed during the first copy, and restarted 4 s later.
The run made 1,952 parallel prefetches of 107,819 keys, 1,165,111 writes, 100,475 reads and 3 compactions, with no error and
**0 violations in 6,331,844 records**. It missed the latency targets (p99 of 105 ms for reads and 164 ms for writes), with
closed-loop writers on oversubscribed CPUs.

### Review of 5e1abca

The review found no way to cache a wrong version. `Prefetch` fills the cache through `Store.Get`, as client reads do. It runs
before the entry's first change and waits for its goroutines, so no commit of that store overlaps it.

| Case | Why the cache stays correct |
|---|---|
| A key that the shard does not own | The prefetch precedes the ownership check, so it can cache an absent key or a partly imported one. That is the store's latest version, and requests check ownership separately. |
| A move into the shard | Each imported version replaces or removes the key's entry at commit. |
| `Clear` | It voids the span's entries. If it finds no version, only absent keys and discarded tombstones can be cached there. |
| `Discard` | It deletes no latest live version. A discarded tombstone can stay cached, as before, and reads as absent. |
| Reads that skip the memtables | `Open`, `Import` and `Clear` disable the filter until a later append is flushed. |
| A reopened store | It has a new cache owner. |

One comment is false at 5e1abca: the package comment in `internal/mvcc/store.go` says that the package starts no goroutine.

## The repeat after the congestion fixes

A model that wrote none of the product checked **afd6046**, and then **2c76a19**, which also sheds old feeds
(built at 66bf437, with the same code). **Verdict: no violation in 11 runs.** No run failed on the product, and none was repeated.

### The promises

P1 to P7 and the first table are unchanged. Since e274338, `docs/` also states:

| Statement | Coverage |
|---|---|
| An overloaded gateway delays only its own clients | Asserted without a latency limit: the other gateway serves writes to every namespace meanwhile |
| It catches up when the overload ends | Asserted: each gateway serves writes, and its watch from before the fault reaches them or expires as the checker allows. That took at most 3.1 s. |
| It asks for no election if it uses leaders on three nodes | Not asserted. A build that logs takeover requests sent none in 21 slow periods of a gateway, on 9 shards (seed 450). |
| Backlogs, paced demands, history reads at a lagging shard, the bulk window, shedding of feeds | Their answers are checked under P3 and P4. Their sizes and times are not. |
| Replay pace, probe and redial rates, the 1,024 parts of a split | Not covered |

### What was added

The checker, the clients and the 14 faults remain. The 15th, `slow links`, restarts every node behind the TCP relay, since
either end may dial. It then slows five links in turn for 2 to 7 s: those of a shard leader, a follower, a coordinator and a gateway,
and the one between a gateway and a leader. Each gets a delay of 150 ms to 2.6 s or a rate of 32 KiB/s to 1 MiB/s, in one
direction or both. A third of the periods start by closing the node's connections, which causes simultaneous dials.

`KSHARD_PROMISE_SHARDS=64` runs 69 processes, which use sequencer relays. `KSHARD_PROMISE_FAULT` selects faults by name.

### Results

`KSHARD_PROMISE_DURATION=4m` on 20 CPUs, shared with the runs below, at sampled load averages of up to 87.

| Seed | Commit | Shards | Faults | Slow periods | Acknowledged writes | Unknown writes | Point reads | List pages | Watch events |
|---|---|---|---|---|---|---|---|---|---|
| 401 | afd6046 | 3 | 84 | 0 | 96,247 | 335 | 139,023 | 29,475 | 400,451 |
| 402 | afd6046 | 3 | 70 | 0 | 88,675 | 295 | 127,228 | 27,336 | 377,524 |
| 404 | afd6046 | 64 | 30 | 8 | 63,779 | 208 | 86,210 | 18,551 | 303,454 |
| 405 | afd6046 | 3 | 45 | 12 | 64,585 | 333 | 94,611 | 23,200 | 319,397 |
| 406 | afd6046 | 3 | 7 | 28 | 75,236 | 310 | 104,927 | 25,045 | 421,372 |
| 407 | afd6046 | 64 | 30 | 8 | 60,259 | 234 | 82,628 | 18,515 | 301,985 |
| 408 | afd6046 | 3 | 60 | 16 | 93,584 | 421 | 135,904 | 32,465 | 449,453 |
| 409 | 2c76a19 | 3 | 45 | 12 | 83,476 | 322 | 116,981 | 27,181 | 395,735 |
| 410 | 2c76a19 | 3 | 45 | 12 | 87,832 | 358 | 123,970 | 29,361 | 418,187 |
| 411 | 2c76a19 | 3 | 45 | 15 | 66,308 | 319 | 95,728 | 23,939 | 336,963 |
| 412 | 2c76a19 | 3 | 6 | 30 | 74,813 | 293 | 105,034 | 28,535 | 439,542 |
| Total | | | 467 | 141 | 854,794 | 3,428 | 1,212,244 | 283,603 | 4,164,063 |

Seeds 401 and 402 ran the unchanged check, and 406 and 412 only `slow links`. Only 411 and 412 have the fifth link.
Before it was added, one round of `slow links` passed (seed 403), as did a default run with `-race` for the test, on 2 CPUs in 135 s (seed 454).

### Does the check reach the changes?

Scratch builds logged the first execution of each changed branch in a process. All four runs passed.
The table counts processes, and a restart makes a new one.

| Branch | Seed 452: slow links, `--memory-limit 256MiB` | 453: all faults, low feed limits | 455: slow links, 64 shards | 456: slow links |
|---|---|---|---|---|
| Takeover requested | 0 | 0 | 0 | 3 |
| Takeover suppressed | 1 | 0 | 0 | 0 |
| Silent connection closed | 21 | 38 | 0 | 11 |
| Connection selected after simultaneous dials | 60 | 89 | 90 | 47 |
| Bulk window shrinks | 16 | 17 | 10 | 18 |
| Relay timeout above 40 ms | 0 | 0 | 97 | 0 |
| Relay bypassed | 0 | 0 | 229 | 0 |
| Demands paced | 0 | 0 | 10 | 0 |
| History read with a lowered `Closed` | 24 | 23 | 9 | 15 |
| Backlog of unmerged events | 6 | 0 | 0 | 0 |
| Backlog for a blocked watcher | 0 | 1 | 0 | 0 |
| Old feed shed | | 71 | | |

**The first version of the fault caused no takeover request** in seeds 452 and 453, so the fifth link was added for 455 and 456.
Backlogs and suppressed takeovers are reached rarely. No client of the check stops reading.

The workload is far below the 48 MiB/s at which a leader sheds feeds, so seeds 409 to 412 do not test that branch. Seed 453 lowered
the limits to 32 and 48 KiB/s and `minShedAge` to 300 ms. A review of 2c76a19 found no risk to P3: it only selects another feed for
`endFeeds`, which first sends the events through the closed revision. The gateway reads any gap before its next subscription from history.

A bug was planted in a scratch copy: a relay answers a read with its previous allocation. With 64 shards, a run of 10 s
reported 186 violations of P6 (seed 451).

### The simulation's near-full disks

afd6046 makes `injectNearFullDisks` wait `MaxDelay` after the leaders accept growth, and then check that again.
**The old test was wrong, the new one is as strict, and the product needs no fix.**

In seed 7846 on b2fce71, the simulation declared all faults ended at 8.14 s, while messages that it had delayed were still in flight.
A trace of the flag shows two of them, one from each follower, that reached the leader of shard 1 at 8.402 and 8.441 s. They had
commit indexes 319 and 320, and followed newer ones with 328. They reported near-full disks, so the put that failed at 8.444 s was refused.
Such a refusal changes nothing, and the next heartbeat response, within 100 ms, corrects the flag. The documents promise
only that writes resume by themselves.

- Every assertion, timeout and fault remains, and the final put must still succeed. Neither version bounds the time until writes
  resume, other than by the timeout of 1 minute, which now applies to each of two waits.
- With only this change applied to b2fce71, seed 7846 injects the same four faults at the same times and passes.
- With a planted flag that never clears, the old test failed 5 of 40 seeds and the new one 4, three of them the same. The schedules
  differ after the first such fault. Why both miss it in most seeds was not examined.
- Without it, both passed 500 seeds of `--fault "near-full disks"`.
- The next fault of the same injector starts up to 1 s later. A second injector is not delayed.
- **The wait is not an upper bound.** A duplicate can take twice `MaxDelay`, and the delay rules of other faults add seconds.
  A rare seed can therefore still fail in this way. That follows from the code and was not observed.

## The check of validated reads, disk accidents and partial faults

A model that had written none of the product extended the check. **It found two violations, and fixed both itself.**
The 18 runs after the fixes passed, with 338 faults, 387,022 acknowledged writes, 917,490 point reads and 1,770,204 watch events.

### The promises

P1 to P7 and the first table still apply to every history.

| Source | Statement | How it is checked | Verdict |
|---|---|---|---|
| P4, P6 | A point read from any replica is current | Reads during and directly after a write through another gateway; followers that lag or are cut off, while coordinators restart and spans move | Held |
| P1, `disks.md` | An empty or old disk loses nothing | Wipes during a repair; one copy restored twice; a lost log, lost databases or the stale original beside a lagging replica, with the only current node last | Held |
| Invariants | A foreign or swapped disk is not acted on | The store, the log or one database of a peer or of another cluster; databases rotated within a node; disks rotated among all nodes | **Violated** |
| `damage.md` | Damage reaches no client, and repair is automatic | One flipped bit in 10%, 30% or all of a node's files | Held |
| P8, `partitions.md` | Service resumes under the fault within 10 s, plus 20 round trips of a slow link in use | Cut, one-way and delayed links of a minority; a process that runs for 30 ms at a time | Held |
| P8 | A cut-off gateway is unready, and ready again afterwards | `/readyz`, without the limit of 5 s | Held |
| Invariants, `placement.md` | A status without problems means that any node may stop | A further node is killed or wiped at the first such status | **Violated** |

Not covered: P9, upgrades and clock skew in P7, zones, restores, five replicas, the latency targets, and the rollbacks that `disks.md`
lists as undetectable. No run of this section used sequencer relays.

`TestPromisesHoldUnderAccidents` has the 13 new faults, and keeps all nodes behind relays. Its default layout is three nodes with all
roles. It runs beside the first test: 108 s for both on 4 CPUs, where the first alone took 107 s. Both tests now ignore advisory
problems when they wait for a healthy cluster, as `--wait-until-safe` does, so the next fault starts no later than before. Neither
checks that the verdict "slow" ends.

### Findings

1. **An intact database in another replica's directory was served** (seed 502). A peer's database of shard 2 replaced a node's
   database of shard 1. Its applied index lay within the log, so it opened, and the status had no problem. After the stop of another
   node, the history had 10 violations of P1, 2 of P2, 12 of P3 and 700 of P4. The comparison of replicas came too late and found no
   majority. Each database directory now has an empty file that names its disk and replica, and a mismatch causes a rebuild.
   - A record in the database would have changed snapshots and checksums, and v0.2.0 would copy it to other replicas.
   - A check of the stored members cannot tell clusters apart, because they number their replicas alike.
   - A directory from v0.2.0 is trusted at its first start. Single tables that are exchanged between databases were not tried.
2. **The status had no problem while two followers were cut off from each other** (seed 503). The leaderships had moved to the third node,
   whose stop then stalled all requests. A unit test showed the same status for a coordinator that no storage node or gateway reaches.
   Each node now pings its Raft peers and the coordinators once a second, and reports the silent ones. Pings on demand would cost nothing
   in between, but would make each status wait for their timeout. Links between gateways and followers are still not checked.

### Runs

Other jobs kept the load average at 50 to 170 on 32 cores. Seeds 521 to 528, except 526, asserted the documented stall limit.

| Seed | Product | Layout | `KSHARD_PROMISE_FAULT` | Faults | Acknowledged writes | Point reads | Watch events | Longest stall | Result |
|---|---|---|---|---|---|---|---|---|---|
| 501 | 3f62858 | first test, unchanged | all | 15 | 21,195 | 34,132 | 110,711 |  | Passed |
| 502 | before the fixes | combined | disk | 7 | 26,036 | 52,997 | 159,990 | 2.4 s | **Failed** |
| 503 | before the fixes | combined | third | 3 | | | | Over 20 s | **Failed** |
| 504 | before the fixes | combined | links of | 14 | 17,398 | 43,833 | 71,094 | 3.5 s | Passed |
| 505 | with the fixes | combined | disk | 28 | 26,826 | 60,650 | 119,341 | 0.2 s | Passed |
| 506 | with the fixes | production | all | 24 | 22,952 | 54,297 | 115,220 | 2.8 s | Passed |
| 507 | with the fixes | separate | all | 24 | 40,430 | 85,012 | 190,711 | 2.9 s | Passed |
| 508 | with the fixes | combined-5 | all | 24 | 38,620 | 97,318 | 169,393 | 3.0 s | Passed |
| 509 | 9c6fff6 | separate | minority | 15 | 24,781 | 68,303 | 108,503 | 17.6 s | Passed |
| 510 | 9c6fff6 | combined | beside | 11 | 16,578 | 37,750 | 67,367 | 3.0 s | Passed |
| 511 | 9c6fff6 | production | minority | 16 | 13,755 | 36,591 | 71,162 | 7.0 s | Passed |
| 512 | 9c6fff6 | combined | minority | 13 | 24,611 | 57,771 | 112,330 | 4.0 s | Passed |
| 513 | 9c6fff6 | production | beside | 6 | 4,956 | 12,874 | 18,780 | 4.2 s | Passed |
| 1 | 7918443 | both tests, 4 CPUs | all | 28 | 28,679 | 56,692 | 149,433 | 3.5 s | Passed |
| 521 | 7918443 | combined | all | 26 | 17,080 | 44,096 | 82,530 | 3.2 s | Passed |
| 522 | 7918443 | separate | all | 26 | 27,989 | 59,353 | 126,116 | 2.7 s | Passed |
| 523 | 7918443 | production | all | 26 | 22,063 | 51,934 | 108,500 | 3.7 s | Passed |
| 524 | 7918443 | combined-5 | all | 13 | 15,703 | 45,834 | 66,073 | 16.0 s | Passed |
| 525 | 189ff7f | combined | disk | 24 | 22,650 | 52,514 | 89,295 | 3.6 s | Passed |
| 526 | 189ff7f | combined, test with `-race` | all | 13 | 9,361 | 22,323 | 37,054 | 3.6 s | Passed |
| 527 | 189ff7f | production | links | 12 | 17,001 | 39,814 | 73,371 | 3.7 s | Passed |
| 528 | 189ff7f | combined | links | 9 | 12,987 | 34,364 | 65,025 | 22.2 s | Passed |

The stalls of 16.0 to 22.2 s had only delayed links, with round trips of 0.2 to 2 s. They are within the documented limit, but
**slow links can cost more than cut ones**. In seed 509, node 5 led for 17 s with round trips of 0.6 and 1.2 s to two coordinators.
It was not found slow, because the measure is its nearest peer, and one was near. In seed 528 a watch lagged by 22 s behind
links of 1.2 s while spans moved; whether that lag would keep growing was not examined. The first version of the check had no allowance for
slow links. It was added from the documents after seed 513, and no run had failed for lack of it.

### Planted faults

| Change in a scratch build | Result |
|---|---|
| A copy that is closed at the bound is accepted | 145 violations in a run of one fault, the first before that fault (seed 552) |
| A restarted coordinator has empty bounds | **Missed at first** (seed 551, production layout), probably because gateways had stopped asking the lagging follower. With the other replicas cut off from the gateways, 1,149 violations (seed 553, separate layout). |

That cut is impossible where the replicas are coordinators too, so a long run should cover all layouts:

```sh
go build -o bin/kshard ./cmd/kshard && go -C test test -c -o ../bin/promises.test ./promises
export KSHARD_TEST_BINARY=$PWD/bin/kshard KSHARD_PROMISE_DURATION=5m KSHARD_PROMISE_MAX_STALL=10s KSHARD_PROMISE_SEED=601
bin/promises.test -test.v -test.run UnderFaults
for layout in combined combined-5 production separate; do
  KSHARD_PROMISE_LAYOUT=$layout bin/promises.test -test.v -test.run UnderAccidents -test.artifacts -test.outputdir bin
done
```

### The repeat after the last fixes

Seeds 600 to 605 passed at `1af5e38`, with 216 faults. They ran again for 4 minutes each with the
[forced takeover](liveness.md#takeovers-that-raft-abandoned) that followed it.

| Seed | Test | Faults | Acknowledged writes | Result |
|---|---|---|---|---|
| 600 | Accidents, combined | 52 | 145,261 | Passed |
| 601 | Accidents, combined-5 | 52 | 104,908 | Passed |
| 602 | Accidents, production | 52 | 126,397 | Passed at the second attempt |
| 603 | Accidents, separate | 52 | 134,900 | Passed |
| 604 | Faults | 45 | 120,423 | Passed |
| 605 | Faults, 64 shards | | | **No verdict** in two attempts |

In the first attempts of 602 and 605, a restarting node could not bind its port. Those machines have the ephemeral ports 16384 to 32767,
which overlap the harness's. The second attempts used a network namespace with the default range.

In the second attempt of 605, clientv3 3.7.4 panicked in `broadcastResponse` under slow links. That is
[etcd issue 21969](https://github.com/etcd-io/etcd/issues/21969): a progress notification follows the cancellation of a watch that the client
still holds. The probable trigger is a cancel request with the watch ID of an earlier connection, since each stream numbers its watches anew.
Each stream now starts its watch IDs at a random number, which removes that trigger. The panic later recurred, so the guess was wrong or incomplete; see below.

## The check of the tick, the resident cache, feed gaps and relays

A model that had written none of the product extended the check for the changes since v0.3.0. **No checked history had a lost write, a wrong
read or a wrong event.** It found one wrong error code, and one claim of the manual that was too strong. The promises above still apply.

| Promise | Addition | Evidence from a scratch build |
|---|---|---|
| P1 to P6 with the tick on | `KSHARD_PROMISE_CLIENTS` | With 200 clients the tick was on in about half of the allocations. |
| P4 for a list without a round | Lists and counts before and after each write to a type that rarely changes | A bound that is one too low caused 150 violations (seed 754). |
| P6 for shared reads of a large value | Overlapping reads of 40 KiB during and after a write | Joining the earlier request caused only 1 violation (seed 752). |
| P3 with omitted previous values and gaps | A paused gateway while 9 MiB of updates replace its cached values | Seed 706 had about 900 gaps and 13,000 omissions, but one suspension. |
| P1, P2 and P4 with a loading or full cache | `KSHARD_PROMISE_KEYS`, `--cache-size`, restarts in turn and of all nodes | In seed 752 the load met about 2,000 keys that were already cached. Forgetting evicted keys failed the run on the status, before the checker ran (seed 755). |
| P8 and at most once through relays | The kill of the relay between a gateway and a leader | Seed 706 had thousands of relayed messages. |
| P1 on suspect disks | An old copy or a damaged log tail beside a lagging replica; all nodes on copies | The nodes logged the damaged tail. |

The fault beside a lagging replica cut only two links, around which entries can now be relayed. It now also cuts all links to that replica.
Not covered: P9, upgrades, clock skew, power loss, altered values, zones, and a client that stops reading.

### Findings

1. **A list failed with `Internal` when its gateway withdrew**, where `failures.md` promises `Unavailable`. clientv3 does not retry that.
   The response was being sent in parts, and only the list's own failures completed the message with padding. The stream now does so for any
   failure but an abort. A unit test reproduced the error first.
2. **A watch on several types expired without a change in its range.** Shards track discarded changes per type and namespace, and compare a
   wider watch with their highest one. `etcdctl` reproduces it on v0.3.0 too. The design allows a needless expiry and API servers open no such watch.
   An exact answer needs a stored mark for keys without a type, so the manual was corrected instead. The checker is looser for those ranges only.
3. The first version of the paused gateway required service for the client of all gateways. That client has no keepalive, so it keeps
   sending to a stopped process. The probes now use another gateway, with the same stall limit.
4. The checker does not know the refusals of [flow control](../docs/etcd-api.md#limits). The backlog of 5,000 requests exceeds what a gateway
   with 256 MiB admits. The run printed three of its 2,842 unexpected errors, all `too many requests`, and had no violation of another kind. The checker is unchanged.
5. **clientv3 3.7.4 panicked in `broadcastResponse` again, so random watch IDs did not remove the panic.** It needs the confirmation of a cancel for a
   watch that the client still holds, and then progress for the whole stream. By its source, the client also cancels a watch whose goroutine has ended
   but has not yet reported so, and an overloaded machine can delay that report for a round trip. This explanation was not reproduced.
   A stream that has confirmed a cancel now sends progress for each watch, so the client never reaches that code with a closed watch. Watch IDs
   start at zero again, as etcd's do. Always sending progress for each watch would be simpler, but would differ from etcd on every stream.

### Runs

"Faults" is `TestPromisesHoldUnderFaults`, and a layout names the other test. Sizes are `--memory-limit` and `--cache-size`. The load average was 200 to 730
on 32 cores through seed 705, and then 30 to 95. Seeds 710, 711 and 713 to 716 asserted the stall limit of 10 s, as did 802 and 803.
Seeds 801 to 803 are the repeat after the last fixes. They ran together for up to 290 s, at load averages of up to 160.
Two runs with planted faults had no verdict: 751 for finding 3, and 753 because its data was deleted by mistake.

| Seed | Product | Setup | Faults | Acknowledged writes | Point reads | Watch events | Result |
|---|---|---|---|---|---|---|---|
| 701 | 74582b6 | Faults, unchanged check | 15 | 13,880 | 34,809 | 70,887 | Passed |
| 702 | 74582b6 | combined, unchanged check | 13 | 9,871 | 25,468 | 46,239 | Passed |
| 703 | 74582b6 | separate, unchanged check | 13 | 12,075 | 29,356 | 50,491 | Passed |
| 1 | a62a614 | Faults | 15 | 16,997 | 34,584 | 77,009 | Passed |
| 1, 704, 705 | a62a614 | combined twice, separate |  |  |  |  | **No verdict**: finding 3 |
| 706 | a62a614 | combined, 16 clients, 50,000 keys, 256 MiB, cache 2 MiB | 19 | 77,097 | 80,798 | 147,730 | Passed |
| 1 | 299eea3 | combined | 19 | 21,052 | 45,802 | 92,883 | Passed |
| 707 | 299eea3 | separate, 200 clients, 100,000 keys | 19 | 254,622 | 745,813 | 358,447 | Passed |
| 708 | 9cf678d | production, 100 clients, 256 MiB | 19 | 56,000 | 267,373 | 136,982 | Passed |
| 709 | 9cf678d | Faults, 200 clients, 50,000 keys, cache 8 MiB | 15 | 227,025 | 899,786 | 447,227 | **Failed**: finding 2 |
| 710 | 9cf678d | combined-5 | 38 | 102,542 | 229,473 | 488,951 | Passed |
| 711 | 9cf678d | separate, only `link` | 16 | 52,969 | 121,190 | 235,367 | Passed |
| 712 | 9cf678d | Faults, 64 shards, 100 clients | 15 | 131,202 | 644,225 | 333,331 | Passed |
| 713 | 2cbfd09 | combined, only `restart`, 200 clients, 200,000 keys, cache 32 MiB | 36 | 352,020 | 706,341 | 462,177 | Passed |
| 714 | 7dfde3f | production, only `beside`, 50 clients | 18 | 34,881 | 141,764 | 95,312 | Passed |
| 715 | 7dfde3f | separate, only `gateway`, 200 clients, 256 MiB | 10 | 41,351 | 183,370 | 99,433 | **Failed**: finding 1 |
| 716 | With the fix | As 715 | 28 | 125,503 | 610,955 | 265,387 | Passed |
| 717 | 83cbbea | Faults, 100 clients, 50,000 keys, 256 MiB, cache 8 MiB | 15 | 151,329 | 438,746 | 302,159 | **Failed**: finding 4 |
| 801 | 1319e59 | Faults, 200 clients, 50,000 keys |  |  |  |  | **No verdict**: finding 5 |
| 802 | 1319e59 | combined, 16 clients, 50,000 keys, 256 MiB, cache 2 MiB | 38 | 108,202 | 174,573 | 247,952 | Passed |
| 803 | 1319e59 | separate, 100 clients, 100,000 keys | 38 | 310,861 | 929,954 | 509,293 | Passed |

### The watch tests that 5a351f4 changed

| Test | Review |
|---|---|
| Two tests of the replay pace | Twice the write rate is now documented, and both bound it from both sides. One left its first 1.5 s unchecked and one had 0.2 s more to finish. Both are restored. |
| Backlog | As strict: 32 MiB now bounds the sum of two buffers instead of each. |
| Slow client | As strict: its bound shrank with its buffer. |
| Mean write rate | The larger buffer avoided a real change. With the old one a suspended topic replays 2,244 events instead of 1,500, as documented. Both sizes are now tested. |
| Dead shard | The bound rose from 128 to 640 KiB and came from the code under test. It is now 448 KiB; the peak is 428. |
| Uneven history | The bound rose from 8 to 16 MiB. It is now the design's 10 MiB; the peak is 9.99. |

The two old memory bounds cannot return, because a topic now takes its share of one common limit.

## The check of the read window, recycled events and quorum latencies

A model that had written none of the product extended the check for the changes from d93f4f5 to **2ab5790**. The six runs on that commit had 137 faults and
674,892 acknowledged writes. **No history had a lost write, a wrong read or a wrong event, and clientv3 did not panic. A watch on a throttled gateway
exceeded the documented stall of 10 s.**

| Change or promise | Addition | Evidence, mostly from builds with counters |
|---|---|---|
| P9 and P2: `too many requests` | It is allowed only during a flood and for its namespace. A refused write must never apply. | 2,639 refusals in seed 904, and 38,112 in 910 |
| P6 in the window of point reads | Bursts of 1,500 reads after a write, over delayed links. The earlier faults never filled the window (seeds 904 and 907). | 45,663 reads waited (909) |
| At most once with late replies | None | About 200 were accepted, 18 of them for writes (907) |
| P4 with eight prefetched pages | Lists of up to 41 pages, from one gateway or each in turn, some abandoned | Reached 319 times (907) |
| P3 with recycled encodings | 2 to 24 watches of one range, with and without `prev_kv` | 1,331 recycled and 644 retained (904) |
| P3 with progress after a cancel | Those watches have a new stream. The other streams cancel a watch early, and then never get progress for the whole stream. | Both forms were sent (904) |
| P1 and P8 in an interrupted membership change | Repeated kills during the repair of a wiped node | The timing is random; the interrupted step was not recorded |
| P8 by quorum latency | Delays from a leader to its followers, which must change the leader | 8 transfers by that rule (905) |
| P8 with a paced catch-up | The kill of the leader while a follower catches up | The limit applied 5,706 times (911) |

The four new faults run only in long runs or by name. The checker's test has four more planted errors; none was planted in the product this time.
Not covered: the rest of P9, which `isolation` tests, the suspension of transfers near the memory limit, which no run with counters reached, upgrades,
clock skew, power loss, altered values and zones.

### Findings

1. **A watch on a gateway that runs for 30 of every 630 ms can lag far beyond 10 s.** In seed 922 it lagged by 13.4 s and then by 40.1 s, while requests took 2 s.
   The default run lagged by 12.7 s once. Both passed, because their limit was the default of 45 s. The pause is below the 0.9 s at which a gateway withdraws,
   so it kept its clients, although the controller had marked the node as slow. Its peers also closed its bulk connections 12 times for missing acknowledgements (922).
   With a watch on each gateway, only that of the throttled one lagged: by 8 s, and by 10 s on d93f4f5 (931), so these changes did not cause it.
   At a lower load average, 27 throttles stalled it for at most 1.7 s (908). It is not fixed. A withdrawal while the node's CPU counts as slow was not tried.
2. **The penalty for a gateway's crash loop triples the default run of the accidents**, from 129 to 399 s. After many kills each start is withdrawn for 30 s, and the
   status allows no stop meanwhile. That is documented. `kshard cancel --node` between the faults gave 133 to 169 s, but the test was left unchanged,
   so it still covers accumulated penalties. The log called such a gateway cut off, which c1947b5 corrects.
3. In seed 909, 2,810 reads failed or reached their timeout of 3 s, during bursts over links with delays of 60 or 150 ms. A window of 256 reads in 150 ms would explain that.

### Runs

All passed, and none was repeated for its result. The load average was 35 to 200 on 32 cores. Seeds 902, 903, 905 to 907 and 909 to 911 asserted the stall limit of 10 s.
Seeds 921 to 926 are the repeat after the last fixes.

| Seed | Product | Setup | Seconds | Faults | Acknowledged writes | Point reads | Watch events | Longest stall |
|---|---|---|---|---|---|---|---|---|
| 901 | daa2fc0 | Faults, 200 clients, 50,000 keys; unchanged check | 130 | 15 | 144,596 | 455,127 | 260,982 |  |
| 902 | daa2fc0 | production, 50 clients, 256 MiB; unchanged check | 322 | 19 | 62,866 | 254,612 | 178,844 | 4.3 s |
| 903 | daa2fc0 | separate, only `replication` | 123 | 15 | 53,866 | 84,794 | 221,736 | 2.1 s |
| 904 | daa2fc0 | Faults, 100 clients, 50,000 keys, 256 MiB, cache 8 MiB; counters | 229 | 15 | 135,975 | 367,506 | 299,317 |  |
| 905 | daa2fc0 | combined, only `replication`; counters | 163 | 12 | 25,999 | 55,852 | 94,967 | 4.1 s |
| 1 | daa2fc0 | Faults, 4 CPUs | 135 | 15 | 22,575 | 42,103 | 102,721 |  |
| 1 | daa2fc0 | combined, the same 4 CPUs | 399 | 19 | 40,160 | 128,071 | 165,849 | **12.7 s** |
| 906 | daa2fc0 | combined-5, only `replication`, 20,000 keys | 83 | 9 | 45,709 | 50,434 | 124,982 | 2.0 s |
| 907 | daa2fc0 | separate, 50 clients, 256 MiB; counters | 131 | 22 | 76,700 | 302,186 | 251,141 | 5.2 s |
| 908 | daa2fc0 | combined, only `throttled` | 112 | 27 | 19,796 | 48,283 | 80,865 | 1.7 s |
| 908 | d93f4f5 | The same | 110 | 26 | 22,617 | 51,872 | 91,560 | 2.4 s |
| 909 | daa2fc0 | separate, only `bursts`; counters | 32 | 11 | 8,718 | 77,778 | 38,253 | 0.5 s |
| 910 | daa2fc0 | combined, only `bursts`, 256 MiB; counters | 34 | 9 | 6,190 | 26,038 | 21,638 | 1.1 s |
| 911 | daa2fc0 | separate, only `catch-up`; counters | 37 | 3 | 18,813 | 23,028 | 88,808 | 2.1 s |
| 1 | d93f4f5 | combined, 4 CPUs | 129 | 19 | 28,006 | 61,179 | 127,357 | 3.5 s |
| 1 | d3caad1 | combined, 4 CPUs, penalties canceled | 133 | 19 | 27,655 | 61,469 | 132,939 | 3.6 s |
| 1 | d3caad1 | The same | 159 | 19 | 17,449 | 39,413 | 78,171 | 3.6 s |
| 1 | d3caad1 | The same | 169 | 19 | 16,484 | 37,404 | 74,572 | 3.8 s |
| 1 | d3caad1 | Faults, 2 CPUs, test with `-race` | 204 | 15 | 9,570 | 16,065 | 40,833 |  |
| 931 | d93f4f5 | combined, one throttle with a watch per gateway | 40 | 1 | 4,579 | 8,925 | 13,239 |  |
| 931 | 2ab5790 | The same | 39 | 1 | 4,772 | 9,643 | 14,229 |  |
| 921 | 2ab5790 | Faults, 200 clients, 50,000 keys | 352 | 30 | 215,448 | 839,272 | 403,392 |  |
| 922 | 2ab5790 | combined, 16 clients, 50,000 keys, 256 MiB, cache 2 MiB | 466 | 23 | 85,651 | 121,372 | 206,982 | **40.1 s** |
| 923 | 2ab5790 | separate, 100 clients, 100,000 keys | 261 | 23 | 201,100 | 429,877 | 327,704 | 4.5 s |
| 924 | 2ab5790 | combined-5 | 439 | 23 | 63,756 | 180,063 | 262,648 | 3.6 s |
| 925 | 2ab5790 | Faults, 64 shards, 50 clients | 277 | 15 | 54,403 | 221,259 | 180,085 |  |
| 926 | 2ab5790 | production, 50 clients | 364 | 23 | 54,534 | 223,099 | 168,366 | 3.6 s |
