// Package history stores what one generator process sent and received.
//
// A history is a directory. metadata.json holds the format version and describes the run,
// keys-NNN.bin hold fixed-size Records partitioned by slot, and ranges.bin holds
// fixed-size Claims. Integers are little-endian.
//
// A Recorder owns the files of its directory, and is safe for concurrent use until Close.
package history

import (
	"encoding/binary"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

// FormatVersion changes whenever the layout or meaning of a history or summary does.
const FormatVersion = 1

// Kind is the type of a Record.
type Kind uint8

// The kinds of Record.
const (
	// Baseline is an object in the list that precedes the run.
	Baseline Kind = iota + 1
	// Read is the state of a key at Revision, from a point read or a list.
	Read
	// Readback is a Read from the list that follows the run.
	Readback
	// Put and Delete are acknowledged writes at Revision.
	Put
	Delete
	// UnknownPut and UnknownDelete are writes that may apply at any later time, or never.
	UnknownPut
	UnknownDelete
	// Conflict is a failed compare with the state that its failure branch returned.
	Conflict
	// CreateConflict is a failed create, which only shows that the key existed.
	CreateConflict
	// PutEvent and DeleteEvent are watch events at Revision.
	PutEvent
	DeleteEvent
)

// Record is one operation on one key.
type Record struct {
	Kind Kind
	Slot uint32
	// WriteID identifies the value that a put or put event wrote.
	WriteID uint32
	// ObservedID and ModRevision identify the version that was returned: prev_kv for an
	// event. A zero ModRevision means absent, and a zero ObservedID a keys-only read.
	ObservedID  uint32
	ModRevision int64
	// Revision is the header revision, the pinned revision or the event's revision.
	Revision int64
	// Expected is the mod_revision that a write compared.
	Expected int64
	// Floor is the highest revision that the process had received before it sent the
	// request. It captures real-time order without a clock.
	Floor int64
	// Time is in nanoseconds on the process's monotonic clock: before the send for a put,
	// after the response otherwise. Only the TTL check uses it.
	Time int64
}

const recordSize = 53

func (r *Record) appendTo(buffer []byte) []byte {
	order := binary.LittleEndian
	buffer = order.AppendUint32(append(buffer, byte(r.Kind)), r.Slot)
	buffer = order.AppendUint32(order.AppendUint32(buffer, r.WriteID), r.ObservedID)
	for _, value := range [...]int64{r.ModRevision, r.Revision, r.Expected, r.Floor, r.Time} {
		buffer = order.AppendUint64(buffer, uint64(value))
	}
	return buffer
}

func (r *Record) decode(data []byte) {
	order := binary.LittleEndian
	*r = Record{
		Kind: Kind(data[0]), Slot: order.Uint32(data[1:]), WriteID: order.Uint32(data[5:]), ObservedID: order.Uint32(data[9:]),
		ModRevision: int64(order.Uint64(data[13:])), Revision: int64(order.Uint64(data[21:])),
		Expected: int64(order.Uint64(data[29:])), Floor: int64(order.Uint64(data[37:])), Time: int64(order.Uint64(data[45:])),
	}
}

// ClaimKind is the type of a Claim.
type ClaimKind uint8

// The kinds of Claim.
const (
	// ListClaim states that the range held Count objects with Checksum at Revision.
	ListClaim ClaimKind = iota + 1
	// CountClaim states that the range held Count objects at Revision.
	CountClaim
	// WatchClaim states that Count events with Checksum occurred in (From, Revision].
	WatchClaim
	// ExpiredClaim states that a read or watch at From was refused as compacted when the
	// highest compaction that the process had requested was Revision, and when no revision
	// above From was older than Count nanoseconds. A zero Count means that no age is known.
	ExpiredClaim
)

// Claim is what a response asserted about the slots [Start, End) of one type.
type Claim struct {
	Kind           ClaimKind
	Start, End     uint32
	From, Revision int64
	// Origin is the revision after which a watch has been continuous.
	Origin int64
	// Floor is as in Record.
	Floor int64
	Count int64
	// Checksum is the sum of HashVersion over the objects or events.
	Checksum uint32
}

// GetMaxAge returns the age that an ExpiredClaim states.
func (c *Claim) GetMaxAge() time.Duration { return time.Duration(c.Count) }

// HashVersion returns a version's contribution to Claim.Checksum.
func HashVersion(slot uint32, revision int64, isDelete bool) uint32 {
	if isDelete {
		revision = -revision
	}
	return uint32(dataset.Mix(dataset.Mix(uint64(revision)) + uint64(slot)))
}

// Violation is one broken promise.
type Violation struct {
	// Rule names the check that failed.
	Rule    string `json:"rule"`
	Message string `json:"message"`
}

// Findings counts violations by rule and keeps the first few of each.
type Findings struct {
	ViolationCounts map[string]int64 `json:"violation_counts"`
	Violations      []Violation      `json:"violations"`
}

// Cluster describes one independent revision space.
type Cluster struct {
	// BaselineRevision is the revision of the list that preceded the run.
	BaselineRevision int64 `json:"baseline_revision"`
	// CompactRevision is the highest compaction that the process requested.
	CompactRevision int64 `json:"compact_revision"`
}

// Metadata describes the run that produced a history.
type Metadata struct {
	FormatVersion int            `json:"format_version"`
	Dataset       dataset.Config `json:"dataset"`
	ProcessIndex  int            `json:"process_index"`
	ProcessCount  int            `json:"process_count"`
	Clusters      []Cluster      `json:"clusters"`
	// TypeClusters maps a type's index to its index in Clusters.
	TypeClusters []int         `json:"type_clusters"`
	EventTTL     time.Duration `json:"event_ttl_ns"`
	// StrictRevisions forbids TTL expiries to share a revision, as they do in etcd.
	StrictRevisions bool `json:"strict_revisions"`
	// ExternalCompaction means that other clients compact, so any expiry is allowed.
	ExternalCompaction bool `json:"external_compaction"`
	// MaxHistoryAge, unless it is 0, is the age at which the store may compact a revision unasked.
	MaxHistoryAge time.Duration `json:"max_history_age_ns"`
	// Findings are the violations that were evident from single responses.
	Findings Findings `json:"findings"`
}
