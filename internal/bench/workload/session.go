package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// retryDelay is clientv3's delay between attempts.
const retryDelay = 25 * time.Millisecond

// cluster is one revision space.
type cluster struct {
	endpoints []string
	// clientv3 is nil unless Config.Clientv3Fraction is positive.
	clientv3 pb.KVClient
	// resource is one selected type of the cluster, or nil if the run does not use it.
	resource *dataset.Type
	// floor is the highest revision received so far.
	floor            atomic.Int64
	compactRevision  atomic.Int64
	baselineRevision int64
	ages             revisionAges
}

// observeHeader notes the current revision from the response to a request sent at or after sendTime.
func (c *cluster) observeHeader(sendTime time.Duration, revision int64) {
	metrics.StoreMax(&c.floor, revision)
	c.ages.addResponse(sendTime, revision)
}

// store is one API server's access to one type.
type store struct {
	resource *dataset.Type
	cluster  *cluster
	client   *etcdconn.Client
	leases   *leaseManager
}

// session holds the dataset and connections of a load or a run.
type session struct {
	config Config
	data   *dataset.Dataset
	pool   *etcdconn.Pool
	epoch  time.Time
	// scopes are the selected spans: whole types, or namespaces if those are restricted.
	scopes       []dataset.Span
	clusters     []*cluster
	typeClusters []int
	// stores is indexed by type, then by API server.
	stores [][]*store
	// socketLag, while it is not nil, receives the time that ready sockets wait for the generator.
	socketLag atomic.Pointer[metrics.Histogram]
}

