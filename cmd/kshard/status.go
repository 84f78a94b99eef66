package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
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
				err = checkSafeToStop(status)
			}
			if err == nil && requiresZone {
				err = checkSafeToStopZone(status, *zone)
			}
			switch {
			case errors.Is(err, errUnknownZone):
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

func checkSafeToStop(status admin.Status) error {
	for _, problem := range status.Problems {
		if !problem.IsAdvisory {
			return fmt.Errorf("it is not safe to stop a node: %s", problem.Description)
		}
	}
	return nil
}

var errUnknownZone = errors.New("no node is in zone")

// checkSafeToStopZone requires a status that has passed checkSafeToStop, in which every replica is a live voter and caught up.
func checkSafeToStopZone(status admin.Status, zone string) error {
	isInZone, gatewayCounts := map[domain.NodeID]bool{}, map[bool]int{}
	for _, node := range status.Nodes {
		if node.Zone == zone {
			isInZone[node.ID] = true
		}
		if slices.Contains(node.Roles, string(cluster.RoleGateway)) {
			gatewayCounts[node.Zone == zone]++
		}
	}
	if len(isInZone) == 0 {
		return fmt.Errorf("%w %q", errUnknownZone, zone)
	}
	if gatewayCounts[true] > 0 && gatewayCounts[false] == 0 {
		return fmt.Errorf("it is not safe to stop zone %q: it has all gateways", zone)
	}
	for _, group := range append([]admin.Shard{status.Catalog}, status.Shards...) {
		remaining := slices.DeleteFunc(slices.Clone(group.Replicas), func(node domain.NodeID) bool { return isInZone[node] })
		if 2*len(remaining) <= len(group.Replicas) {
			return fmt.Errorf("it is not safe to stop zone %q: %s has only %d of its %d replicas in other zones", zone,
				selectText(group.ID == domain.CatalogShard, "the catalog", fmt.Sprint("shard ", group.ID)), len(remaining), len(group.Replicas))
		}
	}
	return nil
}
