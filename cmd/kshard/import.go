package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/migration"
)

func init() { addCommand(newImportCommand) }

type importFlags struct {
	target      *connectionFlags
	source      connectionFlags
	cutoverFile string
	options     migration.ImportOptions
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import --source-endpoints HOST:PORT,... [--abort]",
		Short: "Copy a live etcd into an empty cluster, with its revisions and TTLs",
		Long: `Copy a live etcd into a running, empty cluster, and follow its changes until the cut-over:

  1. Wait for the line "ready for the cut-over", which follows the copy and its verification.
  2. Kill every API server that writes to the etcd. SIGTERM can take 60 s.
  3. Create the file that --cutover-file names.
  4. Wait for this command to exit with status 0.
  5. Start the API servers with --etcd-servers set to the gateways.

Without --cutover-file, step 3 is omitted. The cluster refuses clients until the import has finished.
An interrupted import can be repeated.

The cut-over makes etcd read-only with its CORRUPT alarm, so that a forgotten API server loses no
write. An import that fails reverts that, as does --abort with --source-endpoints. Before step 5,
"etcdctl alarm disarm" lets the API servers return to etcd.`,
		Example: `  kshard import --endpoints 10.0.0.7:2379 --cutover-file /tmp/cutover \
    --source-endpoints https://10.0.1.1:2379 --source-cacert /etc/kubernetes/pki/etcd/ca.crt \
    --source-cert /etc/kubernetes/pki/apiserver-etcd-client.crt \
    --source-key /etc/kubernetes/pki/apiserver-etcd-client.key
  kshard import --abort --endpoints 10.0.0.7:2379 --source-endpoints 10.0.1.1:2379`,
		Args: cobra.NoArgs,
	}
	f, isAbort := &importFlags{target: addConnectionFlags(command), source: connectionFlags{flagPrefix: "source-"}}, addAbortFlag(command)
	f.target.addAcceptFlag(command)
	flags := command.Flags()
	flags.StringSliceVar(&f.source.endpoints, "source-endpoints", nil, "HOST:PORT of one or more etcd members")
	flags.StringVar(&f.source.authorityFile, "source-cacert", "", "CA bundle that verifies the etcd members")
	flags.StringVar(&f.source.certificateFile, "source-cert", "", "client certificate for etcd")
	flags.StringVar(&f.source.keyFile, "source-key", "", "private key of --source-cert")
	flags.StringVar(&f.cutoverFile, "cutover-file", "", "follow etcd until this file exists")
	// An idle API server renews its identity lease every 10 seconds.
	flags.DurationVar(&f.options.QuietPeriod, "quiet-period", 15*time.Second, "how long etcd must have had no write before the cut-over")
	flags.BoolVar(&f.options.VerifiesKeysOnly, "verify-keys-only", false, "compare keys and revisions but no values, for less load on etcd")
	command.MarkFlagsOneRequired("source-endpoints", "abort")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isAbort && len(f.source.endpoints) == 0 {
			return f.target.runAbort(command)
		} else if *isAbort {
			return f.runWithConnections(command, func(source *migration.Etcd, cluster *clusterclient.Cluster) error {
				err := migration.AbortImport(command.Context(), cluster, source)
				if err == nil {
					fmt.Fprintln(command.OutOrStdout(), abortedMessage+", and etcd has no import's alarm")
				}
				return err
			})
		}
		return f.runImport(command)
	}
	return command
}

func (f *importFlags) runImport(command *cobra.Command) error {
	if f.options.QuietPeriod < 0 {
		return fmt.Errorf("--quiet-period is %v, but must not be negative", f.options.QuietPeriod)
	}
	f.options.IsCutoverRequested = func() bool {
		_, err := os.Stat(f.cutoverFile)
		return err == nil || f.cutoverFile == ""
	}
	if _, err := os.Stat(filepath.Dir(f.cutoverFile)); err != nil {
		return fmt.Errorf("directory of --cutover-file: %w", err)
	} else if f.cutoverFile != "" && f.options.IsCutoverRequested() {
		return fmt.Errorf("--cutover-file %q already exists; remove it, and create it again to start the cut-over", f.cutoverFile)
	}
	reporter := newTransferReporter(command)
	return f.runWithConnections(command, func(source *migration.Etcd, cluster *clusterclient.Cluster) error {
		result, err := migration.ImportEtcd(command.Context(), cluster, source, f.options, reporter)
		return reporter.printResult("imported and verified", result, err)
	})
}

func (f *importFlags) runWithConnections(command *cobra.Command, run func(*migration.Etcd, *clusterclient.Cluster) error) error {
	ctx := command.Context()
	f.source.timeout = f.target.timeout
	source, err := f.source.connectEtcd(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	cluster, err := f.target.connectCluster(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return run(source, cluster)
}
