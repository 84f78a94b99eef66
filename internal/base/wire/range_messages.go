package wire

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
)

// MaxPageBytes caps MaxBytes in ScanRequest and ChangesRequest. A reply holds at least one item,
// and may exceed MaxBytes by its last item.
const MaxPageBytes = 1 << 20

// MaxSmallLimit is the highest limit of a scan that takes priority over larger ones, whatever its span.
const MaxSmallLimit = 64

// Timing of feeds.
const (
	// FeedHeartbeatInterval is the longest gap between updates while the replica hears a leader.
	FeedHeartbeatInterval = 500 * time.Millisecond
	// FeedLifetime is how long a replica keeps a feed after its last Subscribe.
	FeedLifetime = 15 * time.Second
)

// ScanRequest asks any replica for the live keys of Span at Revision, in key order. The replica
// first has Revision closed, so the sequencer must already have reached it.
type ScanRequest struct {
	Target
	Span     keyspace.Span
	Revision domain.Revision
	// Limit is the maximum number of keys. Zero returns none.
	Limit    int64
	MaxBytes int64
	KeysOnly bool
	// WithCount requests the exact number of live keys in all of Span.
	WithCount bool
	// IsPinned declares that a client has named Revision. It may then lie inside a range deletion.
	IsPinned bool
	// Closed makes the replica also wait until it has closed this revision.
	Closed domain.Revision
	// SkipCount is the number of live keys at the start of Span that the reply omits. It must be
	// zero if WithCount is set.
	SkipCount int64
	// MinClosed, if positive, is closed instead of Revision. The sequencer's bounds must show that a replica then
	// has every change of Span through Revision.
	MinClosed domain.Revision
	// Hint lets the replica omit keys. Limit and MaxBytes then apply to the keys that it returns, and it may stop early,
	// with a ResumeKey. It excludes WithCount and SkipCount.
	Hint *selector.Hint
	// PageLimit, if positive, is the number of keys in each page of the list that this scan belongs to. The replica then
	// reads that many further keys ahead. It requires IsPinned and no Hint, and affects only speed.
	PageLimit int64
	// HasPriority marks a scan of one of the longest lists, which should not wait for those of the others.
	HasPriority bool
}

// codeHint drops the hint before format version 6.
func codeHint(c *codec.Codec, hint **selector.Hint) {
	if c.HasVersion(codec.Version6) {
		encoded := (*hint).Encode()
		if c.CodeBytes(&encoded); c.IsDecoding() {
			*hint = selector.Decode(encoded)
		}
	}
}

// Code implements codec.Coder.
func (m *ScanRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.Revision)
	codec.CodeInt(c, &m.Limit)
	codec.CodeInt(c, &m.MaxBytes)
	c.CodeBool(&m.KeysOnly)
	c.CodeBool(&m.WithCount)
	c.CodeBool(&m.IsPinned)
	codec.CodeInt(c, &m.Closed)
	codec.CodeInt(c, &m.SkipCount)
	if c.HasVersion(codec.Version4) {
		codec.CodeInt(c, &m.MinClosed)
	}
	codeHint(c, &m.Hint)
	if c.HasVersion(codec.Version6) {
		codec.CodeInt(c, &m.PageLimit)
		c.CodeBool(&m.HasPriority)
	}
}

// GetKind implements Message.
func (*ScanRequest) GetKind() Kind { return 10 }

// ScanReply answers a ScanRequest.
type ScanReply struct {
	Header
	PageState
	KeyValues []domain.KeyValue
	// HasMore reports whether Span has a live key after KeyValues. It is unset if Limit is zero.
	HasMore bool
	Count   int64
	// Elapsed is the shard's elapsed time, the base of each Deadline.
	Elapsed time.Duration
	// PreviousRevision belongs to StatusDeleting: the last revision before the deletion.
	PreviousRevision domain.Revision
	// ResumeKey accompanies HasMore if the request has a hint. KeyValues has every match below it, and may be empty.
	ResumeKey string
	// SplitKeys may accompany ResumeKey. They ascend, and divide the rest of Span into parts that one scan each can cover.
	SplitKeys []string
	// PageBytes may accompany Count if the request has a PageLimit. It is the sum of payload.GetResponseSize over that many keys
	// from the start of Span, or over all if there are fewer.
	PageBytes int64
}

// GetNextKey returns the key at which the scan continues. KeyValues or ResumeKey must not be empty.
func (m *ScanReply) GetNextKey() string {
	if m.ResumeKey != "" {
		return m.ResumeKey
	}
	return m.KeyValues[len(m.KeyValues)-1].Key + "\x00"
}

// ConvertDeadlines applies the function of that name to KeyValues, once.
func (m *ScanReply) ConvertDeadlines() {
	ConvertDeadlines(m.KeyValues, m.Elapsed)
	m.Elapsed = 0
}

