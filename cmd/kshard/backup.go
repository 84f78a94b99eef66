package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/export"
)

func init() { addCommand(newBackupCommand) }

// defaultBackupRate, in MiB/s, is about 210,000 objects of 3 KB per second. journal/backup-speed.md has its effect on clients.
const defaultBackupRate = 256

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Save a running cluster to a file or to object storage",
		Long: `Save every object of a running cluster, at one revision, to a checksummed file.
The file holds Secrets as the API servers stored them, and is private to its owner. With several
endpoints, a gateway may fail meanwhile.

` + locationHelp + `

LOCATION is replaced only when the backup is complete, and only if it holds an earlier backup of the
same cluster. A backup without objects never replaces one with objects.

--revision and --time save a past state, as far back as the retained history reaches.

With --continuous, LOCATION is a directory or a prefix. The command saves a base there, and then the
changes of every second. Run it as a service: after a restart it continues where it stopped.
The cluster keeps the history that it has not saved yet, which delays an erasure. After SIGTERM,
exit status 0 shows that every earlier write is saved.`,
		Example: `  kshard backup /var/backups/kshard.backup --endpoints 10.0.0.7:2379,10.0.0.8:2379 \
    --cacert pki/ca.crt --cert pki/reader.crt --key pki/reader.key
  kshard backup s3://backups/production --continuous --endpoints 10.0.0.7:2379
  kshard backup before-deletion.backup --time 10m --endpoints 10.0.0.7:2379`,
		Args: cobra.ExactArgs(1),
	}
	connection, key := addConnectionFlags(command), addKeyFlag(command)
	var options export.BackupOptions
	var pastTime pastTimeFlag
	command.Flags().Int64Var((*int64)(&options.Revision), "revision", 0, "save the state at this past revision (a resourceVersion)")
	command.Flags().Var(&pastTime, "time", "save the state just before this time: RFC 3339, or a duration before now such as 10m")
	command.Flags().BoolVar(&options.SkipsUnreachableShards, "skip-unreachable", false, "omit the shards that do not answer within 10 s, and name their keys")
	maxRate := command.Flags().Uint("max-rate", defaultBackupRate, "read the cluster's objects at no more than this many MiB/s; 0 means no limit")
	command.MarkFlagsMutuallyExclusive("revision", "time")
	continuous := addContinuousFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.MaxByteRate = float64(*maxRate) * (1 << 20)
		continuous.options.MaxBaseByteRate = options.MaxByteRate
		if err := cmp.Or(continuous.checkFlags(command), checkRevisionFlag(command, options.Revision)); err != nil {
			return err
		} else if continuous.isEnabled {
			return continuous.runBackup(command, connection, arguments[0], key.key)
		}
		target, err := openTarget(command, arguments[0], key.key)
		if err != nil {
			return err
		}
		if target.Stream != nil {
			command.SetOut(command.ErrOrStderr()) // The summary must not follow the backup.
		}
		reporter := newTransferReporter(command)
		cluster, err := connection.connectCluster(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		if pastTime.value != nil {
			options.Time = *pastTime.value
			options.Revision, err = cluster.FindRevision(command.Context(), options.Time)
			if err != nil {
				return fmt.Errorf("--time %s: %w", &pastTime, err)
			}
		}
		result, err := export.WriteBackup(command.Context(), cluster, target, options, reporter)
		return reporter.printResult("saved", result, err)
	}
	return command
}

func checkRevisionFlag(command *cobra.Command, revision domain.Revision) error {
	if command.Flags().Changed("revision") && revision <= 0 {
		return fmt.Errorf("--revision is %d, but must be positive", revision)
	}
	return nil
}

// pastTimeFlag is a flag value such as 2027-01-08T04:50:00Z or 10m. value is nil until it is set.
type pastTimeFlag struct{ value *time.Time }

func (f *pastTimeFlag) Set(text string) error {
	now := time.Now()
	value, err := time.Parse(time.RFC3339, text)
	if age, durationErr := time.ParseDuration(text); durationErr == nil {
		value, err = now.Add(-age), nil
	}
	if err != nil || value.After(now) || value.Unix() < 0 {
		return fmt.Errorf("expected a past time such as %s, or a duration before now such as 10m", now.Format(time.RFC3339))
	}
	f.value = &value
	return nil
}

func (f *pastTimeFlag) String() string {
	if f.value == nil {
		return ""
	}
	return f.value.Format(time.RFC3339)
}

func (*pastTimeFlag) Type() string { return "TIME" }
