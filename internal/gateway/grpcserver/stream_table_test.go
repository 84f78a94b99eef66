package grpcserver

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamTableMatchesAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var table streamTable
	var expected []*Stream
	for id := uint32(1); id < 20_000; id += 2 {
		added := &Stream{id: id}
		table.addStream(added)
		expected = append(expected, added)
		require.LessOrEqual(t, len(table.entries), 2*len(expected))
		for range min(random.IntN(3), len(expected)) {
			index := random.IntN(len(expected))
			require.Same(t, expected[index], table.getStream(expected[index].id))
			table.removeStream(expected[index].id)
			require.Nil(t, table.getStream(expected[index].id))
			expected = slices.Delete(expected, index, index+1)
		}
		require.True(t, slices.Equal(expected, slices.Collect(table.visitStreams)))
	}
	for stream := range table.visitStreams {
		table.removeStream(stream.id)
	}
	require.Zero(t, table.streamCount)
}
