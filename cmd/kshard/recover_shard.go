package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
	"github.com/rovana-cloud/kshard/internal/tools/shardfill"
)

func init() { addSubcommand("recover", newRecoverShardCommand) }

// shardRecovery is one run of `kshard recover shard`.
type shardRecovery struct {
	goalFlags
	request admin.RecoverShardRequest
	// confirmation is the operator's code. Unlike the controller's, it also covers the backup.
	confirmation string
	// file and source are nil without --backup.
	file               *backup.File
	source             *shardfill.FillSource
	cluster            *clusterclient.Cluster
	allowsOtherCluster bool
	backupRevision     domain.Revision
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
	backupPath := command.Flags().String("backup", "", "take the shard's objects from the backup at `LOCATION`; its keys are refused until all are written")
	command.Flags().BoolVar(&r.request.IsEmpty, "empty", false, "start the new shard without any key")
	command.Flags().StringVar(&r.confirmation, "confirm", "", confirmHelp)
	command.Flags().BoolVar(&r.allowsOtherCluster, "allow-other-cluster", false, "accept a --backup with another cluster ID")
	r.addAcceptFlag(command)
	key := addKeyFlag(command)
	command.Flags().Int64Var((*int64)(&r.backupRevision), "revision", 0, "take the state of a continuous --backup at this revision instead of its last one")
	command.MarkFlagsMutuallyExclusive("backup", "empty")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shards, err := parseIDs[domain.ShardID]("SHARD", arguments[0])
		if err = cmp.Or(err, checkRevisionFlag(command, r.backupRevision)); err != nil {
			return err
		} else if r.backupRevision != 0 && !command.Flags().Changed("backup") {
			return errors.New("--revision needs --backup")
		}
		r.request.Shard = shards[0]
		r.cluster, err = r.connectCluster(command.Context())
		if err != nil {
			return err
		}
		defer r.cluster.Close()
		if command.Flags().Changed("backup") {
			return r.recoverFromBackup(command, *backupPath, key.key)
		}
		return r.replaceShard(command)
	}
	return command
}

func (r *shardRecovery) recoverFromBackup(command *cobra.Command, path string, key *encryption.Key) (err error) {
	// The confirmation covers the state, so each repetition must get the same one, also after the recovery has caused a gap.
	r.file, err = openBackup(command, path, key, archive.Target{Revision: r.backupRevision, IsRepeatable: r.backupRevision == 0})
	if err != nil {
		return err
	}
	defer r.file.Close()
	reportManifest(newTransferReporter(command), r.file)
	if err := r.cluster.CheckKeyPrefix(r.file); err != nil {
		return err
	}
	if !r.cluster.IsSourceOf(r.file) && !r.allowsOtherCluster {
		return fmt.Errorf("%q is a backup of another cluster, %x instead of %x; pass --allow-other-cluster if this cluster was restored from that one",
			path, r.file.Manifest.ClusterID, r.cluster.State.ClusterID)
	}
	r.request.IsEmpty, r.request.IsRestoring = true, true
	return r.replaceShard(command)
}

func (r *shardRecovery) replaceShard(command *cobra.Command) error {
	plan, err := r.requestRecovery(command)
	if err != nil {
		return err
	}
	guard, err := kubecheck.NewControllerGuard(command.Context(), r.cluster, plan.Spans, newTransferReporter(command))
	if err == nil && (plan.Successor == 0 || plan.IsRestoring) {
		err = r.confirmPlan(command, plan, guard)
	}
	if err == nil {
		err = guard.CheckLease(command.Context())
	}
	if err != nil {
		return err
	}
	if err := r.executePlan(command, &plan); err != nil {
		return err
	}
	if err := guard.VerifyRecovery(command.Context(), plan.Spans, command.OutOrStdout()); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "done: shard %d has replaced shard %d\n", plan.Successor, r.request.Shard)
	return nil
}

// executePlan returns nil once the successor serves clients. It updates plan.
func (r *shardRecovery) executePlan(command *cobra.Command, plan *admin.ShardRecovery) (err error) {
	r.request.Confirmation = plan.Confirmation
	*plan, err = r.requestRecovery(command)
	switch {
	case err != nil:
		return err
	case plan.Confirmation != r.request.Confirmation:
		return fmt.Errorf("another command has replaced shard %d meanwhile, with a different plan; see `kshard status`", r.request.Shard)
	case plan.IsRestoring:
		err = r.fillShard(command)
	case r.file != nil:
		return fmt.Errorf("shard %d has replaced shard %d and already serves clients, so nothing was written; "+
			"`kshard restore --prefix` adds objects to it, and --empty in place of --backup only repeats the final checks", plan.Successor, r.request.Shard)
	case r.request.IsEmpty != (plan.SourceNode == 0):
		return fmt.Errorf("shard %d has already been replaced by shard %d, from another source", r.request.Shard, plan.Successor)
	default:
		err = r.waitForGoal(command, admin.Goal{AddedShard: plan.Successor})
	}
	if err == nil {
		err = r.waitForGateways(command, plan)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe recovery as shard %d is unfinished; repeat the command to finish it", err, plan.Successor)
	}
	if plan.UnfilledShard != 0 {
		return fmt.Errorf("shard %d has replaced shard %d, but its keys stay refused until `kshard recover shard %d` has finished, with --backup or --empty",
			plan.Successor, r.request.Shard, plan.UnfilledShard)
	}
	return nil
}

