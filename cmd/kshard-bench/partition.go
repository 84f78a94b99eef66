package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

func newPartitionCommand() *cobra.Command {
	o, partCount, allowsUnsafeSplit := newOptions(), 0, false
	command := &cobra.Command{
		Use:     "partition --parts N",
		Short:   "Print the keys that cut the dataset into ranges of equal expected load",
		Example: `  kshard split /registry --at-key "$(kshard-bench partition --scale 1 --parts 16 | paste -sd,)"`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := o.buildConfig(command)
			if err != nil {
				return err
			}
			data, err := dataset.New(config.Dataset)
			if err != nil {
				return err
			}
			boundaries, err := workload.PartitionKeys(data, partCount)
			if err != nil {
				return err
			}
			layout := keyspace.Layout{Prefix: keyspace.ParsePrefix(config.Dataset.Prefix)}
			for index, boundary := range boundaries {
				if divided, isFound := layout.FindDividedType(boundary); isFound && !allowsUnsafeSplit {
					boundaries[index] = divided.Start
					boundaries = append(boundaries, divided.End)
				}
			}
			slices.Sort(boundaries)
			boundaries = slices.Compact(boundaries)
			return o.output.printResult(command, boundaries, strings.Join(boundaries, "\n")+"\n")
		},
	}
	command.Flags().IntVar(&partCount, "parts", 0, "number of ranges (required)")
	command.Flags().BoolVar(&allowsUnsafeSplit, "allow-unsafe-split", false, "also cut leases and the other indivisible types, for the same flag of kshard split")
	o.addDatasetFlags(command)
	return command
}
