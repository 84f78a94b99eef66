package catalog

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// NodeVersion is what one node has stated about its program.
type NodeVersion struct {
	Node domain.NodeID
	// MaxVersion is the highest format version that the node accepts.
	MaxVersion codec.Version
}

// ProbeVersions asks nodes for their versions. It omits the nodes that do not answer.
func (c *Client) ProbeVersions(task *eventloop.Task, nodes []domain.NodeID) (versions []NodeVersion) {
	for index, reply := range c.bootstrapper.probeNodes(task, nodes) {
		if reply != nil {
			versions = append(versions, NodeVersion{Node: nodes[index], MaxVersion: reply.MaxVersion})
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

// ActivateVersion raises the active format version to Version, if Nodes shows that every registered
// node accepts it. The command carries that evidence, because a replica that ran an earlier program
// would have dropped it from the nodes' records, and would then decide differently from the others.
type ActivateVersion struct {
	_       struct{} `since:"3"`
	Version codec.Version
	Nodes   []NodeVersion
}

func (c ActivateVersion) apply(t *transaction) error {
	if c.Version <= t.GetFormatVersion() {
		return nil
	}
	for _, node := range t.Nodes {
		index := slices.IndexFunc(c.Nodes, func(stated NodeVersion) bool { return stated.Node == node.ID })
		if index < 0 {
			return newError(ErrConflict, "node %d has not confirmed that it accepts format version %d; start or remove the node", node.ID, c.Version)
		}
		if limit := c.Nodes[index].MaxVersion; limit < c.Version {
			return newError(ErrConflict, "node %d accepts format version %d at most, not %d; restart it with the new kshard release and without --max-format-version",
				node.ID, limit, c.Version)
		}
	}
	t.FormatVersion = c.Version
	return nil
}

// checkCommandVersion refuses a command that some replica may be unable to read. The leader asks
// before it proposes, since such a log entry would halt that replica.
func checkCommandVersion(state *cluster.State, command Command) error {
	switch command.(type) {
	case foundCluster:
		return nil
	case ActivateVersion:
		_, _, err := ApplyCommand(state, command)
		return err
	}
	if required := codec.FindJSONVersion(command); required > max(state.GetFormatVersion(), codec.MinActiveVersion) {
		return newError(ErrConflict, "%s needs format version %d, but version %d is active; finish the upgrade of all nodes",
			getCommandName(command), required, state.GetFormatVersion())
	}
	return nil
}
