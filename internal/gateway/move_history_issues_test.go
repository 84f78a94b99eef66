package gateway_test

import (
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

// A recovery before format version 5 left its successor with a compaction revision of its own, as CompactShards does.
func TestKnownIssueMoveToAShardWithItsOwnCompactionDiscardsHistory(t *testing.T) {
	const destination domain.ShardID = 3
	c, span := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(2)
	revision := c.write(span.Start+"key", wire.MutationPut)
	c.writeAllShards()
	c.RunFor(time.Minute)
	c.runTask(func(task *eventloop.Task) error {
		_, err := c.components.Catalog.Execute(task, catalogstate.CompactShards{Shards: []domain.ShardID{destination}})
		return err
	})
	c.RunFor(time.Second)
	c.startMove(span, destination)
	c.waitUntil("the move has committed", func() bool { return c.findOwner(span) == destination })
	_, err := c.list(gateway.ListRequest{Span: span, Revision: revision})
	knownissue.ExpectFailure(t, err, "compacted")
}
