package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/internal/server/process"
	"github.com/rovana-cloud/kshard/internal/tools/devcluster"
)

const maxDevNodeCount = 2000

func init() { addCommand(newDevCommand) }

// devFlags are the flags of `kshard dev`. requested holds those that are fields of the cluster file.
type devFlags struct {
	set                                              *pflag.FlagSet
	requested                                        *config.File
	directory, listenAddress, logLevel               string
	coordinatorCount, storageNodeCount, gatewayCount int
	memoryLimit, cacheSize                           byteSizeFlag
	isInsecure                                       bool
}

func newDevCommand() *cobra.Command {
	dev := &devFlags{requested: config.NewDefaultFile()}
	command := &cobra.Command{
		Use:   "dev --data-dir DIR",
		Short: "Run a whole cluster on this machine",
		Long: `Run a cluster on this machine, with one process per node, until SIGINT or SIGTERM.

Gateway i serves the etcd API on the port of --listen plus i. The other ports are chosen and
kept in DIR/cluster.yaml, and each node logs to DIR/nodes/ID/node.log. On an existing DIR the
cluster restarts with its data, and a higher --storage-nodes or --gateways adds nodes. A node
that dies is not restarted; "kshard status --output json" has the command that restarts it.`,
		Example: `  kshard dev --data-dir /tmp/kshard
  kshard dev --data-dir /tmp/kshard-8 --listen 127.0.0.1:12379 --shards 8 --storage-nodes 6 --gateways 2`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return dev.runCluster(command) },
	}
	flags, file, settings := command.Flags(), dev.requested, &dev.requested.Settings
	dev.set, flags.SortFlags = flags, false
	flags.StringVar(&dev.directory, "data-dir", "", "directory of the cluster file, the data and the logs")
	flags.StringVar(&dev.listenAddress, "listen", "127.0.0.1:2379", "HOST:PORT of the first gateway")
	flags.IntVar(&file.ShardCount, "shards", file.ShardCount, "number of shards")
	flags.IntVar(&file.ReplicaCount, "replicas", file.ReplicaCount, "replicas of each shard: 1, 3 or 5")
	flags.IntVar(&dev.storageNodeCount, "storage-nodes", 3, "number of storage nodes")
	flags.IntVar(&dev.gatewayCount, "gateways", 1, "number of gateways")
	flags.IntVar(&dev.coordinatorCount, "coordinators", 3, "number of coordinators")
	flags.StringVar(&settings.KeyPrefix, "key-prefix", settings.KeyPrefix, "the API servers' --etcd-prefix")
	flags.DurationVar(&settings.MinRetention, "min-retention", settings.MinRetention, "age that history must reach before Compact discards it")
	flags.BoolVar(&settings.IsBalancerEnabled, "balancer", settings.IsBalancerEnabled, "move keys off shards and nodes that near a limit")
	flags.DurationVar(&settings.ProgressNotifyInterval, "progress-notify-interval", settings.ProgressNotifyInterval, "period of progress responses to idle watches that request them")
	flags.StringArrayVar(&settings.BookmarkPrefixes, "bookmark-prefix", nil, "key prefix whose watches get unrequested progress responses (repeatable)")
	flags.DurationVar(&settings.BookmarkInterval, "bookmark-interval", settings.BookmarkInterval, "period of those responses")
	flags.DurationVar(&settings.DeadNodeTimeout, "dead-node-timeout", settings.DeadNodeTimeout, "silence after which a node's replicas are replaced")
	flags.Var(&dev.memoryLimit, "memory-limit", "memory budget of each node (default: an equal share of the machine's)")
	flags.Var(&dev.cacheSize, "cache-size", "read caches of each storage node (default: from --memory-limit)")
	flags.StringVar(&dev.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.BoolVar(&dev.isInsecure, "insecure", false, "allow a --listen address that is not on loopback")
	markRequired(command, "data-dir")
	return command
}

