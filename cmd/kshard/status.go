package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// maxListedRows limits the long tables of the text output.
const maxListedRows = 20

func init() { addCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, shards, load, moves and problems",
		Example: `  kshard status --endpoints 127.0.0.1:2379
  kshard status --output json
  kshard status --wait-until-safe 10m && systemctl restart kshard@4`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	showsAll := command.Flags().Bool("all", false, "list every type and span in the text output")
	waitTimeout := command.Flags().Duration("wait-until-safe", 0, "wait up to this long until it is safe to stop any one node, and fail otherwise; 0s checks once")
	printResult := addOutputFlag(command, func(output io.Writer, status admin.Status) {
		rowLimit := maxListedRows
		if *showsAll {
			rowLimit = max(len(status.Types), len(status.Spans))
		}
		printStatus(output, status, rowLimit)
	})
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *waitTimeout < 0 {
			return fmt.Errorf("--wait-until-safe is %v; it must not be negative", *waitTimeout)
		}
		requiresSafety, deadline := command.Flags().Changed("wait-until-safe"), time.Now().Add(*waitTimeout)
		for ctx := command.Context(); ; time.Sleep(maxPollInterval) {
			var status admin.Status
			callError := connection.callAdmin(ctx, admin.MethodStatus, admin.StatusRequest{WithKeyCounts: true, AwaitsHeartbeats: requiresSafety}, &status)
			err := callError
			if err == nil && requiresSafety {
				err = checkSafeToStop(status)
			}
			switch {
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

// describeSoleGateway returns "" unless the cluster has one gateway. That is no element of status.Problems,
// because a script that waits for an empty list would never end.
func describeSoleGateway(status admin.Status) string {
	gateways := slices.DeleteFunc(slices.Clone(status.Nodes), func(node admin.Node) bool { return !slices.Contains(node.Roles, string(cluster.RoleGateway)) })
	if len(gateways) != 1 {
		return ""
	}
	return fmt.Sprintf(", except that node %d is the only gateway: clients have no access while it is stopped", gateways[0].ID)
}

const loadHeader = "KEYS\tSIZE\tREADS/S\tWRITES/S\tFEED/S"

func formatLoad(load admin.Load) string {
	return fmt.Sprintf("%d\t%s\t%.0f\t%.0f\t%s", load.KeyCount, formatBytes(float64(load.ByteCount)),
		load.ReadsPerSecond, load.WritesPerSecond, formatBytes(load.FeedBytesPerSecond))
}

func formatShards(shards []keyspace.ShardID) string {
	const maxListedShards = 10
	if len(shards) > maxListedShards {
		return fmt.Sprintf("%d shards", len(shards))
	}
	return joinValues(shards)
}

// quoteName keeps control characters of a name that comes from a key off the terminal.
func quoteName(name string) string { return strings.Trim(strconv.Quote(name), `"`) }

func printStatus(output io.Writer, status admin.Status, rowLimit int) {
	fmt.Fprintf(output, "cluster %s: %d nodes, %d shards, balancer %s, compacted to revision %d\n", status.ClusterID,
		len(status.Nodes), len(status.Shards), selectText(status.IsBalancerEnabled, "on", "off"), status.CompactRevision)
	fmt.Fprintf(output, "catalog: leader %d, replicas %s\n", status.Catalog.Leader, joinValues(status.Catalog.Replicas))
	printVersions(output, status)

	printTable(output, "NODE\tROLES\tZONE\tPEER ADDRESS\tSTATE", status.Nodes, len(status.Nodes), func(node admin.Node) string {
		return fmt.Sprintf("%d\t%s\t%s\t%s\t%s%s", node.ID, joinValues(node.Roles), cmp.Or(node.Zone, "-"), node.PeerAddress,
			selectText(node.IsLive, "live", "DOWN"), selectText(node.IsDraining, ", draining", "")+selectText(node.SlowResource != "", ", slow "+node.SlowResource, "")+
				selectText(node.IsLive && node.IsPenalized, fmt.Sprint(", penalized after failure ", node.FailureCount), ""))
	})
	printTable(output, "SHARD\tLEADER\tREPLICAS\t"+loadHeader+"\tDISK", status.Shards, len(status.Shards), func(shard admin.Shard) string {
		return fmt.Sprintf("%d%s\t%s\t%s\t%s\t%s", shard.ID, selectText(shard.IsDraining, " (removing)", ""),
			selectText(shard.Leader == 0, "NONE", fmt.Sprint(shard.Leader)), joinValues(shard.Replicas), formatLoad(shard.Load), formatBytes(float64(shard.DiskBytes)))
	})
	types := slices.Clone(status.Types)
	slices.SortStableFunc(types, func(a, b admin.Type) int {
		return cmp.Or(cmp.Compare(b.ReadsPerSecond+b.WritesPerSecond, a.ReadsPerSecond+a.WritesPerSecond), cmp.Compare(b.ByteCount, a.ByteCount))
	})
	printTable(output, "TYPE\tSHARDS\t"+loadHeader, types, rowLimit, func(resourceType admin.Type) string {
		return fmt.Sprintf("%s\t%s\t%s%s", quoteName(resourceType.Name), formatShards(resourceType.Shards), formatLoad(resourceType.Load),
			selectText(resourceType.IsKeyCountStale, " (stale count)", ""))
	})
	if count := len(status.UncountedSpans); count > 0 {
		fmt.Fprintf(output, "\nthe keys of %d of the %d spans were not counted in time, so types may be missing\n", count, len(status.Spans))
	}
	printTable(output, "SPAN\tSHARD", status.Spans, rowLimit, func(route keyspace.Route) string { return fmt.Sprintf("%s\t%d", route.Span, route.Shard) })
	printTable(output, "MOVE\tSPAN\tFROM\tTO\tPHASE\tCOPIED\tREASON", status.Moves, len(status.Moves), func(move admin.Move) string {
		return fmt.Sprintf("%d\t%s\t%d\t%d\t%s\t%s\t%s", move.ID, move.Span, move.Source, move.Destination, move.Phase, formatBytes(float64(move.CopiedBytes)), move.Reason)
	})
	if len(status.Rules) > 0 {
		fmt.Fprintln(output, "\nRULES")
		printRules(output, status.Rules)
	}
	printResolvedAlarms(output, status.Nodes)
	printRemovedShardDirectories(output, status.Nodes)
	fmt.Fprintln(output, selectText(len(status.Problems) == 0, "\nno problems"+describeSoleGateway(status), "\nPROBLEMS"))
	for _, problem := range status.Problems {
		fmt.Fprintln(output, "-", problem.Description)
		if len(problem.AffectedTypes) > 0 {
			fmt.Fprintln(output, "  affects:", quoteName(strings.Join(problem.AffectedTypes, ", ")))
		}
	}
}

func printResolvedAlarms(output io.Writer, nodes []admin.Node) {
	var rows []string
	for _, node := range nodes {
		for _, alarm := range node.Alarms {
			if alarm.IsResolved {
				shard := selectText(alarm.Kind == cluster.AlarmDamagedLog, "-", fmt.Sprint(alarm.Shard))
				rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s", alarm.Kind, node.ID, shard, alarm.Description))
			}
		}
	}
	printTable(output, "RESOLVED ALARM\tNODE\tSHARD\tCAUSE", rows, len(rows), func(row string) string { return row })
}

func printRemovedShardDirectories(output io.Writer, nodes []admin.Node) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node admin.Node) bool { return len(node.RemovedShardDirectories) == 0 })
	printTable(output, "NODE\tKEPT DATA OF REMOVED SHARDS (see docs/disks.md)", nodes, len(nodes), func(node admin.Node) string {
		return fmt.Sprintf("%d\t%s", node.ID, quoteName(strings.Join(node.RemovedShardDirectories, ", ")))
	})
}

func printVersions(output io.Writer, status admin.Status) {
	var remaining []domain.NodeID
	for _, node := range status.Nodes {
		if node.MaxFormatVersion <= status.FormatVersion {
			remaining = append(remaining, node.ID)
		}
	}
	fmt.Fprintf(output, "format version: %d", cmp.Or(status.FormatVersion, codec.Version2))
	switch len(remaining) {
	case len(status.Nodes):
		fmt.Fprintln(output)
	case 0:
		fmt.Fprintln(output, "; all nodes accept the next one, see `kshard finish-upgrade --help`")
	default:
		fmt.Fprintln(output, "; the next one waits for nodes", joinValues(remaining))
	}
}

// printTable prints nothing if rows is empty.
func printTable[Row any](output io.Writer, header string, rows []Row, rowLimit int, formatRow func(Row) string) {
	if len(rows) > 0 {
		fmt.Fprintf(output, "\n%s\n", header)
	}
	for _, row := range rows[:min(len(rows), rowLimit)] {
		fmt.Fprintln(output, formatRow(row))
	}
	if len(rows) > rowLimit {
		fmt.Fprintf(output, "(%d more with --all)\n", len(rows)-rowLimit)
	}
}
