package main

import (
	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func init() { addCommand(newMoveCommand) }

func newMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move PREFIX --to SHARD",
		Short: "Move a resource type or key prefix to a shard, live",
		Long: `Move keys, with their history, to a shard while clients keep using them. The move continues if
this command is interrupted. It leaves a pin rule, so the balancer does not undo it.

` + targetHelp,
		Example: `  kshard move events --to 5
  kshard move pods --namespace team-a --to 6
  kshard move /registry/example.com/sandboxes --to 2 --no-wait`,
		Args: cobra.ExactArgs(1),
	}
	flags, buildTarget, allowsUnsafeSplit := addGoalFlags(command), addTargetFlags(command), addUnsafeSplitFlag(command)
	destination := command.Flags().String("to", "", "ID of the destination shard (required)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shards, err := parseIDs[domain.ShardID]("--to", *destination)
		if err != nil {
			return err
		}
		return flags.runToGoal(command, admin.MethodMove, admin.MoveRequest{Target: buildTarget(arguments[0]), To: shards[0], AllowsUnsafeSplit: *allowsUnsafeSplit})
	}
	return command
}
