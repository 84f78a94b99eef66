package kubeobject

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Indexes of format version 6 store the results of the loop over bytes, also for malformed text.
func requireSameLength(t *testing.T, text []byte) {
	if expected, actual := measureJSONTokens(text, false), measureJSONValue(text); actual != expected {
		require.Equal(t, expected, actual, "%s", text)
	}
}

func TestBlocksAndBytesGiveTheSameLength(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	structure, content := []string{"{", "[", "}", "]", ",", " ", "1", ";", "=", "\xdb", "\xfd"}, []string{"x", "xxxxxxxxxxx", "{", "]", `\"`, `\\`, `\n`}
	for range 5000 {
		text := []byte(strings.Repeat("{", 1+random.IntN(12)))
		for range random.IntN(80) {
			if text = append(text, structure[random.IntN(len(structure))]...); random.IntN(3) == 0 {
				text = append(text, '"')
				for range random.IntN(20) {
					text = append(text, content[random.IntN(len(content))]...)
				}
				text = append(text, '"')
			}
		}
		text = append(text, "}}}}}}}}}}}}}},"...)
		require.False(t, hasJSONMasks && findContainerEnd(text) < 0, "%s", text)
		requireSameLength(t, text)
		requireSameLength(t, text[:random.IntN(len(text))])
		text[random.IntN(len(text))] = `"\`[random.IntN(2)]
		requireSameLength(t, text)
	}
}

func FuzzMeasureJSONValue(f *testing.F) {
	f.Add([]byte(`{"a":["` + strings.Repeat(`\\\"`, 20) + `"],"b":{}},`))
	f.Fuzz(requireSameLength)
}
