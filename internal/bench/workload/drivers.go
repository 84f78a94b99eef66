package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// maxRatePerScheduler keeps each scheduling goroutine well below one core.
const maxRatePerScheduler = 100_000

var errOverload = errors.New("not sent: too many requests in flight")

// issueFunc starts one operation and calls done, if it is not nil, when it has ended.
type issueFunc func(random *rand.Rand, intended time.Duration, done func())

// startDrivers starts everything that generates load until ctx ends.
func (r *runner) startDrivers(ctx context.Context) {
	config := &r.config
	r.startOpenLoop(ctx)
	for index := range config.ReadConcurrency {
		r.startClosedLoop(ctx, r.newRandom('r', index), r.issueRead)
	}
	for index := range config.WriteConcurrency {
		r.startClosedLoop(ctx, r.newRandom('u', index), r.issueWrite)
	}
	for index := range config.HotKeyWriters {
		r.startClosedLoop(ctx, r.newRandom('h', index), r.issueHotWrite)
	}
	r.startScenarios(ctx)
	r.startPeriodic(ctx, claimInterval, r.watchSet.recordWatchClaims)
	r.startPeriodic(ctx, config.ProgressInterval, func() { r.watchSet.visitStreams((*watchStream).requestProgressLocked) })
	for _, cluster := range r.clusters {
		if cluster.resource != nil {
			compactor := &compactor{runner: r, store: r.getStore(cluster.resource, 0)}
			r.startPeriodic(ctx, config.CompactInterval, compactor.compactOnce)
		}
	}
}

func (r *runner) startPeriodic(ctx context.Context, interval time.Duration, action func()) {
	r.drivers.Go(func() {
		for interval > 0 && etcdconn.WaitForDelay(ctx, interval) {
			action()
		}
	})
}

func (r *runner) startClosedLoop(ctx context.Context, random *rand.Rand, issue issueFunc) {
	var issueNext func()
	issueNext = func() {
		if ctx.Err() == nil {
			issue(random, r.getTime(), issueNext)
		}
	}
	issueNext()
}

// startOpenLoop generates one Poisson process of all request kinds, split over goroutines.
func (r *runner) startOpenLoop(ctx context.Context) {
	config := &r.config
	listRate, countRate := 0.0, 0.0
	if len(r.listableGroups) > 0 {
		listRate = config.ReadRate * config.ListFraction
	}
	if config.CountInterval > 0 {
		countRate = float64(config.APIServerCount*len(r.scopes)) / config.CountInterval.Seconds()
	}
	totalRate := config.ReadRate + config.WriteRate + countRate
	issue := func(random *rand.Rand, intended time.Duration) {
		switch choice := random.Float64() * totalRate; {
		case r.inFlight.Load() >= int64(config.MaxInFlight):
			kind := operationRead
			if choice < config.WriteRate {
				kind = operationWrite
			}
			r.statistics.recordOperation(kind, r.scopes[0].Type, intended, r.getTime(), errOverload)
		case choice < config.WriteRate:
			r.issueWrite(random, intended, nil)
		case choice < config.WriteRate+listRate:
			r.startScan(random, r.listableGroups, func(store *store, bounds keyRange) {
				_, _ = r.listRange(context.Background(), operationList, store, bounds, intended) // counted by listRange
			})
		case choice < config.WriteRate+listRate+countRate:
			r.startScan(random, r.scopes, func(store *store, bounds keyRange) { r.countRange(context.Background(), store, bounds, intended) })
		case !r.consumeDependentRead():
			r.issueRead(random, intended, nil)
		}
	}
	processRate := totalRate / float64(config.ProcessCount)
	schedulerCount := 1 + int(processRate*max(config.getRateFactor(config.SurgeAt), 1)/maxRatePerScheduler)
	for index := 0; index < schedulerCount && processRate > 0; index++ {
		r.drivers.Go(func() { r.runScheduler(ctx, r.newRandom('o', index), processRate/float64(schedulerCount), issue) })
	}
}

