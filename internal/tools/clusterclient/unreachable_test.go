package clusterclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestProbeOfAShardIsNoHealthCheck(t *testing.T) {
	span := keyspace.Span{Start: "/registry/pods0"}
	probe := SelectProbeSpan(span)
	require.True(t, span.ContainsSpan(probe))
	require.False(t, probe.IsEmpty() || probe.IsSingleKey())
}
