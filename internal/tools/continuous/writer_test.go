package continuous

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/leaseid"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
)

const savedMessage = "saved a base"

func TestStopWaitsForARangeDeletion(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	archived, _ := createArchive(t)
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	source.startDeletion()
	revision := source.putKey()
	writer.signalStop()
	writer.waitForMessage("waiting for the end of a range delete", 1)
	source.finishDeletion()
	writer.stopCleanly()
	requireCleanStop(t, archived, revision)
}

func TestStopEndsBetweenConsecutiveRangeDeletions(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	archived, _ := createArchive(t)
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	source.startDeletion()
	revision := source.putKey()
	writer.signalStop()
	writer.waitForMessage("waiting for the end of a range delete", 1)
	// The sampler reads the stop revision no later than the second mark after the signal.
	for range 2 {
		waitForRevision(t, archived, source.putKey())
	}
	source.edit(func(revision domain.Revision) {
		source.hidden[0].End = revision
		source.hidden = append(source.hidden, wire.HiddenInterval{After: revision, End: 1 << 40})
	})
	writer.stopCleanly()
	require.GreaterOrEqual(t, restoreState(t, archived, archive.Target{}).Revision, revision)
}

func TestStopWaitsForTheFirstBase(t *testing.T) {
	t.Parallel()
	source, isStarted, isReleased := startFakeCluster(t), make(chan struct{}), make(chan struct{})
	archived, _ := createArchive(t)
	signalStart := sync.OnceFunc(func() { close(isStarted) })
	writer := source.startWriter(archive.Archive{Store: hookedStore{archived.Store, func(write func() error) error {
		signalStart()
		<-isReleased
		return write()
	}}})
	<-isStarted
	revision := source.putKey()
	writer.signalStop()
	writer.waitForMessage("waiting for the base", 1)
	close(isReleased)
	writer.stopCleanly()
	requireCleanStop(t, archived, revision)
}

func TestStopReplacesAChainThatARestoreCannotRead(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"base", "log"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			source := startFakeCluster(t)
			archived, root := createArchive(t)
			source.putKey()
			writer := source.startWriter(archived)
			writer.waitForMessage(savedMessage, 1)
			writer.stopCleanly()
			paths, err := filepath.Glob(filepath.Join(root, directory, "0*"))
			require.NoError(t, err)
			path := paths[max(len(paths)-2, 0)]
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.NoError(t, os.Truncate(path, info.Size()-1))

			revision := source.putKey()
			source.startWriter(archived).stopCleanly()
			requireCleanStop(t, archived, revision)
			require.True(t, archive.IsDamage(archived.VerifyHistory(t.Context(), clustertest.SilentReporter{})))
		})
	}
}

func TestBaseWithoutAReplyIsNotRepeated(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	archived, _ := createArchive(t)
	writer := source.startWriter(archive.Archive{Store: hookedStore{archived.Store, func(write func() error) error {
		return errors.Join(write(), context.DeadlineExceeded)
	}}})
	writer.waitForMessage(savedMessage, 1)
	writer.stopCleanly()
	bases, err := archived.ListBases(t.Context())
	require.NoError(t, err)
	require.Len(t, bases, 1)
}

func TestRotationLeadsToABaseThatNeedsOnlyTheNewKey(t *testing.T) {
	t.Parallel()
	source, formerIdentity, newIdentity := startFakeCluster(t), generateIdentity(t), generateIdentity(t)
	archived, _ := createArchive(t)
	key, path := createKeyFile(t, formerIdentity)
	archived.Key = key
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	require.NoError(t, os.WriteFile(path+".new", []byte(newIdentity+formerIdentity), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	writer.waitForMessage(savedMessage, 2)
	revision := source.putKey()

	// A command with the former file neither takes over nor continues after the stop.
	stale := archived
	stale.Key, _ = createKeyFile(t, formerIdentity)
	require.ErrorIs(t, source.startWriter(stale).waitForExit(), encryption.ErrKeyMismatch)
	writer.stopCleanly()
	require.ErrorIs(t, source.startWriter(stale).waitForExit(), encryption.ErrKeyMismatch)
	require.NoError(t, archived.VerifyHistory(t.Context(), clustertest.SilentReporter{}))
	archived.Key, _ = createKeyFile(t, newIdentity)
	requireCleanStop(t, archived, revision)
}

func TestTimesDuringAPauseAreDated(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	archived, _ := createArchive(t)
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	source.samplerPause.Lock()
	revision := source.putKey()
	time.Sleep(4 * time.Second)
	pastTime := time.Now()
	laterRevision := source.putKey()
	time.Sleep(time.Second)
	source.samplerPause.Unlock()
	writer.stopCleanly()
	result := restoreState(t, archived, archive.Target{Time: pastTime})
	require.GreaterOrEqual(t, result.Revision, revision)
	require.Less(t, result.Revision, laterRevision)
}

func TestWriterReportsALostBaseOfTheRetention(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	archived, root := createArchive(t)
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	waitForRevision(t, archived, source.putKey())
	writer.stopCleanly()
	bases, err := archived.ListBases(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(root, fmt.Sprint(bases[0]))))
	source.startWriter(archived).waitForMessage("a base is missing", 1)
}

func TestExpiredCredentialsEndTheWriter(t *testing.T) {
	t.Parallel()
	archived, _ := createArchive(t)
	store := &expiringStore{Store: archived.Store}
	writer := startFakeCluster(t).startWriter(archive.Archive{Store: store})
	writer.waitForMessage(savedMessage, 1)
	store.isExpired.Store(true)
	require.ErrorIs(t, writer.waitForExit(), objectstore.ErrCredentialsExpired)
}

func TestRollbackOfTheClusterStartsANewChain(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		source := startFakeCluster(t)
		archived, _ := createArchive(t)
		writer := source.startWriter(archived)
		writer.waitForMessage(savedMessage, 1)
		waitForRevision(t, archived, source.putKey())
		if isRestarted {
			writer.stopCleanly()
		}
		// The revisions have overtaken those of the lost history.
		source.edit(func(domain.Revision) { source.changes = nil })
		if isRestarted {
			writer = source.startWriter(archived)
		}
		revision := source.putKey()
		writer.stopCleanly()
		require.Contains(t, writer.readLog(), "rolled back")
		objects := readObjects(t, archived, archive.Target{})
		require.Len(t, objects, 1)
		require.Equal(t, revision, objects[0].ModRevision)
	}
}

