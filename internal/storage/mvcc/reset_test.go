package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestResetAtEachStepOfADiscardLeavesNoHistory(t *testing.T) {
	for stepCount := range 6 {
		s := openTestStore(t, 0)
		s.writeValue("former", 10, []byte("v"))
		s.writeValue("former", 20, nil)
		for range stepCount {
			s.discardStep(100, 10, 0)
		}
		s.runWriter((*Writer).Reset)
		s.importChunk(&Chunk{Versions: []domain.StoredVersion{newPut("imported", 15, []byte("v"), domain.KeyValue{})}})
		for range 2 {
			for revision, expectedCount := range map[domain.Revision]int{12: 0, 15: 1, 200: 1} {
				reply, err := s.Scan(&wire.ScanRequest{Revision: revision, WithCount: true})
				require.NoError(t, err)
				require.EqualValues(t, expectedCount, reply.Count, "revision %d after %d steps", revision, stepCount)
			}
			s.reopenDatabase()
		}
	}
}
