package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

type spanDescription struct {
	Name   string `json:"name"`
	Prefix string `json:"prefix"`
	// KeyCount includes the keys that the load leaves absent for later creates.
	KeyCount uint32 `json:"keys"`
}

func newDescribeCommand() *cobra.Command {
	o := newOptions()
	command := &cobra.Command{
		Use:     "describe [TYPE]",
		Short:   "List the dataset's types, or the namespaces of one type in key order",
		Example: "  kshard-bench describe pods --objects 1000000",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := o.buildConfig(command)
			if err != nil {
				return err
			}
			data, err := dataset.New(config.Dataset)
			if err != nil {
				return err
			}
			var spans []spanDescription
			if len(arguments) == 0 {
				for _, resource := range data.Types {
					spans = append(spans, spanDescription{resource.Name, resource.Prefix, resource.CountSlots()})
				}
			} else if resource := data.FindType(arguments[0]); resource != nil {
				for _, group := range resource.Groups {
					spans = append(spans, spanDescription{group.Namespace, group.Prefix, group.CountSlots()})
				}
			} else {
				return fmt.Errorf("type %q is not in the dataset", arguments[0])
			}
			text := fmt.Appendf(nil, "%-48s %10s  %s\n", "name", "keys", "prefix")
			for _, span := range spans {
				text = fmt.Appendf(text, "%-48s %10d  %s\n", span.Name, span.KeyCount, span.Prefix)
			}
			return o.output.printResult(command, spans, string(text))
		},
	}
	o.addDatasetFlags(command)
	return command
}
