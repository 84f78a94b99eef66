package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/tools/continuous"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
)

type continuousFlags struct {
	isEnabled bool
	options   continuous.Options
}

func addContinuousFlags(command *cobra.Command) *continuousFlags {
	f, flags := &continuousFlags{}, command.Flags()
	flags.BoolVar(&f.isEnabled, "continuous", false, "save a base, and then every change until the command is stopped")
	flags.DurationVar(&f.options.Retention, "retention", 72*time.Hour, "with --continuous, keep every state of this period restorable, and delete older objects")
	flags.DurationVar(&f.options.BaseInterval, "base-interval", 6*time.Hour, "with --continuous, the longest time between two bases")
	for _, name := range []string{"revision", "time", "skip-unreachable"} {
		command.MarkFlagsMutuallyExclusive("continuous", name)
	}
	return f
}

func (f *continuousFlags) checkFlags(command *cobra.Command) error {
	if !f.isEnabled && (command.Flags().Changed("retention") || command.Flags().Changed("base-interval")) {
		return errors.New("--retention and --base-interval need --continuous")
	} else if f.options.Retention <= 0 || f.options.BaseInterval <= 0 {
		return fmt.Errorf("--retention is %v and --base-interval is %v, but both must be positive", f.options.Retention, f.options.BaseInterval)
	}
	return nil
}

func (f *continuousFlags) runBackup(command *cobra.Command, connection *connectionFlags, location string, key *encryption.Key) (err error) {
	if f.options.Archive, err = openArchive(location, key); err != nil {
		return err
	}
	// A log that nobody reads must not stop the backup.
	f.options.Connect, f.options.ReportMessage = connection.reconnectCluster, func(format string, arguments ...any) {
		fmt.Fprintf(logOutput, "%s %s\n", time.Now().UTC().Format(time.RFC3339), fmt.Sprintf(format, arguments...))
	}
	return continuous.Run(command.Context(), f.options)
}
