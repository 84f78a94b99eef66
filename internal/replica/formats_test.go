package replica

import (
	"math"
	"reflect"
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	samples := wiretest.Samples{
		"clock":     wiretest.NewZero[clock],
		"ownership": wiretest.NewZero[ownership],
		"deletions": wiretest.NewZero[deletionState],
	}
	for kind := range uint8(math.MaxUint8) {
		if body := newCommand(kind); body != nil {
			samples[reflect.TypeOf(body).Elem().Name()] = func() codec.Coder { return &logEntry{command: newCommand(kind)} }
		}
	}
	wiretest.CheckFormats(t, samples)
}
