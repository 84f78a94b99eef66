package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// recordingCatalog records commands without applying them, and has one report for all nodes.
type recordingCatalog struct {
	Catalog
	report   catalog.Report
	commands []catalog.Command
}

func (r *recordingCatalog) GetContact(wire.NodeID) catalog.Contact {
	return catalog.Contact{HasReport: true, Report: r.report}
}

func (r *recordingCatalog) Execute(_ *eventloop.Task, command catalog.Command) (catalog.Result, error) {
	r.commands = append(r.commands, command)
	return catalog.Result{}, nil
}

func TestDiskPressureShortensHistoryInTwoStages(t *testing.T) {
	simulation, recorder, view := world.New(1), &recordingCatalog{}, cluster.NewView()
	defer simulation.Close()
	view.Publish(&cluster.State{Version: 1, RequestedCompactRevision: 9, Nodes: []cluster.Node{{ID: 1, Roles: []cluster.Role{cluster.RoleStorage}}}})
	node := simulation.StartNode(1)
	c := &controller{Options: Options{View: view, Catalog: recorder}, loop: node.Loop}
	node.Run(func() { node.Loop.StartTask(c.relieveDiskPressure) })
	simulation.RunFor(time.Minute)
	require.Empty(t, recorder.commands)

	recorder.report.IsLowOnSpace = true
	unrequested := catalog.ForceCompaction{Age: pressureRetention}
	simulation.RunFor(pressureEscalationDelay - 2*diskPressureInterval)
	require.Contains(t, recorder.commands, catalog.ForceCompaction{IsRequestedOnly: true})
	require.NotContains(t, recorder.commands, unrequested)
	simulation.RunFor(3 * diskPressureInterval)
	require.Contains(t, recorder.commands, unrequested)
}
