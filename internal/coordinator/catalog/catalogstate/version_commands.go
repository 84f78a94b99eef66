package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// NodeVersion is what one node has stated about its program.
type NodeVersion struct {
	Node domain.NodeID
	// MaxVersion is the highest format version that the node accepts.
	MaxVersion codec.Version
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
			return NewError(ErrConflict, "node %d has not confirmed that it accepts format version %d; start or remove the node", node.ID, c.Version)
		}
		if limit := c.Nodes[index].MaxVersion; limit < c.Version {
			return NewError(ErrConflict, "node %d accepts format version %d at most, not %d; restart it with the new kshard release and without --max-format-version",
				node.ID, limit, c.Version)
		}
	}
	t.FormatVersion = c.Version
	return nil
}

// CheckCommandVersion refuses a command that some replica may be unable to read. The leader asks
// before it proposes, since such a log entry would halt that replica.
func CheckCommandVersion(state *cluster.State, command Command) error {
	switch command.(type) {
	case BootstrapCluster:
		return nil
	case ActivateVersion:
		_, _, err := ApplyCommand(state, command)
		return err
	}
	if required := codec.FindJSONVersion(command); required > max(state.GetFormatVersion(), codec.MinActiveVersion) {
		return NewError(ErrConflict, "%s needs format version %d, but version %d is active; finish the upgrade of all nodes",
			GetCommandName(command), required, state.GetFormatVersion())
	}
	return nil
}
