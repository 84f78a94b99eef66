package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Without --all, a table has at most maxListedRows rows. A cluster with more nodes or shards than that gets a
// summary, whose tables have summaryRowCount rows.
const (
	maxListedRows   = 20
	summaryRowCount = 4
)

func selectRowLimit(status admin.Status, showsAll bool) int {
	switch {
	case showsAll:
		return math.MaxInt
	case max(len(status.Nodes), len(status.Shards)) > maxListedRows:
		return summaryRowCount
	}
	return maxListedRows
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
	printVersions(output, status, rowLimit)
	printBackups(output, status)
	printProblems(output, status, rowLimit)

	nodes, shards := status.Nodes, status.Shards
	if len(nodes) > rowLimit {
		printZones(output, nodes)
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node admin.Node) bool {
			return node.IsLive && !node.IsDraining && node.SlowResource == "" && !node.IsPenalized
		})
	}
	if len(shards) > rowLimit {
		shards = slices.SortedStableFunc(slices.Values(shards), func(a, b admin.Shard) int {
			return cmp.Or(cmp.Compare(min(a.Leader, 1), min(b.Leader, 1)), compareLoads(b.Load, a.Load))
		})
	}
	printTable(output, "NODE\tROLES\tZONE\tPEER ADDRESS\tSTATE", nodes, rowLimit, func(node admin.Node) string {
		return fmt.Sprintf("%d\t%s\t%s\t%s\t%s%s", node.ID, joinValues(node.Roles), cmp.Or(node.Zone, "-"), node.PeerAddress,
			selectText(node.IsLive, "live", "DOWN"), selectText(node.IsDraining, ", draining", "")+selectText(node.SlowResource != "", ", slow "+node.SlowResource, "")+
				selectText(node.IsLive && node.IsPenalized, fmt.Sprint(", penalized after failure ", node.FailureCount), ""))
	})
	printTable(output, "SHARD\tLEADER\tREPLICAS\t"+loadHeader+"\tDISK", shards, rowLimit, func(shard admin.Shard) string {
		return fmt.Sprintf("%d%s\t%s\t%s\t%s\t%s", shard.ID, selectText(shard.IsDraining, " (removing)", ""),
			selectText(shard.Leader == 0, "NONE", fmt.Sprint(shard.Leader)), joinValues(shard.Replicas), formatLoad(shard.Load), formatBytes(float64(shard.DiskBytes)))
	})
	types := slices.SortedStableFunc(slices.Values(status.Types), func(a, b admin.Type) int { return compareLoads(b.Load, a.Load) })
	printTable(output, "TYPE\tSHARDS\t"+loadHeader, types, rowLimit, func(resourceType admin.Type) string {
		return fmt.Sprintf("%s\t%s\t%s%s", quoteName(resourceType.Name), formatShards(resourceType.Shards), formatLoad(resourceType.Load),
			selectText(resourceType.IsKeyCountStale, " (stale count)", ""))
	})
	if count := len(status.UncountedSpans); count > 0 {
		fmt.Fprintf(output, "\nthe keys of %d of the %d spans were not counted in time, so types may be missing\n", count, len(status.Spans))
	}
	if rowLimit > summaryRowCount {
		printTable(output, "SPAN\tSHARD", status.Spans, rowLimit, func(route keyspace.Route) string { return fmt.Sprintf("%s\t%d", route.Span, route.Shard) })
	}
	printTable(output, "MOVE\tSPAN\tFROM\tTO\tPHASE\tCOPIED\tREASON", status.Moves, rowLimit, func(move admin.Move) string {
		return fmt.Sprintf("%d\t%s\t%d\t%d\t%s\t%s\t%s", move.ID, move.Span, move.Source, move.Destination, move.Phase, formatBytes(float64(move.CopiedBytes)), move.Reason)
	})
	rules := status.Rules
	if len(rules) > rowLimit {
		rules = slices.DeleteFunc(slices.Clone(rules), func(rule admin.Rule) bool { return rule.IsSatisfied })
		fmt.Fprintf(output, "\n%d of %d placement rules are satisfied\n", len(status.Rules)-len(rules), len(status.Rules))
	}
	printTable(output, "RULES", rules, rowLimit, formatRule)
	printTable(output, "INDEXES", status.Indexes, rowLimit, formatIndex)
	printResolvedAlarms(output, status.Nodes, rowLimit)
	printRemovedShardDirectories(output, status.Nodes, rowLimit)
}

