// Command kshard-apiserver is kube-apiserver, imported as a library, with shared watches in place of its watch cache.
package main

import (
	"errors"
	"os"
	"slices"
	_ "time/tzdata" // CronJobs are validated against the time zone database.

	"github.com/spf13/cobra"
	"k8s.io/apiserver/pkg/server"
	"k8s.io/apiserver/pkg/server/flagz"
	"k8s.io/apiserver/pkg/util/feature"
	"k8s.io/client-go/rest"
	"k8s.io/component-base/cli"
	cliflag "k8s.io/component-base/cli/flag"
	"k8s.io/component-base/cli/globalflag"
	"k8s.io/component-base/logs"
	logsapi "k8s.io/component-base/logs/api/v1"
	_ "k8s.io/component-base/logs/json/register"          // --logging-format=json
	_ "k8s.io/component-base/metrics/prometheus/clientgo" // The metrics of client-go.
	_ "k8s.io/component-base/metrics/prometheus/version"  // kubernetes_build_info
	"k8s.io/component-base/term"
	"k8s.io/component-base/version/verflag"
	"k8s.io/kubernetes/cmd/kube-apiserver/app/options"
)

func main() {
	if os.Getenv("GOGC") == "" {
		go tuneCollector()
	}
	os.Exit(cli.Run(newCommand()))
}

// newCommand returns a command with the flags of kube-apiserver. Upstream's command does not expose its options.
func newCommand() *cobra.Command {
	serverOptions := options.NewServerRunOptions()
	command := &cobra.Command{
		Use:          "kshard-apiserver",
		Long:         "kshard-apiserver is the Kubernetes API server with a storage layer for kshard.\nIt takes the flags of kube-apiserver, and ignores those of the watch cache.",
		SilenceUsage: true,
		Args: func(command *cobra.Command, arguments []string) error {
			// kube-apiserver accepts the empty arguments that templates leave.
			return cobra.NoArgs(command, slices.DeleteFunc(arguments, func(argument string) bool { return argument == "" }))
		},
		RunE: func(command *cobra.Command, _ []string) error { return runCommand(command, serverOptions) },
	}
	flagSets := serverOptions.Flags()
	serverOptions.Flagz = flagz.NamedFlagSetsReader{FlagSets: flagSets}
	globalFlags := flagSets.FlagSet("global")
	verflag.AddFlags(globalFlags)
	globalflag.AddGlobalFlags(globalFlags, command.Name(), logs.SkipLoggingConfigurationFlags())
	for _, flagSet := range flagSets.FlagSets {
		command.Flags().AddFlagSet(flagSet)
	}
	columnCount, _, _ := term.TerminalSize(command.OutOrStdout())
	cliflag.SetUsageAndHelpFunc(command, flagSets, columnCount)
	return command
}

func runCommand(command *cobra.Command, serverOptions *options.ServerRunOptions) error {
	verflag.PrintAndExitIfRequested()
	globals := serverOptions.GenericServerRunOptions.ComponentGlobalsRegistry
	if err := globals.Set(); err != nil {
		return err
	}
	if err := logsapi.ValidateAndApply(serverOptions.Logs, feature.DefaultFeatureGate); err != nil {
		return err
	}
	cliflag.PrintFlags(command.Flags())
	rest.SetDefaultWarningHandler(rest.NoWarnings{})
	ctx := server.SetupSignalContext()
	completedOptions, err := serverOptions.Complete(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(completedOptions.Validate()...); err != nil {
		return err
	}
	feature.DefaultMutableFeatureGate.AddMetrics()
	globals.AddMetrics()
	return runServer(ctx, completedOptions)
}
