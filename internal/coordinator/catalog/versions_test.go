package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
)

type addedCommand struct {
	BeginIngest
	_ struct{} `since:"4"`
}

func TestVersionIsActivatedOnlyIfEveryNodeAcceptsIt(t *testing.T) {
	state := applyAll(t, &cluster.State{}, listSetupCommands()...)
	newCommand := addedCommand{}
	require.ErrorIs(t, checkCommandVersion(state, newCommand), ErrConflict)

	activation := ActivateVersion{Version: codec.Version4, Nodes: []NodeVersion{{1, codec.Version4}, {2, codec.Version4}, {3, codec.Version4}}}
	_, _, err := ApplyCommand(state, activation)
	require.ErrorContains(t, err, "node 4 has not confirmed")
	activation.Nodes = append(activation.Nodes, NodeVersion{4, codec.Version3})
	require.ErrorContains(t, checkCommandVersion(state, activation), "node 4 accepts format version 3 at most")

	activation.Nodes[3].MaxVersion = codec.Version4
	state = applyAll(t, state, activation, ActivateVersion{Version: codec.Version3, Nodes: activation.Nodes})
	require.Equal(t, codec.Version4, state.GetFormatVersion())
	require.NoError(t, checkCommandVersion(state, newCommand))
}
