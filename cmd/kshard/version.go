package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// releaseVersion is set by the linker for a release archive.
var releaseVersion string

func init() { addCommand(newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "kshard %s (wire format %d, %s, %s/%s)\n",
				getVersion(), codec.MaxVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}

func getVersion() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}
