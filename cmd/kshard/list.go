package main

import (
	"io"

	"github.com/spf13/cobra"
)

// newListCommand returns the subcommand "list" of group, which prints the reply of an admin method without arguments.
func newListCommand[T any](group, description, method string, printText func(io.Writer, []T)) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: description, Example: "  kshard " + group + " list --output json", Args: cobra.NoArgs}
	connection, printResult := addConnectionFlags(command), addOutputFlag(command, printText)
	command.RunE = func(command *cobra.Command, _ []string) error {
		var items []T
		if err := connection.callAdmin(command.Context(), method, nil, &items); err != nil {
			return err
		}
		return printResult(items)
	}
	return command
}
