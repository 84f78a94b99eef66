package transfer

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestBackupFromBeforeARecoveryOmitsTheRecoveredKeys(t *testing.T) {
	spans, path := []keyspace.Span{{}}, filepath.Join(t.TempDir(), "past.backup")
	c := &Cluster{revision: 20, state: &cluster.State{ClusterID: 1, Recoveries: []cluster.Recovery{{Spans: spans, Revision: 10}}, Sequencer: cluster.Sequencer{Ceiling: 30}}}
	require.Empty(t, c.listReplacedSpans(10))
	require.Equal(t, spans, c.listReplacedSpans(9))

	_, err := c.WriteBackup(t.Context(), path, BackupOptions{Revision: 9}, silentReporter{})
	require.ErrorContains(t, err, "--skip-unreachable")
	_, err = c.WriteBackup(t.Context(), path, BackupOptions{Revision: 9, SkipsUnreachableShards: true}, silentReporter{})
	require.NoError(t, err)
	file, err := OpenFile(path)
	require.NoError(t, err)
	defer file.Close()
	require.Equal(t, spans, file.Manifest.MissingSpans)
}
