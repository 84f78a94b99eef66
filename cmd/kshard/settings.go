package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func init() { addCommand(newSettingsCommand) }

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the retention of history and the replicas of new shards",
		Long: `Change the settings that the flags name, and show all settings. The cluster file supplies them
only when the cluster is created. A shorter retention discards history at once, irreversibly.`,
		Example: `  kshard settings
  kshard settings --min-retention 10m --max-history-age 1h`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	minRetention := flags.Duration("min-retention", 0, "age that history must reach before Compact discards it")
	maxHistoryAge := flags.Duration("max-history-age", 0, "age at which history is discarded without Compact; 0 means no limit")
	replicaCount := flags.Int("replicas", 0, "replicas of each new shard: 1, 3 or 5")
	connection, printResult := addConnectionFlags(command), addOutputFlag(command, printSettings)
	command.RunE = func(command *cobra.Command, _ []string) error {
		var request admin.SettingsRequest
		if flags.Changed("min-retention") {
			request.MinRetention = minRetention
		}
		if flags.Changed("max-history-age") {
			request.MaxHistoryAge = maxHistoryAge
		}
		if flags.Changed("replicas") {
			request.ReplicaCount = replicaCount
		}
		var settings admin.Settings
		if err := connection.callAdmin(command.Context(), admin.MethodSettings, request, &settings); err != nil {
			return err
		}
		return printResult(settings)
	}
	return command
}

func printSettings(output io.Writer, settings admin.Settings) {
	fmt.Fprintf(output, "min_retention\t%s\nmax_history_age\t%s\nreplicas\t%d\nbalancer\t%t\n",
		settings.MinRetention, settings.MaxHistoryAge, settings.ReplicaCount, settings.IsBalancerEnabled)
	for _, warning := range settings.Warnings {
		fmt.Fprintln(output, "warning:", warning)
	}
}
