package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// addOutputFlag adds --output, and returns a function that prints a result in the chosen format.
func addOutputFlag[Result any](command *cobra.Command, printText func(io.Writer, Result)) func(Result) error {
	format := command.Flags().StringP("output", "o", "text", "output format: text or json")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *format != "text" && *format != "json" {
			return fmt.Errorf("--output must be text or json, not %q", *format)
		}
		return nil
	}
	return func(result Result) error {
		if *format == "json" {
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(result)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printText(table, result)
		return table.Flush()
	}
}

func formatBytes(byteCount float64) string {
	if byteCount < 1024 {
		return fmt.Sprintf("%.0f B", byteCount)
	}
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for byteCount >= 1024 && len(units) > 1 {
		byteCount, units = byteCount/1024, units[1:]
	}
	return fmt.Sprintf("%.1f %s", byteCount, units[0])
}

func joinValues[T any](values []T) string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = fmt.Sprint(value)
	}
	return strings.Join(texts, ",")
}

func selectText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}
