package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
)

// No call of the backup was answered between the two marks.
func TestKnownIssueTimeBetweenDistantMarksSelectsAnEarlyState(t *testing.T) {
	m := newModel(t, 1, nil)
	before := m.last.GetLastMark()
	after := Mark{before.Revision + 40, getModelTime(before.Revision + 40)}
	m.publishSegment(&Segment{
		Header: Header{StartSequence: 1, After: before.Revision, Through: after.Revision, Marks: []Mark{before, after}}, Changes: m.addChanges(before.Revision, after.Revision),
	})
	target := Target{Time: before.Time.Add(2900 * time.Millisecond)}
	file, result, err := Assembler{Archive: m.Archive, Target: target, Reporter: clustertest.SilentReporter{}}.AssembleFile(t.Context())
	require.NoError(t, err)
	file.Close()
	var violation error
	if distance := target.Time.Sub(result.Time); distance > time.Second {
		violation = fmt.Errorf("the state is early by %v", distance)
	}
	knownissue.ExpectFailure(t, violation, "the state is early")
}
