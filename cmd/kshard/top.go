package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/traffic"
)

func init() { addCommand(newTopCommand) }

// otherGatewayTimeout bounds the delay that a dead gateway causes.
const otherGatewayTimeout = 5 * time.Second

// topResult is the output of `kshard top --output json`.
type topResult struct {
	// Gateways have answered. MissingGateways has the error of each other one.
	Gateways        []domain.NodeID          `json:"gateways"`
	MissingGateways map[domain.NodeID]string `json:"missing_gateways"`
	traffic.Report
}

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the heaviest clients, types, namespaces and keys",
		Long: `Show the sampled traffic of the last 15 to 30 seconds, summed over all gateways. The command learns
the gateways from one of --endpoints, and connects to the client_address of each.`,
		Example: `  kshard top
  kshard top --limit 50 --output json`,
		Args: cobra.NoArgs,
	}
	rowLimit := command.Flags().Int("limit", 10, "rows of each table")
	connection, printResult := addConnectionFlags(command), addOutputFlag(command, printTop)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *rowLimit < 1 || *rowLimit > traffic.MaxRowCount {
			return fmt.Errorf("--limit is %d, expected 1 to %d", *rowLimit, traffic.MaxRowCount)
		}
		result, err := collectTraffic(command.Context(), connection, *rowLimit)
		if err != nil {
			return err
		}
		return printResult(result)
	}
	return command
}

func collectTraffic(ctx context.Context, connection *connectionFlags, rowLimit int) (topResult, error) {
	var first admin.GatewayTraffic
	err := connection.callAdmin(ctx, admin.MethodTop, nil, &first)
	if err != nil {
		return topResult{}, err
	}
	result, reports := topResult{Gateways: []domain.NodeID{first.Node}, MissingGateways: map[domain.NodeID]string{}}, []traffic.Report{first.Report}
	var group sync.WaitGroup
	var mutex sync.Mutex
	for node, address := range first.OtherGateways {
		group.Go(func() {
			report, err := fetchGatewayTraffic(ctx, *connection, node, address)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result.MissingGateways[node] = err.Error()
			} else {
				result.Gateways, reports = append(result.Gateways, node), append(reports, report)
			}
		})
	}
	group.Wait()
	slices.Sort(result.Gateways)
	result.Report = traffic.MergeReports(reports, rowLimit)
	return result, nil
}

func fetchGatewayTraffic(ctx context.Context, connection connectionFlags, node domain.NodeID, address string) (traffic.Report, error) {
	var reply admin.GatewayTraffic
	connection.endpoints, connection.client, connection.timeout = []string{address}, nil, min(connection.timeout, otherGatewayTimeout)
	err := connection.callAdmin(ctx, admin.MethodTop, nil, &reply)
	if err == nil && reply.Node != node {
		err = fmt.Errorf("node %d answered at its client_address %s", reply.Node, address)
	}
	return reply.Report, err
}

func printTop(output io.Writer, result topResult) {
	printTable := func(title string, rows ...traffic.Row) {
		fmt.Fprintf(output, "\nSHARE\tREADS/S\tWRITES/S\tLISTS/S\tEVENTS/S\tBYTES/S\t%s\n", title)
		for _, row := range rows {
			rates := row.PerSecond
			fmt.Fprintf(output, "%.1f%%\t%.1f\t%.1f\t%.2f\t%.1f\t%s\t%s\n", 100*rates.GetCost()/max(result.PerSecond.GetCost(), 1),
				rates.Reads, rates.Writes, rates.Lists, rates.Events, formatBytes(rates.Bytes), row.Name)
		}
	}
	fmt.Fprintln(output, "Sampled traffic of the last 15 to 30 seconds")
	printTable("GATEWAYS", traffic.Row{Name: joinValues(result.Gateways), PerSecond: result.PerSecond})
	printTable("CLIENT", result.Clients...)
	printTable("TYPE", result.Types...)
	printTable("NAMESPACE", result.Namespaces...)
	printTable("KEY OR LISTED PREFIX", result.Keys...)
	for _, node := range slices.Sorted(maps.Keys(result.MissingGateways)) {
		fmt.Fprintf(output, "\nwarning: the figures lack gateway %d: %s\n", node, result.MissingGateways[node])
	}
}
