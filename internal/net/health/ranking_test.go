package health

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

func TestRankOrdersHealthyRelayedSilentDistantAndRefusingNodes(t *testing.T) {
	loop := eventloop.New(10, nil, rand.New(rand.NewPCG(1, 0)), slog.Default())
	loop.GetPeer(2).IsRelayed = true
	loop.GetPath(3).Silence = 400 * time.Millisecond
	loop.GetPath(4).RoundTrip = LatencyStep
	loop.GetPath(5).Silence = 24 * time.Hour
	previous := RankNode(loop, &cluster.State{}, 1)
	require.Zero(t, previous)
	for node := domain.NodeID(2); node <= 5; node++ {
		rank := RankNode(loop, &cluster.State{}, node)
		require.Greater(t, rank, previous|RankFollower|RankOtherZone|RankCold, "node %d", node)
		previous = rank
	}
	require.Greater(t, RankRefusal, previous)
}
