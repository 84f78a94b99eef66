package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

// LoadOptions control the revisions of a load into etcd.
type LoadOptions struct {
	// MinRevision is that of cluster.FloorEvidence.
	MinRevision domain.Revision
	// BumpValidity is the time for which a load accepts the --bump-revision that a refusal has printed.
	BumpValidity time.Duration
}

// MaxBumpValidity bounds LoadOptions.BumpValidity, and so the wait at the end of a load.
const MaxBumpValidity = time.Hour

// LoadFile puts the objects of file into an empty etcd, with new revisions. etcd's revision must already be at or above
// cluster.SelectFloor. It changes nothing before it has checked the whole file. Once it has written, it returns
// only when the clock has reached etcd's revision, also after a failure, so that any later cluster continues above it.
func (e *Etcd) LoadFile(ctx context.Context, file *backup.File, options LoadOptions, reporter paging.Reporter) (paging.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e.startUncheckedMonitor(ctx)
	response, err := e.client.GetRange(ctx, etcdclient.FirstKey, clientv3.WithFromKey(), clientv3.WithLimit(1), clientv3.WithKeysOnly())
	if err != nil {
		return paging.Result{}, err
	}
	if len(response.Kvs) > 0 {
		return paging.Result{}, fmt.Errorf("etcd is not empty (found key %q); load the backup into a new etcd cluster", response.Kvs[0].Key)
	}
	clock, err := restore.NewFloorClock(restore.GetFloorEvidence(file.Manifest.Ceiling, file.Manifest.StartTime, options.MinRevision))
	if err != nil {
		return paging.Result{}, err
	}
	revision := domain.Revision(response.Header.Revision)
	if err := checkBumpedRevision(revision, clock, options.BumpValidity); err != nil {
		return paging.Result{}, err
	}
	result, err := file.VerifyObjects(ctx, reporter)
	if err != nil {
		return result, err
	}
	const fenceWriteCount = 2
	lastRevision := revision + domain.Revision(result.ObjectCount) + fenceWriteCount
	readyTime := clock.FindTime(lastRevision).Add(time.Second).UTC().Format(time.RFC3339)
	reporter.ReportMessage("the clock reaches etcd's revision at %s; this command waits until then", readyTime)
	err = e.copyObjects(ctx, file, reporter)
	if waitErr := clock.WaitForRevision(ctx, lastRevision); waitErr != nil {
		err = errors.Join(err, fmt.Errorf("%w; start no API server on this etcd before %s", waitErr, readyTime))
	}
	return result, err
}

// checkBumpedRevision returns the instructions for the operator unless a load can use an etcd at revision.
func checkBumpedRevision(revision domain.Revision, clock restore.FloorClock, validity time.Duration) error {
	consequence := "resourceVersions would go backwards and running clients would miss changes"
	if revision > clock.Floor+cluster.CountRevisions(MaxBumpValidity+cluster.ClockTolerance) {
		consequence = fmt.Sprintf("it is more than %v ahead of the clock and a later restore would continue below it", MaxBumpValidity)
	} else if revision >= clock.Floor {
		return nil
	}
	return fmt.Errorf(`etcd is at revision %d, so %s. Recreate its members from an empty snapshot of a new etcd:
  etcdctl snapshot save empty.db
  etcdutl snapshot restore empty.db --bump-revision %d --mark-compacted --data-dir NEW_DIRECTORY ...
Then repeat this command within %v; --bump-validity changes that time`, revision, consequence, clock.Floor+cluster.CountRevisions(validity), validity)
}

func (e *Etcd) copyObjects(ctx context.Context, file *backup.File, reporter paging.Reporter) error {
	var expected paging.SetDigest
	err := e.runWithFence(ctx, func(isFenceHeld clientv3.Cmp) error {
		leases := etcdclient.NewLeaseGranter(e.client)
		_, err := paging.VisitPages(ctx, paging.ObservePages(file.ReadPages(paging.DecodedValues), expected.AddPermanentValues), 1, reporter, "copying", func(ctx context.Context, page []domain.KeyValue) error {
			return leases.WriteObjects(ctx, page, func(ctx context.Context, object *domain.KeyValue, lease clientv3.LeaseID) error {
				return e.createObject(ctx, object, lease, isFenceHeld)
			})
		})
		return err
	})
	if err == nil {
		err = e.verifyValues(ctx, file.Manifest.KeyPrefix, &expected, reporter)
	}
	if err != nil {
		return fmt.Errorf("%w\netcd holds part of the backup; stop its other clients, recreate it and repeat the command", err)
	}
	return nil
}

func (e *Etcd) verifyValues(ctx context.Context, keyPrefix string, expected *paging.SetDigest, reporter paging.Reporter) error {
	var actual paging.SetDigest
	stored := newEtcdScan(e.client.GetRange, keyPrefix, false).readLatestPages(ctx)
	if _, err := paging.CountPages(ctx, paging.ObservePages(stored, actual.AddPermanentValues), reporter, "verifying"); err != nil {
		return err
	}
	return paging.CompareDigests(expected, &actual)
}

// createObject has no effect if the key exists, as it does after an earlier copy of the request, or if isFenceHeld is false.
func (e *Etcd) createObject(ctx context.Context, object *domain.KeyValue, lease clientv3.LeaseID, isFenceHeld clientv3.Cmp) error {
	const maxRenewalCount = 3
	err := e.putIfAbsent(ctx, object, lease, isFenceHeld)
	// A put can wait at a failing member for longer than its lease lasts.
	for count := 0; count < maxRenewalCount && errors.Is(err, rpctypes.ErrLeaseNotFound); count++ {
		if lease, err = etcdclient.NewLeaseGranter(e.client).GetLease(ctx, object.Deadline); err == nil {
			err = e.putIfAbsent(ctx, object, lease, isFenceHeld)
		}
	}
	if err != nil {
		return fmt.Errorf("put key %q: %w", object.Key, err)
	}
	return nil
}

func (e *Etcd) putIfAbsent(ctx context.Context, object *domain.KeyValue, lease clientv3.LeaseID, isFenceHeld clientv3.Cmp) error {
	put := clientv3.OpPut(object.Key, string(object.Value), clientv3.WithLease(lease))
	_, err := e.commitIf(ctx, []clientv3.Cmp{isFenceHeld, clientv3.Compare(clientv3.ModRevision(object.Key), "=", 0)}, put)
	if errors.Is(err, rpctypes.ErrRequestTooLarge) {
		err = e.commitOnce(ctx, isFenceHeld, put)
	}
	return err
}
