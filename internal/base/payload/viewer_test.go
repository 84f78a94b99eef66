package payload

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDamagedValueIsOpaque(t *testing.T) {
	var viewer Viewer
	stored := EncodeWithChecksum("key", []byte(`{"apiVersion":"v1","kind":"Pod","metadata":{"name":"web"}}`))
	assert.Equal(t, "v1", string(viewer.ReadView("key", stored).APIVersion))
	stored[len(stored)-4] ^= 1
	assert.Empty(t, viewer.ReadView("key", stored).APIVersion)
}
