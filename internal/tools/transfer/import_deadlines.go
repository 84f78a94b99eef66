package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

const (
	// deadlineTolerance is how much later than its lease a stored key may expire without a correction.
	deadlineTolerance    = 2 * time.Second
	deadlineCallKeyCount = 1024
)

// leasedKey is a live version in the target that expires at expiry, by the local monotonic clock.
type leasedKey struct {
	modRevision domain.Revision
	lease       int64
	expiry      time.Time
}

// recordLeasedKeys must receive page directly after the target has sent it.
func (i *importer) recordLeasedKeys(page []domain.KeyValue) {
	now := time.Now()
	for _, object := range page {
		if object.Lease != 0 {
			i.leasedKeys[strings.Clone(object.Key)] = leasedKey{object.ModRevision, object.Lease, now.Add(object.Deadline)}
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
	expiries, err := i.monitor.getAvailability().member.readCurrentExpiries(ctx, leases)
	if err != nil {
		return fmt.Errorf("%w until etcd reports the TTLs of its leases: %w", errCutoverDelayed, err)
	}
	// This deletes the keys of the revoked leases.
	if err := i.catchUp(ctx); err != nil {
		return err
	}
	return i.storeDeadlines(ctx, expiries)
}

// storeDeadlines corrects those of i.leasedKeys that differ from expiries. That needs codec.Version5. Before it,
// a late deadline stays, and an early one delays the cut-over.
func (i *importer) storeDeadlines(ctx context.Context, expiries map[int64]expiryBounds) error {
	isEarly := func(key string) bool {
		stored := i.leasedKeys[key]
		return stored.expiry.Before(expiries[stored.lease].earliest)
	}
	var keys []string
	for key, stored := range i.leasedKeys {
		expiry := expiries[stored.lease]
		if expiry.isRevoked {
			return fmt.Errorf("etcd has key %q, but not its lease %x; delete the key or write it again", key, stored.lease)
		}
		if isEarly(key) || stored.expiry.After(expiry.latest.Add(deadlineTolerance)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	if len(keys) > 0 {
		if err := i.refreshTargetState(ctx); err != nil {
			return err
		}
	}
	if version := i.targetState.GetFormatVersion(); version < codec.Version5 {
		if index := slices.IndexFunc(keys, isEarly); index >= 0 {
			return fmt.Errorf("%w because key %q would expire before its lease, which format version %d cannot correct; "+
				"upgrade all nodes, and run `kshard finish-upgrade`", errCutoverDelayed, keys[index], version)
		}
		return nil
	}
	for _, key := range keys {
		stored := i.leasedKeys[key]
		stored.expiry = expiries[stored.lease].latest
		i.leasedKeys[key] = stored
	}
	i.correctionCount++
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCallCount)
	for chunk := range slices.Chunk(keys, deadlineCallKeyCount) {
		group.Go(func() error {
			request := ingest.Request{Operation: ingest.SetDeadlines, ID: i.id}
			for _, key := range chunk {
				stored := i.leasedKeys[key]
				request.KeyValues = append(request.KeyValues,
					domain.KeyValue{Key: key, ModRevision: stored.modRevision, Version: i.correctionCount, Deadline: max(time.Until(stored.expiry), 1)})
			}
			_, err := i.target.callGateway(ctx, request)
			return err
		})
	}
	return group.Wait()
}
