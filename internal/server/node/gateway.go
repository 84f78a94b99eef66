package node

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// revisionSource implements watch.RevisionSource.
type revisionSource struct{ *sequencer.Client }

func (s revisionSource) FetchRevision(done func(domain.Revision)) {
	s.Allocate(0, func(result sequencer.Range) { done(result.Last) })
}

// gatewayShards implements gateway.ShardClient. It sends point reads to any replica.
type gatewayShards struct {
	*shardclient.Client
	node *Node
}

func (s gatewayShards) Write(write wire.Write, done func(*wire.WriteReply)) {
	s.node.prefixes.observeWrite(s.node.Loop, s.node.View, write.Key)
	if failpoint.IsEnabled("write-reply-used-as-copy") {
		done = s.node.reader.InjectStaleCopyFromReply(write.Key, done)
	}
	s.Client.Write(write, done)
}

func (s gatewayShards) Read(key string, done func(*wire.ReadReply)) { s.node.reader.Read(key, done) }

func (n *Node) compactHistory(task *eventloop.Task, revision domain.Revision) error {
	err := n.Catalog.Compact(task, revision)
	if errors.Is(err, catalogstate.ErrAlreadyCompacted) {
		return gateway.ErrCompacted
	}
	return err
}

// CallAdmin executes an encoded admin.Request, usually on the controller, and returns the encoded admin.Response.
func (n *Node) CallAdmin(task *eventloop.Task, payload []byte) ([]byte, error) {
	if request, err := admin.DecodeRequest(payload); err == nil && request.Method == admin.MethodErase {
		return n.Erasure.HandleCall(task, request.Body), nil
	}
	return controller.ForwardAdminCall(task, n.Catalog, payload), nil
}

// NewIngestServer returns a gateway's side of backup, restore and import.
func (n *Node) NewIngestServer() ingest.Server {
	return ingest.Server{View: n.View, Catalog: n.Catalog, Sequencer: n.Sequencer, Shards: n.Shards, Gateway: n.Gateway}
}
