package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// refreshWait is how long a dial waits for a lookup if it can use the previous result instead.
const refreshWait = 100 * time.Millisecond

// hostResolver looks up peers' host names outside the dial timeout. A resolver waits several seconds
// for a silent name server before it asks the next, and only its own configuration bounds that.
type hostResolver struct {
	lookups singleflight.Group
	// addresses maps each host name to the []string of its last successful lookup.
	addresses sync.Map
}

// resolveHost returns the current IP addresses of host, or the previous ones if the lookup is slow or
// fails. A slow lookup continues, so a later dial gets its result.
func (r *hostResolver) resolveHost(ctx context.Context, resolver *net.Resolver, host string) ([]string, error) {
	lookup := r.lookups.DoChan(host, func() (any, error) {
		addresses, err := resolver.LookupHost(context.Background(), host)
		if err == nil {
			r.addresses.Store(host, addresses)
		}
		return addresses, err
	})
	var timeout <-chan time.Time
	if _, isKnown := r.addresses.Load(host); isKnown {
		timeout = time.After(refreshWait)
	}
	var result singleflight.Result
	select {
	case result = <-lookup:
	case <-timeout:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if addresses, isKnown := r.addresses.Load(host); isKnown {
		return addresses.([]string), nil
	}
	return nil, result.Err
}

// dialHost connects to the first address of host that answers. It extends timeout while many links have failed.
func (d *Driver) dialHost(ctx context.Context, host, port string, timeout time.Duration) (net.Conn, error) {
	addresses, failures := d.hosts.resolveHost(ctx, d.options.Resolver, host)
	for _, address := range addresses {
		tcp, err := poller.NewDialer(max(timeout, 2*d.getBackoffLimit())).DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err == nil {
			return tcp, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}
