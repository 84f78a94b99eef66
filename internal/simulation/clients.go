package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

// The names in Result.Counts that a run must reach minimums of.
const (
	countChanges = "answer: change"
	countReads   = "answer: read"
	countPages   = "answer: page"
	countEvents  = "answer: event"
	countFaults  = "faults"
	countMoves   = "moves started"
)

const (
	ttlPrefix = "/registry/events/"
	// maxBurstInterval is the longest time between two bursts of requests.
	maxBurstInterval = 80 * time.Millisecond
	// maxOpenRequestCount bounds the unanswered requests of one gateway.
	maxOpenRequestCount = 64
)

// keys are all keys that clients write, in order. Those under ttlPrefix usually have a TTL.
var keys = []string{
	"/registry/events/a/0", "/registry/events/a/1", "/registry/events/b/0",
	"/registry/leases/a/0", "/registry/leases/a/1", "/registry/minions/0",
	"/registry/pods/a-b/0", "/registry/pods/a/0", "/registry/pods/a/1", "/registry/pods/a/2",
	"/registry/pods/b/0", "/registry/pods/b/1", "/registry/pods/c/0", keyspace.CompactionKey,
}

// querySpans are the spans of lists and watches.
var querySpans = []keyspace.Span{
	{}, keyspace.NewPrefixSpan("/registry/pods/"), keyspace.NewPrefixSpan("/registry/pods/"), keyspace.NewPrefixSpan("/registry/pods/a/"),
	keyspace.NewPrefixSpan("/registry/pods/b/"), keyspace.NewPrefixSpan(ttlPrefix), keyspace.NewPrefixSpan("/registry/leases/a/"),
	keyspace.NewKeySpan("/registry/pods/a/1"), keyspace.NewPrefixSpan("/registry/"),
}

// clients is the state of the workload. Clients reach a gateway without delay and never wait for
// each other, so they observe the real-time order exactly and keep sending through an outage.
type clients struct {
	*simulation
	hasClients bool
	hotKeys    []string
	// extraKeys holds the keys outside of keys that a client may have written.
	extraKeys []string
	// versions holds the last version of each key that a client received, which may be stale.
	versions   map[string]domain.KeyValue
	valueCount int
	// revisions holds the revisions of all answered writes, in the order of the answers.
	revisions []domain.Revision
	streams   []*watchStream
	// auditedRevision is the revision through which the history has every change or a gap.
	auditedRevision domain.Revision
	isCompacting    bool
	// isCheckingRecovery pauses the operator, so that majorities stay where they are. It also pauses the
	// compactor and limits clients to idle gateways, since both would outpace any slow link.
	isCheckingRecovery bool
	// hasAdminCommand is true during a command of runAdminCommands, which may consist of several calls.
	hasAdminCommand bool
	// shardTokens holds the admin.AddShardRequest.Token of each call so far.
	shardTokens []uint64
}

func (c *clients) startClients() {
	c.hasClients = true
	for _, index := range c.random.Perm(len(keys))[:c.hotKeyCount] {
		c.hotKeys = append(c.hotKeys, keys[index])
	}
	c.sendBursts()
	for range 2 {
		c.startWatchClient()
	}
	c.driver.Loop.StartTask(c.runCompactor)
}

func (c *clients) sendBursts() {
	if c.isStopping {
		return
	}
	for range 1 + c.random.IntN(4) {
		key := drawElement(c.random, keys...)
		if c.drawChance(0.5) {
			key = drawElement(c.random, c.hotKeys...)
		}
		c.scheduleRequest(key)
	}
	c.world.Schedule(c.world.DrawDuration(0, maxBurstInterval), c.sendBursts)
}

func (c *clients) scheduleRequestsInSpan(span keyspace.Span) {
	if contained := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !span.ContainsKey(key) }); len(contained) > 0 {
		c.scheduleRequest(drawElement(c.random, contained...))
	}
}

// scheduleRequest sends a random request about key within a few network delays.
func (c *clients) scheduleRequest(key string) {
	c.world.Schedule(c.drawSkewedDuration(8*c.world.MaxLatency), func() {
		p := c.drawProcess(cluster.RoleGateway)
		if p == nil || p.requestCount >= maxOpenRequestCount || c.isStopping || (c.isCheckingRecovery && p.requestCount > 0) {
			return
		}
		// A request that directly follows an answer is the most likely to show a stale state.
		followUp := func() {
			if c.drawChance(0.4) {
				c.scheduleRequest(key)
			}
		}
		switch choice := c.random.IntN(20); {
		case choice < 11:
			c.sendWrite(p, c.drawWrite(key), func(*wire.WriteReply, error) { followUp() })
		case choice < 16:
			c.sendRead(p, key, func(*wire.ReadReply, error) { followUp() })
		case choice < 18:
			c.sendRead(p, "/registry/pods", func(*wire.ReadReply, error) { followUp() })
		default:
			c.listPages(p, c.drawList())
		}
	})
}

