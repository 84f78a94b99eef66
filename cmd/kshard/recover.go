package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	addCommand(func() *cobra.Command {
		return newCommandGroup("recover", "Rebuild a shard or the catalog that has lost its majority for good")
	})
}

const confirmHelp = "the `CODE` that the command has printed with its plan"

// checkConfirmation takes the value of --confirm, and the code of the plan that has just been printed.
func checkConfirmation(actual, expected string) error {
	const remedy = "nothing has changed; to accept this plan, repeat the command with --confirm "
	switch actual {
	case expected:
		return nil
	case "":
		return errors.New(remedy + expected)
	default:
		return fmt.Errorf("the code %q belongs to another plan or to other files, so %s%s", actual, remedy, expected)
	}
}
