package backup

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"blockSequence": wiretest.NewZero[blockSequence],
	}, "block.kind")
}

// blockSequence encodes its fields as one block of each kind.
type blockSequence struct{ block }

func (s *blockSequence) Code(c *codec.Codec) {
	for _, kind := range []blockKind{kindManifest, kindObjects, kindTrailer} {
		s.kind = kind
		s.block.Code(c)
	}
	s.kind = 0
}
