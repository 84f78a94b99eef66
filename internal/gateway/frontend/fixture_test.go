package frontend

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/net/transport"
)

const (
	testTimeout = 30 * time.Second
	nodeID      = 7
	podPrefix   = "/registry/pods/"
	podKey      = podPrefix + "default/web"
	// deadPrefix belongs to a shard that answers point reads only when the test says so.
	deadPrefix = "/registry/secrets/"
)

// memoryStore stands for the shards and the sequencer behind a real gateway. It belongs to the
// loop. Its feeds carry no events, so watches read everything from history.
type memoryStore struct {
	compactRevision domain.Revision
	// withheldFetches are the calls of FetchRevision while withholdsRevisions is set.
	withholdsRevisions bool
	withheldFetches    []func(domain.Revision)
	revision           domain.Revision
	events             []domain.Event
	lastWrite          wire.Write
	// writeStatus, unless it is OK, is the result of every write.
	writeStatus wire.Status
	heldReads   []func(*wire.ReadReply)
}

func (s *memoryStore) GetCompactRevision() domain.Revision                          { return s.compactRevision }
func (s *memoryStore) GetKnownRevision() domain.Revision                            { return s.revision }
func (s *memoryStore) SelectReplica(domain.ShardID, ...domain.NodeID) domain.NodeID { return nodeID }
func (s *memoryStore) Suspect(domain.NodeID)                                        {}

func (s *memoryStore) FetchRevision(done func(domain.Revision)) {
	if s.withholdsRevisions {
		s.withheldFetches = append(s.withheldFetches, done)
	} else {
		done(s.revision)
	}
}

func (s *memoryStore) getSnapshot(span keyspace.Span, revision domain.Revision) map[string]domain.KeyValue {
	snapshot := map[string]domain.KeyValue{}
	for _, event := range s.events {
		if kv := event.Current; kv.ModRevision <= revision && span.ContainsKey(kv.Key) {
			if snapshot[kv.Key] = kv; !kv.IsLive() {
				delete(snapshot, kv.Key)
			}
		}
	}
	return snapshot
}

func (s *memoryStore) Read(key string, done func(*wire.ReadReply)) {
	if keyspace.NewPrefixSpan(deadPrefix).ContainsKey(key) {
		s.heldReads = append(s.heldReads, done)
		return
	}
	done(&wire.ReadReply{Revision: s.revision, KeyValue: s.getSnapshot(keyspace.NewKeySpan(key), s.revision)[key]})
}

func (s *memoryStore) Write(write wire.Write, done func(*wire.WriteReply)) {
	previous := s.getSnapshot(keyspace.NewKeySpan(write.Key), s.revision)[write.Key]
	s.lastWrite = write
	s.lastWrite.Compares = slices.Clone(write.Compares)
	s.revision += 10
	reply := &wire.WriteReply{Header: wire.Header{Status: s.writeStatus}, Revision: s.revision, Succeeded: true, Previous: previous}
	for _, compare := range write.Compares {
		field := []int64{int64(previous.ModRevision), int64(previous.CreateRevision), previous.Version, previous.Lease}[compare.Field]
		results := []bool{field == compare.Operand, field != compare.Operand, field < compare.Operand, field > compare.Operand}
		reply.Succeeded = reply.Succeeded && results[compare.Operator]
	}
	current := domain.KeyValue{Key: write.Key, ModRevision: s.revision}
	if write.Mutation == wire.MutationPut {
		current.Value, current.Lease, current.Version, current.CreateRevision = write.Value, write.Lease, previous.Version+1, previous.CreateRevision
		if !previous.IsLive() {
			current.CreateRevision = s.revision
		}
	}
	if reply.Succeeded && reply.Status == wire.StatusOK && write.Mutation != wire.MutationNone && (current.IsLive() || previous.IsLive()) {
		s.events = append(s.events, domain.Event{Current: current, Previous: previous})
	}
	if reply.Succeeded && !write.WithPrevious {
		reply.Previous.Value = nil
	}
	done(reply)
}

func (s *memoryStore) Scan(_ *eventloop.Task, request wire.ScanRequest) (*wire.ScanReply, keyspace.Span) {
	const maxPageKeys = 40
	snapshot := s.getSnapshot(request.Span, request.Revision)
	reply := &wire.ScanReply{Count: int64(len(snapshot))}
	keys := slices.Sorted(maps.Keys(snapshot))[min(reply.Count, request.SkipCount):]
	for _, key := range keys[:min(int64(len(keys)), request.Limit, maxPageKeys)] {
		kv := snapshot[key]
		if request.KeysOnly {
			kv.Value = nil
		}
		reply.KeyValues = append(reply.KeyValues, kv)
	}
	reply.HasMore = request.Limit > 0 && len(reply.KeyValues) < len(keys)
	return reply, request.Span
}