func (c *clients) drawWrite(key string) wire.Write {
	known := c.versions[key]
	write := wire.Write{Key: key, Mutation: wire.MutationPut, WithPrevious: c.drawChance(0.3)}
	switch choice := c.random.IntN(10); {
	case choice < 6:
		write.Compares = []wire.Compare{{Field: wire.CompareModRevision, Operand: int64(known.ModRevision)}}
	case choice < 7:
		write.Compares = []wire.Compare{{Field: wire.CompareModRevision}}
	case choice < 8 && key == keyspace.CompactionKey:
		write.Compares = []wire.Compare{{Field: wire.CompareVersion, Operand: known.Version}}
	}
	if known.IsLive() && c.drawChance(0.25) {
		write.Mutation = wire.MutationDelete
		return write
	}
	write.Value = c.createValue(drawElement(c.random, 0, 0, 0, 200))
	if strings.HasPrefix(key, ttlPrefix) && c.drawChance(0.8) {
		write.TTL = c.world.DrawDuration(10*time.Millisecond, time.Second)
		write.Lease = int64(write.TTL)
	}
	return write
}

// createValue returns a stored value that no other write has. Padding makes it opaque to hints.
func (c *clients) createValue(paddingBytes int) []byte {
	c.valueCount++
	value := formatPod(c.valueCount)
	for range paddingBytes {
		value = append(value, byte(c.random.Uint32()))
	}
	return payload.Encode(value)
}

func (c *clients) rememberVersion(key string, version domain.KeyValue) {
	if !version.IsLive() {
		version = domain.KeyValue{}
	}
	c.versions[key] = version
}

// callGateway runs start on p. start must call finish once, and drop the answer if that returns false.
func (c *clients) callGateway(p *process, start func(finish func(err error) bool)) {
	p.requestCount++
	c.runOnProcess(p, func() {
		start(func(err error) bool {
			p.requestCount--
			switch {
			case p.isStopped || err == nil:
			case errors.Is(err, gateway.ErrUnavailable):
				c.result.Counts["answer: unavailable"]++
			case errors.Is(err, gateway.ErrCompacted):
				c.result.Counts["answer: compacted"]++
			case errors.Is(err, gateway.ErrNoSpace):
				c.result.Counts["answer: no space"]++
			default:
				c.reportViolation(RuleUnexpectedError, "gateway %d: %v", p.Loop.ID, err)
			}
			return !p.isStopped
		})
	})
}

// sendWrite sends write and records the outcome. done is never called if p stops first.
func (c *clients) sendWrite(p *process, write wire.Write, done func(*wire.WriteReply, error)) {
	write.Value = encodeValue(write.Key, write.Value)
	c.callGateway(p, func(finish func(error) bool) {
		record, startTime := c.history.AddWrite(write), c.world.GetTime()
		p.Gateway.Write(write, func(reply *wire.WriteReply, err error) {
			if !finish(err) {
				return
			}
			if c.options.Log != nil {
				c.logger.Debug("write", "node", p.Loop.ID, "start", startTime, "request", fmt.Sprintf("%s %v %d %.12q", write.Key, write.Compares, write.Mutation, write.Value),
					"reply", fmt.Sprintf("%+v", reply), "error", err)
			}
			if err == nil {
				c.recordWriteReply(record, write, reply)
				if reply.Succeeded && write.Mutation == wire.MutationPut {
					p.putStartTimes[write.Key] = max(p.putStartTimes[write.Key], startTime)
				}
			} else if errors.Is(err, gateway.ErrNoSpace) || errors.Is(err, gateway.ErrOverloaded) {
				c.history.RemoveWrite(record)
			}
			done(reply, err)
		})
	})
}

func (c *clients) recordWriteReply(record *oracle.Write, write wire.Write, reply *wire.WriteReply) {
	copied := *reply
	copied.Previous.Value = bytes.Clone(reply.Previous.Value)
	c.history.AddWriteReply(record, copied)
	c.addToTrace(uint64(reply.Revision))
	c.revisions = append(c.revisions, reply.Revision)
	switch {
	case !reply.Succeeded:
		c.result.Counts["answer: conflict"]++
		c.rememberVersion(write.Key, reply.Previous)
	case write.Mutation == wire.MutationPut:
		c.result.Counts[countChanges]++
		c.rememberVersion(write.Key, domain.KeyValue{ModRevision: reply.Revision, Version: reply.Previous.Version + 1})
	case reply.Previous.IsLive():
		c.result.Counts[countChanges]++
		c.rememberVersion(write.Key, domain.KeyValue{})
	}
}

