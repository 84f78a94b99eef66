package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

func newCheckCommand() *cobra.Command {
	var output outputFormat
	command := &cobra.Command{
		Use:     "check PATH...",
		Short:   "Check a run, given a history directory or a summary file from each process",
		Example: "  kshard-bench check history/\n  kshard-bench check node*/summary.bin",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var summaries []*checker.Summary
			for _, path := range paths {
				summary, err := loadSummary(path)
				if err != nil {
					return err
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
	return command
}

func loadSummary(path string) (*checker.Summary, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return checker.Summarize(path)
	}
	return checker.ReadSummary(path)
}
