// Package witness detects disks that have lost acknowledged writes, such as restored snapshots of a volume.
//
// The Raft peers alone cannot confirm a disk: the one that saw its last write may be down. So the N coordinators,
// the witnesses, store the [DurableLSN] of every disk. W is a majority of them. The protocol tolerates any number
// of rolled-back disks of other nodes, while at most f = (N-1)/2 witnesses have lost state and are not yet verified again.
//
// # Attestation
//
// An LSN is attested once W verified witnesses have stored it. A coordinator is a witness of its own disk. A replica
// sends a vote only once its LSN is attested, and a leader counts an acknowledgement only then, or when all members have the entry.
// The LSNs of commits travel in batches; see batch.go.
//
// # The check at a start
//
// A node whose [BootRecord] does not match its disk compares the disk with the witnesses' LSNs. It waits, without a
// timeout, until one of the answers must come from an intact holder of each attested LSN; see evidence.evaluate. It then
// has such a quorum store its new start. That quorum refuses the LSNs of earlier starts, so none is attested afterward.
// A merge that meets both an LSN and a start without it refuses both incarnations.
//
// # Verification of a witness
//
// A witness that may have lost state attests nothing until it has merged the LSNs of such a quorum; see [State]. That
// restores W holders, so any number of rollbacks in turn is safe.
//
// The merge misses an LSN whose attestation is in progress, although the attester still has this witness's
// acknowledgement of it. So the quorum also stores a higher incarnation number of the witness. Every acknowledgement
// lists the incarnations that its sender knows, and the attester discards those of superseded incarnations. Among
// W acknowledgements, one thus either precedes the merge, which then has the LSN, or supersedes the lost one.
//
// The members of a quorum may themselves restart during a check or a merge. Both therefore ask twice, and count only the
// processes that have answered both times. Between the two rounds, all of those held the request at once.
//
// # Changes of the coordinators
//
// The controller adds, removes or replaces one witness at a time, and first waits until the witnesses have merged under the current list.
// A merge has its quorum store the list, and every reply names it. So no attester or check completes with the former list afterward.
// Until the successor of a replaced witness has merged, that witness may be the only intact holder of an LSN, so a quorum may need it too.
//
// Everything runs on the node's event loop.
package witness
