package catalogstate

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// The controller applies the command on the event loop, where a copy of the routing table for each rule causes elections.
func TestManyRulesDoNotEachCopyTheRoutingTable(t *testing.T) {
	const ruleCount, maxBytesPerRule = 4096, 32 << 10
	state, command := newTestState(t), ReplaceRules{Span: podSpan}
	for index := range ruleCount {
		span := keyspace.NewPrefixSpan(fmt.Sprintf("%steam-%04d/", podSpan.Start, index))
		command.Rules = append(command.Rules, newPinCommand(span, 1).Rules...)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	state, _, err := ApplyCommand(state, command)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/ruleCount, uint64(maxBytesPerRule))
	for _, rule := range command.Rules {
		require.Equal(t, rule.GetSpan(), state.Routing.FindRoute(rule.Prefix).Span)
	}
}
