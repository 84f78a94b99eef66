package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func runCommand(arguments ...string) (string, error) {
	var output strings.Builder
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(&output)
	err := command.Execute()
	return output.String(), err
}

func TestRunPrintsSummary(t *testing.T) {
	output, err := runCommand("run", "--seeds", "2", "--fault", "pause")
	require.NoError(t, err)
	require.Contains(t, output, "fault: pause")
	require.Contains(t, output, "2 of 2 seeds, 0 failed")
}

func TestReplayPrintsLogs(t *testing.T) {
	output, err := runCommand("replay", "--seed", "3")
	require.NoError(t, err)
	require.Contains(t, output, "formed the cluster")
	require.Contains(t, output, "trace hash")
}

func TestInvalidFlagsAreRefused(t *testing.T) {
	_, err := runCommand("run", "--fault", "unknown")
	require.ErrorContains(t, err, `--fault "unknown" is unknown`)
	_, err = runCommand("run", "--workers", "0")
	require.ErrorContains(t, err, "must be positive")
}
