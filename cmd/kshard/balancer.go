package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func init() { addCommand(newBalancerCommand) }

func newBalancerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "balancer (on | off)",
		Short: "Switch automatic balancing on or off",
		Long: `Switch the automatic balancing of keys, replicas and leaders on or off. Placement rules, drains,
repair and the separation of zones work in either state. Moves that are under way finish.`,
		Example:   "  kshard balancer off",
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := admin.BalancerRequest{IsEnabled: arguments[0] == "on"}
		if err := connection.callAdmin(command.Context(), admin.MethodSetBalancer, request, nil); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "the balancer is", arguments[0])
		return nil
	}
	return command
}
