package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/standby"
)

// runStandby runs --follow or --promote. arguments has at most the location.
func (f *restoreFlags) runStandby(command *cobra.Command, arguments []string) error {
	reporter := newTransferReporter(command)
	options := standby.Options{Connect: f.reconnectCluster, MinRevision: domain.Revision(f.minRevision), Reporter: reporter}
	for _, location := range arguments {
		opened, err := openArchive(location, f.key.key)
		if err != nil {
			return err
		}
		options.Archive = &opened
	}
	if f.isFollowing {
		return standby.Follow(command.Context(), options)
	}
	point, err := standby.Promote(command.Context(), options)
	if err == nil {
		reporter.ReportMessage(controllerManagerAdvice)
		fmt.Fprintf(command.OutOrStdout(), "promoted the standby at %v in %.1f s\n", point, time.Since(reporter.startTime).Seconds())
	}
	return err
}
