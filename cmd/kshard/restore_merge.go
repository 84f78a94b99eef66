package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/undo"
)

// mergeFlags are the flags of a restore into a cluster that is in use.
type mergeFlags struct {
	options  undo.MergeOptions
	prefixes []string
}

func addMergeFlags(command *cobra.Command) *mergeFlags {
	f, flags := &mergeFlags{}, command.Flags()
	flags.StringArrayVar(&f.options.Namespaces, "namespace", nil, "restore only this Kubernetes namespace and its objects, as new writes (repeatable)")
	flags.StringArrayVar(&f.prefixes, "prefix", nil, "restore only the keys with this prefix, as new writes (repeatable)")
	flags.BoolVar(&f.options.IsDryRun, "dry-run", false, "with --namespace or --prefix, list what would change and write nothing")
	flags.BoolVar(&f.options.Overwrites, "overwrite", false, "with --namespace or --prefix, also replace the keys that now have another value")
	flags.BoolVar(&f.options.AllowsOtherCluster, "allow-other-cluster", false, "with --namespace or --prefix, accept a backup with another cluster ID")
	flags.BoolVar(&f.options.AllowsOrphans, "allow-orphans", false, "with --overwrite, accept that objects lose their owner because it gets its former UID")
	flags.BoolVar(&f.options.IsControllerManagerStopped, "controller-manager-stopped", false,
		"with --namespace or --prefix, state that every kube-controller-manager is stopped, in case the command cannot check it")
	return f
}

func (f *mergeFlags) hasSelection() bool { return len(f.prefixes)+len(f.options.Namespaces) > 0 }

func (f *mergeFlags) parseSelection() error {
	if !f.hasSelection() && (f.options.IsDryRun || f.options.Overwrites) {
		return errors.New("--dry-run and --overwrite need --namespace or --prefix")
	}
	if slices.Contains(f.prefixes, "") || slices.Contains(f.options.Namespaces, "") {
		return errors.New("--namespace and --prefix must not be empty")
	}
	for _, prefix := range f.prefixes {
		f.options.Spans = append(f.options.Spans, keyspace.NewPrefixSpan(prefix))
	}
	return nil
}

func (f *restoreFlags) runMerge(command *cobra.Command, cluster *clusterclient.Cluster, file *backup.File, reporter paging.Reporter) error {
	options, output := f.merge.options, command.OutOrStdout()
	options.AllowsPartial = f.allowsPartial
	options.ReportAction = func(key string, action undo.Action) {
		if action != undo.ActionIdentical {
			fmt.Fprintf(output, "%s %q\n", action, key)
		}
	}
	counts, err := undo.MergeFile(command.Context(), cluster, file, options, reporter)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%s: %d created, %d overwritten, %d kept with another value, %d identical\n", selectText(options.IsDryRun, "dry run, nothing was written", "restored"),
		counts[undo.ActionCreate], counts[undo.ActionOverwrite], counts[undo.ActionKeep], counts[undo.ActionIdentical])
	return nil
}
