// Command kshard runs and administers a sharded store for Kubernetes API servers.
//
// Each subcommand has its own file, whose init function calls addCommand.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/server/process"
)

// commandRegistration is a subcommand and the space-separated path of its parent.
type commandRegistration struct {
	parentPath string
	create     func() *cobra.Command
}

var registrations []commandRegistration

// logOutput is standard error for a process that must not block on it.
var logOutput = process.NewLogWriter(os.Stderr)

// addCommand registers `kshard NAME`. The command's context ends at the first SIGINT or SIGTERM.
func addCommand(create func() *cobra.Command) { addSubcommand("", create) }

// addSubcommand registers `kshard PARENT NAME`, where addCommand has registered PARENT.
func addSubcommand(parent string, create func() *cobra.Command) {
	registrations = append(registrations, commandRegistration{parent, create})
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "kshard",
		Short:         "Sharded, replicated storage for Kubernetes API servers, with the etcd v3 API",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	addChildren(root, "")
	return root
}

func addChildren(parent *cobra.Command, path string) {
	for _, registration := range registrations {
		if registration.parentPath == path {
			child := registration.create()
			parent.AddCommand(child)
			addChildren(child, strings.TrimSpace(path+" "+child.Name()))
		}
	}
}

func main() {
	// Everything that the program creates is private to its owner.
	syscall.Umask(0o077)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal gets the default action, which ends the process.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(logOutput, "kshard:", err)
		logOutput.Flush()
		os.Exit(1)
	}
	logOutput.Flush()
}