func (s *memoryStore) ReadChanges(_ *eventloop.Task, request wire.ChangesRequest) (*wire.ChangesReply, keyspace.Span) {
	reply := &wire.ChangesReply{Through: max(s.revision, request.After)}
	for _, event := range s.events {
		if event.Current.ModRevision > request.After && request.Span.ContainsKey(event.Current.Key) {
			reply.Events = append(reply.Events, event)
		}
	}
	return reply, request.Span
}

type fixture struct {
	*Frontend
	store   *memoryStore
	address string
	client  *clientv3.Client
	ctx     context.Context
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// answerAdminCall reports two shards for a status request, and echoes any other method's name.
func answerAdminCall(_ *eventloop.Task, message []byte) ([]byte, error) {
	request, err := admin.DecodeRequest(message)
	if request.Method == admin.MethodStatus {
		return admin.EncodeResponse(admin.Status{Shards: []admin.Shard{{DiskBytes: 100, Load: admin.Load{ByteCount: 30}}, {DiskBytes: 20}}}, nil), nil
	}
	return admin.EncodeResponse(request.Method, err), nil
}

func startFixture(t *testing.T, options Options) *fixture {
	driver := transport.New(transport.Options{
		ID: nodeID, Listener: listenOnLoopback(t), ResolveAddress: func(domain.NodeID) string { return "" }, Logger: slog.New(slog.DiscardHandler),
	})
	listener, view := listenOnLoopback(t), cluster.NewView()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{store: &memoryStore{revision: 1}, address: listener.Addr().String(), ctx: ctx}
	view.Publish(&cluster.State{
		FormatVersion: codec.MinActiveVersion,
		ClusterID:     99, Version: 1, KeyPrefix: keyspace.DefaultPrefix,
		Routing: keyspace.Table{{Shard: 1}}.Assign(keyspace.NewPrefixSpan(deadPrefix), 2),
		Nodes:   []cluster.Node{{ID: 1, Roles: []cluster.Role{cluster.RoleStorage}}, {ID: nodeID, Roles: []cluster.Role{cluster.RoleGateway}, ClientAddress: f.address}},
	})
	core := gateway.New(driver.Loop, gateway.Dependencies{
		View: view, Shards: f.store, Revisions: f.store,
		Compact: func(_ *eventloop.Task, revision domain.Revision) error {
			f.changeState(func(state *cluster.State) { state.CompactRevision = revision })
			return nil
		},
	}, gateway.Options{})
	eventloop.Handle(driver.Loop, func(_ eventloop.Caller, request *wire.Subscribe) {
		driver.Loop.Notify(nodeID, &wire.FeedUpdate{Feed: request.Feed, After: f.store.revision, Through: f.store.revision})
	})
	options.WorkerCount = 2
	var err error
	f.Frontend, err = Start(listener, Dependencies{Loop: driver.Loop, Driver: driver, View: view, Gateway: core, CallAdmin: answerAdminCall}, options)
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- driver.Run() }()
	t.Cleanup(func() {
		f.Close()
		f.runOnLoop(func() {
			assert.Zero(t, f.options.Memory.GetUsed(), "memory of calls")
			assert.Zero(t, core.GetStatistics().ListBytes, "list bytes")
			assert.Zero(t, core.GetStatistics().Watch.Streams, "watch streams")
		})
		driver.Stop()
		assert.NoError(t, <-result)
	})
	if options.TLSConfig == nil {
		f.client = f.newClient(t, nil)
	}
	return f
}

func (f *fixture) newClient(t *testing.T, tlsConfig *tls.Config) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{f.address}, TLS: tlsConfig, Logger: zap.NewNop(), MaxUnaryRetries: 1})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) runOnLoop(action func()) {
	done := make(chan struct{})
	f.dependencies.Driver.Post(func() {
		defer close(done)
		action()
	})
	<-done
}

// waitUntil polls condition on the loop.
func (f *fixture) waitUntil(t *testing.T, condition func() bool) {
	require.Eventually(t, func() (isTrue bool) {
		f.runOnLoop(func() { isTrue = condition() })
		return isTrue
	}, testTimeout, time.Millisecond)
}

// changeState belongs to the loop.
func (f *fixture) changeState(change func(*cluster.State)) {
	state := *f.getState()
	state.Version++
	change(&state)
	f.dependencies.View.Publish(&state)
}

// putKey returns the revision of the write.
func (f *fixture) putKey(t *testing.T, key, value string) int64 {
	response, err := f.client.Put(f.ctx, key, value)
	require.NoError(t, err)
	return response.Header.Revision
}

func getError[Response any](_ Response, err error) error { return err }

func (*memoryStore) HasBulkBacklog() bool { return false }

func (*memoryStore) GetOutageDuration(domain.ShardID) time.Duration { return 0 }
