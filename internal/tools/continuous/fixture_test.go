package continuous

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

const testTimeout, pollInterval = 2 * time.Minute, 20 * time.Millisecond

// fakeCluster has one shard, and issues a revision in each millisecond. Its catalog has a sample of each.
type fakeCluster struct {
	t         *testing.T
	address   string
	startTime time.Time
	// samplerPause blocks the reads of the revision while a test holds it.
	samplerPause sync.RWMutex

	mutex sync.Mutex
	// changes have at most one put of each key, and its deletion.
	changes []domain.KeyValue
	hidden  []wire.HiddenInterval
	// compactRevision hides the changes below it from ingest.ReadChanges.
	compactRevision domain.Revision
	// state answers a read of the revision that names a lower version. It may be nil.
	state *cluster.State
}

type bytesCodec struct{}

func (bytesCodec) Name() string { return "proto" }

func (bytesCodec) Marshal(message any) ([]byte, error) { return message.([]byte), nil }

func (bytesCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = slices.Clone(data)
	return nil
}

func startFakeCluster(t *testing.T) *fakeCluster {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	c := &fakeCluster{t: t, address: listener.Addr().String(), startTime: time.Now().Add(-time.Second)}
	server := grpc.NewServer(grpc.ForceServerCodec(bytesCodec{}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		var data []byte
		if err := stream.RecvMsg(&data); err != nil {
			return err
		} else if method, _ := grpc.MethodFromServerStream(stream); method == admin.FullMethod {
			return stream.SendMsg(admin.EncodeResponse(c.answerController(data)))
		} else if method == pb.Cluster_MemberList_FullMethodName {
			members, err := proto.Marshal(&pb.MemberListResponse{Header: &pb.ResponseHeader{ClusterId: 1}})
			return cmp.Or(err, stream.SendMsg(members))
		}
		var request ingest.Request
		if err := codec.Decode(data, &request); err != nil {
			return err
		}
		return stream.SendMsg(codec.Append(nil, c.answerGateway(request)))
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return c
}

func (c *fakeCluster) getRevision() domain.Revision {
	return domain.Revision(time.Since(c.startTime).Milliseconds())
}

func (c *fakeCluster) answerController(data []byte) (any, error) {
	var body struct {
		admin.FindRevisionRequest
		admin.FindAgeRequest
	}
	request, err := admin.DecodeRequest(data)
	switch {
	case err != nil:
		return nil, err
	case request.Method == admin.MethodFindRevision:
		err = json.Unmarshal(request.Body, &body)
		return c.getRevision() - domain.Revision(body.Age.Milliseconds()), err
	case request.Method == admin.MethodFindAge:
		err = json.Unmarshal(request.Body, &body)
		return time.Duration(c.getRevision()-body.Revision) * time.Millisecond, err
	}
	return struct{}{}, nil
}

func (c *fakeCluster) answerGateway(request ingest.Request) *ingest.Reply {
	if request.Operation == ingest.ReadRevision {
		c.samplerPause.RLock()
		defer c.samplerPause.RUnlock()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reply := &ingest.Reply{Revision: c.getRevision()}
	switch request.Operation {
	case ingest.ReadRevision:
		if c.state != nil && c.state.Version > request.CatalogVersion {
			reply.State = c.state
		}
	case ingest.Describe:
		reply.State = &cluster.State{ClusterID: 1, FormatVersion: codec.Version6, Routing: keyspace.Table{{Shard: 1}}}
	case ingest.ReadChanges, ingest.ReadPage:
		reply.Revision = request.Revision
		for _, change := range c.changes {
			if change.ModRevision > request.After && change.ModRevision <= request.Revision && request.Span.ContainsKey(change.Key) {
				reply.KeyValues = append(reply.KeyValues, change)
			}
		}
		if request.Operation == ingest.ReadPage {
			read := slices.Clone(reply.KeyValues)
			reply.KeyValues = slices.DeleteFunc(reply.KeyValues, func(version domain.KeyValue) bool {
				return slices.ContainsFunc(read, func(change domain.KeyValue) bool { return change.Key == version.Key && !change.IsLive() })
			})
		}
		// As in a shard, a span without a compacted change has no gap, unless it is an absent key.
		isAbsentKey := request.Span == keyspace.NewKeySpan(request.Span.Start) && len(reply.KeyValues) == 0
		hasCompactedChange := slices.ContainsFunc(reply.KeyValues, func(change domain.KeyValue) bool { return change.ModRevision < c.compactRevision })
		if request.Operation == ingest.ReadChanges && (hasCompactedChange || (isAbsentKey && request.After < c.compactRevision)) {
			return &ingest.Reply{HasGap: true}
		}
		for _, interval := range c.hidden {
			if interval.After < request.Revision && interval.End > request.After+1 {
				reply.Hidden = append(reply.Hidden, wire.HiddenInterval{After: interval.After, End: min(interval.End, request.Revision+1)})
			}
		}
	}
	return reply
}

// edit passes a revision that no reply has covered, and returns once the cluster has reached it.
func (c *fakeCluster) edit(apply func(domain.Revision)) domain.Revision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	revision := c.getRevision() + 1
	apply(revision)
	time.Sleep(2 * time.Millisecond)
	return revision
}

func (c *fakeCluster) putKey() domain.Revision { return c.putExpiringKey(0, 0) }

// putExpiringKey writes a key for which the shard always reports remainingTTL, as it does once its clock has stopped.
func (c *fakeCluster) putExpiringKey(lease int64, remainingTTL time.Duration) domain.Revision {
	return c.edit(func(revision domain.Revision) { c.addChange(revision, lease, remainingTTL) })
}

func (c *fakeCluster) addChange(revision domain.Revision, lease int64, remainingTTL time.Duration) {
	key := fmt.Sprintf("key-%09d", revision)
	c.changes = append(c.changes, domain.KeyValue{
		Key: key, Value: payload.EncodeWithChecksum(key, []byte("value")), CreateRevision: revision, ModRevision: revision, Version: 1, Lease: lease, Deadline: remainingTTL,
	})
}

// deleteKey deletes the key of changes[index].
func (c *fakeCluster) deleteKey(index int) domain.Revision {
	return c.edit(func(revision domain.Revision) {
		c.changes = append(c.changes, domain.KeyValue{Key: c.changes[index].Key, ModRevision: revision})
	})
}

func (c *fakeCluster) startDeletion() {
	c.edit(func(revision domain.Revision) {
		c.hidden = append(c.hidden, wire.HiddenInterval{After: revision, End: 1 << 40})
	})
}

func (c *fakeCluster) finishDeletion() {
	c.edit(func(revision domain.Revision) { c.hidden[len(c.hidden)-1].End = revision })
}

// hookedStore lets a test delay or fail the writes of a store.
type hookedStore struct {
	objectstore.Store
	wrapBase func(write func() error) error
}

func (s hookedStore) WriteObject(ctx context.Context, name string, checkTarget func() error, produce func(io.Writer) error) error {
	return s.wrapBase(func() error { return s.Store.WriteObject(ctx, name, checkTarget, produce) })
}

// expiringStore refuses segments once isExpired is set.
type expiringStore struct {
	objectstore.Store
	isExpired atomic.Bool
}

func (s *expiringStore) CreateObject(ctx context.Context, name string, data []byte) error {
	if s.isExpired.Load() {
		return objectstore.ErrCredentialsExpired
	}
	return s.Store.CreateObject(ctx, name, data)
}

func createArchive(t *testing.T) (_ archive.Archive, root string) {
	root = t.TempDir()
	store, err := objectstore.Open(root)
	require.NoError(t, err)
	return archive.Archive{Store: store}, root
}

func generateIdentity(t *testing.T) string {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	return identity.String() + "\n"
}

func createKeyFile(t *testing.T, content string) (_ *encryption.Key, path string) {
	path = filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	key, err := encryption.LoadKey(path)
	require.NoError(t, err)
	return key, path
}

// runningWriter is a call of Run.
type runningWriter struct {
	t          *testing.T
	signalStop func()
	done       chan struct{}
	err        error

	mutex sync.Mutex
	log   strings.Builder
}

func (c *fakeCluster) startWriter(target archive.Archive) *runningWriter {
	ctx, cancel := context.WithCancel(c.t.Context())
	w := &runningWriter{t: c.t, signalStop: cancel, done: make(chan struct{})}
	go func() {
		defer close(w.done)
		w.err = Run(ctx, Options{
			Archive: target, Retention: time.Hour, BaseInterval: time.Hour,
			ReportMessage: func(format string, arguments ...any) {
				w.mutex.Lock()
				defer w.mutex.Unlock()
				fmt.Fprintf(&w.log, format+"\n", arguments...)
			},
			Connect: func(ctx context.Context) (*clusterclient.Cluster, error) {
				gateways, err := admin.NewClient([]string{c.address}, nil)
				if err != nil {
					return nil, err
				}
				return clusterclient.Connect(ctx, gateways, testTimeout)
			},
		})
	}()
	c.t.Cleanup(func() { c.t.Logf("result %v after:\n%s", w.waitForExit(), w.readLog()) })
	return w
}

func (w *runningWriter) readLog() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.log.String()
}

func (w *runningWriter) waitForMessage(expected string, count int) {
	w.t.Helper()
	require.EventuallyWithT(w.t, func(t *assert.CollectT) {
		assert.GreaterOrEqual(t, strings.Count(w.readLog(), expected), count, "%q in:\n%s", expected, w.readLog())
	}, testTimeout, pollInterval)
}

func (w *runningWriter) waitForExit() error {
	select {
	case <-w.done:
	case <-time.After(testTimeout):
		require.FailNow(w.t, "the writer has not ended", w.readLog())
	}
	return w.err
}

func (w *runningWriter) stopCleanly() {
	w.t.Helper()
	w.signalStop()
	require.NoError(w.t, w.waitForExit(), w.readLog())
}

func waitForRevision(t *testing.T, source archive.Archive, revision domain.Revision) {
	t.Helper()
	require.Eventually(t, func() bool {
		_, head, _ := source.FindHead(t.Context())
		return head != nil && head.Through >= revision
	}, testTimeout, pollInterval)
}

func assembleFile(t *testing.T, source archive.Archive, target archive.Target) (*backup.File, archive.ReplayResult) {
	t.Helper()
	file, result, err := archive.Assembler{Archive: source, Target: target, Reporter: clustertest.SilentReporter{}}.AssembleFile(t.Context())
	require.NoError(t, err)
	t.Cleanup(file.Close)
	return file, result
}

func restoreState(t *testing.T, source archive.Archive, target archive.Target) archive.ReplayResult {
	t.Helper()
	_, result := assembleFile(t, source, target)
	return result
}

func readObjects(t *testing.T, source archive.Archive, target archive.Target) (objects []domain.KeyValue) {
	t.Helper()
	file, _ := assembleFile(t, source, target)
	for page, err := range file.ReadPages(paging.DecodedValues) {
		require.NoError(t, err)
		objects = append(objects, page...)
	}
	return objects
}

// requireCleanStop checks that a restore gives revision.
func requireCleanStop(t *testing.T, source archive.Archive, revision domain.Revision) {
	t.Helper()
	result := restoreState(t, source, archive.Target{})
	require.GreaterOrEqual(t, result.Revision, revision)
	require.True(t, result.IsStopped)
}
