package export

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
)

func TestBackupFromBeforeARecoveryOmitsTheRecoveredKeys(t *testing.T) {
	spans, path := []keyspace.Span{{}}, filepath.Join(t.TempDir(), "past.backup")
	c := &clusterclient.Cluster{Revision: 20, State: &cluster.State{ClusterID: 1, Recoveries: []cluster.Recovery{{Spans: spans, Revision: 10}}, Sequencer: cluster.Sequencer{Ceiling: 30}}}
	require.Empty(t, c.ListReplacedSpans(10))
	require.Equal(t, spans, c.ListReplacedSpans(9))

	_, err := WriteBackup(t.Context(), c, newFileTarget(t, path), BackupOptions{Revision: 9}, clustertest.SilentReporter{})
	require.ErrorContains(t, err, "--skip-unreachable")
	_, err = WriteBackup(t.Context(), c, newFileTarget(t, path), BackupOptions{Revision: 9, SkipsUnreachableShards: true}, clustertest.SilentReporter{})
	require.NoError(t, err)
	file, err := backup.OpenFile(path, nil)
	require.NoError(t, err)
	defer file.Close()
	require.Equal(t, spans, file.Manifest.MissingSpans)
}

func TestPartialBackupOmitsADeletingShardWithAnUnfinishedFill(t *testing.T) {
	filling := []keyspace.Span{{Start: "m"}}
	state := cluster.State{
		Recoveries: []cluster.Recovery{{Successor: 2, Spans: filling, Revision: 80, IsRestoring: true}},
		Deletions:  []cluster.Deletion{{Phase: cluster.DeletionCommitted, Revision: 50, PendingShards: []domain.ShardID{2}}},
	}
	manifest := writePartialBackup(t, state, 100, func(request *ingest.Request) (reply ingest.Reply, err error) {
		if request.Operation == ingest.ReadPage && request.Span.Overlaps(filling[0]) {
			err = status.Error(codes.FailedPrecondition, "the keys are refused until the fill ends")
		}
		return reply, err
	})
	require.Equal(t, filling, manifest.MissingSpans)
}

func newFileTarget(t *testing.T, path string) backup.Target {
	t.Helper()
	store, err := objectstore.Open(path)
	require.NoError(t, err)
	return backup.Target{Store: store}
}
