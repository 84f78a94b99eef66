package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

func (c *simulatedCluster) runTask(body func(*eventloop.Task) error) {
	_, err := callGateway(c, func(done func(struct{}, error)) {
		c.gatewayNode.Loop.StartTask(func(task *eventloop.Task) { done(struct{}{}, body(task)) })
	})
	require.NoError(c.t, err)
}

// writeAllShards returns the revision of the last write.
func (c *simulatedCluster) writeAllShards() (revision domain.Revision) {
	for index := range namespaceCount {
		revision = c.write(getNamespaceSpan(index).Start+"key", wire.MutationPut)
	}
	return revision
}

func TestDefragmentKeepsTheCompactionRevisionReadable(t *testing.T) {
	c := startCluster(t, 1, 3, gateway.Options{})
	for _, hasNextWrite := range []bool{false, true} {
		revision := c.writeAllShards()
		if hasNextWrite {
			revision--
		}
		require.NoError(t, c.compact(revision))
		c.runTask(c.components.Erasure.EraseCompactedValues)
		require.Equal(t, hasNextWrite, c.components.View.GetState().CompactRevision == revision)
		c.writeAllShards()

		request := gateway.ListRequest{Span: typeSpan, Revision: revision, Limit: 3}
		result, err := c.list(request)
		require.NoError(t, err)
		c.checkList(request, result)
		_, err = c.list(gateway.ListRequest{Span: typeSpan, Revision: revision - 1})
		require.ErrorIs(t, err, gateway.ErrCompacted)
	}
}

func TestDefragmentExpiresNoRunningListAtTheCompactionRevision(t *testing.T) {
	c := startCluster(t, 1, 3, gateway.Options{})
	request := gateway.ListRequest{Span: typeSpan, Revision: c.writeAllShards()}
	require.NoError(t, c.compact(request.Revision))
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if _, isScan := message.(*wire.ScanRequest); isScan {
			return 200 * time.Millisecond
		}
		return 0
	}
	result, err := callGateway(c, func(done func(*gateway.Chunk, error)) {
		c.startList(request, time.Millisecond, done)
		c.gatewayNode.Loop.StartTask(func(task *eventloop.Task) { _ = c.components.Erasure.EraseCompactedValues(task) }) // Its effect is checked below.
	})
	require.NoError(t, err)
	c.checkList(request, result)
	c.waitUntil("the next revision is compacted", func() bool { return c.components.View.GetState().CompactRevision > request.Revision })
}

// v0.6.0 compacts the next revision whether or not that has a write.
func TestReadBeforeAnErasureRevisionWithAWriteExpires(t *testing.T) {
	c := startCluster(t, 1, 3, gateway.Options{})
	revision := c.writeAllShards() - 1
	require.NoError(t, c.compact(revision))
	c.runTask(func(task *eventloop.Task) error {
		_, err := c.components.Catalog.Execute(task, catalogstate.SelectErasureRevision{})
		return err
	})
	require.NoError(t, c.compact(revision+1))
	c.RunFor(time.Second)
	_, err := c.list(gateway.ListRequest{Span: typeSpan, Revision: revision})
	require.ErrorIs(t, err, gateway.ErrCompacted)
}

func TestKnownIssueWatchFromTheCompactionRevisionExpiresAfterDefragment(t *testing.T) {
	c := startCluster(t, 1, 3, gateway.Options{})
	revision := c.writeAllShards()
	require.NoError(t, c.compact(revision))
	c.runTask(c.components.Erasure.EraseCompactedValues)
	w := c.startWatch(typeSpan, revision, time.Millisecond)
	c.checkWatch(w)
	var violation error
	if w.compactRevision != 0 {
		violation = errors.New("the watch from the revision of the Compact call has expired")
	}
	knownissue.ExpectFailure(t, violation, "has expired")
}

// The stalled move stands for a series of overlapping ones.
func TestKnownIssueMoveDelaysAnErasure(t *testing.T) {
	c, isErased := startCluster(t, 1, 3, gateway.Options{}), false
	require.NoError(t, c.compact(c.writeAllShards()))
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isMoveStep := message.(*wire.MoveRequest)
		return !isMoveStep
	}
	c.startMove(getNamespaceSpan(2), c.findOwner(getNamespaceSpan(2))%shardCount+1)
	c.waitUntil("the move has started", func() bool { return len(c.components.View.GetState().Moves) > 0 })
	c.gatewayNode.Run(func() {
		c.gatewayNode.Loop.StartTask(func(task *eventloop.Task) { isErased = c.components.Erasure.EraseCompactedValues(task) == nil })
	})
	var violation error
	if !c.RunUntil(20*time.Second, func() bool { return isErased }) {
		violation = errors.New("the erasure has not ended during the move")
	}
	c.Filter = nil
	c.waitUntil("the erasure has ended", func() bool { return isErased })
	knownissue.ExpectFailure(t, violation, "during the move")
}
