package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
	"github.com/rovana-cloud/kshard/internal/tools/standby"
	"github.com/rovana-cloud/kshard/test/harness"
)

// scriptedLog is a continuous backup without a source cluster, so that a test decides what each segment holds and when it appears.
type scriptedLog struct {
	t        *testing.T
	location string
	archive  archive.Archive
	// state includes the changes of next. objects has the last put of each key.
	state      map[string]version
	objects    map[string]domain.KeyValue
	last, next archive.Segment
}

// startScriptedStandby returns a log with an empty base, and a standby that has loaded it and has no follower.
func startScriptedStandby(t *testing.T, keyFlags ...string) (*scriptedLog, testCluster) {
	const firstRevision = 100
	l := &scriptedLog{t: t, location: filepath.Join(t.TempDir(), "archive"), state: map[string]version{}, objects: map[string]domain.KeyValue{}}
	l.archive = openArchive(t, l.location, append(keyFlags, "")[0])
	l.next.Header = archive.Header{ArchiveID: 1, ClusterID: 2, StartSequence: 1, After: firstRevision, Through: firstRevision}
	l.writeBase(l.publishSegment())
	c := startSingleNode(t, 2)
	follower := c.startSubcommand(t, append([]string{"restore", l.location, "--follow"}, keyFlags...)...)
	waitForOutput(t, follower, "ready for the promotion")
	follower.Stop(t)
	return l, c
}

// writeBase takes the end of the last segment.
func (l *scriptedLog) writeBase(end cluster.ArchivePosition) {
	var objects []domain.KeyValue
	for _, key := range slices.Sorted(maps.Keys(l.state)) {
		objects = append(objects, l.objects[key])
	}
	manifest := backup.Manifest{ClusterID: 2, KeyPrefix: "/registry", Revision: end.Revision, Ceiling: end.Ceiling, StartTime: end.Time}
	require.NoError(l.t, l.archive.WriteBase(l.t.Context(), end.Sequence, manifest, clustertest.ListPages(100, objects...)))
}

func (l *scriptedLog) putValue(key, value string) {
	l.next.Through++
	current := l.state[key]
	if current.Version == 0 {
		current.CreateRevision = int64(l.next.Through)
	}
	current.ValueHash, current.ModRevision, current.Version = sha256.Sum256([]byte(value)), int64(l.next.Through), current.Version+1
	changes := []domain.KeyValue{{Key: key, Value: []byte(value), CreateRevision: domain.Revision(current.CreateRevision), ModRevision: l.next.Through, Version: current.Version}}
	paging.EncodeValues(changes)
	l.state[key], l.objects[key], l.next.Changes = current, changes[0], append(l.next.Changes, changes...)
}

func (l *scriptedLog) deleteKey(key string) {
	delete(l.state, key)
	l.next.Through++
	l.next.Changes = append(l.next.Changes, domain.KeyValue{Key: key, ModRevision: l.next.Through})
}

// publishSegment returns the end of the segment. The next one inherits Hidden and Indexes.
func (l *scriptedLog) publishSegment() cluster.ArchivePosition {
	segment, mark := l.next, archive.Mark{Revision: l.next.Through, Time: time.Now().Truncate(time.Microsecond).UTC()}
	segment.Sequence, segment.PreviousDigest, segment.Ceiling, segment.Marks = l.last.Sequence+1, l.last.Digest, segment.Through, []archive.Mark{mark}
	if segment.Sequence > segment.StartSequence {
		segment.Marks = []archive.Mark{l.last.GetLastMark(), mark}
	}
	upload, err := l.archive.PrepareUpload(&segment)
	require.NoError(l.t, err)
	require.NoError(l.t, upload.Publish(l.t.Context()))
	l.last, l.next.After, l.next.Changes = segment, segment.Through, nil
	return cluster.ArchivePosition{Sequence: segment.Sequence, Revision: segment.Through, Ceiling: segment.Ceiling, Time: mark.Time}
}

// startChain omits the changes of next from the log, and saves a base after that gap.
func (l *scriptedLog) startChain() cluster.ArchivePosition {
	l.next.StartSequence, l.next.After, l.next.Changes = l.last.Sequence+1, l.next.Through, nil
	end := l.publishSegment()
	l.writeBase(end)
	return end
}

// growingStore calls addSegment before each listing of the log.
type growingStore struct {
	objectstore.Store
	addSegment func()
}

func (s growingStore) ListObjects(ctx context.Context, directory, startAfter string) ([]string, error) {
	if directory == "log" {
		s.addSegment()
	}
	return s.Store.ListObjects(ctx, directory, startAfter)
}

// promoteBesideBackup runs a promotion that finds the result of addChanges at the end of its quiet period.
func (l *scriptedLog) promoteBesideBackup(c testCluster, addChanges func()) error {
	growing := l.archive
	growing.Store = growingStore{l.archive.Store, func() {
		addChanges()
		l.publishSegment()
	}}
	_, err := standby.Promote(harness.NewContext(l.t), standby.Options{Archive: &growing, Connect: c.connectTool, Reporter: clustertest.SilentReporter{}})
	return err
}

func (c testCluster) connectTool(ctx context.Context) (*clusterclient.Cluster, error) {
	gateways, err := admin.NewClient(c.Endpoints, nil)
	if err != nil {
		return nil, err
	}
	return clusterclient.Connect(ctx, gateways, harness.Timeout)
}

// openStandby lets a test take single steps of a command.
func (c testCluster) openStandby(t *testing.T) (restore.Ingest, cluster.Standby) {
	connection, err := c.connectTool(t.Context())
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	record := connection.State.GetStandby()
	require.NotNil(t, record)
	return restore.Ingest{Cluster: connection, ID: record.IngestID}, *record
}

func createRandomValues(count, length int) (values []string) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, length)
	for range count {
		_, _ = random.Read(value)
		values = append(values, string(value))
	}
	return values
}

// prependKeyFile puts the keys of addedPath at the top of path, in one step.
func prependKeyFile(t *testing.T, path, addedPath string) {
	added, addedErr := os.ReadFile(addedPath)
	former, formerErr := os.ReadFile(path)
	require.NoError(t, errors.Join(addedErr, formerErr, os.WriteFile(path+".new", append(added, former...), 0o600), os.Rename(path+".new", path)))
}
