package catalogstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
)

type addedCommand struct {
	BeginIngest
	_ struct{} `since:"6"`
}

func TestVersionIsActivatedOnlyIfEveryNodeAcceptsIt(t *testing.T) {
	state := applyAll(t, &cluster.State{}, listSetupCommands()...)
	newCommand := addedCommand{}
	require.ErrorIs(t, CheckCommandVersion(state, newCommand), ErrConflict)

	activation := ActivateVersion{Version: codec.Version6, Nodes: []NodeVersion{{1, codec.Version6}, {2, codec.Version6}, {3, codec.Version6}}}
	_, _, err := ApplyCommand(state, activation)
	require.ErrorContains(t, err, "node 4 has not confirmed")
	activation.Nodes = append(activation.Nodes, NodeVersion{4, codec.Version5})
	require.ErrorContains(t, CheckCommandVersion(state, activation), "node 4 accepts format version 5 at most")

	activation.Nodes[3].MaxVersion = codec.Version6
	state = applyAll(t, state, activation, ActivateVersion{Version: codec.Version5, Nodes: activation.Nodes})
	require.Equal(t, codec.Version6, state.GetFormatVersion())
	require.NoError(t, CheckCommandVersion(state, newCommand))
}
