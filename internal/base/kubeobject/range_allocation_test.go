package kubeobject

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var testAllocations = []string{"node port 30009", "node port 80", "node port 40000", "cluster IP 10.0.0.3", "cluster IP 10.0.1.1", "cluster IP fd00::4"}

func encodeRangeAllocation(valueRange string, bitmap ...byte) []byte {
	return append([]byte(protobufPrefix), message{}.replaceBytes(rawField, message{}.replaceBytes(2, []byte(valueRange)).replaceBytes(3, bitmap))...)
}

func addTestAllocations(value []byte) ([]byte, error) {
	object, err := Parse(value)
	if err != nil {
		return nil, err
	}
	return object.AddAllocations(testAllocations)
}

func TestAddAllocationsSetsOnlyBitsInRange(t *testing.T) {
	for valueRange, expected := range map[string][]byte{"30000-32767": {2, 1}, "10.0.0.0/24": {5}, "fd00::/108": {9}} {
		actual, err := addTestAllocations(encodeRangeAllocation(valueRange, 1))
		require.NoError(t, err)
		require.Equal(t, encodeRangeAllocation(valueRange, expected...), actual, valueRange)
	}
	actual, err := addTestAllocations(encodeRangeAllocation("", 1))
	require.NoError(t, err)
	require.Nil(t, actual)
}

// The caller repeats AddAllocations until nothing changes.
func FuzzAddAllocations(f *testing.F) {
	f.Add(encodeRangeAllocation("30000-32767", 1))
	f.Add(encodeRangeAllocation("fd00::/8"))
	f.Fuzz(func(t *testing.T, value []byte) {
		if result, _ := addTestAllocations(value); result != nil {
			repeated, err := addTestAllocations(result)
			require.NoError(t, err)
			require.Nil(t, repeated)
		}
	})
}
