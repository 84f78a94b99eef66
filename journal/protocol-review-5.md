# Fifth protocol review: values, disputes, recovery and undo

A model that had not written the code read the changes since v0.3.0 to [value checksums](value-checksums.md),
[recovery](recovery-preconditions.md), [the undo](garbage-collector.md), [penalties](node-penalty.md) and [proxies](proxies.md).
Each finding had a failing test before its fix.

| Finding | Evidence | Fix |
|---|---|---|
| In format version 3, a late write of a fill replaced a client's acknowledged value. Fills had become unconditional, and only version 4 has the seal. In v0.3.0 they only created keys. | 24 of 24 seeds. The tests of a lost majority used only seeds of version 4. | Each write compares the key's mod revision with a revision from before the call's check of the catalog. |
| A write that was altered in the leader's entry was acknowledged, and lost on all replicas. | `TestWriteThatIsAlteredInTheLeadersEntryIsRepairedByItsRetry` | The leader verifies at apply and withholds the reply. The gateway's retry finds the altered version by its request ID, and each replica takes the value from the retry. |
| The same in a move's chunk: the destination confirmed, so the source would delete the only intact copy. | `TestDestinationConfirmsNoCopyWithAnAlteredValue` | Replicas verify a chunk at apply. A leader with an unfinished repair confirms no move and no batch of a restore or an import. |
| A restart ended a dispute, and with it the block of exports and replacements, until the next comparison had finished. | `TestDisputeLastsAcrossRestartsUntilAComparisonEndsIt` | An empty file in the database's directory. |
| After `kubectl delete --cascade=foreground`, an undo kept the terminating owner, restored its dependents and exited with status 0. The garbage collector would delete them again. | `TestUndoFailsWhileADeletionIsUnfinished` | A terminating object is no owner, and keeping one fails the command. |
| A value that was altered between a replica and a gateway failed the call with `Internal`, or expired a watch. | 10 of 12 seeds, once the simulation altered replies | The gateway verifies on receipt, and reads again. |

## Options that were rejected

| Option | Reason |
|---|---|
| Verify the entry again just before it is sent | It only shortens the interval. Verification at apply covers all of it, and replaces the checksum that apply already computed. |
| Only map the failure of a response to `Unavailable` | grpc-go reports `Internal` for any status inside a message, so lists would still fail. It is kept for an alteration inside the gateway. By `BenchmarkIsIntact`, the verification on receipt adds 0.025 cores at 150,000 reads/s of 2 KiB. |
| Take the checkpoint `disputed-*` as the mark of a dispute | It stays until an operator deletes it, so each restart would raise a false alarm. |

## Changed tests

| Test | Verdict |
|---|---|
| Fault "diverged replica" | Weaker: it skipped format version 3. With that restored, 2 of 80 seeds failed, because the simulated operator abandoned a working rebuild in chunks of 80 bytes after 2.5 s. It now reacts to the log line that the procedure names, or after 20 s. The limit for agreement is still one minute. |
| Hazards `no-scrub` and `divergence-is-ignored` | As strict. The first must also disable the comparison of a copy, which reads the same files. They failed 2 of 54 and 2 of 4 seeds. |
| `TestRestoreUndoesDeletionOfNamespace` | Same assertions. `TestUndoKeepsOwnerChains` requires the refusal beside a running manager. |
| `TestControlPlaneMovesToKshardAndBack`, `TestCreateAssignsIDsAndRefusesBadRequests` | As strict. |
| The split of `TestUndoDetectsEveryControllerManager` | As strict. One part passes if nothing vanishes, but the other forces a deletion. |

The checks at apply masked the hazards `altered-write-is-committed` and `altered-move-chunk-is-committed` for 481 seeds, so each now disables both checks.
Seed 482 then failed for another reason: the fault mistook a revision's byte for the codec with a checksum, and altered a value without one.

## Open

Reading found no fault in `recover catalog`, the penalties, the catalog's preconditions or the proxy windows. These limits remain, also by reading:

- In format version 3, a late write of a fill can still recreate a deleted key, as in v0.3.0. No compare sees a tombstone.
- A value whose first byte becomes zero counts as one without a checksum, so zeroed memory is served until a comparison. Closing that needs a
  revision above which every value must have a checksum.
- If the gateway also stops before its retry, a write that was altered in the leader leaves its key unreadable. It was not acknowledged.
- A follower acknowledges an entry before it verifies it. If all followers receive it altered and the leader's disk is lost before the repair, the value is lost.
- A node of v0.3.0 still counts a copy as a vote against its own replica.
