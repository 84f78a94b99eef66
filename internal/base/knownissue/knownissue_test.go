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
		violation  error
		shouldFail bool
	}{{errors.New("a partial list"), false}, {errors.New("a timeout"), true}, {nil, true}} {
		var marked recordedTest
		ExpectFailure(&marked, test.violation, "partial")
		require.Equal(t, test.shouldFail, marked.hasFailed)
	}
}