func (d *devFlags) runCluster(command *cobra.Command) error {
	if _, _, err := config.SplitAddress(d.listenAddress); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if !config.IsLoopback(d.listenAddress) && !d.isInsecure {
		return fmt.Errorf("--listen %s is not on loopback, and `kshard dev` has no TLS; use `kshard node` with certificates, or pass --insecure on a trusted network", d.listenAddress)
	}
	directory, err := resolveDataDirectory(d.directory)
	if err != nil {
		return err
	}
	lock, err := process.LockDirectory(directory)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	file, err := devcluster.LoadFile(directory)
	if err != nil {
		return err
	}
	if err := d.applyToFile(file); err != nil {
		return err
	}
	return devcluster.Run(command.Context(), devcluster.Options{
		Directory: directory, File: file, ListenAddress: d.listenAddress,
		NodeFlags: d.listNodeFlags(len(file.Nodes)), Output: command.OutOrStdout(),
	})
}

func resolveDataDirectory(path string) (string, error) {
	if path == "" {
		return "", fmt.Errorf("--data-dir is empty; name a directory")
	}
	return filepath.Abs(path)
}

func (d *devFlags) listNodeFlags(nodeCount int) []string {
	if d.memoryLimit == 0 {
		d.memoryLimit = byteSizeFlag(max(process.GetDefaultMemoryLimit()/int64(nodeCount), process.MinMemoryLimit, 2*int64(d.cacheSize)))
	}
	flags := []string{"--enable-pprof", "--log-level", d.logLevel, "--memory-limit", d.memoryLimit.String()}
	if d.cacheSize != 0 {
		flags = append(flags, "--cache-size", d.cacheSize.String())
	}
	if d.isInsecure {
		flags = append(flags, "--insecure")
	}
	return flags
}

// applyToFile sets up a new file. In an existing one it changes only what the command line names.
func (d *devFlags) applyToFile(file *config.File) error {
	isNew, settings, requested := len(file.Nodes) == 0, &file.Settings, d.requested.Settings
	requested.KeyPrefix = keyspace.ParsePrefix(requested.KeyPrefix)
	if isNew {
		file.ShardCount, file.ReplicaCount, file.Settings = d.requested.ShardCount, d.requested.ReplicaCount, requested
		if !d.set.Changed("storage-nodes") {
			d.storageNodeCount = max(d.storageNodeCount, file.ReplicaCount)
		}
	}
	for _, initial := range []struct {
		name            string
		stored, current any
	}{
		{"shards", file.ShardCount, d.requested.ShardCount}, {"replicas", file.ReplicaCount, d.requested.ReplicaCount},
		{"key-prefix", settings.KeyPrefix, requested.KeyPrefix}, {"min-retention", settings.MinRetention, requested.MinRetention},
		{"balancer", settings.IsBalancerEnabled, requested.IsBalancerEnabled},
		{"coordinators", len(file.ListNodeIDs(cluster.RoleCoordinator)), d.coordinatorCount},
	} {
		if !isNew && d.set.Changed(initial.name) && initial.stored != initial.current {
			return fmt.Errorf("the cluster in %s was created with --%s=%v, not %v; omit the flag or use a new --data-dir (`kshard settings` changes a running cluster)",
				d.directory, initial.name, initial.stored, initial.current)
		}
	}
	if d.set.Changed("progress-notify-interval") {
		settings.ProgressNotifyInterval = requested.ProgressNotifyInterval
	}
	if d.set.Changed("bookmark-prefix") {
		settings.BookmarkPrefixes = requested.BookmarkPrefixes
	}
	if d.set.Changed("dead-node-timeout") {
		settings.DeadNodeTimeout = requested.DeadNodeTimeout
	}
	if d.set.Changed("bookmark-interval") {
		settings.BookmarkInterval = requested.BookmarkInterval
	}
	for _, group := range []struct {
		name  string
		role  cluster.Role
		count int
	}{
		{"coordinators", cluster.RoleCoordinator, d.coordinatorCount},
		{"storage-nodes", cluster.RoleStorage, d.storageNodeCount},
		{"gateways", cluster.RoleGateway, d.gatewayCount},
	} {
		if !isNew && !d.set.Changed(group.name) {
			continue
		}
		if minimum := max(len(file.ListNodeIDs(group.role)), 1); group.count < minimum || group.count > maxDevNodeCount {
			return fmt.Errorf("--%s is %d; use %d to %d for the cluster in %s", group.name, group.count, minimum, maxDevNodeCount, d.directory)
		}
		devcluster.AddNodes(file, group.role, group.count)
	}
	return nil
}
