package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func init() { addCommand(newCancelCommand) }

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel (PREFIX | --shard SHARD | --node NODE | --backup ID)",
		Short: "Cancel an unfinished move, split, shard removal or node drain",
		Long: `Abort the moves under way that overlap PREFIX and remove its unmet rules, or end the removal of a
shard or the drain of a node. Whatever has already moved stays where it is. --node also forgets the
node's recent failures, which delay its replicas. --backup ends the history hold and the alerts
of a continuous backup that you have stopped.

` + targetHelp,
		Example: `  kshard cancel events
  kshard cancel --shard 5
  kshard cancel --node 12`,
		Args: cobra.MaximumNArgs(1),
	}
	var request admin.CancelRequest
	connection, buildTarget := addConnectionFlags(command), addTargetFlags(command)
	command.Flags().Uint32Var((*uint32)(&request.Shard), "shard", 0, "keep this shard, which is being removed")
	command.Flags().Uint32Var((*uint32)(&request.Node), "node", 0, "let this draining, drained or penalized node host replicas again")
	backupID := command.Flags().String("backup", "", "forget the stopped continuous backup with this `ID`, which kshard status shows")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments)+int(min(request.Shard, 1))+int(min(request.Node, 1))+min(len(*backupID), 1) != 1 {
			return errors.New("pass exactly one of PREFIX, --shard, --node and --backup")
		}
		if len(arguments) == 1 {
			request.Target = new(buildTarget(arguments[0]))
		}
		method, body := admin.MethodCancel, any(request)
		if *backupID != "" {
			archiveID, err := strconv.ParseUint(*backupID, 16, 64)
			if err != nil {
				return fmt.Errorf("--backup is %q, but must be a hexadecimal ID from `kshard status`", *backupID)
			}
			method, body = admin.MethodRemoveBackup, admin.RemoveBackupRequest{ArchiveID: archiveID}
		}
		var reply admin.CancelReply
		if err := connection.callAdmin(command.Context(), method, body, &reply); err != nil {
			return err
		}
		if len(reply.Cancelled) == 0 {
			fmt.Fprintln(command.OutOrStdout(), "nothing to cancel")
		}
		for _, description := range reply.Cancelled {
			fmt.Fprintln(command.OutOrStdout(), "cancelled:", description)
		}
		return nil
	}
	return command
}
