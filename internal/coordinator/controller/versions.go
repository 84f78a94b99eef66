package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

const (
	// DefaultActivationDelay is the default of Options.ActivationDelay.
	DefaultActivationDelay = 10 * time.Minute
	// activationProbeCount is the number of times that the nodes are asked during Options.ActivationDelay.
	activationProbeCount = 20
)

// versionController activates new format versions.
type versionController struct{ *term }

// versionProber is the part of versionController that status and the admin API use.
type versionProber interface {
	prepareActivation(task *eventloop.Task) catalogstate.ActivateVersion
}

// activateVersionAfterDelay activates a later format version once every node has accepted it throughout
// Options.ActivationDelay. The delay is only the operator's time to go back; catalogstate.ActivateVersion is the check.
func (c *versionController) activateVersionAfterDelay(task *eventloop.Task) {
	c.activateMinVersion(task)
	var pendingVersion codec.Version
	for successCount := 0; c.View.GetState().GetFormatVersion() < codec.MaxVersion; task.Sleep(c.ActivationDelay / activationProbeCount) {
		command := c.prepareActivation(task)
		if command.Version != pendingVersion {
			pendingVersion, successCount = command.Version, 0
		}
		_, _, err := catalogstate.ApplyCommand(c.View.GetState(), command)
		switch {
		case err != nil:
			successCount = 0
		case successCount < activationProbeCount:
			successCount++
		case c.tryCommand(task, command):
			c.loop.Logger.Info("activated a format version", "format_version", command.Version)
		}
	}
}

// activateMinVersion brings the catalog of an earlier release to codec.MinActiveVersion. No node is asked,
// because one that does not accept that version cannot connect to this one.
func (c *versionController) activateMinVersion(task *eventloop.Task) {
	for ; c.View.GetState().GetFormatVersion() < codec.MinActiveVersion; task.Sleep(probeTimeout) {
		command := catalogstate.ActivateVersion{Version: codec.MinActiveVersion}
		for _, node := range c.View.GetState().Nodes {
			command.Nodes = append(command.Nodes, catalogstate.NodeVersion{Node: node.ID, MaxVersion: command.Version})
		}
		if c.tryCommand(task, command) {
			c.loop.Logger.Info("activated a format version", "format_version", command.Version)
		}
	}
}

// prepareActivation asks the live nodes for their versions, unless the newest one is active. The command
// has the highest version that all of them accept, but at least the next one.
func (c *versionController) prepareActivation(task *eventloop.Task) catalogstate.ActivateVersion {
	state := c.View.GetState()
	var nodes []domain.NodeID
	for _, node := range state.Nodes {
		if state.GetFormatVersion() < codec.MaxVersion && c.Catalog.GetContact(node.ID).Silence < liveNodeTimeout {
			nodes = append(nodes, node.ID)
		}
	}
	command := catalogstate.ActivateVersion{Version: codec.MaxVersion, Nodes: c.Catalog.ProbeVersions(task, nodes)}
	for _, stated := range command.Nodes {
		command.Version = min(command.Version, max(stated.MaxVersion, state.GetFormatVersion()+1))
	}
	return command
}

// addVersions sets the format versions of status and of its nodes.
func addVersions(status *admin.Status, active codec.Version, stated []catalogstate.NodeVersion) {
	status.FormatVersion = active
	for index := range status.Nodes {
		node := &status.Nodes[index]
		node.MaxFormatVersion = active
		if found := slices.IndexFunc(stated, func(version catalogstate.NodeVersion) bool { return version.Node == node.ID }); found >= 0 {
			node.MaxFormatVersion = stated[found].MaxVersion
		}
	}
}
