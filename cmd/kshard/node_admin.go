package main

import (
	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func init() {
	addSubcommand("node", newNodeDrainCommand)
	addSubcommand("node", newNodeRemoveCommand)
}

func newNodeDrainCommand() *cobra.Command {
	return completeNodeCommand(admin.MethodDrainNode, &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all replicas off a node",
		Long: `Replace each replica of a node with one on a spare node, live. The node then gets no new replica
until "kshard cancel --node NODE".`,
		Example: "  kshard node drain 12",
	})
}

func newNodeRemoveCommand() *cobra.Command {
	return completeNodeCommand(admin.MethodRemoveNode, &cobra.Command{
		Use:   "remove NODE",
		Short: "Delete a stopped node from the cluster",
		Long:  `Delete the record of a node that hosts no replica and has stopped. Drain the node first.`,
		Example: `  kshard node drain 12
  kshard node remove 12   # after stopping its process`,
	})
}

func completeNodeCommand(method string, command *cobra.Command) *cobra.Command {
	flags := addGoalFlags(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		nodes, err := parseIDs[domain.NodeID]("NODE", arguments[0])
		if err != nil {
			return err
		}
		return flags.runToGoal(command, method, admin.NodeRequest{Node: nodes[0]})
	}
	return command
}
