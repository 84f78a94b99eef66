package snapshot

import (
	"fmt"
	"maps"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

const (
	// SpaceRetryInterval is the time between two attempts to reserve the space for a snapshot.
	SpaceRetryInterval = time.Second
	// shortageLifetime is how long a shortage is reported without another failed attempt.
	shortageLifetime = 5 * time.Second
	// abandonedSizeLifetime is how long the next snapshot needs more free space than an abandoned one had.
	abandonedSizeLifetime = time.Minute
)

// snapshotSpace reserves the disk space for a node's incoming snapshots, and reports those that wait for it.
type snapshotSpace struct {
	loop  *eventloop.Loop
	store *raftstore.Store

	shortages map[domain.ShardID]spaceShortage
	// reservationCount is the number of snapshots that are being written.
	reservationCount int
}

// spaceShortage describes a snapshot that does not fit.
type spaceShortage struct {
	attemptTime, abandonTime time.Duration
	// insufficientBytes was free for the last abandoned snapshot.
	insufficientBytes int64
}

// GetSnapshotThreshold returns what a snapshot of byteCount bytes must leave free. A small one may go further than a
// large one, since a nearly full group may need the replica for its majority.
func GetSnapshotThreshold(usage diskspace.Usage, byteCount int64) int64 {
	return min(usage.GetThresholdBytes(diskspace.ThresholdSnapshot), usage.GetThresholdBytes(diskspace.ThresholdCompaction)+byteCount)
}

// reserveSpace returns nil if a snapshot of byteCount bytes does not fit. The caller passes any other result to releaseSpace.
func (s *snapshotSpace) reserveSpace(task *eventloop.Task, shard domain.ShardID, byteCount int64) *diskspace.Reservation {
	if shortage := s.shortages[shard]; s.loop.GetTime()-shortage.abandonTime < abandonedSizeLifetime {
		byteCount = max(byteCount, shortage.insufficientBytes)
	}
	usage, reservation := s.store.Space.MeasureUsage(task), s.store.Space.GetAccount().NewReservation(false)
	if !reservation.TryReserve(usage, byteCount, GetSnapshotThreshold(usage, byteCount)) {
		s.reportShortage(shard, byteCount, usage)
		return nil
	}
	s.reservationCount++
	s.store.Alarms.ResolveAlarms(shard, cluster.AlarmNoSpace)
	return reservation
}

func (s *snapshotSpace) releaseSpace(reservation *diskspace.Reservation) {
	s.reservationCount--
	reservation.Release()
}

// canContinue reports whether a snapshot that has written byteCount bytes may write another chunk. Its size may have
// been unknown or underestimated, and clients and other programs reserve nothing.
func (s *snapshotSpace) canContinue(shard domain.ShardID, byteCount int64, usage diskspace.Usage) bool {
	if usage.HasFreeBytes(GetSnapshotThreshold(usage, byteCount)/4*3 + s.store.Space.GetBufferedBytes()) {
		return true
	}
	usage.FreeBytes += byteCount
	s.shortages[shard] = spaceShortage{
		// The leader offers the next snapshot once this transfer has expired.
		attemptTime: s.loop.GetTime() + TransferTimeout, abandonTime: s.loop.GetTime(), insufficientBytes: usage.FreeBytes,
	}
	s.reportShortage(shard, usage.FreeBytes, usage)
	return false
}

func (s *snapshotSpace) reportShortage(shard domain.ShardID, byteCount int64, usage diskspace.Usage) {
	shortage := s.shortages[shard]
	shortage.attemptTime = max(shortage.attemptTime, s.loop.GetTime())
	s.shortages[shard] = shortage
	requiredBytes := byteCount + GetSnapshotThreshold(usage, byteCount)
	if !s.store.Alarms.IsActive(shard, cluster.AlarmNoSpace) {
		s.loop.Logger.Warn("a snapshot waits for disk space", "shard", shard, "required_bytes", requiredBytes, "free_bytes", usage.FreeBytes)
	}
	description := fmt.Sprintf("it needs at least %d MiB, and %d MiB are free", requiredBytes>>20+1, usage.FreeBytes>>20)
	if usage.HasFreeBytes(requiredBytes) {
		description += " but reserved for other work"
	}
	s.store.Alarms.RaiseAlarm(shard, cluster.AlarmNoSpace, description)
}

// ExpireShortages ends the alarms of the replicas that no longer ask for space.
func (f *Fetcher) ExpireShortages() {
	s := &f.space
	maps.DeleteFunc(s.shortages, func(shard domain.ShardID, shortage spaceShortage) bool {
		isExpired := s.loop.GetTime()-shortage.attemptTime > shortageLifetime
		if isExpired {
			s.store.Alarms.ResolveAlarms(shard, cluster.AlarmNoSpace)
		}
		return isExpired
	})
}
