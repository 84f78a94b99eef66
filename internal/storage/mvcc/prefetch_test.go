package mvcc

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestPrefetchCachesTheLatestVersions(t *testing.T) {
	const keyCount, lastRevision = 60, 1000
	s := openTestStore(t, 0)
	var keys []string
	expected := map[string][]byte{}
	for index := range keyCount {
		key, revision := fmt.Sprintf("/r/pods/a/%d", index), domain.Revision(10*index+1)
		keys = append(keys, key)
		// One third of the keys are absent, and one third are deleted.
		if index%3 == 2 {
			expected[key] = []byte(key)
		}
		if index%3 != 0 {
			s.writeValue(key, revision, []byte("old"))
			s.writeValue(key, revision+1, expected[key])
		}
	}
	s.reopenDatabase()
	_, isCached := s.GetCached(keys[2], lastRevision)
	require.False(t, isCached)

	s.Prefetch(slices.Clone(keys))
	for _, key := range keys {
		version, isCached := s.GetCached(key, lastRevision)
		require.True(t, isCached, key)
		require.Equal(t, expected[key], version.Value, key)
		s.writeValue(key, s.segment.lastRevision+1, []byte("new"))
		version, _ = s.GetCached(key, lastRevision)
		require.Equal(t, "new", string(version.Value), key)
	}
}
