package main

import "github.com/spf13/cobra"

func init() { addCommand(newBackupCommand) }

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup PATH",
		Short: "Save a running cluster to a file, at one revision",
		Long: `Save every object of a running cluster, at one revision, to a compressed and checksummed file.
The file holds Secrets as the API servers stored them, and is private to its owner. With several
endpoints, a gateway may fail meanwhile.

PATH is replaced only when the backup is complete, and only if it holds an earlier backup of the
same cluster. A backup without objects never replaces one with objects.`,
		Example: `  kshard backup /var/backups/kshard.backup --endpoints 10.0.0.7:2379,10.0.0.8:2379 \
    --cacert pki/ca.crt --cert pki/admin.crt --key pki/admin.key`,
		Args: cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		reporter := newTransferReporter(command)
		cluster, err := connection.connectCluster(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		result, err := cluster.WriteBackup(command.Context(), arguments[0], reporter)
		return reporter.printResult("saved", result, err)
	}
	return command
}
