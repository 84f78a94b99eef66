package shardfill

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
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

func yieldElements[T any](elements []T) func(func(T, error) bool) {
	return func(yield func(T, error) bool) {
		for _, element := range elements {
			if !yield(element, nil) {
				return
			}
		}
	}
}
