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
Any command may finish it, with the same target. One that fails at that, for example because the target is pruned, loads everything instead.

A recovered catalog gets such a batch with a limit that no command can reach.
