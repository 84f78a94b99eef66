package replica

import (
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	maxReportedKeyCount = 32
	// maxReportedReadCount bounds the leader's work for one report. It exceeds what a node serves in a tick.
	maxReportedReadCount = 1 << 18
)

// followerReads tells the leader about the reads and feeds that a follower has served since its last tick, so that
// the shard's usage covers all replicas.
type followerReads struct {
	wire.Target
	Count int
	// Keys are those of the first reads, which stand for the others.
	Keys []string
	// FeedBytes is the size of the events sent to feeds. It is zero before format version 7.
	FeedBytes int
}

// Code implements codec.Coder.
func (m *followerReads) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Count)
	codec.CodeList(c, &m.Keys, func(key *string, c *codec.Codec) { c.CodeString(key) })
	if c.HasVersion(codec.Version7) {
		codec.CodeInt(c, &m.FeedBytes)
	}
}

// GetKind implements wire.Message.
func (*followerReads) GetKind() wire.Kind { return 34 }

// countRead adds a read of key to the node's load and, unless it repeats one, to the shard's usage.
func (r *replica) countRead(key string, isRepeated bool) {
	r.service.requests.count++
	switch {
	case isRepeated:
	case r.leader != nil:
		r.leader.sampleUsage(key, nil)
	default:
		r.unreportedReads.Count++
		if len(r.unreportedReads.Keys) < maxReportedKeyCount {
			r.unreportedReads.Keys = append(r.unreportedReads.Keys, strings.Clone(key))
		}
	}
}

// countFeedBytes adds byteCount to the shard's usage.
func (r *replica) countFeedBytes(byteCount int) {
	if r.leader != nil {
		r.leader.usage.feedBytes += byteCount
	} else {
		r.unreportedReads.FeedBytes += byteCount
	}
}

func (r *replica) reportReads() {
	if leader := r.group.GetLeader(); leader != 0 && (r.unreportedReads.Count > 0 || r.unreportedReads.FeedBytes > 0) {
		r.unreportedReads.Shard = r.group.Shard
		r.loop.NotifyOverPath(leader, &r.unreportedReads)
	}
	r.unreportedReads = followerReads{}
}

func (l *leader) handleFollowerReads(_ eventloop.Caller, report *followerReads) {
	l.usage.feedBytes += max(report.FeedBytes, 0)
	for index := 0; len(report.Keys) > 0 && index < min(report.Count, maxReportedReadCount); index++ {
		l.sampleUsage(report.Keys[index%len(report.Keys)], nil)
	}
}

func init() { wire.Register[followerReads]() }