// ConvertDeadlines turns each Deadline into the TTL that remains at a shard's time elapsed. That is negative for an overdue version.
func ConvertDeadlines(versions []domain.KeyValue, elapsed time.Duration) {
	for index := range versions {
		if version := &versions[index]; version.Deadline != 0 {
			version.Deadline = cmp.Or(version.Deadline-elapsed, -1)
		}
	}
}

// Code implements codec.Coder.
func (m *ScanReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	codec.CodeList(c, &m.KeyValues, (*domain.KeyValue).Code)
	c.CodeBool(&m.HasMore)
	codec.CodeInt(c, &m.Count)
	codec.CodeInt(c, &m.Elapsed)
	if c.RequireVersion(codec.Version5, m.PreviousRevision != 0) {
		codec.CodeInt(c, &m.PreviousRevision)
	}
	if c.RequireVersion(codec.Version6, m.ResumeKey != "") {
		c.CodeString(&m.ResumeKey)
		codec.CodeList(c, &m.SplitKeys, func(key *string, c *codec.Codec) { c.CodeString(key) })
	}
	if c.HasVersion(codec.Version6) {
		codec.CodeInt(c, &m.PageBytes)
	}
}

// GetKind implements Message.
func (*ScanReply) GetKind() Kind { return 11 }

// MarkBulk implements BulkMessage.
func (*ScanReply) MarkBulk() {}

// ChangesRequest asks any replica for the stored events of Span with revisions above After.
type ChangesRequest struct {
	Target
	Span  keyspace.Span
	After domain.Revision
	// Through, if positive, is the highest revision to return.
	Through domain.Revision
	// Closed makes the replica wait until it has closed this revision, which the sequencer must
	// already have reached. With zero, a lagging replica may reply with Through equal to After.
	Closed domain.Revision
	// CompactRevision is the caller's view of the catalog. The reply has StatusCompacted if Span
	// has or may have had an event above After and below this or the shard's own value.
	CompactRevision domain.Revision
	MaxBytes        int64
	// IsUrgent marks a read that replaces the events of a feed. It does not wait behind lists.
	IsUrgent bool
	// IsForBackup omits Event.Previous, and requests the reply's Elapsed and Hidden.
	IsForBackup bool
	// Hint requests only the events of the keys that an index proposes. A replica that has no index for After, or too
	// many such keys, declines: it replies with Through equal to After.
	Hint *selector.Hint
}

// Code implements codec.Coder.
func (m *ChangesRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Shard)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.After)
	codec.CodeInt(c, &m.Through)
	codec.CodeInt(c, &m.Closed)
	codec.CodeInt(c, &m.CompactRevision)
	codec.CodeInt(c, &m.MaxBytes)
	c.CodeBool(&m.IsUrgent)
	if c.RequireVersion(codec.Version6, m.IsForBackup) {
		c.CodeBool(&m.IsForBackup)
	}
	codeHint(c, &m.Hint)
}

// GetKind implements Message.
func (*ChangesRequest) GetKind() Kind { return 12 }

// ChangesReply holds all events of the span in (After, Through], in revision order.
type ChangesReply struct {
	Header
	PageState
	Events  []domain.Event
	Through domain.Revision
	// HasMore reports whether a limit, rather than the requested or closed revision, determined Through.
	HasMore bool
	// CompactRevision accompanies StatusCompacted and is above After+1.
	CompactRevision domain.Revision
	// Elapsed is as in ScanReply. Hidden has the intervals of range deletions that overlap the span and (After, Through].
	// An unfinished one ends at Through+1.
	Elapsed time.Duration
	Hidden  []HiddenInterval
	// HistoryStart, if positive, is the lowest After that the replica serves from memory. It affects only the choice of a replica.
	HistoryStart domain.Revision
}

// Code implements codec.Coder.
func (m *ChangesReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	codec.CodeList(c, &m.Events, (*domain.Event).Code)
	codec.CodeInt(c, &m.Through)
	c.CodeBool(&m.HasMore)
	codec.CodeInt(c, &m.CompactRevision)
	if c.RequireVersion(codec.Version6, m.Elapsed != 0 || len(m.Hidden) > 0) {
		codec.CodeInt(c, &m.Elapsed)
		codec.CodeList(c, &m.Hidden, (*HiddenInterval).Code)
	}
	if c.HasVersion(codec.Version7) {
		codec.CodeInt(c, &m.HistoryStart)
	}
}

// GetKind implements Message.
func (*ChangesReply) GetKind() Kind { return 13 }

// MarkBulk implements BulkMessage.
func (*ChangesReply) MarkBulk() {}

