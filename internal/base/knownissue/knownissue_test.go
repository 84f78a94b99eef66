package knownissue

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordedTest struct{ hasFailed bool }

func (*recordedTest) Helper()                 {}
func (*recordedTest) Logf(string, ...any)     {}
func (r *recordedTest) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheSymptomIsAccepted(t *testing.T) {
	for _, test := range []struct {
		violation              error
		failsMarker, failsRace bool
	}{{errors.New("a partial list"), false, false}, {errors.New("a timeout"), true, true}, {nil, true, false}} {
		var marked, race recordedTest
		ExpectFailure(&marked, test.violation, "partial")
		ReportRace(&race, test.violation, "partial")
		require.Equal(t, test.failsMarker, marked.hasFailed)
		require.Equal(t, test.failsRace, race.hasFailed)
	}
}