func compareLoads(a, b admin.Load) int {
	return cmp.Or(cmp.Compare(a.ReadsPerSecond+a.WritesPerSecond, b.ReadsPerSecond+b.WritesPerSecond), cmp.Compare(a.ByteCount, b.ByteCount))
}

// quantityPattern matches the IDs, ID lists and durations in which problems of one kind differ.
var quantityPattern = regexp.MustCompile(`\d[\d.hmµns ]*`)

// printProblems prints each kind of problem once if there are more than rowLimit problems, so that none hides another kind.
func printProblems(output io.Writer, status admin.Status, rowLimit int) {
	fmt.Fprintln(output, selectText(len(status.Problems) == 0, "\nno problems"+describeSoleGateway(status), "\nPROBLEMS"))
	getKind := func(problem admin.Problem) string { return quantityPattern.ReplaceAllString(problem.Description, "") }
	counts := map[string]int{}
	for _, problem := range status.Problems {
		counts[getKind(problem)]++
	}
	for _, problem := range status.Problems {
		description := problem.Description
		if len(status.Problems) > rowLimit {
			count := counts[getKind(problem)]
			if delete(counts, getKind(problem)); count == 0 {
				continue
			}
			description += selectText(count > 1, fmt.Sprintf(" (%d more like this with --all)", count-1), "")
		}
		fmt.Fprintln(output, "-", description)
		if len(problem.AffectedTypes) > 0 {
			fmt.Fprintln(output, "  affects:", quoteName(strings.Join(problem.AffectedTypes, ", ")))
		}
	}
}

func printZones(output io.Writer, nodes []admin.Node) {
	zoneNodes := map[string][]admin.Node{}
	for _, node := range nodes {
		zoneNodes[node.Zone] = append(zoneNodes[node.Zone], node)
	}
	printTable(output, "ZONE\tCOORDINATORS\tSTORAGE NODES\tGATEWAYS", slices.Sorted(maps.Keys(zoneNodes)), len(zoneNodes), func(zone string) string {
		row := cmp.Or(zone, "-")
		for _, role := range []cluster.Role{cluster.RoleCoordinator, cluster.RoleStorage, cluster.RoleGateway} {
			counts := map[bool]int{}
			for _, node := range zoneNodes[zone] {
				if slices.Contains(node.Roles, string(role)) {
					counts[node.IsLive]++
				}
			}
			row += fmt.Sprintf("\t%d live%s", counts[true], selectText(counts[false] > 0, fmt.Sprintf(", %d DOWN", counts[false]), ""))
		}
		return row
	})
}

func printResolvedAlarms(output io.Writer, nodes []admin.Node, rowLimit int) {
	var rows []string
	for _, node := range nodes {
		for _, alarm := range node.Alarms {
			if alarm.IsResolved {
				shard := selectText(alarm.Kind == cluster.AlarmDamagedLog, "-", fmt.Sprint(alarm.Shard))
				rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s", alarm.Kind, node.ID, shard, alarm.Description))
			}
		}
	}
	printTable(output, "RESOLVED ALARM\tNODE\tSHARD\tCAUSE", rows, rowLimit, func(row string) string { return row })
}

func printRemovedShardDirectories(output io.Writer, nodes []admin.Node, rowLimit int) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node admin.Node) bool { return len(node.RemovedShardDirectories) == 0 })
	printTable(output, "NODE\tKEPT DATA OF REMOVED SHARDS (see docs/recovery.md)", nodes, rowLimit, func(node admin.Node) string {
		return fmt.Sprintf("%d\t%s", node.ID, quoteName(strings.Join(node.RemovedShardDirectories, ", ")))
	})
}

func printVersions(output io.Writer, status admin.Status, rowLimit int) {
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
		fmt.Fprintln(output, "; the next one waits for",
			selectText(len(remaining) > rowLimit, fmt.Sprint(len(remaining), " nodes (listed with --all)"), "nodes "+joinValues(remaining)))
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
