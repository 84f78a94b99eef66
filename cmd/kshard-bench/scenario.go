package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "scenario",
		Short:   "Run a special case; each is the run subcommand with other defaults",
		Example: "  kshard-bench scenario writes --objects 100000 --write-concurrency 1024",
	}
	disableReferenceLoad := func(c *workload.Config) {
		c.ReadRate, c.WriteRate, c.WatchCount, c.CountInterval, c.RaceFraction = 0, 0, 0, 0, 0
	}
	command.AddCommand(
		newWorkloadCommand("writes", "Saturate with conditional writes", func(c *workload.Config) {
			disableReferenceLoad(c)
			c.WriteConcurrency, c.ClientsPerServer = 512, 2
		}),
		newWorkloadCommand("reads", "Saturate with point reads", func(c *workload.Config) {
			disableReferenceLoad(c)
			c.ReadConcurrency, c.ClientsPerServer = 512, 2
		}),
		newWorkloadCommand("large-values", "Read and write values of 1 MiB (use few --objects)", func(c *workload.Config) {
			disableReferenceLoad(c)
			c.Dataset.ValueSize, c.Dataset.FixedValueSize = dataset.MaxValueSize, true
			c.ReadConcurrency, c.WriteConcurrency, c.CompactInterval, c.ClientsPerServer = 8, 4, 5*time.Second, 2
		}),
		newWorkloadCommand("fan-out", "Make every watch type-wide", func(c *workload.Config) { c.FanOut, c.ReadRate = true, 0 }),
		newWorkloadCommand("hot-key", "Add writers of one key, about 90% of whose writes conflict", func(c *workload.Config) { c.HotKeyWriters = 10 }),
		newWorkloadCommand("churn", "Add clients that empty and refill namespaces", func(c *workload.Config) { c.ChurnWorkers = 8 }),
		newWorkloadCommand("list", "List all pods repeatedly under the reference load", func(c *workload.Config) {
			c.FullListType, c.PageSize = dataset.Pods, 5000
		}),
		newWorkloadCommand("restart", "Drop all watches at once and resume them on other endpoints", func(c *workload.Config) { c.RestartAt = 10 * time.Second }),
		newWorkloadCommand("storm", "Make all watches relist at once", func(c *workload.Config) { c.StormAt = 10 * time.Second }),
	)
	return command
}

func addScenarioFlags(command *cobra.Command, c *workload.Config) {
	flags := command.Flags()
	flags.IntVar(&c.ReadConcurrency, "read-concurrency", c.ReadConcurrency, "closed-loop readers")
	flags.IntVar(&c.WriteConcurrency, "write-concurrency", c.WriteConcurrency, "closed-loop writers")
	flags.DurationVar(&c.SurgeAt, "surge-at", 0, "time after the start of the load at which the open-loop rates change")
	flags.DurationVar(&c.SurgeDuration, "surge-duration", 0, "length of that change; 0 disables")
	flags.Float64Var(&c.SurgeFactor, "surge-factor", 2, "factor on the open-loop rates meanwhile")
	flags.BoolVar(&c.FanOut, "fan-out", c.FanOut, "make every watch type-wide")
	flags.IntVar(&c.HotKeyWriters, "hot-key-writers", c.HotKeyWriters, "closed-loop writers of one key")
	flags.IntVar(&c.ChurnWorkers, "churn-workers", c.ChurnWorkers, "clients that empty and refill namespaces")
	flags.StringVar(&c.FullListType, "list-type", c.FullListType, "type that one client lists repeatedly in full")
	flags.IntVar(&c.FullListPageSize, "list-page-size", 0, "limit of each page of --list-type (default --page-size)")
	flags.DurationVar(&c.FullListAt, "list-at", 0, "time after the start of the load at which the lists of --list-type begin (default --warmup)")
	flags.IntVar(&c.FullListCount, "list-count", 0, "number of complete lists of --list-type; 0 is no limit")
	flags.DurationVar(&c.RestartAt, "restart-at", c.RestartAt, "time after the start of the load at which all watch streams drop; 0 disables")
	flags.DurationVar(&c.RestartDowntime, "restart-downtime", c.RestartDowntime, "time until the dropped streams resume")
	flags.DurationVar(&c.StormAt, "storm-at", c.StormAt, "time after the start of the load at which all watches relist; 0 disables")
	flags.DurationVar(&c.RollingRestartInterval, "rolling-restart-interval", 0,
		"make the storm a rolling restart with this time between two API servers, in which a Compact expires half of the watches; needs a short min_retention")
	flags.BoolVar(&c.StreamsRelists, "stream-relists", false, "relist with RangeStream instead of pages")
	flags.BoolVar(&c.EndsAfterStorm, "end-after-storm", false, "end the load as soon as every watch is current after the storm")
}
