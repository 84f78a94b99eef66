package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func init() { addCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, shards, load, moves and problems",
		Example: `  kshard status --endpoints 127.0.0.1:2379
  kshard status --output json
  kshard status --wait-until-safe 10m && systemctl restart kshard@4
  kshard status --wait-until-safe 10m --zone a`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	showsAll := command.Flags().Bool("all", false, "list every problem, node, shard, type and span in the text output")
	waitTimeout := command.Flags().Duration("wait-until-safe", 0, "wait up to this long until it is safe to stop any one node, and fail otherwise; 0s checks once")
	zone := command.Flags().String("zone", "", "with --wait-until-safe: require that it is safe to stop all nodes of this zone at once")
	printResult := addOutputFlag(command, func(output io.Writer, status admin.Status) {
		printStatus(output, status, selectRowLimit(status, *showsAll))
	})
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *waitTimeout < 0 {
			return fmt.Errorf("--wait-until-safe is %v; it must not be negative", *waitTimeout)
		}
		requiresSafety, deadline := command.Flags().Changed("wait-until-safe"), time.Now().Add(*waitTimeout)
		requiresZone := command.Flags().Changed("zone")
		if requiresZone && (*zone == "" || !requiresSafety) {
			return errors.New("--zone needs the name of a zone, and --wait-until-safe")
		}
		for ctx := command.Context(); ; time.Sleep(maxPollInterval) {
			var status admin.Status
			callError := connection.callAdmin(ctx, admin.MethodStatus, admin.StatusRequest{WithKeyCounts: true, AwaitsHeartbeats: requiresSafety}, &status)
			err := callError
			if err == nil && requiresSafety {
				err = status.CheckSafeToStop()
			}
			if err == nil && requiresZone {
				err = status.CheckSafeToStopZone(*zone)
			}
			switch {
			case errors.Is(err, admin.ErrUnknownZone):
				return err
			case err != nil && ctx.Err() == nil && time.Now().Before(deadline):
			case callError != nil:
				return callError
			default:
				return errors.Join(printResult(status), err)
			}
		}
	}
	return command
}
