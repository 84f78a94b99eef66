package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each of these statements is an exception in the manual to what the rest of the help promises.
func TestHelpStatesTheExceptionsOfTheManual(t *testing.T) {
	for name, statements := range map[string][]string{
		"restore": {"If a base of a continuous backup is damaged, the command warns and uses the previous one."},
		"backup":  {"a reader certificate for status, top, backup and list", "The cluster keeps the history that it has not saved yet, which delays an erasure."},
		"erase":   {"It waits for continuous backups, and for a node whose disk is nearly full."},
	} {
		var output strings.Builder
		command := newRootCommand()
		command.SetOut(&output)
		command.SetArgs([]string{"help", name})
		require.NoError(t, command.Execute())
		for _, statement := range statements {
			require.Contains(t, strings.Join(strings.Fields(output.String()), " "), statement)
		}
	}
}
