package gateway_test

import (
	"errors"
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

// Informers of a divided type thus miss acknowledged writes for the whole outage, without an error.
func TestKnownIssueWatchMissesWritesOfAHealthyShard(t *testing.T) {
	c := startCluster(t, 1, 3*shardCount, gateway.Options{})
	w := c.startWatch(typeSpan, c.writeAllShards()+1, time.Millisecond)
	c.RunFor(time.Second)
	for _, voter := range c.components.View.GetState().FindShard(shardCount).ListVoters() {
		c.nodes[voter.GetNode()].Crash()
	}
	c.write(getNamespaceSpan(1).Start+"key", wire.MutationPut)
	c.RunFor(timeout)
	var violation error
	if len(w.events) == 0 && w.compactRevision == 0 {
		violation = errors.New("the watch has neither the acknowledged write nor an error")
	}
	knownissue.ExpectFailure(t, violation, "neither the acknowledged write")
}
