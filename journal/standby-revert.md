# A standby between two complete states

## Problem

A segment reaches the shards in many calls. If the follower and the location were lost between two of them, the standby had no consistent state that it could open (E9).
The load of a base after a gap had the same weakness for its whole duration (N672), and so had a recovery of the catalog (N642).

## Options

Only the last one was built. The others were rejected by reading code.

| Option | Verdict |
|---|---|
| Open the partial state | It may have a write without an earlier one, or half of a range delete. |
| Stage each segment in the standby first | It doubles the writes, does not help a standby that v0.6.0 left stuck, and a paused follower could leave staged keys in the open cluster. |
| Dump the last complete state, and restore it | It keeps all revisions and needs no new format. But for minutes the only copy is a temporary file. |
| Delete the newer versions in each shard | It keeps all revisions. The store has no such operation, and its counts, change logs, deadlines and indexes would each need one. |
| Write the former content as new versions, fenced by a discard of history | It needs no new format. But the discard destroys the former content of a key that a paused follower changes just before it. |
| **The same, with a fence of its own** | One field in each shard, and one in the catalog, which decides between completing and reverting. Objects that change back get new resourceVersions. |

The fence makes both states final. So every command computes the same versions, and a revert may be repeated or run twice at once.
A new resourceVersion is harmless to Kubernetes, because a promotion expires every watch anyway.

## Gaps and recoveries

With a revert, a later base is one more batch: its differences to the stored state. No state inside that batch is complete, so the catalog refuses every other change meanwhile.
Any command may finish it, with the same target. One that fails at that, for example because the target is pruned, replaces it with a skip to the end of the log.

A skip that replaces an unfinished batch cannot know which of its versions the shards have, or will get from a paused command. The catalog therefore records the former limit.
The command stores the target's versions up to that revision, fences it, and compares the target with the state at that revision, which is then final.
A difference that has no later revision of its own gets one from the hash of its key, so all commands store the same versions.

A recovered catalog gets such a batch with a limit that no command can reach.

## The random test

`TestInterruptedCommandsLoseNoWrite` ends or pauses the commands at their calls to the gateway, through a proxy, so it reaches states that last only milliseconds.

| Program | Seeds | Failed |
|---|---|---|
| With the fixes through N643 and N672 | 1 to 200 | 0 |
| With those of N711 to N715 | 201 to 400 | 0 |
| With those of N716 and N717 | 1 to 30 | 0 |
| Without the fix of E1 | 1 to 18 | 4: seeds 6, 7, 12 and 18 |
| Without that of E3 | 1 to 18 | 2: seeds 4 and 16 |
| Without that of E9 | 1 to 18 | 4: seeds 2, 5, 11 and 14 |

Its first run found E2, whose fix had not landed. An earlier run of 100 seeds failed twice, because the test missed the exit of a follower.
It has no rollback of the source and no reused standby, so a model tester found N711 to N713 instead.
