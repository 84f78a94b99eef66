package restore

import (
	"context"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
)

// FloorClock continues a result of cluster.SelectFloor by the monotonic clock, so a later step of the wall clock has no effect.
type FloorClock struct {
	Floor domain.Revision
	// floorTime is when a cluster may serve Floor.
	floorTime time.Time
}

// NewFloorClock selects the floor for evidence.
func NewFloorClock(evidence cluster.FloorEvidence) (FloorClock, error) {
	now := time.Now()
	floor, err := cluster.SelectFloor(evidence, now)
	return FloorClock{Floor: floor, floorTime: now.Add(cluster.FloorDelay)}, err
}

// GetRevision returns the highest revision that a cluster may serve now.
func (c FloorClock) GetRevision() domain.Revision {
	return c.Floor + cluster.CountRevisions(time.Since(c.floorTime))
}

// FindTime returns when GetRevision reaches revision, which must be at most cluster.MaxRevision.
func (c FloorClock) FindTime(revision domain.Revision) time.Time {
	return c.floorTime.Add(time.Duration(revision-c.Floor) * cluster.RevisionInterval)
}

// WaitForRevision returns once a cluster may serve revision.
func (c FloorClock) WaitForRevision(ctx context.Context, revision domain.Revision) error {
	return backoff.Sleep(ctx, time.Until(c.FindTime(revision)))
}

// WaitForFloor returns once a cluster may serve the floor.
func (c FloorClock) WaitForFloor(ctx context.Context) error { return c.WaitForRevision(ctx, c.Floor) }

// GetFloorEvidence describes a backup whose source was below ceiling at backupTime.
func GetFloorEvidence(ceiling domain.Revision, backupTime time.Time, minRevision domain.Revision, readings ...cluster.ClockReading) cluster.FloorEvidence {
	return cluster.FloorEvidence{
		DataRevision: ceiling, MinRevision: minRevision, Readings: append(readings, cluster.ClockReading{Source: "the backup's start time", Time: backupTime}),
	}
}

// StartFloorClock selects the floor for a backup whose source was below ceiling at backupTime.
func StartFloorClock(ctx context.Context, c *clusterclient.Cluster, ceiling domain.Revision, backupTime time.Time, minRevision domain.Revision) (FloorClock, error) {
	reading, err := readGatewayClock(ctx, c)
	if err != nil {
		return FloorClock{}, err
	}
	return NewFloorClock(GetFloorEvidence(ceiling, backupTime, minRevision, reading))
}

func readGatewayClock(ctx context.Context, c *clusterclient.Cluster) (cluster.ClockReading, error) {
	startTime := time.Now()
	reply, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.ReadClock})
	if err != nil {
		return cluster.ClockReading{}, fmt.Errorf("read the gateway's clock: %w", err)
	}
	return reply.GetClockReading(time.Since(startTime)), nil
}

// StartImportClock needs no revision of the source: etcd is live, and the import continues above its last one in any case.
// The import's quiet period takes the place of the wait for the floor.
func StartImportClock(ctx context.Context, c *clusterclient.Cluster) (FloorClock, error) {
	reading, err := readGatewayClock(ctx, c)
	if err != nil {
		return FloorClock{}, err
	}
	evidence := cluster.FloorEvidence{Readings: []cluster.ClockReading{reading}}
	if err := evidence.CheckClock(time.Now()); err != nil {
		return FloorClock{}, fmt.Errorf("%w; new revisions follow the clock, so correct the clocks first", err)
	}
	return NewFloorClock(evidence)
}
