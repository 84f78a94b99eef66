package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const resourceHelp = `RESOURCE is a type, such as pods, deployments.apps or sandboxes.example.com.`

func init() { addCommand(newIndexCommand) }

func newIndexCommand() *cobra.Command {
	return newCommandGroup("index", "List, add or remove indexes of labels and fields",
		newListCommand("index", "List the indexes and their progress", admin.MethodListIndexes, printIndexes), newIndexAddCommand(), newIndexRemoveCommand())
}

func printIndexes(output io.Writer, indexes []admin.Index) {
	if len(indexes) == 0 {
		fmt.Fprintln(output, "no indexes")
	}
	for _, index := range indexes {
		fmt.Fprintln(output, formatIndex(index))
	}
}

func formatIndex(index admin.Index) string {
	return fmt.Sprintf("%s by %s %s%s: %s", quoteName(index.Resource), index.GetKind(), quoteName(index.Name), selectText(index.IsDefault, " (default)", ""), index.DescribeState())
}

// addIndexFlags returns a function that builds the request from the RESOURCE argument.
func addIndexFlags(command *cobra.Command) func(resource string) admin.IndexRequest {
	label := command.Flags().String("label", "", "key of the indexed label, such as app")
	field := command.Flags().String("field", "", "name of the indexed field in a field selector, such as status.phase")
	command.MarkFlagsOneRequired("label", "field")
	command.MarkFlagsMutuallyExclusive("label", "field")
	return func(resource string) admin.IndexRequest {
		return admin.IndexRequest{Resource: resource, Label: *label, Field: *field}
	}
}

func newIndexAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add RESOURCE (--label KEY | --field NAME)",
		Short: "Index a type, so that lists by that label or field read only the matching objects",
		Long:  "Index a type by a label or a field. The shards build the index in the background, and scan until it is complete.\n\n" + resourceHelp,
		Example: `  kshard index add pods --label app
  kshard index add sandboxes.example.com --field spec.owner`,
		Args: cobra.ExactArgs(1),
	}
	flags, buildRequest := addGoalFlags(command), addIndexFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runToGoal(command, admin.MethodAddIndex, buildRequest(arguments[0]))
	}
	return command
}

func newIndexRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "remove RESOURCE (--label KEY | --field NAME)",
		Short:   "Remove an index, so that its lists scan the type",
		Long:    "Remove an index, complete or not. Lists by its label or field then scan the type.\n\n" + resourceHelp,
		Example: "  kshard index remove pods --label app",
		Args:    cobra.ExactArgs(1),
	}
	connection, buildRequest := addConnectionFlags(command), addIndexFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var removed *domain.Index
		if err := connection.callAdmin(command.Context(), admin.MethodRemoveIndex, buildRequest(arguments[0]), &removed); err != nil {
			return err
		}
		if removed == nil {
			fmt.Fprintln(command.OutOrStdout(), "no such index; `kshard index list` shows the indexes")
		} else {
			fmt.Fprintln(command.OutOrStdout(), "removed: index", removed)
		}
		return nil
	}
	return command
}
