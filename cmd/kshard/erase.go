package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/server/erasure"
)

func init() { addCommand(newEraseCommand) }

func newEraseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "erase",
		Short: "Remove replaced and deleted values from the files of all nodes",
		Long: `Remove the values that were replaced or deleted before this command from the databases and logs of
all nodes. It compacts the history, which takes effect after min_retention, and then rewrites the
files while the cluster serves. Current objects do not change. The erased history cannot be restored.
It waits for continuous backups, and for a node whose disk is nearly full.

The command succeeds only once every node has verified its files. It names any node that does not
answer, and any preserved copy of a database, which it never deletes.`,
		Example: "  kshard erase --endpoints 127.0.0.1:2379",
		Args:    cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	revision := command.Flags().Int64("revision", 0, "erase only the values that were replaced or deleted below this revision")
	nodeTimeout := command.Flags().Duration("node-timeout", erasure.DefaultNodeTimeout, "how long to wait for a node that does not answer")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("revision") && *revision <= 0 {
			return fmt.Errorf("--revision %d must be positive", *revision)
		}
		startTime, lastLine := time.Now(), ""
		runStep := func(request admin.Erasure) (progress admin.ErasureProgress, err error) {
			err = connection.callAdmin(command.Context(), admin.MethodErase, request, &progress)
			if line := describeErasure(progress); line != lastLine && line != "" {
				lastLine = line
				fmt.Fprintln(command.ErrOrStderr(), line)
			}
			return progress, err
		}
		progress, err := admin.RunErasure(admin.Erasure{Revision: domain.Revision(*revision)}, *nodeTimeout, runStep, func() time.Duration {
			time.Sleep(admin.ErasureInterval)
			return time.Since(startTime)
		})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "erased the values that were replaced or deleted below revision %d; nodes verified: %d\n", progress.Revision, progress.NodeCount)
		}
		return err
	}
	return command
}

// describeErasure returns one line about the remaining work, or "" if there is none.
func describeErasure(progress admin.ErasureProgress) string {
	switch steps := progress.PendingSteps; {
	case len(progress.UnreachableNodes) > 0:
		return "waiting for an answer from nodes " + joinValues(progress.UnreachableNodes)
	case len(steps) > 1:
		return fmt.Sprintf("%s (and %d more)", steps[0], len(steps)-1)
	case len(steps) == 1:
		return steps[0]
	}
	return ""
}
