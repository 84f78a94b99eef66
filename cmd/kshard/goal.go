package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

const (
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// progressInterval is the shortest time between two lines of progress.
	progressInterval = time.Second
)

// targetHelp describes the PREFIX argument.
const targetHelp = `PREFIX is a key prefix, such as /registry/pods, or a resource, such as events, nodes,
leases.coordination.k8s.io or sandboxes.example.com.`

// goalFlags are the flags of every subcommand that starts work in the cluster.
type goalFlags struct {
	*connectionFlags
	isDetached bool
}

func addGoalFlags(command *cobra.Command) *goalFlags {
	flags := &goalFlags{connectionFlags: addConnectionFlags(command)}
	command.Flags().BoolVar(&flags.isDetached, "no-wait", false, "return once the cluster has accepted the command")
	return flags
}

// addTargetFlags returns a function that builds the target from the PREFIX argument.
func addTargetFlags(command *cobra.Command) func(name string) admin.Target {
	namespace := command.Flags().StringP("namespace", "n", "", "restrict PREFIX to one namespace")
	return func(name string) admin.Target { return admin.Target{Name: name, Namespace: *namespace} }
}

// addUnsafeSplitFlag adds the override of every subcommand that changes placement rules.
func addUnsafeSplitFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("allow-unsafe-split", false, "divide leases, RBAC objects, Services or another type of which Kubernetes must miss no change")
}

// runToGoal submits a command, waits for its goal, and prints the result.
func (f *goalFlags) runToGoal(command *cobra.Command, method string, request any) error {
	var goal admin.Goal
	if err := f.callAdmin(command.Context(), method, request, &goal); err != nil {
		return err
	}
	for _, warning := range goal.Warnings {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
	}
	verb := "accepted"
	if !f.isDetached {
		if err := f.waitForGoal(command, goal); err != nil {
			return fmt.Errorf("%w\nWork that was not cancelled continues in the cluster; see `kshard status` and `kshard cancel`", err)
		}
		verb = "done"
	}
	for _, line := range describeGoal(goal) {
		fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", verb, line)
	}
	return nil
}

func (f *goalFlags) waitForGoal(command *cobra.Command, goal admin.Goal) error {
	ctx, lastLine, lastPrinted := command.Context(), "", time.Now()
	for interval := minPollInterval; ; interval = min(interval*3/2, maxPollInterval) {
		var progress admin.Progress
		if err := f.callAdmin(ctx, admin.MethodProgress, goal, &progress); err != nil || progress.IsDone {
			return err
		}
		if line := describeProgress(progress); line != lastLine && time.Since(lastPrinted) >= progressInterval {
			fmt.Fprintln(command.ErrOrStderr(), line)
			lastLine, lastPrinted = line, time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
	}
}

func describeProgress(progress admin.Progress) string {
	parts := []string{progress.Remaining}
	for _, move := range progress.Moves {
		parts = append(parts, fmt.Sprintf("shard %d to %d: %s, %s", move.Source, move.Destination, move.Phase, formatBytes(float64(move.CopiedBytes))))
	}
	for _, obstacle := range progress.Obstacles {
		parts = append(parts, "waiting: "+obstacle)
	}
	return strings.Join(parts, "; ")
}

func describeGoal(goal admin.Goal) []string {
	switch {
	case goal.AddedShard != 0:
		return []string{fmt.Sprintf("add shard %d", goal.AddedShard)}
	case goal.Index != nil:
		return []string{"index " + goal.Index.String()}
	case goal.RemovedShard != 0:
		return []string{fmt.Sprintf("remove shard %d", goal.RemovedShard)}
	case goal.DrainedNode != 0:
		return []string{fmt.Sprintf("drain node %d", goal.DrainedNode)}
	case goal.RemovedNode != 0:
		return []string{fmt.Sprintf("remove node %d", goal.RemovedNode)}
	}
	var lines []string
	for _, rule := range goal.Rules {
		lines = append(lines, describeRule(rule))
	}
	return lines
}

func describeRule(rule admin.Rule) string {
	switch rule.Kind {
	case admin.RuleSpread:
		return fmt.Sprintf("spread %s over %d shards", rule.Span, rule.ShardCount)
	case admin.RuleReserve:
		return fmt.Sprintf("reserve shard %s for %s", joinValues(rule.Shards), rule.Span)
	default:
		return fmt.Sprintf("pin %s to shard %s", rule.Span, joinValues(rule.Shards))
	}
}

// parseIDs parses positive shard or node IDs. label names the argument in errors.
func parseIDs[ID ~uint32](label string, texts ...string) ([]ID, error) {
	var ids []ID
	for _, text := range texts {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil || id == 0 {
			return nil, fmt.Errorf("%s must be a positive ID from `kshard status`, not %q", label, text)
		}
		ids = append(ids, ID(id))
	}
	return ids, nil
}
