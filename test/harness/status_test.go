package harness

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGetShardIDsOfKeys(t *testing.T) {
	status := Status{Spans: []Span{{End: "b", Shard: 2}, {Start: "b", End: "d", Shard: 1}, {Start: "d", Shard: 2}}}
	assert.Equal(t, []uint64{1}, status.GetShardIDsOfKeys("b", "c"))
	assert.Equal(t, []uint64{2}, status.GetShardIDsOfKeys("a", "d", "z"))
	assert.Equal(t, []uint64{1, 2}, status.GetShardIDsOfKeys("a", "b"))
}
