package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/internal/server/process"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
	"github.com/rovana-cloud/kshard/internal/tools/recovery"
)

func init() {
	addSubcommand("recover", func() *cobra.Command {
		command := newCommandGroup("catalog", "Rebuild the catalog after the loss of most coordinators' disks",
			newCatalogInspectCommand(), newCatalogPlanCommand(), newCatalogApplyCommand())
		command.Long = `Rebuild the catalog from the disks that are left. Stop all nodes, "inspect" each coordinator and
storage node, build one "plan" from all reports, "apply" it on each of those nodes, and start all nodes.`
		return command
	})
}

// newDiskCommand returns a command that runs on the locked data directory of a stopped node.
func newDiskCommand(command *cobra.Command, run func(disk recovery.Disk, arguments []string) error) *cobra.Command {
	fs := process.NewFailStopFS(vfs.Default, func(err error) {
		command.PrintErrf("kshard: %v; free space on the disk or repair it, and run the command again\n", err)
		os.Exit(1)
	})
	disk, flags := recovery.Disk{FS: fs, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), GetFileIdentity: raftstore.GetFileIdentity}, command.Flags()
	clusterFile := flags.String("cluster-file", "", "the cluster's YAML file")
	flags.Uint32Var((*uint32)(&disk.Node), "id", 0, "this node's id in the cluster file")
	flags.StringVar(&disk.Directory, "data-dir", "", "directory of this node's data")
	markRequired(command, "cluster-file", "id", "data-dir")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		file, err := config.Load(*clusterFile)
		if err != nil {
			return err
		}
		if file.FindNode(disk.Node) == nil {
			return fmt.Errorf("the cluster file has no node with id %d", disk.Node)
		}
		disk.KeyPrefix, disk.BootRecord = file.Settings.KeyPrefix, process.OpenBootRecord()
		disk.Directory, err = resolveDataDirectory(disk.Directory)
		if err != nil {
			return err
		}
		if err := recovery.CheckDirectory(disk); err != nil {
			return err
		}
		lock, err := process.LockDirectory(disk.Directory)
		if err != nil {
			return err
		}
		disk.Time = time.Now()
		return errors.Join(run(disk, arguments), lock.Close())
	}
	return command
}

func newCatalogInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "inspect --cluster-file FILE --id ID --data-dir DIR",
		Short:   "Print a report of a stopped node's data directory, which may be empty",
		Example: "  kshard recover catalog inspect --cluster-file cluster.yaml --id 4 --data-dir /var/lib/kshard/4 > node-4.report",
		Args:    cobra.NoArgs,
	}
	return newDiskCommand(command, func(disk recovery.Disk, _ []string) error {
		report, err := recovery.InspectDisk(disk)
		if err != nil {
			return err
		}
		if len(report.Replicas) == 0 {
			fmt.Fprintf(command.ErrOrStderr(), "warning: %q has no replica, so node %d counts as lost; check --data-dir\n", disk.Directory, disk.Node)
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	})
}

func newCatalogPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "plan --cluster-file FILE --output PLAN REPORT...",
		Short:   "Print what may be lost and, once that is confirmed, write the new catalog to PLAN",
		Example: "  kshard recover catalog plan --cluster-file cluster.yaml --output recovery.plan node-*.report",
		Args:    cobra.MinimumNArgs(1),
	}
	clusterFile := command.Flags().String("cluster-file", "", "the cluster's YAML file")
	outputPath := command.Flags().String("output", "", "the plan's file, which must not hold anything else")
	confirmation := command.Flags().String("confirm", "", confirmHelp)
	minRevision := command.Flags().Int64("min-revision", 0, minRevisionHelp)
	markRequired(command, "cluster-file", "output")
	command.RunE = func(command *cobra.Command, paths []string) error {
		now := time.Now()
		plan, err := buildCatalogPlan(*clusterFile, paths, domain.Revision(*minRevision), now)
		if err != nil {
			return err
		}
		for _, line := range slices.Concat(plan.Actions, plan.Losses) {
			fmt.Fprintln(command.OutOrStdout(), line)
		}
		if plan.MayLoseKeys {
			fmt.Fprint(command.OutOrStdout(), kubecheck.GarbageCollectionNotice)
		}
		if err := checkConfirmation(*confirmation, plan.Confirmation); err != nil {
			return err
		}
		time.Sleep(time.Until(now.Add(cluster.FloorDelay))) // No node may serve the plan's revisions earlier.
		if err := writeCatalogPlan(*outputPath, plan); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "done: apply %q on each of the %d inspected nodes\n", *outputPath, len(paths))
		return nil
	}
	return command
}

// writeCatalogPlan replaces no file: each plan has its own cluster ID, and some disks may already have that of an earlier one.
// Nor does it report an earlier plan as its result, since that plan may have another --min-revision.
func writeCatalogPlan(path string, plan *recovery.Plan) error {
	checkAbsence := func() error {
		var existing recovery.Plan
		if readJSONFile(path, &existing) == nil && existing.Verify() == nil && existing.Confirmation == plan.Confirmation {
			return fmt.Errorf("%q already holds a complete plan for these reports. Apply it, "+
				"or pass another --output, and apply the new plan on all nodes", path)
		}
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%q exists and is not the plan for these reports; pass another --output, and apply the new plan on all nodes", path)
		}
		return nil
	}
	return atomicfile.WriteStream(path, checkAbsence, func(output io.Writer) error { return json.NewEncoder(output).Encode(plan) })
}

func buildCatalogPlan(clusterFile string, reportPaths []string, minRevision domain.Revision, now time.Time) (*recovery.Plan, error) {
	file, err := config.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	reports := make([]recovery.Report, len(reportPaths))
	for index, path := range reportPaths {
		if err := readJSONFile(path, &reports[index]); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(reports, func(a, b recovery.Report) int { return cmp.Compare(a.Node, b.Node) })
	options := recovery.Options{
		KeyPrefix: file.Settings.KeyPrefix, Settings: file.GetInitialSettings(), ClusterID: rand.Uint64()>>11 | 1, Time: now, MinRevision: minRevision,
	}
	for _, configured := range file.Nodes {
		options.Nodes = append(options.Nodes, configured.GetRecord())
	}
	return recovery.BuildPlan(reports, options)
}

func newCatalogApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "apply PLAN --cluster-file FILE --id ID --data-dir DIR",
		Short:   "Make a stopped node a member of the recovered cluster",
		Example: "  kshard recover catalog apply recovery.plan --cluster-file cluster.yaml --id 4 --data-dir /var/lib/kshard/4",
		Args:    cobra.ExactArgs(1),
	}
	return newDiskCommand(command, func(disk recovery.Disk, arguments []string) error {
		var plan recovery.Plan
		if err := readJSONFile(arguments[0], &plan); err != nil {
			return err
		}
		if err := plan.Verify(); err != nil {
			return fmt.Errorf("%q is not the output of `kshard recover catalog plan`: %w", arguments[0], err)
		}
		if err := recovery.ApplyPlan(disk, &plan); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "done: node %d belongs to the recovered cluster %x\n", disk.Node, plan.State.ClusterID)
		return nil
	})
}

func readJSONFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return fmt.Errorf("read %q: %w", path, err)
	}
	return nil
}