func TestTTLDoesNotGrowWithTheStoppedClockOfAShard(t *testing.T) {
	t.Parallel()
	const leaseSeconds = 5
	source := startFakeCluster(t)
	archived, _ := createArchive(t)
	source.putExpiringKey(leaseid.EncodeID(leaseSeconds, 0), time.Hour)
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	source.putExpiringKey(leaseid.EncodeID(leaseSeconds, 0), time.Hour)
	writer.stopCleanly()
	objects := readObjects(t, archived, archive.Target{})
	require.Len(t, objects, 2)
	for _, object := range objects {
		require.LessOrEqual(t, object.Deadline, leaseSeconds*time.Second)
	}
}

func TestStopFailsIfItsBaseKeepsFailing(t *testing.T) {
	t.Parallel()
	archived, _ := createArchive(t)
	writer := startFakeCluster(t).startWriter(archive.Archive{Store: hookedStore{archived.Store, func(func() error) error { return os.ErrPermission }}})
	writer.waitForMessage("retrying", 1)
	writer.signalStop()
	require.ErrorIs(t, writer.waitForExit(), os.ErrPermission)
}

func TestRollbackOfAnIdleClusterStartsANewChain(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	archived, _ := createArchive(t)
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	reusedRevision := source.getRevision() + 1
	waitForRevision(t, archived, reusedRevision+2000)
	source.edit(func(domain.Revision) { source.addChange(reusedRevision, 0, 0) })
	writer.waitForMessage("rolled back", 1)
	writer.stopCleanly()
	require.Len(t, readObjects(t, archived, archive.Target{}), 1)
}

func TestCompactionHidesNoRollback(t *testing.T) {
	t.Parallel()
	for name, rollBack := range map[string]func(source *fakeCluster, lastChangeRevision domain.Revision){
		"no rollback":  nil,
		"lost change":  func(source *fakeCluster, _ domain.Revision) { source.changes = nil },
		"added change": func(source *fakeCluster, revision domain.Revision) { source.addChange(revision+1, 0, 0) },
		"another value": func(source *fakeCluster, _ domain.Revision) {
			source.changes[0].Value = payload.EncodeWithChecksum(source.changes[0].Key, []byte("other"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startFakeCluster(t)
			archived, _ := createArchive(t)
			writer := source.startWriter(archived)
			writer.waitForMessage(savedMessage, 1)
			lastChangeRevision := source.putKey()
			waitForRevision(t, archived, lastChangeRevision+2000)
			writer.stopCleanly()
			source.edit(func(revision domain.Revision) {
				if source.compactRevision = revision; rollBack != nil {
					rollBack(source, lastChangeRevision)
				}
			})
			writer = source.startWriter(archived)
			writer.stopCleanly()
			require.Equal(t, rollBack != nil, strings.Contains(writer.readLog(), "taking a new base"), writer.readLog())
			require.Len(t, readObjects(t, archived, archive.Target{}), len(source.changes))
		})
	}
}

func TestVerifierReachesARestorableSegmentThatIsNotTheLast(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	archived, _ := createArchive(t)
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	writer.stopCleanly()
	_, head, err := archived.FindHead(t.Context())
	require.NoError(t, err)
	p, v := newProgress(head.Header, time.Hour), &verifier{Options: Options{Archive: archived, ReportMessage: t.Logf}}
	_, err = v.checkChain(t.Context(), p)
	require.NoError(t, err)
	p.setPublished(head.Header)
	p.setPublished(archive.Header{
		Sequence: head.Sequence + 1, StartSequence: head.StartSequence, Through: head.Through + 1, Hidden: []archive.Interval{{After: head.Through, End: head.Through + 2}},
	})
	require.NoError(t, v.verifySegments(t.Context(), p))
	require.Equal(t, head.Sequence, v.point.Sequence)
}

func TestNewChainReadsTheRolledBackCatalog(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	original := &cluster.State{Version: 5, ClusterID: 1, FormatVersion: codec.Version6, Routing: keyspace.Table{{Shard: 1}}}
	indexed := *original
	indexed.Version, indexed.Indexes.Added = 10, []domain.Index{{Prefix: "/registry/pods/", IsLabel: true, Name: "app"}}
	source.edit(func(domain.Revision) { source.state = &indexed })
	archived, _ := createArchive(t)
	writer := source.startWriter(archived)
	writer.waitForMessage(savedMessage, 1)
	waitForRevision(t, archived, source.putKey())
	_, head, err := archived.FindHead(t.Context())
	require.NoError(t, err)
	require.Equal(t, indexed.Indexes, head.Indexes)

	source.edit(func(domain.Revision) { source.changes, source.state = nil, original })
	source.putKey()
	writer.stopCleanly()
	_, head, err = archived.FindHead(t.Context())
	require.NoError(t, err)
	require.Empty(t, head.Indexes.Added)
}
