package main

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/tools/export"
)

func init() {
	addCommand(func() *cobra.Command {
		return newCommandGroup("fork", "Read a fork-shard-* directory, which may hold writes that the cluster has lost")
	})
	addSubcommand("fork", newForkListCommand)
	addSubcommand("fork", newForkExportCommand)
}

func newForkListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list DIRECTORY",
		Short:   "Print the revision, operation and key of each change that a fork retains",
		Example: "  kshard fork list /var/lib/kshard/fork-shard-2-term-7-index-912 --after-revision 48000 | sort -n",
		Args:    cobra.ExactArgs(1),
	}
	afterRevision := command.Flags().Int64("after-revision", 0, "omit the changes at or below this revision")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		reader, err := replica.OpenOfflineReader(arguments[0], keyspace.DefaultPrefix)
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		err = reader.VisitVersions(func(version domain.KeyValue) {
			if version.ModRevision > domain.Revision(*afterRevision) {
				fmt.Fprintf(output, "%d %s %q\n", version.ModRevision, selectText(version.IsLive(), "put", "delete"), version.Key)
			}
		})
		return errors.Join(err, output.Flush(), reader.Close())
	}
	return command
}

func newForkExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export DIRECTORY PATH",
		Short: "Save the objects of a fork to a new backup file",
		Example: `  kshard fork export /var/lib/kshard/fork-shard-2-term-7-index-912 fork.backup
  kshard restore fork.backup --allow-partial --allow-other-cluster --prefix /registry/secrets/shop/ --dry-run`,
		Args: cobra.ExactArgs(2),
	}
	keyPrefix := command.Flags().String("key-prefix", keyspace.DefaultPrefix, "the cluster's key_prefix")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		reader, err := replica.OpenOfflineReader(arguments[0], keyspace.ParsePrefix(*keyPrefix))
		if err != nil {
			return err
		}
		reporter := newTransferReporter(command)
		result, err := export.WriteReplica(command.Context(), arguments[1], keyspace.ParsePrefix(*keyPrefix), reader.Revision, reader.ReadObjects(), reporter)
		return reporter.printResult("saved", result, errors.Join(err, reader.Close()))
	}
	return command
}
