// Package failover closes all connections to a gateway that has stopped responding while another one responds.
//
// It works below gRPC, as the dialer of every etcd client in the process, including those that upstream's code creates.
// gRPC then fails the calls of a closed connection with Unavailable, and sends no call to that gateway before a new
// handshake completes. After Unavailable, clientv3 repeats a read but never a write, so no write is applied twice.
//
// A gateway is in one of three states:
//
//	responsive    It has sent a byte in the last round, on any connection. Probes ensure that it has something to send.
//	silent        It has sent nothing for fewer rounds than its limit, in each of which another gateway was responsive.
//	disconnected  Its connections were closed. It becomes responsive with its next byte.
//
// Only rounds with a responsive gateway count, so a pause of this process or of its network closes nothing. The limit is
// maxSilentRounds. Closing fails the open writes, so a gateway that has returned from a short pause has the limit
// maxPauseRounds for the next pauseMemoryRounds.
//
// A dial waits until the probes have a connection to its gateway. Upstream's clients therefore never fail repeatedly,
// which would raise their backoff to two minutes, and they use a returned gateway within seconds.
package failover

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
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
	// maxPauseRounds stays below the timeout of the requests of leader election, 5 s.
	maxPauseRounds    = 20
	pauseMemoryRounds = int(10 * time.Minute / roundInterval)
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
	// isDisconnected is also the initial state. hasLostConnections is set if that state has closed any.
	isDisconnected, hasLostConnections bool
	// tolerantRoundCount is the number of further rounds with the limit maxPauseRounds.
	tolerantRoundCount int
	// probeConnection is set before the first dial of another client.
	probeConnection *grpc.ClientConn
	// connections has each open *connection as a key.
	connections sync.Map
}

// Start monitors config.ServerList until ctx ends, and returns the replacement for config.EgressLookup.
func Start(ctx context.Context, config storagebackend.TransportConfig) (egressselector.Lookup, error) {
	m := &monitor{gateways: map[string]*gateway{}}
	endpointsByAddress := map[string]string{}
	for _, endpoint := range config.ServerList {
		if strings.HasPrefix(endpoint, "unix:") || strings.HasPrefix(endpoint, "unixs:") {
			return config.EgressLookup, nil // Upstream passes only TCP addresses to a dialer.
		}
		address := endpoint
		if parsed, err := url.Parse(endpoint); err == nil && parsed.Host != "" {
			address = parsed.Host
		}
		m.gateways[address], endpointsByAddress[address] = &gateway{address: address, isDisconnected: true}, endpoint
	}
	var err error
	if m.dialNetwork, err = storeclient.FindDialer(config); err != nil {
		return nil, err
	}
	if m.dialNetwork == nil {
		m.dialNetwork = new(net.Dialer).DialContext
	}
	config.EgressLookup = func(egressselector.NetworkContext) (utilnet.DialFunc, error) { return m.dialGateway, nil }
	for address, endpoint := range endpointsByAddress {
		probeConfig := config
		probeConfig.ServerList = []string{endpoint}
		client, err := storeclient.Connect(probeConfig, storeclient.SmallReadBytes)
		if err != nil {
			return nil, err
		}
		m.gateways[address].probeConnection = client.ActiveConnection()
		go sendProbes(ctx, client)
	}
	go wait.Until(m.finishRound, roundInterval, ctx.Done())
	return func(egressselector.NetworkContext) (utilnet.DialFunc, error) { return m.dialReachableGateway, nil }, nil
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
func (m *monitor) dialReachableGateway(ctx context.Context, network, address string) (net.Conn, error) {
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
	return m.dialGateway(ctx, network, address)
}

func (m *monitor) dialGateway(ctx context.Context, network, address string) (net.Conn, error) {
	opened, err := m.dialNetwork(ctx, network, address)
	target := m.gateways[address]
	if err != nil || target == nil { // The servers of --etcd-servers-overrides are not monitored.
		return opened, err
	}
	monitored := &connection{Conn: opened, gateway: target}
	target.connections.Store(monitored, nil)
	return monitored, nil
}

func (m *monitor) finishRound() {
	var silentGateways []*gateway
	for _, g := range m.gateways {
		if g.tolerantRoundCount = max(g.tolerantRoundCount-1, 0); !g.hasResponded.Swap(false) {
			silentGateways = append(silentGateways, g)
			continue
		}
		if (g.hasLostConnections || g.tolerantRoundCount > 0) && g.silentRoundCount >= maxSilentRounds && g.silentRoundCount < maxPauseRounds {
			g.tolerantRoundCount = pauseMemoryRounds
		}
		g.silentRoundCount, g.isDisconnected, g.hasLostConnections = 0, false, false
	}
	if len(silentGateways) == len(m.gateways) {
		return
	}
	for _, g := range silentGateways {
		roundLimit := maxSilentRounds
		if g.tolerantRoundCount > 0 {
			roundLimit = maxPauseRounds
		}
		if g.silentRoundCount++; g.silentRoundCount >= roundLimit && !g.isDisconnected {
			g.isDisconnected = true
			g.closeConnections()
		}
	}
}

func (g *gateway) closeConnections() {
	klog.InfoS("Closing the connections to an unresponsive gateway", "gateway", g.address)
	metrics.Failovers.WithLabelValues(g.address).Inc()
	for key := range g.connections.Range {
		c := key.(*connection)
		g.hasLostConnections = true
		c.isAbandoned.Store(true)
		_ = c.Close()
	}
}

type connection struct {
	net.Conn
	gateway     *gateway
	isAbandoned atomic.Bool
}

func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 && !c.gateway.hasResponded.Load() {
		c.gateway.hasResponded.Store(true)
	}
	if err != nil && c.isAbandoned.Load() {
		err = fmt.Errorf("gateway %s did not respond for at least %s, so the outcome of a write is unknown", c.gateway.address, roundInterval*maxSilentRounds)
	}
	return byteCount, err
}

func (c *connection) Close() error {
	c.gateway.connections.Delete(c)
	return c.Conn.Close()
}
