package grpcserver

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMessageWhoseLengthOverflowsItsPrefixFailsTheCall(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		call, stream := f.holdCall(f.ctx, t, f.newClient(t))
		stream.SendPart(RawMessage("first part"), math.MaxUint32+1)
		f.server.Flush()
		var err error
		for err == nil {
			err = call.RecvMsg(new([]byte))
		}
		assert.ErrorContains(t, err, "the limit is 2147483647")
	})
}
