package catalog

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

const (
	// gatewayTimeout is how long a hung gateway delays a compaction.
	gatewayTimeout = 2 * time.Second
	// compactionInterval separates a node's compaction commands, since each sends a change of the catalog to all nodes.
	compactionInterval = 50 * time.Millisecond
)

// compactionBatch is one command for concurrent calls of Compact, of which the highest revision takes effect first.
type compactionBatch struct {
	revision domain.Revision
	finished eventloop.Signal
	err      error
}

// Compact requests the compaction of the history below revision, which the caller has checked
// against a fresh sequencer read. It takes effect once revision is Settings.MinRetention old. The
// error is ErrAlreadyCompacted if revision is not above every earlier request and compaction.
func (c *Client) Compact(task *eventloop.Task, revision domain.Revision) error {
	if c.nextCompaction == nil {
		c.nextCompaction = &compactionBatch{}
	}
	batch := c.nextCompaction
	isDuplicate := revision == batch.revision
	batch.revision = max(batch.revision, revision)
	if !c.isCompacting {
		c.isCompacting = true
		c.loop.StartTask(c.runCompactions)
	}
	if !batch.finished.Wait(task, 2*executeTimeout) {
		return catalogstate.ErrUnavailable
	}
	if batch.err == nil && (isDuplicate || revision < batch.revision) {
		return catalogstate.NewError(catalogstate.ErrAlreadyCompacted, "revision %d is not above the compaction revision %d", revision, batch.revision)
	}
	return batch.err
}

func (c *Client) runCompactions(task *eventloop.Task) {
	for ; c.nextCompaction != nil; task.Sleep(compactionInterval) {
		batch := c.nextCompaction
		c.nextCompaction = nil
		result, err := c.Execute(task, catalogstate.RequestCompaction{Revision: batch.revision})
		if err == nil && c.view.GetState().CompactRevision >= batch.revision {
			err = c.publishCompaction(task, result.Version)
		}
		batch.err = err
		batch.finished.Broadcast()
	}
	c.isCompacting = false
}

// publishCompaction returns once no gateway can miss the compaction that the catalog has at version. A majority of the
// sequencer's members suffices, since a gateway reads the sequencer before it serves an old revision. They report it
// only to a node on which codec.Version5 is active, so the gateways are awaited too, as far as they answer.
func (c *Client) publishCompaction(task *eventloop.Task, version uint64) error {
	var gateways, members []domain.NodeID
	for _, node := range c.view.GetState().Nodes {
		if node.HasRole(cluster.RoleGateway) {
			gateways = append(gateways, node.ID)
		}
	}
	c.waitForViews(task, gateways, len(gateways), version, gatewayTimeout)
	for deadline := c.loop.GetTime() + executeTimeout; c.loop.GetTime() < deadline; task.Sleep(maxRetryDelay) {
		members = members[:0]
		for _, member := range c.view.GetState().Sequencer.Members {
			members = append(members, member.Node)
		}
		timeout := gatewayTimeout + 2*health.GetMajorityLatency(c.loop, members, func(path *eventloop.Path) time.Duration { return path.RoundTrip })
		if c.waitForViews(task, members, len(members)/2+1, version, timeout) {
			return nil
		}
	}
	return catalogstate.ErrUnavailable
}

// waitForViews reports whether the Views of requiredCount of nodes reach version within timeout.
func (c *Client) waitForViews(task *eventloop.Task, nodes []domain.NodeID, requiredCount int, version uint64, timeout time.Duration) bool {
	var finished eventloop.Signal
	openCount := 0
	for _, node := range nodes {
		if node == c.loop.ID {
			requiredCount--
			continue
		}
		openCount++
		defer c.loop.StartTask(func(task *eventloop.Task) {
			if c.waitForVersion(task, node, version, timeout) {
				requiredCount--
			}
			if openCount--; openCount == 0 || requiredCount == 0 {
				finished.Broadcast()
			}
		}).Cancel()
	}
	if requiredCount > 0 {
		finished.Wait(task, timeout)
	}
	return requiredCount <= 0
}

// waitForVersion polls node until it has version. It returns false once a call fails.
func (c *Client) waitForVersion(task *eventloop.Task, node domain.NodeID, version uint64, timeout time.Duration) (hasReply bool) {
	request := &pollRequest{position: position{ClusterID: c.clusterID, Version: version - 1}, IsImmediate: true}
	task.RunWithRetry(func() bool {
		message, _ := task.Call(node, request, timeout)
		reply, isReply := message.(*pollReply)
		hasReply = isReply
		return !isReply || reply.Delta.Version >= version
	})
	return hasReply
}
