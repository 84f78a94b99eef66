# Value checksums and independent votes

## Problem

A value was altered on replica A under a valid block checksum, as bad memory would do it. Reads returned it. B restarted with an empty
disk and copied A. The next comparison counted A and B as a majority, and rebuilt C, the only intact replica. C's old database was
renamed without a flush, and the next divergence on that node deleted it.

## The checksum

| Option | Result |
|---|---|
| CRC of the uncompressed value | Also covers the compressor, but a replica would have to decompress to verify. Rejected. |
| CRC of the whole record, with revisions | Only the state machine knows the revisions, so it would not cover the way to the log. Rejected. |
| CRC-32C of the key and the stored bytes, by the gateway | Chosen. The key's part also exposes an altered key, and a value under the wrong key. |

The next free codec bytes, 2 and 3, are one flipped bit from the codecs without a checksum, so the new ones are `fc` and `fe`. A first byte
that is overwritten with exactly 0 or 1 still disables the check. Only the comparison finds that.

`BenchmarkIsIntact`, one run on a busy AMD EPYC, with a 56-byte key and no allocation: 53 ns for 256 bytes, 162 ns for 2 KiB, 914 ns for
16 KiB. A read verifies twice. A write computes once and verifies once, and each replica or gateway that passes on its event verifies two values.
For 2 KiB stored, 150,000 reads/s therefore cost 0.05 cores. That is calculated, not measured end to end.

## The repair

| Option | Result |
|---|---|
| Treat it as damage: stop the replica and rebuild it | No new code. But a value that is altered on all replicas, or two different values on two, stops the shard. Rejected. |
| The state machine refuses an altered write | An entry can be altered on one replica only, which would then diverge and serve the old version. Rejected; the leader verifies just before it encodes the entry. |
| Fetch the one record from any peer | Chosen. The checksum identifies the right copy, so no majority is needed, and the replica keeps serving. |

Verification is in `shard`, where a value leaves the replica, and not in `mvcc`: an error from a read inside the state machine would make the
stored bytes depend on a local fault.

A snapshot waits for the repair. It passes an altered record on only once every member has answered without an intact one, since otherwise
one lost value would block all later replacements of replicas.

## Votes

| Option | Result |
|---|---|
| A copy has no vote | A copy whose source has been removed is a valid opinion, and would be lost. |
| Each database inherits one origin ID | A copy that is made between a comparison's index and its result looks independent of its source once that is confirmed. |
| Each database inherits the set of its ancestors | Chosen. A majority needs pairwise disjoint sets. |

The first version reset a lineage only in the scheduled comparisons. `TestScrubRepairsDefectsThatNoRequestTouches` then failed: a rebuild followed
by a divergence of another replica ended in an alarm. With 20 GiB that window is 7 hours. A copy now asks its leader for a comparison at once,
which costs one paced read of the shard on every replica after each snapshot.

In the simulation, the controller moved the only intact replica of a disputed shard 70 ms after the alarm, and its successor copied the diverged
leader. A disputed leader therefore refuses to export keys, and to replace a voter while all voters run.

## A zeroed header

The codec byte of formats 1 to 3 is 0 or 1, so a value whose first byte or whole page became zero passed as one without a checksum.

| Option | Verdict |
|---|---|
| Refuse an old value whose next four bytes are a valid checksum | Rejected: it misses a zeroed page, and with 12M old values it refuses an intact one in about 1 of 200 clusters. |
| Refuse old values that start with zeros | Rejected: they are valid data. |
| A flag in each version's key | Rejected: it covers neither messages nor log entries. |
| A revision from which every value has a checksum | Chosen. It is the first one of the first sequencer epoch in format version 4, so the activation now opens an epoch. |

A leader learns the format version with such a revision, and refuses a write without a checksum. The gateway adds one to its retry.
If the leader added it, a value that was zeroed on its way would become valid.

## Open

- An entry that is altered in the leader's memory after its verification, and before the first send, was acknowledged and lost, until [the review](protocol-review-5.md).
- A move copies from one replica. For a value of formats 1 to 3, or for metadata, all destination replicas then agree on that replica's error.
- No command lists the records in which two databases differ.
- The last verification, while a gateway encodes a response, lacks that revision. It misses a header that becomes zero inside the gateway.