// sendRead is like sendWrite.
func (c *clients) sendRead(p *process, key string, done func(*wire.ReadReply, error)) {
	c.callGateway(p, func(finish func(error) bool) {
		floor, startTime := c.history.GetFloor(), c.world.GetTime()
		p.Gateway.Read(key, func(reply *wire.ReadReply, err error) {
			if !finish(err) {
				return
			}
			if err == nil {
				c.logger.Debug("read", "node", p.Loop.ID, "start", startTime, "key", key, "revision", reply.Revision, "mod_revision", reply.KeyValue.ModRevision)
				c.history.AddRead(key, floor, reply)
				c.addToTrace(uint64(reply.Revision))
				c.rememberVersion(key, reply.KeyValue)
				c.result.Counts[countReads]++
			}
			done(reply, err)
		})
	})
}

// drawPastRevision returns a recent revision, which may never have been issued, or zero.
func (c *clients) drawPastRevision() domain.Revision {
	if len(c.revisions) == 0 {
		return 0
	}
	age := c.random.IntN(min(len(c.revisions), 1<<c.random.IntN(8)))
	return max(c.revisions[len(c.revisions)-1-age]-domain.Revision(c.random.IntN(3)), 1)
}

func (c *clients) drawList() gateway.ListRequest {
	request := gateway.ListRequest{
		Client: gateway.ClientID(c.random.IntN(3)), Span: drawElement(c.random, querySpans...), Limit: drawElement[int64](c.random, 0, 2, 3, 5),
		IsKeysOnly: c.drawChance(0.1), IsCountOnly: c.drawChance(0.1), IsStream: c.drawChance(0.3), Hint: c.drawHint(), AllowsLateHeader: true,
	}
	if c.drawChance(0.25) {
		request.Revision = c.drawPastRevision()
	}
	return request
}

// listPages reads each page of request from another gateway.
func (c *clients) listPages(p *process, request gateway.ListRequest) {
	c.sendList(p, request, func(page oracle.Page, err error) {
		if err != nil || !page.HasMore || len(page.KeyValues) == 0 {
			return
		}
		request.Span.Start, request.Revision = page.KeyValues[len(page.KeyValues)-1].Key+"\x00", page.Revision
		c.world.Schedule(c.drawSkewedDuration(time.Second), func() {
			if next := c.drawProcess(cluster.RoleGateway); next != nil && !c.isStopping {
				c.listPages(next, request)
			}
		})
	})
}

// sendList is like sendWrite. It joins the chunks of a stream into one page.
func (c *clients) sendList(p *process, request gateway.ListRequest, done func(oracle.Page, error)) {
	c.callGateway(p, func(finish func(error) bool) {
		floor, thresholds := c.history.GetFloor(), p.Loop.Tuning.Lists
		earliestDeadline := p.Loop.GetTime() + min(thresholds.MaxTurnWaitTime, thresholds.MaxFilteredPageTime)
		page := oracle.Page{
			Span: request.Span, Revision: request.Revision, IsPinned: request.Revision > 0,
			Limit: request.Limit, IsKeysOnly: request.IsKeysOnly, IsCountOnly: request.IsCountOnly, MayOmit: newOmissionTest(request.Hint),
		}
		var list *gateway.List
		list = p.Gateway.StartList(request, func(chunk *gateway.Chunk, err error) {
			if err == nil {
				page.KeyValues, page.Count, page.HasMore = append(page.KeyValues, chunk.KeyValues...), chunk.Count, chunk.HasMore
				if p.Loop.Defer(list.Acknowledge); !chunk.IsLast {
					return
				}
			}
			if p.Loop.Defer(list.Close); !finish(err) {
				return
			}
			if err == nil {
				if c.history.AddRevision(floor, chunk.HeaderRevision); page.Revision == 0 {
					page.Revision = chunk.HeaderRevision
				}
				page.MayEndEarly = request.Hint != nil && !request.IsStream && p.Loop.GetTime() >= earliestDeadline
				c.logger.Debug("page", "node", p.Loop.ID, "span", page.Span, "revision", page.Revision, "count", page.Count)
				c.history.AddPage(page)
				c.addToTrace(uint64(page.Revision), uint64(page.Count))
				c.result.Counts[countPages]++
			} else if errors.Is(err, gateway.ErrCompacted) {
				c.history.AddExpiry(request.Span, cmp.Or(request.Revision, floor))
			}
			done(page, err)
		})
	})
}
