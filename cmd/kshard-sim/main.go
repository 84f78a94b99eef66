// Command kshard-sim runs the deterministic simulation of a kshard cluster.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/simulation"
)

const progressInterval = 10 * time.Second

func main() {
	// A run allocates quickly and keeps little, so the default would collect constantly.
	debug.SetGCPercent(400)
	if err := newRootCommand().Execute(); err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:          "kshard-sim",
		Short:        "Simulate a kshard cluster under random faults and check every answer",
		SilenceUsage: true,
	}
	root.AddCommand(newRunCommand(), newReplayCommand(), newScaleCommand())
	return root
}

type runOptions struct {
	first                        simulation.Options
	seedCount                    uint64
	workerCount, maxFailureCount int
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:     "run",
		Short:   "Simulate a range of seeds",
		Example: "  kshard-sim run --seeds 100000",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runSeeds(command.OutOrStdout(), options) },
	}
	flags := command.Flags()
	flags.Uint64Var(&options.first.Seed, "first-seed", 1, "the first seed")
	flags.Uint64Var(&options.seedCount, "seeds", 1000, "the number of seeds")
	addFaultFlag(command, &options.first.Fault)
	flags.IntVar(&options.workerCount, "workers", runtime.GOMAXPROCS(0), "the number of seeds that run at the same time")
	flags.IntVar(&options.maxFailureCount, "max-failures", 10, "stop after this many failed seeds")
	return command
}

func addFaultFlag(command *cobra.Command, fault *string) {
	names := simulation.ListFaults()
	command.Flags().StringVar(fault, "fault", "", "inject only this fault and single crashes; one of: "+strings.Join(names, ", "))
	command.PreRunE = func(*cobra.Command, []string) error {
		if *fault != "" && !slices.Contains(names, *fault) {
			return fmt.Errorf("--fault %q is unknown; use one of %q", *fault, names)
		}
		return nil
	}
}

func runSeeds(output io.Writer, options runOptions) error {
	if options.seedCount == 0 || options.workerCount < 1 || options.maxFailureCount < 1 {
		return errors.New("--seeds, --workers and --max-failures must be positive")
	}
	counts, finishedCount, failureCount := map[string]int{}, 0, 0
	var simulatedTime time.Duration
	startTime, reportTime := time.Now(), time.Now()
	printProgress := func() {
		fmt.Fprintf(output, "%d of %d seeds, %d failed, %v simulated in %v\n",
			finishedCount, options.seedCount, failureCount, simulatedTime.Round(time.Second), time.Since(startTime).Round(time.Second))
	}
	simulation.RunSeeds(options.first, options.seedCount, options.workerCount, func(result *simulation.Result) bool {
		finishedCount, simulatedTime = finishedCount+1, simulatedTime+result.Duration
		for name, count := range result.Counts {
			counts[name] += count
		}
		if len(result.Violations) > 0 {
			failureCount++
			fmt.Fprintln(output, result.FormatViolations())
		}
		if time.Since(reportTime) >= progressInterval {
			reportTime = time.Now()
			printProgress()
		}
		return failureCount < options.maxFailureCount
	})
	printCounts(output, counts)
	if printProgress(); failureCount > 0 {
		return fmt.Errorf("%d seeds failed; inspect one with: kshard-sim replay --seed SEED, and any --fault of this run", failureCount)
	}
	return nil
}

func printCounts(output io.Writer, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%12d  %s\n", counts[name], name)
	}
}

func newReplayCommand() *cobra.Command {
	var options simulation.Options
	command := &cobra.Command{
		Use:     "replay",
		Short:   "Simulate one seed and print the logs, the faults and the clients' results",
		Example: "  kshard-sim replay --seed 4711 --messages | less",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := bufio.NewWriter(command.OutOrStdout())
			options.Log = output
			result := simulation.Run(options)
			printCounts(output, result.Counts)
			fmt.Fprintf(output, "trace hash %016x\n", result.TraceHash)
			if err := output.Flush(); err != nil || len(result.Violations) == 0 {
				return err
			}
			return errors.New(result.FormatViolations())
		},
	}
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "the seed")
	addFaultFlag(command, &options.Fault)
	command.Flags().BoolVar(&options.LogsMessages, "messages", false, "also print every message between nodes")
	return command
}
