package main

import (
	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func init() { addCommand(newSplitCommand) }

func newSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split PREFIX (--at NAMESPACE,... | --at-key KEY,... | --parts N)",
		Short: "Split a resource type and spread its parts over shards, live",
		Long: `Split keys into parts and move each part to a different shard, as far as there are shards. The
moves continue if this command is interrupted. Each part gets a pin rule, so the balancer does
not undo the split. Leases, RBAC objects, Services and the other types of which Kubernetes must miss
no change each stay on one shard, unless you pass --allow-unsafe-split.

` + targetHelp,
		Example: `  kshard split pods --parts 8
  kshard split /registry/pods --at kube-system,team-m
  kshard split events --namespace default --parts 2
  kshard split /registry --at-key /registry/leases/,/registry/pods/team-a/web-5`,
		Args: cobra.ExactArgs(1),
	}
	var request admin.SplitRequest
	flags, buildTarget, allowsUnsafeSplit := addGoalFlags(command), addTargetFlags(command), addUnsafeSplitFlag(command)
	command.Flags().StringSliceVar(&request.At, "at", nil, "namespaces that each start a part")
	command.Flags().StringSliceVar(&request.AtKeys, "at-key", nil, "whole keys that each start a part, as before a bulk load")
	command.Flags().IntVar(&request.Parts, "parts", 0, "number of parts of about equal stored size")
	command.MarkFlagsOneRequired("at", "at-key", "parts")
	command.MarkFlagsMutuallyExclusive("at", "at-key", "parts")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Target, request.AllowsUnsafeSplit = buildTarget(arguments[0]), *allowsUnsafeSplit
		return flags.runToGoal(command, admin.MethodSplit, request)
	}
	return command
}
