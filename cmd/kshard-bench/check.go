package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

const maxHistoryAgeUsage = "age at which the store compacts without a Compact call; 0 means never"

func newCheckCommand() *cobra.Command {
	var output outputFormat
	var maxHistoryAge time.Duration
	command := &cobra.Command{
		Use:     "check PATH...",
		Short:   "Check a run, given a history directory or a summary file from each process",
		Example: "  kshard-bench check history/\n  kshard-bench check node*/summary.bin",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if maxHistoryAge < 0 {
				return fmt.Errorf("--max-history-age is %v, expected at least 0", maxHistoryAge)
			}
			var summaries []*checker.Summary
			for _, path := range paths {
				summary, err := loadSummary(path)
				if err != nil {
					return err
				}
				if command.Flags().Changed("max-history-age") {
					summary.Metadata.MaxHistoryAge = maxHistoryAge
				}
				summaries = append(summaries, summary)
			}
			result, err := checker.CheckSummaries(summaries...)
			if err != nil {
				return err
			}
			if err := output.printResult(command, result, workload.FormatResult(result)); err != nil {
				return err
			}
			if err := workload.VerifyResult(result); err != nil || result.MissingProcessCount == 0 {
				return err
			}
			return fmt.Errorf("%w: %d processes are missing", workload.ErrIncomplete, result.MissingProcessCount)
		},
	}
	output.addFlag(command)
	command.Flags().DurationVar(&maxHistoryAge, "max-history-age", 0, maxHistoryAgeUsage+" (default as in the run)")
	return command
}

func loadSummary(path string) (*checker.Summary, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return checker.Summarize(path)
	}
	return checker.ReadSummary(path)
}
