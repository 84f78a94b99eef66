package transfer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

func drawObjects(random *rand.Rand) (objects []domain.KeyValue, values map[string]string) {
	values = map[string]string{}
	for index := range random.IntN(20) {
		if random.IntN(2) == 0 {
			key, value := fmt.Sprintf("%02d", index), []string{"", "a", "b"}[random.IntN(3)]
			objects, values[key] = append(objects, domain.KeyValue{Key: key, Value: []byte(value), ModRevision: 1, Version: 1}), value
		}
	}
	return objects, values
}

func TestDifferencesTurnStoredObjectsIntoExpectedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		expected, expectedValues := drawObjects(random)
		stored, values := drawObjects(random)
		for writes, err := range listDifferences(yieldElements(slices.Collect(slices.Chunk(expected, 3))), yieldElements(stored)) {
			require.NoError(t, err)
			for _, write := range writes {
				previous, isStored := values[write.Key]
				require.True(t, isStored != write.IsLive() || previous != string(write.Value), "the write of key %q changes nothing", write.Key)
				if delete(values, write.Key); write.IsLive() {
					values[write.Key] = string(write.Value)
				}
			}
		}
		require.Equal(t, expectedValues, values)
	}
}

func TestFillOmitsOnlyTheObjectsThatARangeDeletionHasRemoved(t *testing.T) {
	var content bytes.Buffer
	writer, err := backup.NewWriter(&content, backup.Manifest{Revision: 200, Ceiling: 200})
	require.NoError(t, err)
	for index, revision := range []domain.Revision{99, 100, 101} {
		require.NoError(t, writer.AddObject(domain.KeyValue{Key: fmt.Sprintf("%c", 'a'+index), CreateRevision: revision, ModRevision: revision, Version: 1}))
	}
	require.NoError(t, writer.Finish())
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	file, err := OpenFile(path)
	require.NoError(t, err)
	defer file.Close()

	spans, deletions := []keyspace.Span{{}}, []cluster.Deletion{{Span: keyspace.BinarySpan{Span: keyspace.Span{Start: "b"}}, Revision: 100}}
	for isFilling, expectedKeys := range map[bool]string{true: "ac", false: "abc"} {
		c := &Cluster{state: &cluster.State{Recoveries: []cluster.Recovery{{Spans: spans, IsFilling: isFilling, Deletions: deletions}}}}
		source, err := c.OpenFillSource(t.Context(), file, spans, silentReporter{})
		require.NoError(t, err)
		keys, err := collectKeys(source.readPages)
		require.NoError(t, err)
		require.Equal(t, expectedKeys, keys)
	}
}

func yieldElements[T any](elements []T) func(func(T, error) bool) {
	return func(yield func(T, error) bool) {
		for _, element := range elements {
			if !yield(element, nil) {
				return
			}
		}
	}
}
