# Background work on small, saturated nodes

**Problem.** Testers of v0.6.0 left leads without reproductions: the balancer's moves cut throughput to a third, an index build and an erasure did not end, and a backup's base was followed by a watch lag of 73 s.

**Method.** Real processes shared two CPUs of a busy host, and `kshard-bench run` had a third, with 400 to 1,100 closed-loop clients. Nodes had 256 or 512 MiB. Some runs limited each of six storage nodes to 0.2 cores.
Each figure is one run, and no run had a violation. The data had at most 200,000 objects, so larger copies are unmeasured.

| Lead | Result |
|---|---|
| Moves cut throughput to a third | **Not reproduced.** With all nodes saturated, the balancer moved nothing. With three saturated and three idle nodes, it made one move of 12 s in each of three runs. Writes fell by 25 to 40% in the worst 5 s, and afterward were equal or up to twice as high. That needed [N821](bugs/N821-cpu-quota-of-cgroup-v1-ignored.md). |
| An index build does not end | **Not reproduced.** 50,000 pods took 27 s, and 13,000 took 5 to 7 s during a move. |
| An erasure does not end | It advanced, but slowly: [N822](bugs/N822-erasure-waits-on-saturated-nodes.md). It still waits for all moves. |
| A watch lag follows a base | **The backup was not the cause.** With 300 watches, the lag reached 8 s within a minute with a continuous backup, and 7 s without. See below. |
| A refused read-ahead is queued again | Already fixed by 932b5ef0. |
| Replays measure their distance in revisions | Not run. By reading `isWithinLagRatio`, after a restart of a coordinator all positions from before it look equally old, so a recent watch can wait for an old pass. That is [N763](bugs/N763-recent-watch-waits-for-an-old-pass.md), whose probes measure bytes. |

**Open, and not traced.** Without any background work, closed-loop writers at saturation made watches lag from second 16 on. The lag grew to 7 s, while the writes fell from 7,300 to 5,200 a second.
Two like runs with 100 watches had no such lag. The load was `--objects 100000 --read-concurrency 200 --write-concurrency 400 --watches 300`, on three storage nodes and one gateway of 512 MiB each.

One further run with a backup fell to a fifth of its writes. The host's load average was 320 then, and the repetition fell by about a tenth, as the run without a backup did by a quarter.
