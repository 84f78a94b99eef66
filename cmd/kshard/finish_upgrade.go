package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
)

func init() { addCommand(newFinishUpgradeCommand) }

func newFinishUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Activate the newest format version now",
		Long: fmt.Sprintf(`Activate the newest format version, once every node runs a release that supports it. After that,
no node can return to an earlier release. Without this command, the cluster does the same after all
nodes have run the new release for %v, unless one was started with --max-format-version.
An election of the catalog restarts that time, and a node that does not answer pauses it.`, controller.DefaultActivationDelay),
		Example: "  kshard finish-upgrade --endpoints 127.0.0.1:2379",
		Args:    cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		var version codec.Version
		if err := connection.callAdmin(command.Context(), admin.MethodFinishUpgrade, nil, &version); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "format version %d is active\n", version)
		return nil
	}
	return command
}
