package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// A nearly full shard refuses new keys, but it cannot refuse all updates: Kubernetes updates an object
// before it deletes it, and a controller exits if it cannot renew its lease. Every update adds a version
// to the history, so their rate is limited to what the disk's reserve can hold. See journal/near-full-updates.md.
const (
	// maxGrowthBytes is by how much an update may enlarge a stored value. The conditions that a
	// namespace gets during its deletion are the largest such change, at under 2 KiB.
	maxGrowthBytes = 4 << 10
	// maxLeaseBytes is the largest value that counts as a lease.
	maxLeaseBytes = 4 << 10
	// historyLifetime bounds how long a replaced version occupies the disk under disk pressure.
	historyLifetime = 10 * time.Minute
	// Each class may write rateShare of the free reserve per historyLifetime, and burstShare at once.
	rateShare  = 1.0 / 4
	burstShare = 1.0 / 16
)

// updateClass separates lease renewals and the updates that lead to a deletion, so that no other traffic can starve them.
type updateClass struct {
	shard               domain.ShardID
	isDeletion, isLease bool
}

// reserveBudget limits the updates that a node's leaders accept while their shards are nearly full.
type reserveBudget struct {
	service *Service
	buckets map[updateClass]flowcontrol.TokenBucket
}

// chargeUpdate reports whether write requires an unchanged key and is within the budget of its class.
// The wire.CompareLastChange of an undo also holds for an absent key, which enqueueUnlessGrowing refuses.
func (b *reserveBudget) chargeUpdate(group *raftgroup.Group, write *wire.Write) bool {
	if !slices.ContainsFunc(write.Compares, func(compare wire.Compare) bool {
		return compare.Field == wire.CompareLastChange ||
			compare.Field == wire.CompareModRevision && compare.Operator == wire.OperatorEqual && compare.Operand > 0
	}) {
		return false
	}
	host, usage := b.service.host, group.GetFullestDisk()
	totalBytes := usage.GetThresholdBytes(diskspace.ThresholdGrowth)
	freeBytes := min(usage.FreeBytes, totalBytes)
	// Renewals have a constant rate, so their history is on the disk already and does not grow.
	if b.isLease(write) && freeBytes >= totalBytes/4 {
		return true
	}
	class := updateClass{group.Shard, payload.HasDeletionTimestamp(write.Value), b.isLease(write)}
	bucket, shardBytes := b.buckets[class], float64(freeBytes)/float64(len(host.ListGroups()))
	rate := max(rateShare*shardBytes/historyLifetime.Seconds(), 1)
	bucket.Capacity = burstShare * shardBytes
	bucket.Refill(b.service.loop.GetTime(), rate)
	isAdmitted := bucket.GetDelay(rate) == 0
	if isAdmitted {
		bucket.Take(float64(getWriteSize(write)))
	}
	b.buckets[class] = bucket
	return isAdmitted
}

func (b *reserveBudget) isLease(write *wire.Write) bool {
	name := keyspace.Layout{Prefix: b.service.options.KeyPrefix}.GetTypeName(write.Key)
	return (name == "leases" || name == "masterleases") && len(write.Value) <= maxLeaseBytes
}

// needsReserve exempts a retry, which must learn whether its earlier attempt applied, and
// CompactionKey, since API servers compact only after writing it.
func (l *leader) needsReserve(write *wire.Write) bool {
	return write.Mutation == wire.MutationPut && !write.IsRetry && write.Key != keyspace.CompactionKey && l.group.IsNearFull()
}

// enqueueUnlessGrowing refuses a creation, and an update that exceeds maxGrowthBytes. If the key changes after
// the read, the update's compare fails.
func (l *leader) enqueueUnlessGrowing(update *attempt) {
	write, revision, isGrowing := update.write, l.closed, false
	l.readInBackground(func() error {
		previous, err := l.store.Get(write.Key, revision)
		isGrowing = (!previous.IsLive() || len(write.Value) > len(previous.Value)+maxGrowthBytes) && evaluateCompares(write.Compares, &previous)
		if errors.Is(err, mvcc.ErrCompacted) {
			return nil
		}
		return err
	}, func(bool) {
		switch {
		case l.proposals.hasResigned:
			l.rounds.abandonRequests(requests{writes: []*attempt{update}})
		case isGrowing:
			l.finishAttempt(update, &wire.WriteReply{Header: wire.Header{Status: wire.StatusNoSpace}})
		default:
			l.rounds.enqueueWrite(update)
		}
	})
}