func newSession(ctx context.Context, config Config, eventTTL time.Duration) (*session, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	data, err := dataset.New(config.Dataset)
	if err != nil {
		return nil, err
	}
	s := &session{config: config, data: data, epoch: time.Now()}
	if err := errors.Join(s.selectScopes(), s.assignClusters()); err != nil {
		return nil, err
	}
	s.pool, err = etcdconn.NewPool(etcdconn.Options{
		TLS: config.TLS, KeepaliveInterval: config.KeepaliveInterval, KeepaliveTimeout: config.KeepaliveInterval / 3,
		OnPass: func(lag time.Duration, socketCount int) {
			if histogram := s.socketLag.Load(); histogram != nil {
				histogram.RecordCount(lag, socketCount)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	s.createStores(eventTTL)
	if err := s.waitForConnections(ctx); err != nil {
		s.pool.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) findType(name string) (*dataset.Type, error) {
	if resource := s.data.FindType(name); resource != nil {
		return resource, nil
	}
	return nil, fmt.Errorf("type %q is not in the dataset; `kshard-bench describe` lists the types", name)
}

func (s *session) selectScopes() error {
	for _, name := range s.config.Types {
		if _, err := s.findType(name); err != nil {
			return err
		}
	}
	for _, resource := range s.data.Types {
		switch {
		case len(s.config.Types) > 0 && !slices.Contains(s.config.Types, resource.Name):
		case len(s.config.Namespaces) == 0:
			s.scopes = append(s.scopes, resource.Span)
		default:
			for _, group := range resource.Groups {
				if slices.Contains(s.config.Namespaces, group.Namespace) {
					s.scopes = append(s.scopes, group)
				}
			}
		}
	}
	if len(s.scopes) == 0 {
		return fmt.Errorf("no selected type has objects in namespaces %q; `kshard-bench describe` lists them", s.config.Namespaces)
	}
	return nil
}

func (s *session) assignClusters() error {
	s.clusters, s.typeClusters = []*cluster{{endpoints: s.config.Endpoints}}, make([]int, len(s.data.Types))
	for _, route := range s.config.Routes {
		for _, name := range route.Types {
			resource, err := s.findType(name)
			if err != nil {
				return err
			}
			s.typeClusters[resource.Index] = len(s.clusters)
		}
		s.clusters = append(s.clusters, &cluster{endpoints: route.Endpoints})
	}
	return nil
}

func (s *session) createStores(eventTTL time.Duration) {
	s.stores = make([][]*store, len(s.data.Types))
	clients := map[[3]int]*etcdconn.Client{}
	for _, scope := range s.scopes {
		resource := scope.Type
		if s.stores[resource.Index] != nil {
			continue
		}
		cluster := s.clusters[s.typeClusters[resource.Index]]
		cluster.resource = resource
		for server := range max(1, s.config.getShare(s.config.APIServerCount)) {
			identity := [3]int{server, s.typeClusters[resource.Index], resource.Index}
			if s.config.ClientsPerServer > 0 {
				identity[2] %= s.config.ClientsPerServer
			}
			if clients[identity] == nil {
				clients[identity] = s.pool.NewClient(cluster.endpoints)
			}
			store := &store{resource: resource, cluster: cluster, client: clients[identity]}
			if resource.HasTTL() {
				store.leases = &leaseManager{session: s, client: store.client, ttl: eventTTL}
			}
			s.stores[resource.Index] = append(s.stores[resource.Index], store)
		}
	}
}

// waitForConnections returns when all connections are up, or when their number has
// stopped growing, since some endpoints may be down.
func (s *session) waitForConnections(ctx context.Context) error {
	highest, lastGrowth := 0, time.Now()
	for etcdconn.WaitForDelay(ctx, 10*time.Millisecond) {
		usable, total := s.pool.CountConnections()
		if usable > highest {
			highest, lastGrowth = usable, time.Now()
		}
		switch idle := time.Since(lastGrowth); {
		case usable == total:
			return nil
		case usable > 0 && idle > 2*time.Second:
			s.logf("only %d of %d connections are up: %v", usable, total, s.pool.GetLastError())
			return nil
		case idle > min(s.config.RequestTimeout, 10*time.Second):
			return errors.Join(fmt.Errorf("cannot connect to any of %v", s.config.Endpoints), s.pool.GetLastError())
		}
	}
	return ctx.Err()
}

// getTime returns the monotonic time since the session began.
func (s *session) getTime() time.Duration { return time.Since(s.epoch) }

func (s *session) logf(format string, arguments ...any) {
	if s.config.Log != nil {
		_, _ = fmt.Fprintf(s.config.Log, "%7.1fs %s\n", s.getTime().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// getStore returns the store of resource on the API server that selector chooses.
func (s *session) getStore(resource *dataset.Type, selector uint32) *store {
	stores := s.stores[resource.Index]
	return stores[selector%uint32(len(stores))]
}

// newRandom returns the generator of one named sequence of this process and seed.
func (s *session) newRandom(purpose byte, index int) *rand.Rand {
	sequence := uint64(s.config.ProcessIndex)<<40 | uint64(purpose)<<32 | uint64(index)
	return rand.New(rand.NewPCG(s.config.Seed, dataset.Mix(sequence)))
}

// keyRange is a span, or a part of one, with the keys that bound it.
type keyRange struct {
	dataset.Span
	key, end []byte
}

func newPrefixRange(span dataset.Span) keyRange {
	return keyRange{span, []byte(span.Prefix), span.GetRangeEnd()}
}

func newObjectRange(resource *dataset.Type, slot uint32) keyRange {
	span := resource.Span
	span.Start, span.End = slot, slot+1
	return keyRange{span, resource.AppendKey(make([]byte, 0, 96), slot), nil}
}

// splitScopes cuts the scopes into ranges of at most size slots, in a shuffled order that
// is the same in every process.
func (s *session) splitScopes(size uint32) (chunks []keyRange) {
	for _, scope := range s.scopes {
		for start := scope.Start; start < scope.End; start += size {
			chunk := newPrefixRange(scope)
			chunk.Start, chunk.End = start, min(start+size, scope.End)
			if chunk.Start > scope.Start {
				chunk.key = scope.Type.AppendKey(nil, chunk.Start)
			}
			if chunk.End < scope.End {
				chunk.end = scope.Type.AppendKey(nil, chunk.End)
			}
			chunks = append(chunks, chunk)
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(chunks), func(a, b int) { chunks[a], chunks[b] = chunks[b], chunks[a] })
	return chunks
}

// isTransient reports whether an idempotent request that failed with err may succeed later.
func isTransient(err error) bool {
	return slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.ResourceExhausted}, etcdconn.GetCode(err))
}

// retryTransient repeats attempt until it succeeds, fails permanently or timeout elapses.
func retryTransient(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := attempt(); err == nil || !isTransient(err) || time.Now().After(deadline) || !etcdconn.WaitForDelay(ctx, retryDelay) {
			return err
		}
	}
}

// invokeRange sends a Range and returns its header and count.
func (s *session) invokeRange(store *store, request etcdconn.RangeRequest) (response etcdconn.RangeResponse, err error) {
	message, err := store.client.Invoke(etcdconn.MethodRange, request.Append(nil), s.config.ListTimeout)
	if err == nil {
		err = response.Merge(message, func(etcdconn.KeyValue) {})
	}
	return response, err
}
