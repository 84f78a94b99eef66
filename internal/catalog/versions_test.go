package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/wire"
)

type addedCommand struct {
	BeginIngest
	_ struct{} `since:"4"`
}

func TestVersionIsActivatedOnlyIfEveryNodeAcceptsIt(t *testing.T) {
	state := applyAll(t, &cluster.State{}, listSetupCommands()...)
	newCommand := addedCommand{}
	require.ErrorIs(t, checkCommandVersion(state, newCommand), ErrConflict)

	activation := ActivateVersion{Version: wire.Version4, Nodes: []NodeVersion{{1, wire.Version4}, {2, wire.Version4}, {3, wire.Version4}}}
	_, _, err := ApplyCommand(state, activation)
	require.ErrorContains(t, err, "node 4 has not confirmed")
	activation.Nodes = append(activation.Nodes, NodeVersion{4, wire.Version3})
	require.ErrorContains(t, checkCommandVersion(state, activation), "node 4 accepts format version 3 at most")

	activation.Nodes[3].MaxVersion = wire.Version4
	state = applyAll(t, state, activation, ActivateVersion{Version: wire.Version3, Nodes: activation.Nodes})
	require.Equal(t, wire.Version4, state.GetFormatVersion())
	require.NoError(t, checkCommandVersion(state, newCommand))
}
