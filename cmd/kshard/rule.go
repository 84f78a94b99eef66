package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func init() { addCommand(newRuleCommand) }

func newRuleCommand() *cobra.Command {
	return newCommandGroup("rule", "List, set or clear placement rules",
		newListCommand("rule", "List the rules, including those left by move and split", admin.MethodListRules, printRules),
		newRulePinCommand(admin.RulePin, "Keep keys on the given shards"),
		newRulePinCommand(admin.RuleReserve, "Keep keys on the given shards, and all other keys off them"),
		newRuleSpreadCommand(), newRuleClearCommand())
}

func printRules(output io.Writer, rules []admin.Rule) {
	if len(rules) == 0 {
		fmt.Fprintln(output, "no placement rules")
	}
	for _, rule := range rules {
		fmt.Fprintln(output, formatRule(rule))
	}
}

func formatRule(rule admin.Rule) string {
	return describeRule(rule) + selectText(rule.IsSatisfied, "", " (not yet satisfied)")
}

func newRulePinCommand(kind, description string) *cobra.Command {
	command := &cobra.Command{
		Use:     kind + " PREFIX --shards SHARD,...",
		Short:   description,
		Long:    description + ". The balancer uses as many of those shards as the load needs.\n\n" + targetHelp,
		Example: "  kshard rule " + kind + " events --shards 5,6",
		Args:    cobra.ExactArgs(1),
	}
	flags, buildTarget, allowsUnsafeSplit := addGoalFlags(command), addTargetFlags(command), addUnsafeSplitFlag(command)
	shardTexts := command.Flags().StringSlice("shards", nil, "IDs of the shards (required)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shards, err := parseIDs[domain.ShardID]("--shards", *shardTexts...)
		if err != nil {
			return err
		}
		request := admin.SetRuleRequest{Target: buildTarget(arguments[0]), Kind: kind, Shards: shards, AllowsUnsafeSplit: *allowsUnsafeSplit}
		return flags.runToGoal(command, admin.MethodSetRule, request)
	}
	return command
}

func newRuleSpreadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "spread PREFIX --over N",
		Short:   "Keep keys on exactly N shards",
		Long:    "Keep keys on exactly N shards. The balancer selects the shards and adjusts the boundaries.\n\n" + targetHelp,
		Example: "  kshard rule spread pods --over 8",
		Args:    cobra.ExactArgs(1),
	}
	flags, buildTarget, allowsUnsafeSplit := addGoalFlags(command), addTargetFlags(command), addUnsafeSplitFlag(command)
	shardCount := command.Flags().Int("over", 0, "number of shards (required)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := admin.SetRuleRequest{Target: buildTarget(arguments[0]), Kind: admin.RuleSpread, ShardCount: *shardCount, AllowsUnsafeSplit: *allowsUnsafeSplit}
		return flags.runToGoal(command, admin.MethodSetRule, request)
	}
	return command
}

func newRuleClearCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clear (PREFIX | --all)",
		Short: "Remove rules, so that the balancer may move their keys",
		Long:  "Remove the rules on the keys of PREFIX. The keys stay where they are until the balancer moves them.\n\n" + targetHelp,
		Example: `  kshard rule clear pods
  kshard rule clear --all`,
		Args: cobra.MaximumNArgs(1),
	}
	connection, buildTarget, allowsUnsafeSplit := addConnectionFlags(command), addTargetFlags(command), addUnsafeSplitFlag(command)
	clearsAll := command.Flags().Bool("all", false, "remove every rule")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *clearsAll == (len(arguments) == 1) {
			return errors.New("pass either PREFIX or --all")
		}
		request := admin.ClearRulesRequest{AllowsUnsafeSplit: *allowsUnsafeSplit}
		if !*clearsAll {
			request.Target = new(buildTarget(arguments[0]))
		}
		var rules []admin.Rule
		if err := connection.callAdmin(command.Context(), admin.MethodClearRules, request, &rules); err != nil {
			return err
		}
		if len(rules) == 0 {
			fmt.Fprintln(command.OutOrStdout(), "no rule to clear")
		}
		for _, rule := range rules {
			fmt.Fprintln(command.OutOrStdout(), "cleared:", describeRule(rule))
		}
		return nil
	}
	return command
}
