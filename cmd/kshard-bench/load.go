package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

func newLoadCommand() *cobra.Command {
	o := newOptions()
	command := &cobra.Command{
		Use:     "load",
		Short:   "Create the dataset's objects; resumes an interrupted load",
		Example: "  kshard-bench load --endpoints 127.0.0.1:2379 --objects 1000000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := o.buildConfig(command)
			if err != nil {
				return err
			}
			report, err := workload.Load(command.Context(), config)
			if err != nil {
				return err
			}
			return o.output.printResult(command, report,
				fmt.Sprintf("created %d objects and found %d in %.1f s\n", report.CreatedCount, report.ExistingCount, report.Seconds))
		},
	}
	o.config.ClientsPerServer = 2 // few connections batch better
	o.addDatasetFlags(command)
	o.addClientFlags(command)
	command.Flags().IntVar(&o.config.LoadConcurrency, "concurrency", o.config.LoadConcurrency, "number of concurrent creates")
	command.Flags().DurationVar(&o.config.LoadTTL, "event-ttl", o.config.LoadTTL, "TTL of the created events")
	return command
}
