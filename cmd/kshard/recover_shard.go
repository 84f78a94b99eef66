package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/admin"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/transfer"
	"github.com/rovana-cloud/kshard/internal/wire"
)

func init() { addSubcommand("recover", newRecoverShardCommand) }

// shardRecovery is one run of `kshard recover shard`.
type shardRecovery struct {
	goalFlags
	request admin.RecoverShardRequest
	// file and cluster are nil without --backup.
	file    *transfer.File
	cluster *transfer.Cluster
}

func newRecoverShardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shard SHARD",
		Short: "Replace a shard that has lost its majority",
		Long: `Replace a shard that has lost its majority for good by a new shard, which starts with the data of
the best surviving replica. Acknowledged writes may be lost, so first try to start the absent nodes.

Without --confirm, the command only prints what may be lost. Watches and continue tokens of the
shard's keys expire. Other shards keep their data and their watches. An interrupted command can be repeated.`,
		Example: `  kshard recover shard 2
  kshard recover shard 2 --confirm 1f0c93aa
  kshard recover shard 2 --backup kshard.backup`,
		Args: cobra.ExactArgs(1),
	}
	r := &shardRecovery{goalFlags: goalFlags{connectionFlags: addConnectionFlags(command)}}
	backupPath := command.Flags().String("backup", "", "start empty, and then write the shard's objects from the backup at `PATH`; stop the API servers first")
	command.Flags().BoolVar(&r.request.IsEmpty, "empty", false, "start the new shard without any key")
	command.Flags().StringVar(&r.request.Confirmation, "confirm", "", confirmHelp)
	command.MarkFlagsMutuallyExclusive("backup", "empty")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shards, err := parseIDs[wire.ShardID]("SHARD", arguments[0])
		if err != nil {
			return err
		}
		r.request.Shard = shards[0]
		if command.Flags().Changed("backup") {
			return r.recoverFromBackup(command, *backupPath)
		}
		return r.replaceShard(command)
	}
	return command
}

// recoverFromBackup changes nothing before it has checked the whole file.
func (r *shardRecovery) recoverFromBackup(command *cobra.Command, path string) (err error) {
	r.file, err = transfer.OpenFile(path)
	if err != nil {
		return err
	}
	defer r.file.Close()
	r.cluster, err = r.connectCluster(command.Context())
	if err != nil {
		return err
	}
	defer r.cluster.Close()
	reporter := newTransferReporter(command)
	reportManifest(reporter, r.file)
	_, err = r.file.Verify(command.Context(), reporter)
	if err := errors.Join(err, r.cluster.CheckKeyPrefix(r.file)); err != nil {
		return err
	}
	r.request.IsEmpty = true
	return r.replaceShard(command)
}

func (r *shardRecovery) replaceShard(command *cobra.Command) error {
	var plan admin.ShardRecovery
	if err := r.callAdmin(command.Context(), admin.MethodRecoverShard, r.request, &plan); err != nil {
		return err
	}
	switch {
	case plan.Successor == 0:
		r.printPlan(command.OutOrStdout(), plan)
		return newUnconfirmedError(plan.Confirmation)
	case r.request.IsEmpty != (plan.SourceNode == 0):
		return fmt.Errorf("shard %d has already been replaced by shard %d, from another source", r.request.Shard, plan.Successor)
	case r.file != nil && r.request.Confirmation == "":
		fmt.Fprintf(command.OutOrStdout(), "Shard %d has replaced shard %d. Each absent key of %v is created from the backup, even if a client has deleted it.\n",
			plan.Successor, r.request.Shard, plan.Spans)
		return newUnconfirmedError(fmt.Sprint(plan.Successor))
	}
	if err := r.waitForGoal(command, admin.Goal{AddedShard: plan.Successor}); err != nil {
		return fmt.Errorf("%w\nThe recovery continues as shard %d; repeat the command to finish it", err, plan.Successor)
	}
	if r.file != nil {
		if err := r.writeObjects(command, plan.Spans); err != nil {
			return err
		}
	}
	fmt.Fprintf(command.OutOrStdout(), "done: shard %d has replaced shard %d\n", plan.Successor, r.request.Shard)
	return nil
}

func (r *shardRecovery) writeObjects(command *cobra.Command, spans []keyspace.Span) error {
	client, err := r.connectEtcd(command.Context())
	if err != nil {
		return err
	}
	defer client.Close()
	options := transfer.MergeOptions{Selection: transfer.Selection{Spans: spans}}
	counts, err := r.cluster.MergeFile(command.Context(), client, r.file, options, newTransferReporter(command))
	if err != nil && !errors.Is(err, transfer.ErrEmptySelection) {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "restored: %d created, %d kept with another value, %d identical\n",
		counts[transfer.ActionCreate], counts[transfer.ActionKeep], counts[transfer.ActionIdentical])
	return nil
}

func (r *shardRecovery) printPlan(output io.Writer, plan admin.ShardRecovery) {
	fmt.Fprintf(output, "Shard %d has lost its replicas on nodes %s. It owns:\n", r.request.Shard, joinValues(plan.LostNodes))
	for _, span := range plan.Spans {
		fmt.Fprintf(output, "  %v\n", span)
	}
	for _, survivor := range plan.Survivors {
		fmt.Fprintf(output, "Node %d has a replica with %d keys, as of revision %d.\n", survivor.Node, survivor.KeyCount, survivor.LastRevision)
	}
	fmt.Fprintf(output, "A new shard on nodes %s starts ", joinValues(plan.Nodes))
	switch {
	case plan.SourceNode != 0:
		fmt.Fprintf(output, "with the replica of node %d.\nMAY BE LOST: changes of these keys after revision %d\n", plan.SourceNode, plan.Survivors[0].LastRevision)
	case r.file != nil:
		fmt.Fprintf(output, "empty, and receives the backup's objects.\nLOST: changes of these keys after revision %d\n", r.file.Manifest.Revision)
		plan.EmptySpans = keyspace.IntersectSpans(plan.Spans, r.file.Manifest.MissingSpans)
	default:
		fmt.Fprintln(output, "empty.")
	}
	for _, span := range plan.EmptySpans {
		fmt.Fprintf(output, "LOST: all keys in %v\n", span)
	}
}
