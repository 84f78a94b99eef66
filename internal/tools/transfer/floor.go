package transfer

import (
	"context"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// FloorClock continues a result of cluster.SelectFloor by the monotonic clock, so a later step of the wall clock has no effect.
type FloorClock struct {
	floor domain.Revision
	// floorTime is when a cluster may serve floor.
	floorTime time.Time
}

func startFloorClock(evidence cluster.FloorEvidence) (FloorClock, error) {
	now := time.Now()
	floor, err := cluster.SelectFloor(evidence, now)
	return FloorClock{floor: floor, floorTime: now.Add(cluster.FloorDelay)}, err
}

// GetRevision returns the highest revision that a cluster may serve now.
func (c FloorClock) GetRevision() domain.Revision {
	return c.floor + cluster.CountRevisions(time.Since(c.floorTime))
}

// findTime returns when GetRevision reaches revision, which must be at most cluster.MaxRevision.
func (c FloorClock) findTime(revision domain.Revision) time.Time {
	return c.floorTime.Add(time.Duration(revision-c.floor) * cluster.RevisionInterval)
}

func (c FloorClock) waitForRevision(ctx context.Context, revision domain.Revision) error {
	return backoff.Sleep(ctx, time.Until(c.findTime(revision)))
}

// WaitForFloor returns once a cluster may serve the floor.
func (c FloorClock) WaitForFloor(ctx context.Context) error { return c.waitForRevision(ctx, c.floor) }

func getFloorEvidence(ceiling domain.Revision, backupTime time.Time, minRevision domain.Revision, readings ...cluster.ClockReading) cluster.FloorEvidence {
	return cluster.FloorEvidence{
		DataRevision: ceiling, MinRevision: minRevision, Readings: append(readings, cluster.ClockReading{Source: "the backup's start time", Time: backupTime}),
	}
}

// StartFloorClock selects the floor for a backup whose source was below ceiling at backupTime.
func (c *Cluster) StartFloorClock(ctx context.Context, ceiling domain.Revision, backupTime time.Time, minRevision domain.Revision) (FloorClock, error) {
	reading, err := c.readGatewayClock(ctx)
	if err != nil {
		return FloorClock{}, err
	}
	return startFloorClock(getFloorEvidence(ceiling, backupTime, minRevision, reading))
}

func (c *Cluster) readGatewayClock(ctx context.Context) (cluster.ClockReading, error) {
	startTime := time.Now()
	reply, err := c.callGateway(ctx, ingest.Request{Operation: ingest.ReadClock})
	if err != nil {
		return cluster.ClockReading{}, fmt.Errorf("read the gateway's clock: %w", err)
	}
	return reply.GetClockReading(time.Since(startTime)), nil
}

// startImportClock needs no revision of the source: etcd is live, and the import continues above its last one in any case.
// The import's quiet period takes the place of the wait for the floor.
func (c *Cluster) startImportClock(ctx context.Context) (FloorClock, error) {
	reading, err := c.readGatewayClock(ctx)
	if err != nil {
		return FloorClock{}, err
	}
	evidence := cluster.FloorEvidence{Readings: []cluster.ClockReading{reading}}
	if err := evidence.CheckClock(time.Now()); err != nil {
		return FloorClock{}, fmt.Errorf("%w; new revisions follow the clock, so correct the clocks first", err)
	}
	return startFloorClock(evidence)
}
