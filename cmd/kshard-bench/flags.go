package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

const defaultScale = 0.01

// outputFormat is the value of --output.
type outputFormat string

func (f *outputFormat) String() string { return string(*f) }
func (f *outputFormat) Type() string   { return "format" }

func (f *outputFormat) Set(value string) error {
	if value != "table" && value != "json" {
		return fmt.Errorf("format is %q, expected table or json", value)
	}
	*f = outputFormat(value)
	return nil
}

func (f *outputFormat) addFlag(command *cobra.Command) {
	*f = "table"
	command.Flags().VarP(f, "output", "o", "table or json")
}

// printResult writes value as JSON, or else text.
func (f *outputFormat) printResult(command *cobra.Command, value any, text string) error {
	if *f == "json" {
		return json.NewEncoder(command.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), text)
	return err
}

// options holds the flags that the subcommands share.
type options struct {
	config workload.Config
	scale  float64
	routes []string
	tls    transport.TLSInfo
	output outputFormat
}

func newOptions() *options { return &options{config: workload.NewConfig(defaultScale)} }

func (o *options) addDatasetFlags(command *cobra.Command) {
	flags, data := command.Flags(), &o.config.Dataset
	flags.SortFlags = false
	o.output.addFlag(command)
	flags.Float64Var(&o.scale, "scale", defaultScale, "fraction of the reference load (12M objects, 150,000 reads/s, 25,000 writes/s); sets --objects, --read-rate and --write-rate unless they are given")
	flags.IntVar(&data.ObjectCount, "objects", data.ObjectCount, "number of objects")
	flags.StringVar(&data.Prefix, "prefix", data.Prefix, "key prefix, as kube-apiserver's --etcd-prefix")
	flags.Float64Var(&data.PodFraction, "pod-fraction", data.PodFraction, "share of the objects that are pods")
	flags.IntVar(&data.NamespaceCount, "namespace-count", 0, "number of namespaces (default one per 500 objects, at least 16)")
	flags.BoolVar(&data.SequentialNamespaces, "sequential-namespaces", false, "number the namespaces by falling size instead of naming them randomly")
	flags.IntVar(&data.ValueSize, "value-size", data.ValueSize, "mean value size in bytes, at most 1048576")
	flags.BoolVar(&data.FixedValueSize, "fixed-value-size", false, "give every value exactly --value-size bytes")
}

func (o *options) addClientFlags(command *cobra.Command) {
	flags, config := command.Flags(), &o.config
	flags.StringSliceVar(&config.Endpoints, "endpoints", config.Endpoints, "HOST:PORT of each endpoint")
	flags.StringArrayVar(&o.routes, "route", nil, "TYPE,...=HOST:PORT,... sends these types to another cluster; repeatable")
	flags.StringVar(&o.tls.TrustedCAFile, "cacert", "", "CA bundle that verifies the servers")
	flags.StringVar(&o.tls.CertFile, "cert", "", "client certificate")
	flags.StringVar(&o.tls.KeyFile, "key", "", "client key")
	flags.BoolVar(&o.tls.InsecureSkipVerify, "insecure-skip-tls-verify", false, "accept any server certificate")
	flags.StringSliceVar(&config.Types, "types", nil, "use only these types")
	flags.StringSliceVar(&config.Namespaces, "namespaces", nil, "use only these namespaces")
	flags.IntVar(&config.ProcessIndex, "process-index", 0, "index of this process, from 0")
	flags.IntVar(&config.ProcessCount, "process-count", 1, "number of processes that share the load")
	flags.IntVar(&config.APIServerCount, "api-servers", config.APIServerCount, "number of simulated API servers, over all processes")
	flags.IntVar(&config.ClientsPerServer, "connections-per-server", config.ClientsPerServer, "connections from each API server to each endpoint; 0 is one per type")
	flags.DurationVar(&config.RequestTimeout, "request-timeout", config.RequestTimeout, "timeout of a point read or a write")
	flags.DurationVar(&config.ListTimeout, "list-timeout", config.ListTimeout, "timeout of a page, a RangeStream or a count")
	flags.DurationVar(&config.KeepaliveInterval, "keepalive-time", config.KeepaliveInterval, "silence before a connection is pinged; it closes after a further third of this")
}

// buildConfig applies the flags that are not bound to a field of the configuration.
func (o *options) buildConfig(command *cobra.Command) (workload.Config, error) {
	config, flags := o.config, command.Flags()
	config.Log, config.ExtendsDrain = command.ErrOrStderr(), true
	scaled := workload.NewConfig(o.scale)
	if !flags.Changed("objects") {
		config.Dataset.ObjectCount = scaled.Dataset.ObjectCount
	}
	// A scenario whose default rate is 0 keeps it at any scale.
	if !flags.Changed("read-rate") && config.ReadRate > 0 {
		config.ReadRate = scaled.ReadRate
	}
	if !flags.Changed("write-rate") && config.WriteRate > 0 {
		config.WriteRate = scaled.WriteRate
	}
	for _, route := range o.routes {
		types, endpoints, _ := strings.Cut(route, "=")
		if types == "" || endpoints == "" {
			return config, fmt.Errorf("--route is %q, expected TYPE,...=HOST:PORT", route)
		}
		config.Routes = append(config.Routes, workload.Route{Types: strings.Split(types, ","), Endpoints: strings.Split(endpoints, ",")})
	}
	isHTTPS := func(endpoint string) bool { return strings.HasPrefix(endpoint, "https://") }
	if o.tls.Empty() && o.tls.TrustedCAFile == "" && !o.tls.InsecureSkipVerify && !slices.ContainsFunc(config.Endpoints, isHTTPS) {
		return config, nil
	}
	var err error
	config.TLS, err = o.tls.ClientConfig()
	return config, err
}
