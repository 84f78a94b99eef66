package catalog

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// gatewayTimeout is how long a hung gateway delays a compaction. Until it learns of it, it can serve only correct history.
const gatewayTimeout = 2 * time.Second

// waitForGateways returns once the View of each gateway that answers has version.
func (c *Client) waitForGateways(task *eventloop.Task, version uint64) {
	var finished eventloop.Signal
	openCount := 0
	for _, node := range c.view.GetState().Nodes {
		if node.HasRole(cluster.RoleGateway) && node.ID != c.loop.ID {
			openCount++
			defer c.loop.StartTask(func(task *eventloop.Task) {
				c.waitForVersion(task, node.ID, version)
				if openCount--; openCount == 0 {
					finished.Broadcast()
				}
			}).Cancel()
		}
	}
	if openCount > 0 {
		finished.Wait(task, gatewayTimeout)
	}
}

// waitForVersion polls node until it has version, or a call fails.
func (c *Client) waitForVersion(task *eventloop.Task, node domain.NodeID, version uint64) {
	request := &pollRequest{position: position{ClusterID: c.clusterID, Version: version - 1}, IsImmediate: true}
	for retry := (eventloop.Retry{}); ; task.Sleep(retry.RecordRefusal()) {
		message, _ := task.Call(node, request, gatewayTimeout)
		if reply, isReply := message.(*pollReply); !isReply || reply.Delta.Version >= version {
			return
		}
	}
}
