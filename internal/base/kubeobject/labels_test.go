package kubeobject

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadLabelsEqualsGetAttribute(f *testing.F) {
	for _, testCase := range attributeCases {
		f.Add([]byte(testCase.value))
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		view := NewView(stored)
		labels, isKnown := view.ReadLabels()
		if require.Equal(t, isKnown, labels != nil); !isKnown {
			return
		}
		for _, name := range append(slices.Collect(maps.Keys(labels)), appLabel.Name) {
			value, presence := view.GetAttribute(Attribute{IsLabel: true, Name: name})
			expected, exists := labels[name]
			require.NotEqual(t, Unknown, presence)
			require.Equal(t, exists, presence == Present)
			require.Equal(t, expected, string(value))
		}
	})
}
