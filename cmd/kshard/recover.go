package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/admin"
	"github.com/rovana-cloud/kshard/internal/wire"
)

func init() {
	addCommand(func() *cobra.Command {
		return newCommandGroup("recover", "Rebuild a shard or the catalog that has lost its majority for good")
	})
	addSubcommand("recover", newRecoverShardCommand)
}

const confirmHelp = "the `CODE` that the command has printed with its plan"

func newUnconfirmedError(confirmation string) error {
	return errors.New("nothing has changed; to accept this plan, repeat the command with --confirm " + confirmation)
}

func newRecoverShardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shard SHARD",
		Short: "Replace a shard that has lost its majority",
		Long: `Replace a shard that has lost its majority for good by a new shard, which starts with the data of
the best surviving replica. Acknowledged writes may be lost, so first try to start the absent nodes.

Without --confirm, the command only prints what may be lost. Watches and continue tokens of the
shard's keys expire. Other shards keep their data and their watches.`,
		Example: `  kshard recover shard 2
  kshard recover shard 2 --confirm 1f0c93aa`,
		Args: cobra.ExactArgs(1),
	}
	var request admin.RecoverShardRequest
	flags := &goalFlags{connectionFlags: addConnectionFlags(command)}
	command.Flags().BoolVar(&request.IsEmpty, "empty", false, "start the new shard without any key")
	command.Flags().StringVar(&request.Confirmation, "confirm", "", confirmHelp)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shards, err := parseIDs[wire.ShardID]("SHARD", arguments[0])
		if err != nil {
			return err
		}
		request.Shard = shards[0]
		var recovery admin.ShardRecovery
		if err := flags.callAdmin(command.Context(), admin.MethodRecoverShard, request, &recovery); err != nil {
			return err
		}
		if recovery.Successor == 0 {
			printShardRecovery(command.OutOrStdout(), request.Shard, recovery)
			return newUnconfirmedError(recovery.Confirmation)
		}
		if request.IsEmpty != (recovery.SourceNode == 0) {
			return fmt.Errorf("shard %d has already been replaced by shard %d, from another source", request.Shard, recovery.Successor)
		}
		if err := flags.waitForGoal(command, admin.Goal{AddedShard: recovery.Successor}); err != nil {
			return fmt.Errorf("%w\nThe recovery continues as shard %d; repeat the command to wait for it", err, recovery.Successor)
		}
		fmt.Fprintf(command.OutOrStdout(), "done: shard %d has replaced shard %d\n", recovery.Successor, request.Shard)
		return nil
	}
	return command
}

func printShardRecovery(output io.Writer, shard wire.ShardID, plan admin.ShardRecovery) {
	fmt.Fprintf(output, "Shard %d has lost its replicas on nodes %s. It owns:\n", shard, joinValues(plan.LostNodes))
	for _, span := range plan.Spans {
		fmt.Fprintf(output, "  %v\n", span)
	}
	for _, survivor := range plan.Survivors {
		fmt.Fprintf(output, "Node %d has a replica with %d keys, as of revision %d.\n", survivor.Node, survivor.KeyCount, survivor.LastRevision)
	}
	if plan.SourceNode == 0 {
		fmt.Fprintf(output, "A new shard on nodes %s starts empty.\n", joinValues(plan.Nodes))
	} else {
		fmt.Fprintf(output, "A new shard on nodes %s starts with the replica of node %d.\n", joinValues(plan.Nodes), plan.SourceNode)
		fmt.Fprintf(output, "MAY BE LOST: changes of these keys after revision %d\n", plan.Survivors[0].LastRevision)
	}
	for _, span := range plan.EmptySpans {
		fmt.Fprintf(output, "LOST: all keys in %v\n", span)
	}
}