func (r *shardRecovery) requestRecovery(command *cobra.Command) (plan admin.ShardRecovery, err error) {
	err = r.callAdmin(command.Context(), admin.MethodRecoverShard, r.request, &plan)
	return plan, err
}

// waitForGateways returns once no live gateway accepts a reply of the replaced shard, or refuses its keys.
// It then updates plan.
func (r *shardRecovery) waitForGateways(command *cobra.Command, plan *admin.ShardRecovery) error {
	current, err := r.requestRecovery(command)
	if err != nil {
		return err
	}
	if err := r.waitForGoal(command, admin.Goal{GatewayCatalogVersion: current.CatalogVersion}); err != nil {
		return err
	}
	current, err = r.requestRecovery(command) // A gateway may have become silent meanwhile.
	if err != nil {
		return err
	}
	*plan = current
	if len(plan.UninformedGateways) > 0 {
		time.Sleep(cluster.MaxUncheckedWriteAge)
		fmt.Fprintf(command.OutOrStdout(), "warning: the gateways on nodes %s are unreachable. Make sure that they are stopped: one whose machine is suspended may still acknowledge a lost write.\n",
			joinValues(plan.UninformedGateways))
	}
	return err
}

// confirmPlan prints plan and fails, unless the operator has confirmed it with the same flags and file.
func (r *shardRecovery) confirmPlan(command *cobra.Command, plan admin.ShardRecovery, guard *kubecheck.ControllerGuard) (err error) {
	if plan.IsRestoring && !r.request.IsEmpty {
		return fmt.Errorf("shard %d waits for its objects; pass --backup or --empty", plan.Successor)
	}
	inputs := []any{r.cluster.State.ClusterID, r.request, plan.Confirmation, plan.Spans}
	if r.file != nil {
		if len(plan.Spans) > 0 && len(keyspace.SubtractSpans(plan.Spans, r.file.Manifest.MissingSpans)) == 0 {
			return fmt.Errorf("the partial backup lacks all keys of shard %d; pass an earlier backup, or --empty", r.request.Shard)
		}
		if r.source, err = shardfill.OpenFillSource(command.Context(), r.cluster, r.file, plan.Spans, newTransferReporter(command)); err != nil {
			return err
		}
		inputs = append(inputs, r.file.Manifest, r.source.Digest)
	}
	// A code that includes the operator's statement stays valid if the Lease becomes readable, but not conversely.
	detectionErr, statedInputs := guard.CheckDetectability(), append(slices.Clip(inputs), "kube-controller-manager is stopped")
	if detectionErr != nil || r.confirmation == admin.ComputeConfirmation(statedInputs...) {
		inputs = statedInputs
	}
	if err = checkConfirmation(r.confirmation, admin.ComputeConfirmation(inputs...)); err != nil {
		r.printPlan(command.OutOrStdout(), plan)
		fmt.Fprint(command.OutOrStdout(), kubecheck.DescribeGarbageCollection(r.cluster, plan.Spans))
		if detectionErr != nil {
			err = fmt.Errorf("%w.\nCheck that yourself: with the following code, you state that every instance is stopped.\n%w", detectionErr, err)
		}
	}
	return err
}

// fillShard writes the backup, if there is one, and then opens the keys to clients.
func (r *shardRecovery) fillShard(command *cobra.Command) error {
	if r.file != nil {
		if err := shardfill.FillShard(command.Context(), r.cluster, r.request.Shard, r.source, newTransferReporter(command)); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "restored %d objects, and verified them\n", r.source.ObjectCount)
	}
	return shardfill.FinishFill(command.Context(), r.cluster, r.request.Shard)
}

func (r *shardRecovery) printPlan(output io.Writer, plan admin.ShardRecovery) {
	if plan.IsRestoring {
		r.printFillPlan(output, plan)
		return
	}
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
		fmt.Fprintln(output, "with the backup's objects.")
		r.printBackupLosses(output, plan)
		return
	default:
		fmt.Fprintln(output, "empty.")
	}
	printLostSpans(output, plan.EmptySpans)
	for _, span := range plan.MovedSpans {
		fmt.Fprintf(output, "KEPT BUT NOT SERVED: the replica's keys in %v, which another shard owns, as fork-shard-%d-* in the data directory of node %d\n",
			span, r.request.Shard, plan.SourceNode)
	}
}

func (r *shardRecovery) printFillPlan(output io.Writer, plan admin.ShardRecovery) {
	if r.file == nil {
		fmt.Fprintf(output, "LOST: the keys in %v that no backup has restored so far\n", plan.Spans)
		return
	}
	fmt.Fprintf(output, "Shard %d receives the backup's objects in %v, in place of any that an earlier command has written.\n", plan.Successor, plan.Spans)
	r.printBackupLosses(output, plan)
}

func (r *shardRecovery) printBackupLosses(output io.Writer, plan admin.ShardRecovery) {
	fmt.Fprintf(output, "The backup has %d objects of this shard.\n", r.source.ObjectCount)
	fmt.Fprintf(output, "LOST: changes of these keys after revision %d\n", r.file.Manifest.Revision)
	printLostSpans(output, keyspace.IntersectSpans(plan.Spans, r.file.Manifest.MissingSpans))
}

func printLostSpans(output io.Writer, spans []keyspace.Span) {
	for _, span := range spans {
		fmt.Fprintf(output, "LOST: all keys in %v\n", span)
	}
}