// Subscribe opens or renews a live feed on any replica. It is one-way and idempotent. A new feed
// starts at the replica's closed revision, with an immediate update; older events come from
// ChangesRequest.
type Subscribe struct {
	Target
	// Feed is unique for the sending node, across restarts too.
	Feed uint64
	Span keyspace.Span
	// Demand requests an update with Through at or above this revision, which the sequencer must
	// already have reached. The replica remembers the highest demand.
	Demand domain.Revision
	// IsContinuous is ignored. A gateway of v0.5.0 that sets it still sends its demands.
	IsContinuous bool
	// IsOptional, in the message that opens the feed, states that another replica can serve it. A
	// replica that sends too many events refuses or ends such a feed with StatusBusy.
	IsOptional bool
	// CachedFrom, if positive, lets the replica omit a previous version that this subscription has carried, if its
	// revision is at least CachedFrom. See OmitPrevious.
	CachedFrom domain.Revision
	// IsMerged requests an update after every entry with a write to the type of Span, also without an event. If Span
	// is not inside one type, every write counts.
	IsMerged bool `since:"6"`
	// WiderSpanCount is how many times the gateway can widen Span: to its type, and to its route. If it is positive, a
	// replica may refuse a new feed with StatusFeedLimit.
	WiderSpanCount uint8 `since:"7"`
}

// GetFeedCost approximates the memory that a feed of span takes of its replica, and of its gateway.
func GetFeedCost(span keyspace.Span) int64 {
	const overheadBytes = 1 << 10
	return int64(overheadBytes + len(span.Start) + len(span.End))
}

// Code implements codec.Coder.
func (m *Subscribe) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Feed)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.Demand)
	c.CodeBool(&m.IsContinuous)
	c.CodeBool(&m.IsOptional)
	if c.HasVersion(codec.Version4) {
		codec.CodeInt(c, &m.CachedFrom)
	}
	if c.HasVersion(codec.Version6) {
		c.CodeBool(&m.IsMerged)
	}
	if c.HasVersion(codec.Version7) {
		codec.CodeInt(c, &m.WiderSpanCount)
	}
}

// GetKind implements Message.
func (*Subscribe) GetKind() Kind { return 14 }

// Unsubscribe closes a feed. It is one-way.
type Unsubscribe struct {
	Target
	Feed uint64
}

// Code implements codec.Coder.
func (m *Unsubscribe) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Feed)
}

// GetKind implements Message.
func (*Unsubscribe) GetKind() Kind { return 15 }

// FeedUpdate holds all events of the feed's span in (After, Through], in revision order. It is
// one-way and may be lost, which shows as an After above the previous Through. A replica sends one
// when there are events, when a demand is met and as a heartbeat. A status other than StatusOK ends
// the feed, and the other fields are then zero.
type FeedUpdate struct {
	Header
	Feed    uint64
	After   domain.Revision
	Through domain.Revision
	Events  []domain.Event
	// Closed is zero, or a closed revision of the replica that is at most Through and inside no round's writes. The shard
	// then owned the span and had not prepared to move it. Package watch compares it with the sequencer's bounds.
	Closed domain.Revision `since:"6"`
}

// OmitPrevious removes the key and the value of the previous version, which must be live, from an event of a FeedUpdate.
func OmitPrevious(event *domain.Event) { event.Previous.Key, event.Previous.Value = "", nil }

// IsPreviousOmitted recognizes the result of OmitPrevious.
func IsPreviousOmitted(event *domain.Event) bool {
	return event.Previous.IsLive() && event.Previous.Key == ""
}

// Code implements codec.Coder.
func (m *FeedUpdate) Code(c *codec.Codec) {
	m.Header.Code(c)
	codec.CodeInt(c, &m.Feed)
	codec.CodeInt(c, &m.After)
	codec.CodeInt(c, &m.Through)
	codec.CodeList(c, &m.Events, (*domain.Event).Code)
	if c.HasVersion(codec.Version6) {
		codec.CodeInt(c, &m.Closed)
	}
}

// GetKind implements Message.
func (*FeedUpdate) GetKind() Kind { return 16 }

func init() {
	Register[ScanRequest]()
	Register[ScanReply]()
	Register[ChangesRequest]()
	Register[ChangesReply]()
	Register[Subscribe]()
	Register[Unsubscribe]()
	Register[FeedUpdate]()
}

// GetPageBytes returns the size of the keys and stored values of a ScanReply or ChangesReply, and otherwise zero.
func GetPageBytes(reply ShardReply) (byteCount int) {
	switch typed := reply.(type) {
	case *ScanReply:
		for index := range typed.KeyValues {
			byteCount += len(typed.KeyValues[index].Key) + len(typed.KeyValues[index].Value)
		}
	case *ChangesReply:
		for index := range typed.Events {
			event := &typed.Events[index]
			byteCount += len(event.Current.Key) + len(event.Current.Value) + len(event.Previous.Value)
		}
	}
	return byteCount
}
