// Command kshard-bench generates a Kubernetes control plane's load on any etcd v3
// endpoint, measures it, and checks every answer.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// Exit statuses.
const (
	exitFailure    = 1
	exitViolation  = 2
	exitIncomplete = 3
)

func main() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300) // fewer collections disturb fewer latency samples
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "kshard-bench:", err)
		os.Exit(getExitStatus(err))
	}
}

func getExitStatus(err error) int {
	switch {
	case errors.Is(err, workload.ErrViolation):
		return exitViolation
	case errors.Is(err, workload.ErrIncomplete):
		return exitIncomplete
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "kshard-bench",
		Short: "Generate kube-apiserver's load on an etcd v3 endpoint and check every answer",
		Example: "  kshard-bench load --endpoints 127.0.0.1:2379 --scale 0.01\n" +
			"  kshard-bench run --endpoints 127.0.0.1:2379 --scale 0.01 --duration 30s",
		SilenceUsage: true, SilenceErrors: true,
	}
	command.AddCommand(newLoadCommand(), newRunCommand(), newCheckCommand(), newDescribeCommand(), newPartitionCommand(), newScenarioCommand())
	return command
}
