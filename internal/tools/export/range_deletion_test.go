package export

import (
	"path/filepath"
	"sync/atomic"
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
)

// writePartialBackup saves revision of a cluster at revision 100, whose shard 2 starts at the key "m".
func writePartialBackup(t *testing.T, state cluster.State, revision domain.Revision, handleCall func(*ingest.Request) (ingest.Reply, error)) backup.Manifest {
	state.ClusterID, state.Sequencer.Ceiling = 1, 200
	state.Shards, state.Routing = []cluster.Shard{{ID: 1}, {ID: 2}}, keyspace.Table{{Shard: 1}}.Assign(keyspace.Span{Start: "m"}, 2)
	c := clustertest.ConnectToFakeGateway(t, state, handleCall)
	path := filepath.Join(t.TempDir(), "partial.backup")
	_, err := WriteBackup(t.Context(), c, newFileTarget(t, path), BackupOptions{Revision: revision, SkipsUnreachableShards: true}, clustertest.SilentReporter{})
	require.NoError(t, err)
	file, err := backup.OpenFile(path, nil)
	require.NoError(t, err)
	defer file.Close()
	return file.Manifest
}

func TestPartialBackupOmitsNoShardThatIsDeleting(t *testing.T) {
	deleted := keyspace.Span{Start: "m", End: "n"}
	deletion := cluster.Deletion{Span: keyspace.BinarySpan{Span: deleted}, Phase: cluster.DeletionCommitted, Revision: 50, PendingShards: []domain.ShardID{2}}
	manifest := writePartialBackup(t, cluster.State{Deletions: []cluster.Deletion{deletion}}, 100, func(request *ingest.Request) (reply ingest.Reply, err error) {
		if request.Operation == ingest.ReadPage && request.Span == clusterclient.SelectProbeSpan(deleted) {
			err = status.Error(codes.Unavailable, "the deletion outlasts the probe")
		}
		return reply, err
	})
	require.Empty(t, manifest.MissingSpans)
}

func TestPartialBackupInsideARangeDeletionReadsNoMissingSpan(t *testing.T) {
	replaced := []keyspace.Span{{Start: "m"}}
	state := cluster.State{Recoveries: []cluster.Recovery{{Spans: replaced, Revision: 80}}}
	manifest := writePartialBackup(t, state, 60, func(request *ingest.Request) (reply ingest.Reply, err error) {
		switch {
		case request.Span.Overlaps(replaced[0]):
			err = status.Error(codes.FailedPrecondition, "the revision has been compacted")
		case request.Operation == ingest.FindReadable:
			reply.Revision = 50
		case request.Revision > 50:
			err = status.Error(codes.Aborted, "the revision is inside a range deletion")
		}
		return reply, err
	})
	require.EqualValues(t, 50, manifest.Revision)
	require.Equal(t, replaced, manifest.MissingSpans)
}

// Revision 95 lies between two range deletions. Revision 80 precedes both, and the start of the backup.
func TestCurrentBackupReadsTheRevisionBetweenTwoRangeDeletions(t *testing.T) {
	state := cluster.State{ClusterID: 1, Sequencer: cluster.Sequencer{Ceiling: 200}, Shards: []cluster.Shard{{ID: 1}}, Routing: keyspace.Table{{Shard: 1}}}
	var searchCount, refusalCount atomic.Int64
	c := clustertest.ConnectToFakeGateway(t, state, func(request *ingest.Request) (reply ingest.Reply, err error) {
		switch {
		case request.Operation == ingest.FindReadable:
			if reply.Revision = 95; searchCount.Add(1) == 1 {
				reply.Revision = 80
			}
		case request.Operation != ingest.ReadPage || request.Revision == 80 || request.Revision == 95:
		case refusalCount.Add(1) > 20:
			err = status.Error(codes.FailedPrecondition, "the backup tries only current revisions")
		default:
			err = status.Error(codes.Aborted, "the revision is inside a range deletion")
		}
		return reply, err
	})
	c.Revision = 90
	path := filepath.Join(t.TempDir(), "current.backup")
	result, err := WriteBackup(t.Context(), c, newFileTarget(t, path), BackupOptions{}, clustertest.SilentReporter{})
	require.NoError(t, err)
	require.EqualValues(t, 95, result.Revision)
}
