package balancer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

// meanNodeBytes is what a node of the reference model holds when it is filled.
const meanNodeBytes = 6e9

func newReferenceModel(t *testing.T, usableBytes float64) *clusterModel {
	t.Helper()
	data, err := dataset.New(dataset.Config{Prefix: layout.Prefix, ObjectCount: 12e6, PodFraction: dataset.DefaultPodFraction, ValueSize: objectBytes})
	require.NoError(t, err)
	return newClusterModel(1, data, usableBytes)
}

func TestFilledClusterConvergesUnderTheReferenceLoad(t *testing.T) {
	for _, isOrdered := range []bool{true, false} {
		t.Run(fmt.Sprintf("ordered=%t", isOrdered), func(t *testing.T) {
			t.Parallel()
			m := newReferenceModel(t, 100e9)
			m.fillCluster(60_000, isOrdered)
			t.Log(m)
			require.Len(t, ListOwners(m.Routing, keyspace.Span{}), len(m.Shards))
			require.Less(t, getPeakToMean(m.Input, StoredBytes), 2.0)
			require.Less(t, m.peakNodeBytes, 1.2*meanNodeBytes)

			m.runReferenceLoad(5 * time.Minute)
			t.Log(m)
			for _, dimension := range []Dimension{Requests, Writes, StoredBytes} {
				require.Less(t, getPeakToMean(m.Input, dimension), 1.5, policies[dimension].name)
			}
			moveCount := m.moveCount
			m.runReferenceLoad(3 * time.Minute)
			require.Equal(t, moveCount, m.moveCount+len(m.ActiveMoves), "the number of moves")
		})
	}
}

func TestNothingMovesOnceAllDisksAreLowOnSpace(t *testing.T) {
	m := newReferenceModel(t, 0.9*meanNodeBytes)
	m.fillCluster(60_000, true)
	require.Less(t, m.peakNodeBytes, 1.1*meanNodeBytes)
	moveCount := m.moveCount + len(m.ActiveMoves)
	m.runReferenceLoad(time.Minute)
	require.Equal(t, moveCount, m.moveCount+len(m.ActiveMoves), "the number of moves")
}

func TestBulkLoadIsRedirectedAwayFromWriteHeavyTypes(t *testing.T) {
	input := newInput(4, nil)
	input.Routing = input.Routing.Assign(newSpan("events"), 2).Assign(newSpan("leases"), 3).Assign(newSpan("pods"), 4)
	points := []Point{newStoredPoint("/registry/pods/default/x", 100<<20)}
	for index := range 20 {
		if index == 17 {
			input.EarlierProfiles = []Profile{NewProfile(points)}
		}
		key := fmt.Sprintf("/registry/secrets/ns%02d/x", index)
		points = append(points, newStoredPoint(key, minFillTarget/18), newWritePoint(key, 1))
	}
	input.Profile = NewProfile(points)
	moves := Plan(input)
	require.Equal(t, []Move{{keyspace.Span{Start: "/registry/secrets/ns19/x"}, 1, 4, "balancer: bulk load"}}, moves)

	redirected := input
	redirected.Routing, redirected.RecentMoves = input.Routing.Assign(moves[0].Span, 4), moves
	require.Empty(t, Plan(redirected), "the load no longer reaches shard 1")

	input.EarlierProfiles = []Profile{input.Profile}
	require.NotEqual(t, "balancer: bulk load", Plan(input)[0].Reason, "the load has ended")
}
