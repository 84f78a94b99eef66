package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

const (
	// DefaultActivationDelay is the default of Options.ActivationDelay.
	DefaultActivationDelay = 10 * time.Minute
	// activationProbeCount is the number of times that the nodes are asked during Options.ActivationDelay.
	activationProbeCount = 20
)

// versionController activates new format versions.
type versionController struct {
	*monitor.Term
	activationDelay time.Duration
}

// activateVersionAfterDelay activates a later format version once every node has accepted it throughout
// Options.ActivationDelay. The delay is only the operator's time to go back; catalogstate.ActivateVersion is the check.
// A probe that a node misses does not count toward the delay, and an answer with an older version restarts the delay.
func (c *versionController) activateVersionAfterDelay(task *eventloop.Task) {
	c.activateMinVersion(task)
	var pendingVersion codec.Version
	for successCount := 0; c.View.GetState().GetFormatVersion() < codec.MaxVersion; task.Sleep(c.activationDelay / activationProbeCount) {
		command := c.PrepareActivation(task)
		_, _, err := catalogstate.ApplyCommand(c.View.GetState(), command)
		hasOlderNode := slices.ContainsFunc(command.Nodes, func(stated catalogstate.NodeVersion) bool { return stated.MaxVersion < pendingVersion })
		if hasOlderNode || (err == nil && command.Version != pendingVersion) {
			pendingVersion, successCount = command.Version, 0
		}
		switch {
		case err != nil:
		case successCount < activationProbeCount:
			successCount++
		case c.TryCommand(task, command):
			c.Loop.Logger.Info("activated a format version", "format_version", command.Version)
		}
	}
}

// activateMinVersion brings the catalog of an earlier release to codec.MinActiveVersion. No node is asked,
// because one that does not accept that version cannot connect to this one.
func (c *versionController) activateMinVersion(task *eventloop.Task) {
	for ; c.View.GetState().GetFormatVersion() < codec.MinActiveVersion; task.Sleep(monitor.ProbeTimeout) {
		command := catalogstate.ActivateVersion{Version: codec.MinActiveVersion}
		for _, node := range c.View.GetState().Nodes {
			command.Nodes = append(command.Nodes, catalogstate.NodeVersion{Node: node.ID, MaxVersion: command.Version})
		}
		if c.TryCommand(task, command) {
			c.Loop.Logger.Info("activated a format version", "format_version", command.Version)
		}
	}
}

// PrepareActivation asks the live nodes for their versions, unless the newest one is active. The command
// has the highest version that all of them accept, but at least the next one.
func (c *versionController) PrepareActivation(task *eventloop.Task) catalogstate.ActivateVersion {
	state := c.View.GetState()
	var nodes []domain.NodeID
	for _, node := range state.Nodes {
		if state.GetFormatVersion() < codec.MaxVersion && c.Catalog.GetContact(node.ID).Silence < monitor.LiveNodeTimeout {
			nodes = append(nodes, node.ID)
		}
	}
	command := catalogstate.ActivateVersion{Version: codec.MaxVersion, Nodes: c.Catalog.ProbeVersions(task, nodes)}
	for _, stated := range command.Nodes {
		command.Version = min(command.Version, max(stated.MaxVersion, state.GetFormatVersion()+1))
	}
	return command
}
