package gateway

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/pointread"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

// ShardClient is the part of shardclient.Client that a gateway uses.
type ShardClient interface {
	watch.ShardClient
	Write(write wire.Write, done func(*wire.WriteReply))
	Read(key string, done func(*wire.ReadReply))
	Scan(task *eventloop.Task, request wire.ScanRequest) (*wire.ScanReply, keyspace.Span)
	GetOutageDuration(shard domain.ShardID) time.Duration
	HasBulkBacklog() bool
}

// Dependencies are the other components of the node.
type Dependencies struct {
	View      *cluster.View
	Shards    ShardClient
	Revisions watch.RevisionSource
	// FetchRevisionPromptly, if not nil, is Revisions.FetchRevision with a lower latency and more packets.
	FetchRevisionPromptly func(done func(domain.Revision))
	// Bounds is used only while View shows a sequencer with bounds.
	Bounds interface {
		pointread.Sequencer
		watch.BoundReader
	}
	// Compact commits a compaction request in the catalog, and returns once View shows its
	// immediate effect. It may return ErrCompacted. Other errors become ErrUnavailable.
	Compact func(task *eventloop.Task, revision domain.Revision) error
}
