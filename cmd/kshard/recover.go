package main

import (
	"errors"

	"github.com/spf13/cobra"
)

func init() {
	addCommand(func() *cobra.Command {
		return newCommandGroup("recover", "Rebuild a shard or the catalog that has lost its majority for good")
	})
}

const confirmHelp = "the `CODE` that the command has printed with its plan"

func newUnconfirmedError(confirmation string) error {
	return errors.New("nothing has changed; to accept this plan, repeat the command with --confirm " + confirmation)
}
