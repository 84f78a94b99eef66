package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"runtime/debug"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/frontend"
	"github.com/rovana-cloud/kshard/internal/net/transport"
	"github.com/rovana-cloud/kshard/internal/server/pki"
)

const revision = 1 << 40

var (
	value       = newValue()
	storedValue = payload.Encode(value)
)

// newValue returns 1,500 bytes of JSON-like text.
func newValue() (text []byte) {
	for random := rand.New(rand.NewPCG(1, 1)); len(text) < 1500; {
		text = fmt.Appendf(text, `{"name":"container-%d","image":"%016x"},`, random.IntN(100), random.Uint64())
	}
	return text[:1500]
}

// constantStore answers every point read at once. Its other methods must not be called.
type constantStore struct {
	gateway.ShardClient
}

func (constantStore) FetchRevision(done func(domain.Revision)) { done(revision) }
func (constantStore) GetKnownRevision() domain.Revision        { return revision }

func (constantStore) GetCompactRevision() domain.Revision { return 0 }

func (constantStore) Read(key string, done func(*wire.ReadReply)) {
	done(&wire.ReadReply{Revision: revision, KeyValue: domain.KeyValue{Key: key, Value: storedValue, CreateRevision: revision, ModRevision: revision, Version: 1}})
}

// backend is the event loop and the gateway behind every server.
type backend struct {
	driver *transport.Driver
	core   *gateway.Gateway
}

func startServer(name string, listener net.Listener) {
	peerListener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(err)
	driver := transport.New(transport.Options{ID: 1, Listener: peerListener, Logger: slog.Default()})
	view := cluster.NewView()
	view.Publish(&cluster.State{ClusterID: 1, Version: 1, KeyPrefix: keyspace.DefaultPrefix, Routing: keyspace.Table{{Shard: 1}}})
	b := &backend{driver, gateway.New(driver.Loop, gateway.Dependencies{View: view, Shards: constantStore{}, Revisions: constantStore{}}, gateway.Options{})}
	if name != "stock" {
		debug.SetGCPercent(800)
	}
	var tlsConfig *tls.Config
	transportCredentials := insecure.NewCredentials()
	if *tlsDirectory != "" {
		tlsConfig = loadCredentials().NewServerConfig(pki.AuthorizeClient)
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	switch name {
	case "stock":
		server := grpc.NewServer(grpc.Creds(transportCredentials))
		pb.RegisterKVServer(server, &stockService{backend: b})
		go func() { checkError(server.Serve(listener)) }()
	case "tuned":
		go func() { checkError(newTunedServer(b, transportCredentials).Serve(listener)) }()
	case "goroutines":
		go serveWithGoroutines(listener, b)
	case "kshard":
		_, err := frontend.Start(listener, frontend.Dependencies{Loop: driver.Loop, Driver: driver, View: view, Gateway: b.core},
			frontend.Options{WorkerCount: *workerCount, TLSConfig: tlsConfig})
		checkError(err)
	default:
		log.Fatalf("unknown server %q", name)
	}
	go func() { checkError(driver.Run()) }()
}

func (b *backend) awaitRead(key []byte) *wire.ReadReply {
	replies := make(chan *wire.ReadReply, 1)
	b.driver.Post(func() { b.core.Read(string(key), func(reply *wire.ReadReply, _ error) { replies <- reply }) })
	return <-replies
}

func newResponse(reply *wire.ReadReply) *etcdwire.OperationResponse {
	return &etcdwire.OperationResponse{
		Kind: etcdwire.OperationRange, Header: etcdwire.Header{ClusterID: 1, MemberID: 1, Revision: reply.Revision}, KeyValue: reply.KeyValue, Count: 1,
	}
}

// stockService uses grpc-go's defaults and the generated types.
type stockService struct {
	pb.UnimplementedKVServer
	*backend
}

func (s *stockService) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	kv := s.awaitRead(request.Key).KeyValue
	decoded, err := payload.AppendDecoded(nil, kv.Value)
	return &pb.RangeResponse{
		Header: &pb.ResponseHeader{ClusterId: 1, MemberId: 1, Revision: revision}, Count: 1,
		Kvs: []*mvccpb.KeyValue{{Key: request.Key, Value: decoded, CreateRevision: revision, ModRevision: revision, Version: 1}},
	}, err
}

// directCodec connects grpc-go to package etcdwire, with pooled output buffers.
type directCodec struct{}

func (directCodec) Name() string { return "proto" }

func (directCodec) Unmarshal(data mem.BufferSlice, request any) error {
	return request.(*etcdwire.RangeRequest).Decode(data.Materialize())
}

func (directCodec) Marshal(message any) (mem.BufferSlice, error) {
	response, pool := message.(*etcdwire.OperationResponse), mem.DefaultBufferPool()
	buffer := pool.Get(response.GetSize())
	_, err := response.AppendTo((*buffer)[:0])
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, err
}

// newTunedServer uses directCodec, long-lived stream workers, and fixed windows, which stop the
// server's own bandwidth PINGs.
func newTunedServer(b *backend, transportCredentials credentials.TransportCredentials) *grpc.Server {
	server := grpc.NewServer(grpc.ForceServerCodecV2(directCodec{}), grpc.NumStreamWorkers(uint32(128*runtime.GOMAXPROCS(0))),
		grpc.StaticStreamWindowSize(4<<20), grpc.StaticConnWindowSize(16<<20), grpc.Creds(transportCredentials))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "etcdserverpb.KV", Methods: []grpc.MethodDesc{{
		MethodName: "Range",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request etcdwire.RangeRequest
			if err := decode(&request); err != nil {
				return nil, err
			}
			return newResponse(b.awaitRead(request.Key)), nil
		},
	}}}, nil)
	return server
}
