package dataset

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestDataset(t testing.TB, objectCount int, sequential bool) *Dataset {
	data, err := New(Config{Prefix: "/registry", ObjectCount: objectCount, PodFraction: DefaultPodFraction, ValueSize: 3000, SequentialNamespaces: sequential})
	require.NoError(t, err)
	return data
}

func TestSlotOrderIsKeyOrder(t *testing.T) {
	for _, data := range []*Dataset{newTestDataset(t, 1, false), newTestDataset(t, 30000, false), newTestDataset(t, 30000, true)} {
		require.Len(t, data.Types, 60)
		for _, resource := range data.Types {
			previous, preloadedCount := []byte(resource.Prefix), 0
			for slot := resource.Start; slot < resource.End; slot++ {
				key := resource.AppendKey(nil, slot)
				parsed, isValid := resource.ParseKey(key)
				require.True(t, isValid && parsed == slot && bytes.Compare(previous, key) < 0, string(key))
				if previous = key; resource.IsPreloaded(slot) {
					preloadedCount++
				}
			}
			assert.Equal(t, resource.ObjectCount, preloadedCount, resource.Name)
		}
	}
}

func TestReferenceProportions(t *testing.T) {
	data := newTestDataset(t, 12_000_000, false)
	assert.Equal(t, 4_000_000, data.FindType(Pods).ObjectCount)
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	require.NoError(t, err)
	const sampleCount = 2000
	totalSize := 0
	for slot := range uint32(sampleCount) {
		compressor.Reset(&compressed)
		size, err := compressor.Write(data.AppendValue(nil, Stamp{Slot: slot, WriteID: 1}))
		require.NoError(t, err)
		require.NoError(t, compressor.Close())
		totalSize += size
	}
	assert.InDelta(t, 3000, totalSize/sampleCount, 200)
	assert.InDelta(t, 3.5, float64(totalSize)/float64(compressed.Len()), 0.5)
}

func TestParseValueDetectsEveryChangedByte(t *testing.T) {
	stamp := Stamp{Slot: 7, WriteID: 9, SendTime: 11}
	value := newTestDataset(t, 100, false).AppendValue(nil, stamp)
	parsed, isIntact := ParseValue(value)
	require.True(t, isIntact)
	require.Equal(t, stamp, parsed)
	for index := range value {
		_, isIntact = ParseValue(value[:index])
		require.False(t, isIntact, "truncated to %d bytes", index)
		value[index] ^= 1
		_, isIntact = ParseValue(value)
		require.False(t, isIntact, "byte %d changed", index)
		value[index] ^= 1
	}
}

func FuzzParseKey(f *testing.F) {
	pods := newTestDataset(f, 1000, false).FindType(Pods)
	f.Add(pods.AppendKey(nil, 3))
	f.Fuzz(func(t *testing.T, key []byte) {
		if slot, isValid := pods.ParseKey(key); isValid {
			assert.Equal(t, key, pods.AppendKey(nil, slot))
		}
	})
}
