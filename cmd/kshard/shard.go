package main

import (
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func init() { addCommand(newShardCommand) }

func newShardCommand() *cobra.Command {
	return newCommandGroup("shard", "Add or remove a shard", newShardAddCommand(), newShardRemoveCommand())
}

// newCommandGroup returns a command that prints its help, or rejects an unknown subcommand.
func newCommandGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.AddCommand(subcommands...)
	return command
}

func newShardAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add",
		Short: "Create an empty shard and print its ID",
		Long: `Create an empty shard on the storage nodes with the fewest replicas, in different zones. Keys
reach it through "kshard move", a placement rule or the balancer.`,
		Example: `  kshard shard add
  kshard shard add --nodes 11,12,13
  kshard shard add --replicas 5`,
		Args: cobra.NoArgs,
	}
	request := admin.AddShardRequest{Token: rand.Uint64() | 1}
	flags := addGoalFlags(command)
	nodes := command.Flags().StringSlice("nodes", nil, "IDs of the storage nodes that host the replicas")
	command.Flags().IntVar(&request.ReplicaCount, "replicas", 0, "number of replicas, 3 or 5 (default: the cluster's setting, which may be 1)")
	command.MarkFlagsMutuallyExclusive("nodes", "replicas")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if request.Nodes, err = parseIDs[domain.NodeID]("--nodes", *nodes...); err != nil {
			return err
		}
		return flags.runToGoal(command, admin.MethodAddShard, request)
	}
	return command
}

func newShardRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove SHARD",
		Short: "Move all keys off a shard and delete it",
		Long: `Move all keys off a shard, live, and then delete its replicas. The shard is taken out of every
placement rule. "kshard cancel --shard SHARD" stops the removal.`,
		Example: "  kshard shard remove 5",
		Args:    cobra.ExactArgs(1),
	}
	flags := addGoalFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shards, err := parseIDs[domain.ShardID]("SHARD", arguments[0])
		if err != nil {
			return err
		}
		return flags.runToGoal(command, admin.MethodRemoveShard, admin.ShardRequest{Shard: shards[0]})
	}
	return command
}
