package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/migration"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

// connectCluster opens the connection of a backup, a restore or an import.
func (c *connectionFlags) connectCluster(ctx context.Context) (*clusterclient.Cluster, error) {
	client, err := c.getClient()
	if err != nil {
		return nil, err
	}
	cluster, err := clusterclient.Connect(ctx, client, c.timeout)
	if err == nil && c.checklist != nil {
		cluster.Checklist = c.checklist
	}
	return cluster, err
}

func (c *connectionFlags) addAcceptFlag(command *cobra.Command) {
	c.checklist = &checklist.Checklist{}
	command.Flags().Var(c.checklist, "accept-unverified", "go on although the command cannot complete these checks, which its refusal names")
}

// reconnectCluster is connectCluster with a client of its own, which may reach a recovered cluster. It is safe for concurrent use.
func (c *connectionFlags) reconnectCluster(ctx context.Context) (*clusterclient.Cluster, error) {
	flags := *c
	flags.client = nil
	return flags.connectCluster(ctx)
}

// connectEtcd is connectCluster for flags that name an etcd cluster.
func (c *connectionFlags) connectEtcd(ctx context.Context) (*migration.Etcd, error) {
	tlsConfig, err := c.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	return migration.ConnectEtcd(ctx, c.getAddresses(), tlsConfig, c.timeout)
}

// addAbortFlag adds the flag that selects runAbort.
func addAbortFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("abort", false, "delete the data of an unfinished restore or import, and open the empty cluster to clients")
}

const abortedMessage = "aborted: the cluster is empty and serves clients"

func (c *connectionFlags) runAbort(command *cobra.Command) error {
	cluster, err := c.connectCluster(command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := restore.AbortIngest(command.Context(), cluster); err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), abortedMessage)
	fmt.Fprintln(command.ErrOrStderr(), "An import that had begun its cut-over has left etcd read-only.", migration.DisarmAdvice)
	return nil
}

// transferReporter prints progress to standard error, at most once per progressInterval.
type transferReporter struct {
	command              *cobra.Command
	startTime, printTime time.Time
}

func newTransferReporter(command *cobra.Command) *transferReporter {
	return &transferReporter{command: command, startTime: time.Now(), printTime: time.Now()}
}

func (r *transferReporter) ReportProgress(step string, totals paging.Totals) {
	if time.Since(r.printTime) >= progressInterval {
		r.printTime = time.Now()
		r.ReportMessage("%s: %s", step, describeTotals(totals))
	}
}

func (r *transferReporter) ReportMessage(format string, arguments ...any) {
	fmt.Fprintf(r.command.ErrOrStderr(), format+"\n", arguments...)
}

// printResult prints the summary of a command that succeeded, or returns err.
func (r *transferReporter) printResult(verb string, result paging.Result, err error) error {
	if err == nil {
		fmt.Fprintf(r.command.OutOrStdout(), "%s %s at revision %d in %.1f s\n", verb, describeTotals(result.Totals), result.Revision, time.Since(r.startTime).Seconds())
	}
	return err
}

func describeTotals(totals paging.Totals) string {
	return fmt.Sprintf("%d objects (%s)", totals.ObjectCount, formatBytes(float64(totals.ByteCount)))
}
