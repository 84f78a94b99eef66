package catalog

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// ProbeVersions asks nodes for their versions. It omits the nodes that do not answer.
// A coordinator does not measure its round trips to gateways, so it allows for the longest.
func (c *Client) ProbeVersions(task *eventloop.Task, nodes []domain.NodeID) (versions []catalogstate.NodeVersion) {
	for index, reply := range c.bootstrapper.probeNodes(task, nodes, maxProbeTimeout) {
		if reply != nil {
			versions = append(versions, catalogstate.NodeVersion{Node: nodes[index], MaxVersion: reply.MaxVersion})
		}
	}
	return versions
}

// findCommonVersion returns the highest version that the senders of all replies accept, but at least
// codec.MinActiveVersion.
func findCommonVersion(replies []*probeReply) codec.Version {
	version := codec.MaxVersion
	for _, reply := range replies {
		if reply != nil {
			version = min(version, reply.MaxVersion)
		}
	}
	return max(version, codec.MinActiveVersion)
}
