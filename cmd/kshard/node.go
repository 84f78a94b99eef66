package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/gateway/frontend"
	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/internal/server/process"
)

func init() { addCommand(newNodeCommand) }

func newNodeCommand() *cobra.Command {
	options := process.Options{MaxRequestBytes: frontend.DefaultRequestLimit, LogOutput: logOutput}
	var clusterFile, logLevel, logFormat string
	command := &cobra.Command{
		Use:   "node --cluster-file FILE --id ID --data-dir DIR",
		Short: "Run one node of a cluster, or drain or remove one",
		Long: `Run one node of the cluster that FILE describes. A new cluster forms once all its coordinators
and storage nodes run; a node that is added to FILE later joins when it starts.

An address that is not on loopback needs TLS or --insecure. Changed certificate files apply
without a restart. On SIGTERM the node drains its clients and transfers its leaderships.`,
		Example: `  kshard node --cluster-file cluster.yaml --id 4 --data-dir /var/lib/kshard/4 \
    --cert-file pki/node-4.crt --key-file pki/node-4.key --trusted-ca-file pki/ca.crt \
    --peer-cert-file pki/node-4.crt --peer-key-file pki/node-4.key --peer-trusted-ca-file pki/ca.crt`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.MaxRequestBytes < frontend.MinRequestLimit || options.MaxRequestBytes > frontend.MaxRequestLimit {
				return fmt.Errorf("--max-request-bytes is %d, expected %d to %d; kube-apiserver sends no larger request",
					options.MaxRequestBytes, frontend.MinRequestLimit, frontend.MaxRequestLimit)
			}
			if options.SlowRequestThreshold < 0 {
				return fmt.Errorf("--slow-request-threshold is %v, expected 0 or more", options.SlowRequestThreshold)
			}
			signal.Ignore(syscall.SIGPIPE) // A log reader that exits must not end the node.
			if options.Logger, err = createLogger(logOutput, logLevel, logFormat); err != nil {
				return err
			}
			if options.File, err = config.Load(clusterFile); err != nil {
				return err
			}
			if options.Directory, err = resolveDataDirectory(options.Directory); err != nil {
				return err
			}
			options.Command, options.Version = os.Args, getVersion()
			return process.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&clusterFile, "cluster-file", "", "the cluster's YAML file")
	flags.Uint32Var((*uint32)(&options.ID), "id", 0, "this node's id in the cluster file")
	flags.StringVar(&options.Directory, "data-dir", "", "directory of this node's data")
	flags.StringVar(&options.PeerListenAddress, "listen-peer", "", "HOST:PORT to bind instead of peer_address")
	flags.StringVar(&options.ClientListenAddress, "listen-client", "", "HOST:PORT to bind instead of client_address")
	flags.StringVar(&options.MetricsListenAddress, "listen-metrics", "", "HOST:PORT to bind instead of metrics_address")
	flags.StringVar(&options.ClientTLS.Certificate, "cert-file", "", "certificate for the client and metrics addresses")
	flags.StringVar(&options.ClientTLS.Key, "key-file", "", "private key of --cert-file")
	flags.StringVar(&options.ClientTLS.TrustedAuthorities, "trusted-ca-file", "", "CA bundle that verifies clients, which must present a certificate")
	flags.StringVar(&options.PeerTLS.Certificate, "peer-cert-file", "", "certificate for node-to-node connections")
	flags.StringVar(&options.PeerTLS.Key, "peer-key-file", "", "private key of --peer-cert-file")
	flags.StringVar(&options.PeerTLS.TrustedAuthorities, "peer-trusted-ca-file", "", "CA bundle that verifies other nodes")
	flags.BoolVar(&options.IsInsecure, "insecure", false, "allow addresses without TLS that are not on loopback")
	flags.Var((*byteSizeFlag)(&options.MemoryLimit), "memory-limit", "memory budget, which sizes all caches and buffers (default: 3/4 of the machine or control group)")
	flags.Var((*byteSizeFlag)(&options.CacheSize), "cache-size", "read caches of a storage node (default: from --memory-limit)")
	flags.Var((*byteSizeFlag)(&options.MaxRequestBytes), "max-request-bytes", "size limit of a client's request to this gateway, from 64KiB to 2MiB")
	flags.Uint8Var((*uint8)(&options.MaxFormatVersion), "max-format-version", uint8(codec.MaxVersion), "keep the cluster from activating a later format version, so that an upgrade can be undone")
	flags.StringVar(&options.AcceptedCopyID, "accept-copied-disk", "", "the `ID` that the log gives a waiting disk; start from it although absent nodes may have newer writes; first destroy the original of a copy or clone")
	flags.BoolVar(&options.IsProfilingEnabled, "enable-pprof", false, "serve /debug/pprof on the metrics address, which must be on loopback")
	flags.DurationVar(&options.SlowRequestThreshold, "slow-request-threshold", 500*time.Millisecond, "duration from which a gateway logs a request; 0 logs none")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	markRequired(command, "cluster-file", "id", "data-dir")
	return command
}

func createLogger(output io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level is %q; use debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q; use text or json", format)
}
