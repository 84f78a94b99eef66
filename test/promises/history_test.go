package promises

import (
	"hash/fnv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// record is one version of a key. The zero record means that the key is absent.
type record struct {
	key                         string
	valueHash                   uint64
	createRevision, modRevision int64
	version, lease              int64
}

func hashValue(value []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(value) // Never fails.
	return hash.Sum64()
}

func convertRecord(keyValue *mvccpb.KeyValue) record {
	if keyValue == nil {
		return record{}
	}
	return record{string(keyValue.Key), hashValue(keyValue.Value), keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease}
}

func convertRecords(keyValues []*mvccpb.KeyValue) []record {
	var records []record
	for _, keyValue := range keyValues {
		records = append(records, convertRecord(keyValue))
	}
	return records
}

// keyRange is [start, end).
type keyRange struct{ start, end string }

func (r keyRange) containsKey(key string) bool { return r.start <= key && key < r.end }

func newSingleKeyRange(key string) keyRange { return keyRange{key, key + "\x00"} }

// newPrefixRange returns the range of a prefix that ends with a slash.
func newPrefixRange(prefix string) keyRange { return keyRange{prefix, prefix[:len(prefix)-1] + "0"} }

type outcome int

const (
	outcomeUnknown outcome = iota // A write applied at most once, possibly after endTime.
	outcomeSucceeded
	outcomeConflict
	outcomeCompacted
	outcomeOverloaded // `too many requests`: a write did not apply.
	outcomeUnexpectedError
)

// call is the part that all requests have. Times are monotonic offsets from the start of the run.
type call struct {
	startTime, endTime time.Duration
	outcome            outcome
	headerRevision     int64
	errorText          string
}

// unconditional is the expectedRevision of a write without a compare.
const unconditional = -1

type write struct {
	call
	extraTimeout     time.Duration // Added to requestTimeout.
	key              string
	isDelete         bool
	valueHash        uint64 // Unique among all puts.
	expectedRevision int64  // The compared mod_revision.
	lease            int64
	ttl              time.Duration
	conflictRecord   record // What the failure branch read.
}

type readKind string

const (
	readPoint  readKind = "point reads"
	readPage   readKind = "list pages"
	readStream readKind = "range streams"
	readCount  readKind = "counts"
)

type read struct {
	call
	keyRange
	extraTimeout   time.Duration // Added to requestTimeout.
	kind           readKind
	pinnedRevision int64 // 0 reads the current revision.
	limit          int64
	records        []record
	count          int64
	hasMore        bool
}

// notification is one event, or a progress response if key is empty.
type notification struct {
	receiveTime       time.Duration
	revision          int64
	key               string
	current, previous record // current is zero for a delete.
}

type watch struct {
	keyRange
	startRevision int64
	omitsPrevious bool // The watch does not request prev_kv.
	notifications []notification
	endTime       time.Duration
	isExpired     bool
	errorText     string // Why the server ended the watch, unless it expired.
}

type compaction struct {
	call
	revision int64
}

// outage is an interval in which the shard of one range lacks a majority, or recovers from that.
type outage struct {
	keyRange
	startTime, endTime time.Duration
}

// history holds everything that the clients sent and received. The mutex guards it during a run.
type history struct {
	mutex       sync.Mutex
	writes      []write
	reads       []read
	watches     []watch
	compactions []compaction
	outages     []outage
	// changeLog holds the events of one watch on all keys. The checker verifies it against writes
	// before it compares anything else with it.
	changeLog []notification
	// finalRevision is at or above every header revision. changeLog is complete through it.
	finalRevision int64
}

func appendLocked[T any](h *history, entries *[]T, entry T) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*entries = append(*entries, entry)
}
