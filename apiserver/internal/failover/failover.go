// Package failover closes all connections to a gateway that has stopped responding while another one responds.
//
// It works below gRPC, as the dialer of every etcd client in the process, including those that upstream's code creates.
// gRPC then fails the calls of a closed connection with Unavailable, and sends no call to that gateway before a new
// handshake completes. After Unavailable, clientv3 repeats a read but never a write, so no write is applied twice.
//
// A gateway is in one of three states, which silentRoundCount encodes:
//
//	responsive    It has sent a byte in the last round, on any connection. Probes ensure that it has something to send.
//	silent        It has sent nothing for fewer than maxSilentRounds rounds in which another gateway was responsive.
//	disconnected  Its connections were closed. It becomes responsive with its next byte.
//
// Only rounds with a responsive gateway count, so a pause of this process or of its network closes nothing.
package failover

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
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
	// connections has each open *connection as a key.
	connections sync.Map
}

// Start monitors config.ServerList until ctx ends, and returns the replacement for config.EgressLookup.
func Start(ctx context.Context, config storagebackend.TransportConfig) (egressselector.Lookup, error) {
	m := &monitor{gateways: map[string]*gateway{}}
	for _, endpoint := range config.ServerList {
		if strings.HasPrefix(endpoint, "unix:") || strings.HasPrefix(endpoint, "unixs:") {
			return config.EgressLookup, nil // Upstream passes only TCP addresses to a dialer.
		}
		address := endpoint
		if parsed, err := url.Parse(endpoint); err == nil && parsed.Host != "" {
			address = parsed.Host
		}
		m.gateways[address] = &gateway{address: address, silentRoundCount: maxSilentRounds}
	}
	if len(m.gateways) < 2 {
		return config.EgressLookup, nil
	}
	var err error
	if m.dialNetwork, err = storeclient.FindDialer(config); err != nil {
		return nil, err
	}
	if m.dialNetwork == nil {
		m.dialNetwork = new(net.Dialer).DialContext
	}
	config.EgressLookup = func(egressselector.NetworkContext) (utilnet.DialFunc, error) { return m.dialGateway, nil }
	for _, endpoint := range config.ServerList {
		probeConfig := config
		probeConfig.ServerList = []string{endpoint}
		client, err := storeclient.Connect(probeConfig, storeclient.SmallReadBytes)
		if err != nil {
			return nil, err
		}
		go sendProbes(ctx, client)
	}
	go wait.Until(m.finishRound, roundInterval, ctx.Done())
	return config.EgressLookup, nil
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
		if g.hasResponded.Swap(false) {
			g.silentRoundCount = 0
		} else {
			silentGateways = append(silentGateways, g)
		}
	}
	if len(silentGateways) == len(m.gateways) {
		return
	}
	for _, g := range silentGateways {
		if g.silentRoundCount++; g.silentRoundCount == maxSilentRounds {
			g.closeConnections()
		}
	}
}

func (g *gateway) closeConnections() {
	klog.InfoS("Closing the connections to an unresponsive gateway", "gateway", g.address)
	metrics.Failovers.WithLabelValues(g.address).Inc()
	for key := range g.connections.Range {
		c := key.(*connection)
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
		err = fmt.Errorf("gateway %s did not respond for %s, so the outcome of a write is unknown", c.gateway.address, roundInterval*maxSilentRounds)
	}
	return byteCount, err
}

func (c *connection) Close() error {
	c.gateway.connections.Delete(c)
	return c.Conn.Close()
}