func (r *runner) runScheduler(ctx context.Context, random *rand.Rand, rate float64, issue func(*rand.Rand, time.Duration)) {
	const maxSleep = 20 * time.Millisecond
	for intended := r.statistics.loadStart; ; {
		factor := r.config.getRateFactor(intended - r.statistics.loadStart)
		intended += time.Duration(min(random.ExpFloat64()/(rate*factor), 1e6) * 1e9)
		now := r.getTime()
		for ; now < intended && ctx.Err() == nil; now = r.getTime() {
			etcdconn.SleepPrecisely(min(max(intended-now, etcdconn.BusySleep), maxSleep))
		}
		if ctx.Err() != nil {
			return
		}
		if r.statistics.isMeasured(intended) {
			r.statistics.schedulingLag.Record(now - intended)
		}
		issue(random, intended)
	}
}

func (r *runner) startScan(random *rand.Rand, spans []dataset.Span, scan func(*store, keyRange)) {
	span := spans[random.IntN(len(spans))]
	store := r.getStore(span.Type, random.Uint32())
	r.inFlight.Add(1)
	go func() {
		defer r.inFlight.Add(-1)
		scan(store, newPrefixRange(span))
	}()
}

func (r *runner) issueRead(random *rand.Rand, intended time.Duration, done func()) {
	resource, slot := r.pickSlot(random, &r.readScopes, false)
	r.startRead(r.getStore(resource, random.Uint32()), slot, intended, done)
}

// issueWrite creates an absent object, and otherwise updates it or deletes it. Deletes
// balance creates when nine in ten slots are occupied.
func (r *runner) issueWrite(random *rand.Rand, intended time.Duration, done func()) {
	resource, slot := r.pickSlot(random, &r.writeScopes, true)
	server, isRace, isDelete := random.Uint32(), random.Float64() < r.config.RaceFraction, random.IntN(9) == 0
	parameters := write{slot: slot, expected: r.getModRevision(slot), intended: intended}
	if isRace {
		parameters.store = r.getStore(resource, server+1)
		r.startWrite(parameters)
	}
	parameters.isDelete = isDelete && parameters.expected != 0 && !resource.HasTTL()
	parameters.store, parameters.done = r.getStore(resource, server), done
	r.startWriteAfterRead(parameters)
}

func (r *runner) issueHotWrite(random *rand.Rand, intended time.Duration, done func()) {
	resource, slot := r.findFirstOwnedSlot()
	r.startWrite(write{store: r.getStore(resource, random.Uint32()), slot: slot, expected: r.getModRevision(slot), intended: intended, done: done})
}

// compactor follows kube-apiserver's protocol: whoever advances the version of
// compact_rev_key compacts to the revision of its own previous attempt.
type compactor struct {
	runner            *runner
	store             *store
	version, revision int64
}

func (c *compactor) compactOnce() {
	start := c.runner.getTime()
	err := c.tryCompaction()
	c.runner.statistics.recordOperation(operationCompact, c.store.resource, start, c.runner.getTime(), err)
}

func (c *compactor) tryCompaction() error {
	timeout := c.runner.config.RequestTimeout
	request := etcdconn.TxnRequest{Key: []byte("compact_rev_key"), Value: strconv.AppendInt(nil, c.revision, 10),
		Expected: c.version, CompareVersion: true, GetOnFailure: true}
	message, err := c.store.client.Invoke(etcdconn.MethodTxn, request.Append(nil), timeout)
	if err != nil {
		return err
	}
	response, err := etcdconn.DecodeTxn(message)
	if err != nil {
		return c.runner.checkDecoding(c.store, err)
	}
	revision := c.revision
	c.revision = response.Revision
	if !response.Succeeded {
		if response.KeyValue.Version <= c.version {
			c.runner.collector.Report(checker.RuleLostWrite, "compact_rev_key failed a compare of version %d with version %d", c.version, response.KeyValue.Version)
		}
		c.version = response.KeyValue.Version
		return nil
	}
	if c.version++; revision == 0 {
		return nil
	}
	return c.runner.invokeCompact(c.store, revision)
}

// invokeCompact requests a compaction to revision. A higher compaction revision is no error.
func (r *runner) invokeCompact(store *store, revision int64) error {
	metrics.StoreMax(&store.cluster.compactRevision, revision)
	_, err := store.client.Invoke(etcdconn.MethodCompact, etcdconn.EncodeCompact(revision), r.config.RequestTimeout)
	if isCompacted(err) {
		return nil
	}
	return err
}

func isCompacted(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), rpctypes.ErrCompacted.Error())
}
