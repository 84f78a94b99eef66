package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/migration"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

func init() { addCommand(newRestoreCommand) }

const minRevisionHelp = "a revision that no client's exceeds; continue above it, and do not check the clocks"

const controllerManagerAdvice = "Stop every kube-controller-manager before you start the API servers: one that remembers deletions from after the backup would delete restored objects."

type restoreFlags struct {
	*connectionFlags
	isVerifyOnly, isToEtcd, allowsPartial bool
	isFollowing, isPromoting              bool
	target                                archive.Target
	bumpValidity                          time.Duration
	minRevision                           int64
	key                                   *keyFlag
	merge                                 *mergeFlags
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore (LOCATION | --promote | --abort)",
		Short: "Load a backup into an empty cluster or etcd, or a part of it into a cluster in use",
		Long: `Load a backup into a running, empty cluster of any shape. Objects keep their revisions and their
remaining TTLs, new revisions start above all earlier clusters', and old watches and continue
tokens expire. The command changes nothing if the cluster holds keys, or the state cannot be read intact.
If a base of a continuous backup is damaged, the command warns and uses the previous one.

Stop the API servers first: the cluster refuses clients until the restore has finished. An
interrupted restore can be repeated.

With --namespace or --prefix, the cluster stays in use. The selected objects are written as new
writes, which watches see. Nothing is deleted, and nothing is overwritten without --overwrite.

In both cases, stop every kube-controller-manager first. Its garbage collector remembers deleted
owners, and would delete their restored dependents.

From a continuous backup, the command takes the last state, or that of --time or --revision. With
--follow, it keeps the cluster current as a standby, until --promote opens it to clients.

` + locationHelp,
		Example: `  kshard restore kshard.backup --endpoints 10.0.0.7:2379
  kshard restore s3://backups/production --time 2027-01-08T14:04:50Z --endpoints 10.0.0.7:2379
  kshard restore kshard.backup --verify-only
  kshard restore kshard.backup --namespace shop --dry-run --endpoints 10.0.0.7:2379
  kshard restore kshard.backup --to-etcd --endpoints 10.0.1.1:2379`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, isAbort := &restoreFlags{connectionFlags: addConnectionFlags(command), key: addKeyFlag(command)}, addAbortFlag(command)
	command.Flags().BoolVar(&flags.isVerifyOnly, "verify-only", false, "check the whole backup, or only the state of --revision or --time, and contact no cluster")
	command.Flags().Int64Var(&flags.minRevision, "min-revision", 0, minRevisionHelp)
	command.Flags().BoolVar(&flags.isToEtcd, "to-etcd", false, "--endpoints and the TLS flags name an empty etcd, which assigns new revisions")
	command.Flags().DurationVar(&flags.bumpValidity, "bump-validity", 5*time.Minute, "with --to-etcd, the time that you need to recreate etcd with the printed --bump-revision; the load ends no earlier")
	command.Flags().BoolVar(&flags.allowsPartial, "allow-partial", false, "load a backup that has skipped unreachable shards")
	var pastTime pastTimeFlag
	command.Flags().Var(&pastTime, "time", "take a continuous backup's state just before this time: RFC 3339, or a duration before now such as 10m")
	command.Flags().Int64Var((*int64)(&flags.target.Revision), "revision", 0, "take a continuous backup's state at this revision (a resourceVersion)")
	command.Flags().BoolVar(&flags.isFollowing, "follow", false, "keep the cluster current with a continuous backup, and closed to clients")
	command.Flags().BoolVar(&flags.isPromoting, "promote", false, "open a cluster that --follow has loaded; with LOCATION, first store the remaining changes")
	command.MarkFlagsMutuallyExclusive("abort", "follow", "promote", "time", "revision")
	flags.addAcceptFlag(command)
	flags.merge = addMergeFlags(command)
	for _, selector := range []string{"namespace", "prefix"} {
		command.MarkFlagsMutuallyExclusive("abort", "verify-only", "to-etcd", "follow", "promote", selector)
		command.MarkFlagsMutuallyExclusive("abort", "verify-only", "min-revision", selector)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := cmp.Or(flags.merge.parseSelection(), checkRevisionFlag(command, flags.target.Revision)); err != nil {
			return err
		} else if pastTime.value != nil {
			flags.target.Time = *pastTime.value
		}
		switch {
		case *isAbort == (len(arguments) == 1) && !flags.isPromoting:
			return errors.New("pass either the LOCATION of a backup or --abort")
		case command.Flags().Changed("bump-validity") && !flags.isToEtcd:
			return errors.New("--bump-validity needs --to-etcd")
		case flags.bumpValidity <= 0 || flags.bumpValidity > migration.MaxBumpValidity:
			return fmt.Errorf("--bump-validity is %v, but must be positive and at most %v", flags.bumpValidity, migration.MaxBumpValidity)
		case *isAbort:
			return flags.runAbort(command)
		case flags.isFollowing || flags.isPromoting:
			return flags.runStandby(command, arguments)
		}
		return flags.runRestore(command, arguments[0])
	}
	return command
}

func (f *restoreFlags) runRestore(command *cobra.Command, location string) error {
	ctx, reporter := command.Context(), newTransferReporter(command)
	file, err := openBackup(command, location, f.key.key, f.target)
	if err != nil {
		return err
	}
	defer file.Close()
	reportManifest(reporter, file)
	if len(file.Manifest.MissingSpans) > 0 && !f.allowsPartial && !f.isVerifyOnly && !f.merge.hasSelection() {
		return errors.New("the backup is partial; pass --allow-partial to load it without the missing keys")
	}
	if f.isVerifyOnly {
		result, err := file.VerifyObjects(ctx, reporter)
		if err == nil && !f.target.IsPast() {
			err = verifyHistory(command, location, f.key.key)
		}
		return reporter.printResult("verified", result, err)
	}
	if f.isToEtcd {
		etcd, err := f.connectEtcd(ctx)
		if err != nil {
			return err
		}
		defer etcd.Close()
		result, err := etcd.LoadFile(ctx, file, migration.LoadOptions{MinRevision: domain.Revision(f.minRevision), BumpValidity: f.bumpValidity}, reporter)
		return reporter.printResult("loaded", result, err)
	}
	cluster, err := f.connectCluster(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if f.merge.hasSelection() {
		return f.runMerge(command, cluster, file, reporter)
	}
	result, err := restore.LoadCluster(ctx, cluster, file, domain.Revision(f.minRevision), reporter)
	if err == nil {
		reporter.ReportMessage(controllerManagerAdvice)
	}
	return reporter.printResult("restored", result, err)
}

func reportManifest(reporter paging.Reporter, file *backup.File) {
	reporter.ReportMessage("backup of cluster %x at revision %d, started %s", file.Manifest.ClusterID, file.Manifest.Revision, file.Manifest.StartTime.Format(time.RFC3339))
	file.Manifest.ReportMissingSpans(reporter)
}
