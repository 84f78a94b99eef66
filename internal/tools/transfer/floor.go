package transfer

import (
	"context"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

// floorClock continues a result of cluster.SelectFloor by the monotonic clock, so a later step of the wall clock has no effect.
type floorClock struct {
	floor domain.Revision
	// floorTime is when a cluster may serve floor.
	floorTime time.Time
}

func startFloorClock(evidence cluster.FloorEvidence) (floorClock, error) {
	now := time.Now()
	floor, err := cluster.SelectFloor(evidence, now)
	return floorClock{floor: floor, floorTime: now.Add(cluster.FloorDelay)}, err
}

// getRevision returns the highest revision that a cluster may serve now.
func (c floorClock) getRevision() domain.Revision {
	return c.floor + cluster.CountRevisions(time.Since(c.floorTime))
}

// findTime returns when getRevision reaches revision, which must be at most cluster.MaxRevision.
func (c floorClock) findTime(revision domain.Revision) time.Time {
	return c.floorTime.Add(time.Duration(revision-c.floor) * cluster.RevisionInterval)
}

func (c floorClock) waitForRevision(ctx context.Context, revision domain.Revision) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(time.Until(c.findTime(revision))):
		return nil
	}
}

func getFloorEvidence(manifest backup.Manifest, minRevision domain.Revision, readings ...cluster.ClockReading) cluster.FloorEvidence {
	return cluster.FloorEvidence{
		DataRevision: manifest.Ceiling, MinRevision: minRevision,
		Readings: append(readings, cluster.ClockReading{Source: "the backup's start time", Time: manifest.StartTime}),
	}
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
func (c *Cluster) startImportClock(ctx context.Context) (floorClock, error) {
	reading, err := c.readGatewayClock(ctx)
	if err != nil {
		return floorClock{}, err
	}
	evidence := cluster.FloorEvidence{Readings: []cluster.ClockReading{reading}}
	if err := evidence.CheckClock(time.Now()); err != nil {
		return floorClock{}, fmt.Errorf("%w; new revisions follow the clock, so correct the clocks first", err)
	}
	return startFloorClock(evidence)
}
