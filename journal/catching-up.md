# Catching up: one pass for each span, and long replays in turn

## Problem

1,000 hinted watches that resumed from revisions up to 45 s old never caught up ([E31](bugs/E31-resumed-watches-fall-behind.md)).
Most start revisions got a replay of their own, and the replays took equal turns. With a read capacity C and a write rate W, N replays
each advance at C/N. Once that is below W, none ends and no two meet.

One pass from a lag L ends after L × W / (C − W), and reads each event once. That is the limit. For 45 s at 7,500 writes/s, it is 340,000
events and those that are written meanwhile. At about 10 µs each on the gateway's loop, which parses two versions for the hints, that is 4 s.

## Decision

**The watchers of a span share a pass** (`shared_replay.go`). A watcher ahead of a pass waits in its topic. A watcher behind all
passes starts one, and the others move to it within milliseconds. Four rules keep one watch from delaying another:

| Case | Rule |
|---|---|
| The clients or the pace limit the pass | After 250 ms without a live watcher, those that wait continue by themselves. |
| A recent watch beside a very old one | It waits only for a pass of less than eight times its own lag. |
| Old watches keep arriving | The first replay of a span gives way for 15 s, and then runs to its end. |
| A watch without a hint, of a span that is written faster than the minimum pace | It leaves its own replay only if reads compete, because the pace lets it make up no delay. |

**Long replays of a shard run in the order of their arrival** (`replay_order.go`), once their reads are slow or fill the scheduler.
The first 2 MiB of a replay never wait, and [none waits](bugs/N760-recent-watch-waits-for-old-replay.md) for one with eight times its lag. A replay that has not reduced its lag in 10 s moves to the end of the queue.

A replay now gives up its feeds once their events take half as much memory as remains free, instead of as much. Their events left no room for its log, so each
watcher that was blocked for a millisecond fell below it and started another pass.

## Results

The model tests in `resume_storm_test.go`, with each mechanism disabled in turn:

| Capacity | Both | Without shared passes | Without the order |
|---|---|---|---|
| 1.25 times the writes of one span; three orders of arrival, with and without hints | All current | 6 of 6 cases fail | All current |
| 1.05 and 0.75 times the writes of four spans, with and without hints | All current | 4 of 4 fail | 4 of 4 fail |

The script of E31 has 7,500 writes/s and 12,000 reads/s on five server cores. Its watches arrive in random order during 10 s.
The host was heavily loaded, and the builds differ in other commits too. The first row is the tester's run.

| Build | All 1,000 are current after, s | Stored events read |
|---|---|---|
| 495467d5, label hints | Never: 202 after 120 s | |
| Restarts for 5 s, label hints | 43 | 1,408,000 |
| Restarts for 15 s (kept), label hints; two runs | 36, 53 | 913,000, 929,000 |
| The same, 1,000 namespaces without hints | 10, as the last arrives | 207,000 |

The hinted case misses the target of 15 s. The pass restarts until the last watch has arrived, and then reads 15,000 to 30,000 events/s.
A further run showed why: the replicas took 95 µs of wall time for an event, and the bulk window stayed at 1 to 2 MB.

## Tried and rejected

- *A pass reads for its most advanced watcher, so that no slow client can stop it.* It outran the paced watchers, which fell below
  the log and read their events again. `TestReplayTakesNoLongerThanItsLag` failed.
- *Combine passes only in the maintenance run.* Forty replays requested several seconds of the shards' capacity in those 250 ms.
- *Urgent replays precede all others.* One that could not catch up became urgent and starved the rest.
- *Exempt distant shards from the order.* Two replays at a round trip of 1.2 s ended no sooner: 21.4 s against 19.4 s.
- *Serve namespace watches from the pass of their type.* Not built. A namespace has its own change log, so both together read an event twice at most.

## Wrong guesses about the relist storm

- *The pace limits a type's replay, because the gateway does not know the list's rate.* Each gateway that served some pages estimates it.
  In a traced storm of 500,000 objects, the replays had all their reads open in nearly every sample, and none waited for the pace. At full size the pace does
  delay watches after a slow list. By calculation, that delay grows with the square of the list's duration: 20 s after 100 s, and 1.5 s after 25 s. It is unchanged.
- *Replayed events are decompressed twice.* `prepareEncoding` serves the events that have several watchers or cross a frame, and `encodeBody` the others.
- *The demands of progress requests are expensive.* 21,000 a second took at most 0.15 of 14 cores in the profile, and the shards ran no more rounds. They come from watches that
  are current, on streams whose other watches still list.
- *1.5 GB of buffered events are waste.* That metric counts decoded sizes with previous values, and is 0.86 GB under the steady load.
