package backup

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/wire"
	"github.com/rovana-cloud/kshard/internal/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"blockSequence": wiretest.NewZero[blockSequence],
	}, "block.kind")
}

// blockSequence encodes its fields as one block of each kind.
type blockSequence struct{ block }

func (s *blockSequence) Code(c *wire.Codec) {
	for _, kind := range []blockKind{kindManifest, kindObjects, kindTrailer} {
		s.kind = kind
		s.block.Code(c)
	}
	s.kind = 0
}
