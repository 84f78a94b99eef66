package gateway

import (
	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/watch"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// ShardClient is the part of shardclient.Client that a gateway uses.
type ShardClient interface {
	watch.ShardClient
	Write(write wire.Write, done func(*wire.WriteReply))
	Read(key string, done func(*wire.ReadReply))
	Scan(task *eventloop.Task, request wire.ScanRequest) (*wire.ScanReply, keyspace.Span)
}

// Dependencies are the other components of the node.
type Dependencies struct {
	View      *cluster.View
	Shards    ShardClient
	Revisions watch.RevisionSource
	// Compact is catalog.Client.Compact. Its errors become ErrCompacted or ErrUnavailable.
	Compact func(task *eventloop.Task, revision wire.Revision) error
}

// NewDependencies connects a gateway to the clients of its node.
func NewDependencies(view *cluster.View, shards ShardClient, sequencerClient *sequencer.Client, catalogClient *catalog.Client) Dependencies {
	return Dependencies{View: view, Shards: shards, Revisions: sequencerSource{sequencerClient}, Compact: catalogClient.Compact}
}

// sequencerSource implements watch.RevisionSource.
type sequencerSource struct{ *sequencer.Client }

func (s sequencerSource) FetchRevision(done func(wire.Revision)) {
	s.Allocate(0, func(revisions sequencer.Range) { done(revisions.Last) })
}
