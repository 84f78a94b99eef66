package transfer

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
)

// maxPutCount is the number of concurrent puts. Each object gets its own put and so its own revision.
const maxPutCount = 128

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
func (e *Etcd) LoadFile(ctx context.Context, file *backup.File, options LoadOptions, reporter Reporter) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e.startUncheckedMonitor(ctx)
	response, err := e.getRange(ctx, firstKey, clientv3.WithFromKey(), clientv3.WithLimit(1), clientv3.WithKeysOnly())
	if err != nil {
		return Result{}, err
	}
	if len(response.Kvs) > 0 {
		return Result{}, fmt.Errorf("etcd is not empty (found key %q); load the backup into a new etcd cluster", response.Kvs[0].Key)
	}
	clock, err := startFloorClock(getFloorEvidence(file.Manifest.Ceiling, file.Manifest.StartTime, options.MinRevision))
	if err != nil {
		return Result{}, err
	}
	revision := domain.Revision(response.Header.Revision)
	if err := checkBumpedRevision(revision, clock, options.BumpValidity); err != nil {
		return Result{}, err
	}
	result, err := VerifyFile(ctx, file, reporter)
	if err != nil {
		return result, err
	}
	const fenceWriteCount = 2
	lastRevision := revision + domain.Revision(result.ObjectCount) + fenceWriteCount
	readyTime := clock.findTime(lastRevision).Add(time.Second).UTC().Format(time.RFC3339)
	reporter.ReportMessage("the clock reaches etcd's revision at %s; this command waits until then", readyTime)
	err = e.copyObjects(ctx, file, reporter)
	if waitErr := clock.waitForRevision(ctx, lastRevision); waitErr != nil {
		err = errors.Join(err, fmt.Errorf("%w; start no API server on this etcd before %s", waitErr, readyTime))
	}
	return result, err
}

// checkBumpedRevision returns the instructions for the operator unless a load can use an etcd at revision.
func checkBumpedRevision(revision domain.Revision, clock FloorClock, validity time.Duration) error {
	consequence := "resourceVersions would go backwards and running clients would miss changes"
	if revision > clock.floor+cluster.CountRevisions(MaxBumpValidity+cluster.ClockTolerance) {
		consequence = fmt.Sprintf("it is more than %v ahead of the clock and a later restore would continue below it", MaxBumpValidity)
	} else if revision >= clock.floor {
		return nil
	}
	return fmt.Errorf(`etcd is at revision %d, so %s. Recreate its members from an empty snapshot of a new etcd:
  etcdctl snapshot save empty.db
  etcdutl snapshot restore empty.db --bump-revision %d --mark-compacted --data-dir NEW_DIRECTORY ...
Then repeat this command within %v; --bump-validity changes that time`, revision, consequence, clock.floor+cluster.CountRevisions(validity), validity)
}

func (e *Etcd) copyObjects(ctx context.Context, file *backup.File, reporter Reporter) error {
	var expected setDigest
	err := e.runWithFence(ctx, func(isFenceHeld clientv3.Cmp) error {
		leases := newLeaseGranter(e)
		_, err := visitPages(ctx, observePages(file.ReadPages(backup.DecodedValues), expected.addPermanentValues), 1, reporter, "copying", func(ctx context.Context, page []domain.KeyValue) error {
			return leases.writeObjects(ctx, page, func(ctx context.Context, object *domain.KeyValue, lease clientv3.LeaseID) error {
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

func (e *Etcd) verifyValues(ctx context.Context, keyPrefix string, expected *setDigest, reporter Reporter) error {
	var actual setDigest
	stored := newEtcdScan(e.getRange, keyPrefix, false).readLatestPages(ctx)
	if _, err := countPages(ctx, observePages(stored, actual.addPermanentValues), reporter, "verifying"); err != nil {
		return err
	}
	return compareDigests(expected, &actual)
}

// createObject has no effect if the key exists, as it does after an earlier copy of the request, or if isFenceHeld is false.
func (e *Etcd) createObject(ctx context.Context, object *domain.KeyValue, lease clientv3.LeaseID, isFenceHeld clientv3.Cmp) error {
	const maxRenewalCount = 3
	err := e.putIfAbsent(ctx, object, lease, isFenceHeld)
	// A put can wait at a failing member for longer than its lease lasts.
	for count := 0; count < maxRenewalCount && errors.Is(err, rpctypes.ErrLeaseNotFound); count++ {
		if lease, err = newLeaseGranter(e).getLease(ctx, object.Deadline); err == nil {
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

// leaseGranter shares one lease among the keys that expire within leaseInterval of each other.
type leaseGranter struct {
	etcd        *Etcd
	startTime   time.Time
	idsByExpiry map[int64]clientv3.LeaseID
	// startsAtWrite is set for kshard, where a TTL counts from each write and not from the grant.
	startsAtWrite bool
}

const leaseInterval = 10 * time.Second

func newLeaseGranter(etcd *Etcd) *leaseGranter {
	return &leaseGranter{etcd: etcd, startTime: time.Now(), idsByExpiry: map[int64]clientv3.LeaseID{}}
}

// writeObjects calls write concurrently for each object, with a lease for its TTL.
func (g *leaseGranter) writeObjects(ctx context.Context, objects []domain.KeyValue, write func(context.Context, *domain.KeyValue, clientv3.LeaseID) error) error {
	group, ctx := newRequestGroup(ctx)
	for _, object := range objects {
		lease, err := g.getLease(ctx, object.Deadline)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		group.startRequest(len(object.Key)+len(object.Value), func() error { return write(ctx, &object, lease) })
	}
	return group.Wait()
}

// getLease returns a lease that lasts from one to two intervals longer than ttl, or as long as the store allows. The first
// interval keeps it alive until the put arrives.
func (g *leaseGranter) getLease(ctx context.Context, ttl time.Duration) (clientv3.LeaseID, error) {
	if ttl == 0 {
		return clientv3.NoLease, nil
	}
	elapsed, maxTTL := time.Since(g.startTime), clientv3.MaxLeaseTTL*time.Second
	if g.startsAtWrite {
		elapsed = 0
	}
	expiry := int64((elapsed+ttl)/leaseInterval) + 2
	if id, exists := g.idsByExpiry[expiry]; exists {
		return id, nil
	}
	grantedTTL := time.Duration(expiry)*leaseInterval - elapsed
	if ttl < maxTTL+leaseInterval {
		grantedTTL = min(grantedTTL, maxTTL)
	}
	id, err := g.etcd.grantLease(ctx, grantedTTL)
	if err == nil {
		g.idsByExpiry[expiry] = id
	}
	return id, err
}

func (e *Etcd) grantLease(ctx context.Context, ttl time.Duration) (clientv3.LeaseID, error) {
	response, err := callEtcd(ctx, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return e.client.Grant(ctx, int64(ttl/time.Second))
	})
	if err != nil {
		return clientv3.NoLease, fmt.Errorf("grant a lease: %w", err)
	}
	return response.ID, nil
}
