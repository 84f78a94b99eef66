# Only the coordinators are witnesses

This replaces [storage witnesses](storage-witnesses.md), and with them the open bugs of their lists and overrides.

**Problem.** A rolled-back coordinator confirmed a rolled-back replica (`TestRollbackOfAHolderAndItsWitnessLosesNoWrite`). The lists of storage nodes were a second consensus protocol.

| Option | Result |
|---|---|
| An unverified witness only merges the others' marks | Loses a write: an attester still holds its earlier acknowledgement. `TestRollbacksInTurnLoseNoAttestedLSN` finds that. |
| Merge, and incarnation numbers in each acknowledgement | Chosen. No loss in that model of three witnesses and three rollbacks, with atomic merges and a fixed list. |
| One epoch for all witnesses | Rejected by reasoning: a partly stored epoch can make a stale acknowledgement current again. |
| Incarnations in a new field | Rejected, since format 5 would stay unsafe. They are stored and sent as marks of reserved disk IDs. |
| Several new witnesses at once | Rejected by reasoning: from three to six with one down, no new one could be verified. |

**By reasoning,** and since checked by [a model](witness-list-model.md). A start asks twice, which makes it atomic. A removal from an odd number leaves a mark one holder short, so the removed witness counts as absent until the others have merged.

**No fix.** The original of an accepted clone matches the boot record of its first machine, like any restarted process. The operator must destroy it.

**Not measured:** the cost of the larger sequencer quorum, and the gain of storing only changed marks.
