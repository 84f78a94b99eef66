package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
)

const (
	// deadlineTolerance is how much later than its lease a stored key may expire without a correction.
	deadlineTolerance    = 2 * time.Second
	deadlineCallKeyCount = 1024
	// clockTolerance covers the interval of a shard's clock entries, and the drift between machines.
	clockTolerance = time.Second
	// maxSlowCorrectionCount limits the repetitions, so that an import over a permanently slow link ends.
	maxSlowCorrectionCount = 3
)

// leasedKey is a live version in the target that expires at expiry, by the local monotonic clock.
type leasedKey struct {
	modRevision domain.Revision
	lease       int64
	expiry      time.Time
	// clockLag is the part of expiry that addClockLags has inferred from another key. It must hide no early deadline.
	clockLag time.Duration
	// mayBeLate is true if the call with the last correction took over deadlineTolerance. Its TTL counts from its arrival.
	mayBeLate bool
}

// recordLeasedKeys must receive page directly after the target has sent it.
func (i *importer) recordLeasedKeys(page []domain.KeyValue) {
	now := time.Now()
	for _, object := range page {
		if object.Lease != 0 {
			i.leasedKeys[strings.Clone(object.Key)] = leasedKey{modRevision: object.ModRevision, lease: object.Lease, expiry: now.Add(object.Deadline)}
		}
	}
}

// correctDeadlines makes each of i.leasedKeys expire with its lease. An election in etcd or a keep-alive
// extends a lease without an event, and a former leader may have supplied the first estimate.
func (i *importer) correctDeadlines(ctx context.Context) error {
	leases := map[int64]bool{}
	for _, stored := range i.leasedKeys {
		leases[stored.lease] = true
	}
	availability := i.monitor.getAvailability()
	expiries, err := availability.member.readCurrentExpiries(ctx, leases)
	if err != nil {
		return fmt.Errorf("%w until etcd reports the TTLs of its leases: %w", errCutoverDelayed, err)
	}
	i.expiryReadTime, i.expiryReadTerm = time.Now(), availability.term
	// This deletes the keys of the revoked leases.
	if err := i.catchUp(ctx); err != nil {
		return err
	}
	return i.storeDeadlines(ctx, expiries)
}

// checkLastCorrection returns errCutoverDelayed if correctDeadlines must run again. While the import waited for
// the target, etcd may have extended a lease, a shard's clock may have stopped, or a TTL may have arrived late.
func (i *importer) checkLastCorrection() error {
	switch elapsed := time.Since(i.expiryReadTime); {
	case len(i.leasedKeys) == 0:
	case i.monitor.getAvailability().term != i.expiryReadTerm:
		return fmt.Errorf("%w for another correction of the TTLs, because an election in etcd has extended its leases", errCutoverDelayed)
	case elapsed <= deadlineTolerance:
	case i.slowCorrectionCount < maxSlowCorrectionCount:
		i.slowCorrectionCount++
		return fmt.Errorf("%w for another correction of the TTLs, because the last one took %v", errCutoverDelayed, elapsed.Round(time.Second))
	default:
		i.target.Checklist.AddUnverified(checklist.TTLs, "the last correction of the TTLs took %v, so they may differ from etcd's by that much more", elapsed.Round(time.Second))
	}
	return i.target.Checklist.CheckVerified(i.reporter)
}

// addClockLags adds to i.leasedKeys the time for which the clock of their shard has stood still since the
// comparison, as it does without a leader. It reads one key of each shard: the one that was compared first.
func (i *importer) addClockLags(ctx context.Context) error {
	routing, now, sampleKeys := i.targetState.Routing, time.Now(), map[domain.ShardID]string{}
	for key, stored := range i.leasedKeys {
		if shard := routing.FindRoute(key).Shard; stored.expiry.After(now) && (sampleKeys[shard] == "" || key < sampleKeys[shard]) {
			sampleKeys[shard] = key
		}
	}
	advanced, err := i.target.CallGateway(ctx, ingest.Request{Operation: ingest.Advance, Revision: i.revision})
	if err != nil {
		return err
	}
	lags := map[domain.ShardID]time.Duration{}
	for shard, key := range sampleKeys {
		request := ingest.Request{Operation: ingest.ReadStored, ID: i.ingest.ID, Span: keyspace.NewKeySpan(key), Revision: advanced.Revision, IsKeysOnly: true}
		for page, err := range i.target.ReadPages(ctx, request) {
			if err != nil {
				return fmt.Errorf("read the stored TTL of key %q: %w", key, err)
			}
			if len(page) > 0 && page[0].Deadline > 1 { // An overdue key has a TTL of 1.
				lags[shard] = page[0].Deadline - time.Until(i.leasedKeys[key].expiry)
			}
		}
	}
	for key, stored := range i.leasedKeys {
		if lag := lags[routing.FindRoute(key).Shard]; lag > clockTolerance {
			stored.expiry, stored.clockLag = stored.expiry.Add(lag), stored.clockLag+lag
			i.leasedKeys[key] = stored
		}
	}
	return nil
}

// storeDeadlines corrects those of i.leasedKeys that differ from expiries.
func (i *importer) storeDeadlines(ctx context.Context, expiries map[int64]expiryBounds) error {
	if len(i.leasedKeys) == 0 {
		return nil
	}
	if err := i.refreshTargetState(ctx); err != nil {
		return err
	}
	if err := i.addClockLags(ctx); err != nil {
		return err
	}
	var keys []string
	for key, stored := range i.leasedKeys {
		expiry := expiries[stored.lease]
		if expiry.isRevoked {
			return fmt.Errorf("etcd has key %q, but not its lease %x; delete the key or write it again", key, stored.lease)
		}
		if stored.expiry.Add(-stored.clockLag).Before(expiry.earliest) || stored.mayBeLate || stored.expiry.After(expiry.latest.Add(deadlineTolerance)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		stored := i.leasedKeys[key]
		stored.expiry, stored.clockLag = expiries[stored.lease].latest, 0
		i.leasedKeys[key] = stored
	}
	return i.sendDeadlines(ctx, keys)
}

// sendDeadlines stores the expiry that i.leasedKeys has for each of keys, and sets its mayBeLate.
func (i *importer) sendDeadlines(ctx context.Context, keys []string) error {
	i.correctionCount++
	chunks := slices.Collect(slices.Chunk(keys, deadlineCallKeyCount))
	callDurations := make([]time.Duration, len(chunks))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(clusterclient.MaxCallCount)
	for index, chunk := range chunks {
		group.Go(func() error {
			startTime := time.Now()
			request := ingest.Request{Operation: ingest.SetDeadlines, ID: i.ingest.ID}
			for _, key := range chunk {
				stored := i.leasedKeys[key]
				request.KeyValues = append(request.KeyValues,
					domain.KeyValue{Key: key, ModRevision: stored.modRevision, Version: i.correctionCount, Deadline: max(time.Until(stored.expiry), 1)})
			}
			_, err := i.target.CallGateway(ctx, request)
			callDurations[index] = time.Since(startTime)
			return err
		})
	}
	err := group.Wait()
	for index, key := range keys {
		stored := i.leasedKeys[key]
		stored.mayBeLate = callDurations[index/deadlineCallKeyCount] > deadlineTolerance
		i.leasedKeys[key] = stored
	}
	return err
}
