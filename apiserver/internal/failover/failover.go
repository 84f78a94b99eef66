// Package failover moves calls away from a gateway that has stopped responding while another one responds.
//
// It never fails a write. The gateway may still apply that write, after the API server has released its allocations or a
// client has deleted the object. A write in progress therefore waits for its gateway, as in kube-apiserver.
//
// It acts as the dialer and the balancer of every etcd client in the process, including those that upstream's code
// creates. A gateway is in one of three states:
//
//	responsive    It has sent a byte in the last round, on any connection. Probes ensure that it has something to send.
//	silent        It has sent nothing in a round in which another gateway was responsive. It gets no new calls.
//	disconnected  It has been silent for maxSilentRounds. Its read-only connections were closed, and the calls of
//	              RepeatRead canceled. It becomes responsive with its next byte.
//
// Only rounds with a responsive gateway count, so a pause of this process or of its network changes nothing.
//
// A dial waits until the probes have a connection to its gateway. Upstream's clients therefore never fail repeatedly,
// which would raise their backoff to two minutes, and they use a returned gateway within seconds.
package failover

import (
	"context"
	"errors"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/balancer/roundrobin"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	utilnet "k8s.io/apimachinery/pkg/util/net"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apiserver/pkg/server/egressselector"
	"k8s.io/apiserver/pkg/storage/storagebackend"
	"k8s.io/klog/v2"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
)

const (
	roundInterval   = 200 * time.Millisecond
	probeInterval   = roundInterval / 2
	maxSilentRounds = 5
	// maxDialTime ends the dial of a closed client, whose context cannot signal that after its deadline.
	maxDialTime = time.Hour
)

type monitor struct {
	dialNetwork utilnet.DialFunc
	// gateways is constant, and has HOST:PORT as its key.
	gateways map[string]*gateway
}

type gateway struct {
	address string
	// hasResponded is set by each read, and cleared by each round.
	hasResponded     atomic.Bool
	silentRoundCount int
	// isAvoided is set unless the gateway is responsive.
	isAvoided atomic.Bool
	// reads ends when the gateway is disconnected, and is then replaced by its next response.
	reads       atomic.Pointer[context.Context]
	cancelReads context.CancelFunc
	// openCallCount counts the calls of the KV service.
	openCallCount atomic.Int64
	// probeConnection is set before the first dial of another client.
	probeConnection *grpc.ClientConn
	// connections has each open read-only *connection as a key.
	connections sync.Map
}

// Lookups are the replacements for the EgressLookup of a transport.
type Lookups struct {
	// ReadOnly is for clients that send no write.
	General, ReadOnly egressselector.Lookup
}

// Start monitors config.ServerList until ctx ends. It must precede the creation of all other gRPC clients.
func Start(ctx context.Context, config storagebackend.TransportConfig) (Lookups, error) {
	m := &monitor{gateways: map[string]*gateway{}}
	endpointsByAddress := map[string]string{}
	for _, endpoint := range config.ServerList {
		if strings.HasPrefix(endpoint, "unix:") || strings.HasPrefix(endpoint, "unixs:") {
			return Lookups{config.EgressLookup, config.EgressLookup}, nil // Upstream passes only TCP addresses to a dialer.
		}
		address := endpoint
		if parsed, err := url.Parse(endpoint); err == nil && parsed.Host != "" {
			address = parsed.Host
		}
		m.gateways[address], endpointsByAddress[address] = newGateway(address), endpoint
	}
	var err error
	if m.dialNetwork, err = storeclient.FindDialer(config); err != nil {
		return Lookups{}, err
	}
	if m.dialNetwork == nil {
		m.dialNetwork = new(net.Dialer).DialContext
	}
	balancer.Register(balancerBuilder{balancer.Get(roundrobin.Name), m})
	config.EgressLookup = newLookup(m.dialGateway, true)
	for address, endpoint := range endpointsByAddress {
		probeConfig := config
		probeConfig.ServerList = []string{endpoint}
		client, err := storeclient.Connect(probeConfig, storeclient.SmallReadBytes)
		if err != nil {
			return Lookups{}, err
		}
		m.gateways[address].probeConnection = client.ActiveConnection()
		go sendProbes(ctx, client)
	}
	go wait.Until(m.finishRound, roundInterval, ctx.Done())
	return Lookups{General: newLookup(m.dialReachableGateway, false), ReadOnly: newLookup(m.dialReachableGateway, true)}, nil
}

