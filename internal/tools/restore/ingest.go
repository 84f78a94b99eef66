package restore

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

var laneSeed = maphash.MakeSeed()

// Ingest is an unfinished restore, import or standby. It is safe for concurrent use.
type Ingest struct {
	Cluster *clusterclient.Cluster
	ID      uint64
}

// minPromotionNonce starts the nonces of promotions. The ID is the only mark that the catalog records in the step that begins an ingest.
const minPromotionNonce uint32 = 0xffff_0000

// IsPromotionIngest reports whether a promotion has begun the ingest id.
func IsPromotionIngest(id uint64) bool { return uint32(id) >= minPromotionNonce }

// beginIngest makes the gateways refuse clients, and deletes the data of an unfinished ingest.
func beginIngest(ctx context.Context, c *clusterclient.Cluster) (Ingest, error) {
	nonce := rand.Uint32N(minPromotionNonce)
	if c.IsPromotion {
		nonce |= minPromotionNonce
	}
	id := ingest.NewID(c.State.IngestID, nonce)
	_, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.Begin, ID: id, PreviousID: c.State.IngestID})
	return Ingest{c, id}, err
}

// StoreSnapshot stores pages concurrently, which is safe because each key occurs once.
func (i Ingest) StoreSnapshot(ctx context.Context, source paging.Pages, form paging.ValueForm, reporter paging.Reporter) (paging.Totals, error) {
	return paging.VisitPages(ctx, source, i.Cluster.GetCopyCallCount(), reporter, "copying", func(ctx context.Context, page []domain.KeyValue) error {
		return i.storeVersions(ctx, page, form)
	})
}

func (i Ingest) storeVersions(ctx context.Context, versions []domain.KeyValue, form paging.ValueForm) error {
	if form == paging.DecodedValues {
		versions = slices.Clone(versions)
		paging.EncodeValues(versions)
	}
	return i.Cluster.SendVersions(ctx, ingest.Request{Operation: ingest.Store, ID: i.ID}, versions)
}

// StoreChanges stores the changes of each key in their order, and those of different keys concurrently. It may be repeated.
func (i Ingest) StoreChanges(ctx context.Context, changes []domain.KeyValue, form paging.ValueForm) error {
	const minLaneLength = 256
	lanes := make([][]domain.KeyValue, min(len(changes)/minLaneLength+1, clusterclient.MaxCallCount))
	for _, change := range changes {
		lane := &lanes[maphash.String(laneSeed, change.Key)%uint64(len(lanes))]
		*lane = append(*lane, change)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range lanes {
		group.Go(func() error { return i.storeVersions(ctx, lane, form) })
	}
	return group.Wait()
}

// DiscardHistory states that all versions through revision are stored, and that no history below it is needed.
func (i Ingest) DiscardHistory(ctx context.Context, revision domain.Revision) error {
	_, err := i.Cluster.CallGateway(ctx, ingest.Request{Operation: ingest.DiscardHistory, ID: i.ID, Revision: revision})
	return err
}

// AdvanceStandby merges proposal into the catalog's standby, and returns the result.
func (i Ingest) AdvanceStandby(ctx context.Context, proposal cluster.Standby) (cluster.Standby, error) {
	reply, err := i.Cluster.CallGateway(ctx, ingest.Request{Operation: ingest.AdvanceStandby, Standby: &proposal})
	if err != nil {
		return cluster.Standby{}, err
	} else if reply.Standby == nil {
		return cluster.Standby{}, errors.New("the gateway sent no standby")
	}
	return *reply.Standby, nil
}

// FinishWithoutHistory opens the cluster above revision, and makes all earlier watches expire.
func (i Ingest) FinishWithoutHistory(ctx context.Context, revision domain.Revision) error {
	return i.Finish(ctx, revision, ingest.NoHistory)
}

// Finish takes the fields of ingest.Finish.
func (i Ingest) Finish(ctx context.Context, revision, historyFloor domain.Revision) error {
	_, err := i.Cluster.CallGateway(ctx, ingest.Request{Operation: ingest.Finish, ID: i.ID, Revision: revision, HistoryFloor: historyFloor})
	return err
}

// CheckEmpty accepts the data of an unfinished ingest, which the next one deletes.
func CheckEmpty(ctx context.Context, c *clusterclient.Cluster) error {
	if c.State.IsIngesting {
		return nil
	}
	_, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.CheckEmpty})
	return err
}

// AbortIngest deletes the data of an unfinished restore or import and opens the empty cluster to clients.
func AbortIngest(ctx context.Context, c *clusterclient.Cluster) error {
	if !c.State.IsIngesting {
		return errors.New("the cluster has no unfinished restore or import; nothing was changed")
	}
	empty, err := beginIngest(ctx, c)
	if err == nil {
		err = empty.Finish(ctx, 0, 0)
	}
	if err != nil {
		return fmt.Errorf("abort restore or import %x: %w\n`kshard status` shows whether one is still unfinished", c.State.IngestID, err)
	}
	return nil
}

// ExplainInterruption adds the remedy to an error that followed beginIngest.
func ExplainInterruption(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nUnless a restore or an import has finished meanwhile, the cluster refuses clients. Repeat the command, or pass --abort to delete the partial data", err)
}
