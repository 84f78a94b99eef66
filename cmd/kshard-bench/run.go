package main

import (
	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

func newRunCommand() *cobra.Command {
	command := newWorkloadCommand("run", "Apply the reference load, report latencies and check the history", func(*workload.Config) {})
	command.Example = "  kshard-bench run --objects 1000000 --read-rate 30000 --write-rate 5000 --duration 1m\n" +
		"  kshard-bench run --endpoints 127.0.0.1:2379 --route events,leases=127.0.0.1:3379 --output json"
	return command
}

// newWorkloadCommand returns a command that runs a load whose defaults setDefaults adjusts.
func newWorkloadCommand(name, description string, setDefaults func(*workload.Config)) *cobra.Command {
	o := newOptions()
	o.config.UseReferenceClients()
	setDefaults(&o.config)
	command := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := o.buildConfig(command)
			if err != nil {
				return err
			}
			report, err := workload.Run(command.Context(), config)
			if err != nil {
				return err
			}
			if err := o.output.printResult(command, report, report.String()); err != nil {
				return err
			}
			return report.Verify()
		},
	}
	o.addDatasetFlags(command)
	o.addClientFlags(command)
	addLoadFlags(command, &o.config)
	addScenarioFlags(command, &o.config)
	addCheckFlags(command, &o.config)
	return command
}

func addLoadFlags(command *cobra.Command, c *workload.Config) {
	flags := command.Flags()
	flags.DurationVar(&c.Duration, "duration", c.Duration, "length of the measured window")
	flags.DurationVar(&c.Warmup, "warmup", c.Warmup, "load before the measured window")
	flags.DurationVar(&c.StartDelay, "start-delay", 0, "earliest start of the load after the start of the process; aligns several processes")
	flags.Uint64Var(&c.Seed, "seed", c.Seed, "seed of the request sequence")
	flags.Float64Var(&c.ReadRate, "read-rate", c.ReadRate, "open-loop reads per second, over all processes")
	flags.Float64Var(&c.WriteRate, "write-rate", c.WriteRate, "open-loop writes per second, over all processes")
	flags.IntVar(&c.MaxInFlight, "max-in-flight", c.MaxInFlight, "open requests above which new ones fail unsent")
	flags.Float64Var(&c.ListFraction, "list-fraction", c.ListFraction, "share of the reads that list a namespace")
	flags.IntVar(&c.MaxListSize, "max-list-size", c.MaxListSize, "largest namespace, in keys, that is listed or churned")
	flags.IntVar(&c.PageSize, "page-size", c.PageSize, "limit of each page; 0 is unlimited")
	flags.BoolVar(&c.RangeStream, "range-stream", false, "list with RangeStream instead of pages")
	flags.DurationVar(&c.CountInterval, "count-interval", c.CountInterval, "mean period of each API server's count of each type; 0 disables")
	flags.Float64Var(&c.RaceFraction, "race-fraction", c.RaceFraction, "share of the writes that get a competing write from the same revision")
	flags.BoolVar(&c.ReadsBeforeWrites, "read-before-write", c.ReadsBeforeWrites, "read the key of each update and delete first, as part of --read-rate")
	flags.Float64Var(&c.EventReadFraction, "event-read-fraction", c.EventReadFraction, "share of the delivered puts that a read of their key follows, as part of --read-rate")
	flags.Float64Var(&c.Clientv3Fraction, "clientv3-fraction", c.Clientv3Fraction, "share of the point requests that go through etcd's client library")
	flags.DurationVar(&c.EventTTL, "event-ttl", c.EventTTL, "TTL of the events that the run writes")
	flags.DurationVar(&c.CompactInterval, "compact-interval", c.CompactInterval, "period of compaction; 0 disables")
	flags.IntVar(&c.WatchCount, "watches", c.WatchCount, "number of watches, over all processes")
	flags.DurationVar(&c.ProgressInterval, "progress-interval", 0, "period of progress requests on each watch stream; 0 disables")
}

func addCheckFlags(command *cobra.Command, c *workload.Config) {
	flags := command.Flags()
	flags.StringVar(&c.HistoryDirectory, "history-dir", "", "directory that keeps the history (default temporary, kept only after a violation)")
	flags.StringVar(&c.SummaryPath, "summary", "", "file that receives this process's summary for the check subcommand")
	flags.BoolVar(&c.KeysOnlySnapshots, "keys-only-snapshots", false, "omit values from the lists before and after the load")
	flags.BoolVar(&c.StrictRevisions, "strict-revisions", false, "forbid TTL expiries to share a revision, as they do in etcd")
	flags.BoolVar(&c.ExternalCompaction, "external-compaction", false, "accept any expired error, because something else compacts")
	flags.DurationVar(&c.MaxHistoryAge, "max-history-age", 0, maxHistoryAgeUsage)
	flags.DurationVar(&c.DrainTimeout, "drain-timeout", c.DrainTimeout, "how long the final read-back and the watches may stall")
	flags.StringSliceVar(&c.TimelineTypes, "timeline-types", c.TimelineTypes, "types with their own series in the JSON timeline")
	flags.IntSliceVar(&c.ServerPIDs, "server-pids", nil, "local processes whose CPU time is reported")
}