func newGateway(address string) *gateway {
	g := &gateway{address: address}
	g.renewReads()
	return g
}

func (g *gateway) renewReads() {
	ctx, cancel := context.WithCancel(context.Background())
	g.cancelReads = cancel
	g.reads.Store(&ctx)
}

func newLookup(dial func(ctx context.Context, network, address string, isReadOnly bool) (net.Conn, error), isReadOnly bool) egressselector.Lookup {
	return func(egressselector.NetworkContext) (utilnet.DialFunc, error) {
		return func(ctx context.Context, network, address string) (net.Conn, error) {
			return dial(ctx, network, address, isReadOnly)
		}, nil
	}
}

// sendProbes ignores the results: a gateway that answers but cannot serve ends its connections itself.
func sendProbes(ctx context.Context, client *clientv3.Client) {
	defer func() { _ = client.Close() }()
	healthClient := grpc_health_v1.NewHealthClient(client.ActiveConnection())
	wait.NonSlidingUntilWithContext(ctx, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, roundInterval*maxSilentRounds)
		defer cancel()
		_, _ = healthClient.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	}, probeInterval)
}

// dialReachableGateway outlasts the deadline of ctx, so that a whole outage counts as one failed attempt.
func (m *monitor) dialReachableGateway(ctx context.Context, network, address string, isReadOnly bool) (net.Conn, error) {
	if target := m.gateways[address]; target != nil {
		waitContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxDialTime)
		defer cancel()
		defer context.AfterFunc(ctx, func() {
			if errors.Is(ctx.Err(), context.Canceled) {
				cancel()
			}
		})()
		for state := target.probeConnection.GetState(); state != connectivity.Ready && target.probeConnection.WaitForStateChange(waitContext, state); {
			state = target.probeConnection.GetState()
		}
	}
	return m.dialGateway(ctx, network, address, isReadOnly)
}

func (m *monitor) dialGateway(ctx context.Context, network, address string, isReadOnly bool) (net.Conn, error) {
	opened, err := m.dialNetwork(ctx, network, address)
	target := m.gateways[address]
	if err != nil || target == nil { // The servers of --etcd-servers-overrides are not monitored.
		return opened, err
	}
	monitored := &connection{Conn: opened, gateway: target}
	if isReadOnly {
		target.connections.Store(monitored, nil)
	}
	return monitored, nil
}

func (m *monitor) finishRound() {
	var silentGateways []*gateway
	for _, g := range m.gateways {
		if !g.hasResponded.Swap(false) {
			silentGateways = append(silentGateways, g)
			continue
		}
		if g.silentRoundCount >= maxSilentRounds {
			g.renewReads()
		}
		g.silentRoundCount = 0
		g.isAvoided.Store(false)
	}
	if len(silentGateways) == len(m.gateways) {
		return
	}
	for _, g := range silentGateways {
		g.isAvoided.Store(true)
		if g.silentRoundCount++; g.silentRoundCount == maxSilentRounds {
			g.endReads()
		}
	}
}

func (g *gateway) endReads() {
	klog.InfoS("Moving the reads and watches of an unresponsive gateway", "gateway", g.address)
	metrics.Failovers.WithLabelValues(g.address).Inc()
	g.cancelReads()
	for key := range g.connections.Range {
		_ = key.(*connection).Close()
	}
}

type connection struct {
	net.Conn
	gateway *gateway
}

func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 && !c.gateway.hasResponded.Load() {
		c.gateway.hasResponded.Store(true)
	}
	return byteCount, err
}

func (c *connection) Close() error {
	c.gateway.connections.Delete(c)
	return c.Conn.Close()
}
