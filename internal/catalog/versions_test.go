package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/wire"
)

func TestVersionIsActivatedOnlyIfEveryNodeAcceptsIt(t *testing.T) {
	state := applyAll(t, &cluster.State{}, listSetupCommands()...)
	newCommand := BeginIngest{IsTakeover: true}
	require.ErrorIs(t, checkCommandVersion(state, newCommand), ErrConflict)

	activation := ActivateVersion{Version: wire.Version3, Nodes: []NodeVersion{{1, wire.Version3}, {2, wire.Version3}, {3, wire.Version3}}}
	_, _, err := ApplyCommand(state, activation)
	require.ErrorContains(t, err, "node 4 has not confirmed")
	activation.Nodes = append(activation.Nodes, NodeVersion{4, wire.Version2})
	require.ErrorContains(t, checkCommandVersion(state, activation), "node 4 accepts format version 2 at most")

	activation.Nodes[3].MaxVersion = wire.Version3
	state = applyAll(t, state, activation, ActivateVersion{Version: wire.Version2, Nodes: activation.Nodes})
	require.Equal(t, wire.Version3, state.GetFormatVersion())
	require.NoError(t, checkCommandVersion(state, newCommand))
}
