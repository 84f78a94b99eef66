package scale

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

// The names of Measurement.Latencies.
const (
	OperationRead           = "read"
	OperationWrite          = "write"
	OperationNamespaceEvent = "namespace event"
	OperationWideEvent      = "wide event"
	OperationFirstPage      = "first page"
	OperationLaterPage      = "later page"
)

const (
	namespaceCount   = 100_000
	keysPerNamespace = 1000
	shardsPerType    = 4
	loadInterval     = 500 * time.Microsecond
	widePrefix       = keyspace.DefaultPrefix + "/pods/"
)

// workload is an open loop of point reads and unconditional puts, uniform over the gateways and over 100 million keys.
// A value is the time of its put.
type workload struct {
	readRate, writeRate   float64
	openRequestCount      int
	acknowledgedRevisions map[string]domain.Revision
}

// SetLoad sets the reads and writes per second of the whole cluster.
func (c *Cluster) SetLoad(readRate, writeRate float64) { c.readRate, c.writeRate = readRate, writeRate }

// getNamespacePrefix ascends with index. SplitKeys gives each shard an equal range of indexes.
func (c *Cluster) getNamespacePrefix(index int) string {
	typePrefix := widePrefix
	if shardIndex := index * c.options.ShardCount / namespaceCount; shardIndex >= c.options.WideShardCount {
		typePrefix = keyspace.DefaultPrefix + "/type" + strconv.Itoa(10_000+shardIndex/shardsPerType) + "/"
	}
	return typePrefix + "n" + strconv.Itoa(namespaceCount+index) + "/"
}

func (c *Cluster) generateLoad() {
	random, rate := c.world.Random, c.readRate+c.writeRate
	if rate == 0 {
		return
	}
	for _, p := range c.listGateways() {
		for range int(rate*loadInterval.Seconds()/float64(c.options.GatewayCount) + random.Float64()) {
			key := c.getNamespacePrefix(random.IntN(namespaceCount)) + strconv.Itoa(random.IntN(keysPerNamespace))
			if c.openRequestCount++; random.Float64()*rate < c.readRate {
				p.requests = append(p.requests, c.newRead(p, key))
			} else {
				p.requests = append(p.requests, c.newWrite(p, key))
			}
		}
		if !p.isPaced && len(p.requests) > 0 {
			p.postEvent(func() { p.CollectRequests(func() {}) })
		}
	}
}

func (c *Cluster) newRead(p *process, key string) func() {
	startTime, minRevision := c.world.GetTime(), c.acknowledgedRevisions[key]
	return func() {
		p.node.Gateway.Read(key, func(reply *wire.ReadReply, err error) {
			c.openRequestCount--
			if c.recordLatency(OperationRead, startTime, err); err == nil && minRevision > 0 && reply.KeyValue.ModRevision < minRevision {
				c.recordError(fmt.Errorf("a read of %q returned revision %d after the write at %d", key, reply.KeyValue.ModRevision, minRevision))
			}
		})
	}
}

func (c *Cluster) newWrite(p *process, key string) func() {
	startTime := c.world.GetTime()
	value := payload.EncodeWithChecksum(key, binary.LittleEndian.AppendUint64(nil, uint64(startTime)))
	return func() {
		p.node.Gateway.Write(wire.Write{Key: key, Mutation: wire.MutationPut, Value: value}, func(reply *wire.WriteReply, err error) {
			c.openRequestCount--
			if c.recordLatency(OperationWrite, startTime, err); err == nil {
				c.acknowledgedRevisions[key] = max(c.acknowledgedRevisions[key], reply.Revision)
			}
		})
	}
}

// OpenNamespaceWatches opens count watches of distinct namespaces, each on a random gateway.
func (c *Cluster) OpenNamespaceWatches(count int) error {
	if count > namespaceCount {
		return fmt.Errorf("%d watches exceed the %d namespaces", count, namespaceCount)
	}
	prefixes := make([][]string, c.options.GatewayCount)
	for _, index := range c.world.Random.Perm(namespaceCount)[:count] {
		gatewayIndex := c.world.Random.IntN(len(prefixes))
		prefixes[gatewayIndex] = append(prefixes[gatewayIndex], c.getNamespacePrefix(index))
	}
	for index, p := range c.listGateways() {
		c.openWatches(p, OperationNamespaceEvent, prefixes[index])
	}
	return nil
}

// OpenWideWatches opens one watch of the type pods on each of the first gatewayCount gateways.
func (c *Cluster) OpenWideWatches(gatewayCount int) error {
	if gatewayCount > c.options.GatewayCount {
		return fmt.Errorf("%d wide watches exceed the %d gateways", gatewayCount, c.options.GatewayCount)
	}
	for _, p := range c.listGateways()[:gatewayCount] {
		c.openWatches(p, OperationWideEvent, []string{widePrefix})
	}
	return nil
}

func (c *Cluster) openWatches(p *process, operation string, prefixes []string) {
	p.postEvent(func() {
		var stream *watch.Stream
		lastRevisions := map[int64]domain.Revision{}
		stream = p.node.Gateway.OpenWatchStream(func(responses []etcdwire.WatchResponse, size int64) {
			for _, response := range responses {
				if response.IsCanceled {
					c.errorCounts[operation]++
				}
				for _, event := range response.Events {
					value, err := payload.AppendDecoded(nil, event.Current.Value)
					if last := lastRevisions[response.WatchID]; err != nil || event.Current.ModRevision <= last {
						c.recordError(fmt.Errorf("the event of %q at revision %d is damaged, or follows revision %d", event.Current.Key, event.Current.ModRevision, last))
						return
					}
					lastRevisions[response.WatchID] = event.Current.ModRevision
					c.recordLatency(operation, time.Duration(binary.LittleEndian.Uint64(value)), nil)
				}
			}
			p.postEvent(func() { stream.Acknowledge(size) })
		})
		for _, prefix := range prefixes {
			stream.Create(watch.Request{Span: keyspace.NewPrefixSpan(prefix), WithPrevious: true})
		}
	})
}

// ListPages reads at most pageCount pages of the type pods through the first gateway.
func (c *Cluster) ListPages(pageSize int64, pageCount int) error {
	p, request := c.listGateways()[0], gateway.ListRequest{Span: keyspace.NewPrefixSpan(widePrefix), Limit: pageSize}
	for operation, hasMore := OperationFirstPage, true; pageCount > 0 && hasMore; operation, pageCount = OperationLaterPage, pageCount-1 {
		isDone, startTime := false, c.world.GetTime()
		p.postEvent(func() {
			var list *gateway.List
			list = p.node.Gateway.StartList(request, func(chunk *gateway.Chunk, err error) {
				if err == nil {
					if len(chunk.KeyValues) > 0 {
						request.Span.Start = chunk.KeyValues[len(chunk.KeyValues)-1].Key + "\x00"
					}
					if p.loop.Defer(list.Acknowledge); !chunk.IsLast {
						return
					}
					request.Revision = cmp.Or(request.Revision, chunk.HeaderRevision)
				}
				p.loop.Defer(list.Close)
				c.recordLatency(operation, startTime, err)
				isDone, hasMore = true, err == nil && chunk.HasMore
			})
		})
		if !c.world.RunUntil(waitTimeout, func() bool { return isDone }) {
			return fmt.Errorf("a page has not arrived after %v", waitTimeout)
		}
	}
	return c.err
}
