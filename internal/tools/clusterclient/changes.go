package clusterclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// ErrHistoryGap means that a compaction, a recovery or an ingest has removed changes.
var ErrHistoryGap = errors.New("the cluster no longer has the changes")

// ChangePage is the result of ReadChanges.
type ChangePage struct {
	// Changes ascend by revision, and are complete through Through. They have stored values, and a Deadline is a wall time in nanoseconds since 1970.
	Changes []domain.KeyValue
	Through domain.Revision
	// NextKey, unless empty, starts the part of the span that the page does not cover.
	NextKey string
	Hidden  []wire.HiddenInterval
}

// ReadRevision returns the current revision, and known or a later state.
func (c *Cluster) ReadRevision(ctx context.Context, known *cluster.State) (domain.Revision, *cluster.State, error) {
	reply, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.ReadRevision, ID: c.State.ClusterID, CatalogVersion: known.Version})
	return reply.Revision, cmp.Or(reply.State, known), err
}

// ReadChanges returns the first changes above after of the first shard in span, and none above through, which the cluster has reached.
func (c *Cluster) ReadChanges(ctx context.Context, span keyspace.Span, after, through domain.Revision, maxBytes int) (ChangePage, error) {
	reply, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.ReadChanges, ID: c.State.ClusterID, Span: span, After: after, Revision: through, MaxBytes: int64(maxBytes)})
	if err != nil {
		return ChangePage{}, fmt.Errorf("read the changes of %v after revision %d: %w", span, after, err)
	} else if reply.HasGap {
		return ChangePage{}, ErrHistoryGap
	}
	domain.ShiftDeadlines(reply.KeyValues, time.Duration(time.Now().UnixNano()))
	return ChangePage{Changes: reply.KeyValues, Through: reply.Revision, NextKey: reply.NextKey, Hidden: reply.Hidden}, cmp.Or(paging.AddChecksums(reply.KeyValues), paging.VerifyValues(reply.KeyValues))
}

// ReportBackup stores the progress of a continuous backup in the catalog.
func (c *Cluster) ReportBackup(ctx context.Context, report cluster.ContinuousBackup) error {
	_, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.ReportBackup, ID: c.State.ClusterID, Backup: &report})
	return err
}
