package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

const (
	// controllerLeaseSuffix follows the API servers' --etcd-prefix in the key of kube-controller-manager's Lease.
	controllerLeaseSuffix = "/leases/kube-system/kube-controller-manager"
	// defaultLeaseDuration is the default of --leader-elect-lease-duration. It applies to an encrypted Lease.
	defaultLeaseDuration = 15 * time.Second
	// reactionDelay covers a standby's next attempt to acquire the Lease, at most 4.4 s by default, and
	// the first deletion by a running garbage collector.
	reactionDelay     = 5 * time.Second
	leasePollInterval = 250 * time.Millisecond
)

// ControllerGuard detects a kube-controller-manager that runs while a command changes objects without the
// API servers. Its garbage collector deletes an object whose owners are absent, and remembers deleted
// owners until it restarts. The guard compares revisions, so it works on encrypted values.
type ControllerGuard struct {
	cluster  *Cluster
	reporter Reporter
	// lease is as of the end of CheckControllerManager.
	lease leaseState
}

// leaseState describes the last written Lease of kube-controller-manager. key is empty if there is none.
type leaseState struct {
	key         string
	modRevision domain.Revision
	duration    time.Duration
	// isUnreadable is set if the shard of the Lease under key_prefix is lost or does not answer.
	isUnreadable bool
}

// CheckControllerManager fails if kube-controller-manager renews or acquires its Lease within the Lease's
// duration. It does not read lostSpans, and checks nothing if their loss leaves no object without its owner.
func (c *Cluster) CheckControllerManager(ctx context.Context, lostSpans []keyspace.Span, reporter Reporter) (*ControllerGuard, error) {
	if c.hasOnlyEventsAndLeases(lostSpans) {
		return &ControllerGuard{cluster: c, reporter: reporter}, nil
	}
	lease, err := c.findControllerLease(ctx, lostSpans)
	switch {
	case err != nil:
	case lease.key != "":
		reporter.ReportMessage("checking for up to %v that kube-controller-manager has stopped", lease.duration+reactionDelay)
		err = c.waitForLeaseExpiry(ctx, lease)
	case lease.isUnreadable:
		reporter.ReportMessage("warning: cannot check that kube-controller-manager is stopped, because the shard of its lease is unreachable")
	default:
		reporter.ReportMessage("warning: kube-controller-manager has no lease; one that runs with --leader-elect=false or another lease name is detected only by its deletions")
	}
	return &ControllerGuard{cluster: c, reporter: reporter, lease: lease}, err
}

// findControllerLease also searches all keys outside key_prefix, for API servers with another --etcd-prefix.
func (c *Cluster) findControllerLease(ctx context.Context, lostSpans []keyspace.Span) (lease leaseState, err error) {
	defaultSpan := keyspace.NewKeySpan(c.state.KeyPrefix + controllerLeaseSuffix)
	lease.isUnreadable = slices.ContainsFunc(lostSpans, defaultSpan.Overlaps)
	spans := append(keyspace.Span{Start: firstKey}.Subtract(keyspace.NewPrefixSpan(c.state.KeyPrefix+"/")), defaultSpan)
	for _, span := range keyspace.SubtractSpans(spans, lostSpans) {
		// A second lost shard must not prevent the recovery of the first.
		if err := c.searchLease(ctx, span, &lease); errors.Is(err, errSpanUnreachable) {
			lease.isUnreadable = lease.isUnreadable || span == defaultSpan
		} else if err != nil {
			return lease, fmt.Errorf("search the lease of kube-controller-manager in %v: %w", span, err)
		}
	}
	if lease.key != "" {
		var object domain.KeyValue
		object, err = c.client.getObject(ctx, lease.key)
		lease.duration = cmp.Or(max(kubeobject.ParseLeaseDuration(object.Value), 0), defaultLeaseDuration)
	}
	return lease, err
}

var errSpanUnreachable = errors.New("the span's shard does not answer")

func (c *Cluster) searchLease(ctx context.Context, span keyspace.Span, lease *leaseState) error {
	for hasMore := true; hasMore; {
		pageContext, cancel := c.withShardTimeout(ctx)
		response, err := c.client.getRange(pageContext, span.Start, clientv3.WithRange(cmp.Or(span.End, unboundedEnd)), clientv3.WithKeysOnly(), clientv3.WithLimit(maxEtcdPageKeys))
		cause := context.Cause(pageContext)
		cancel()
		if err != nil {
			return cmp.Or(cause, err)
		}
		for _, object := range response.Kvs {
			key, revision := string(object.Key), domain.Revision(object.ModRevision)
			if strings.HasSuffix(key, controllerLeaseSuffix) && revision > lease.modRevision {
				lease.key, lease.modRevision = key, revision
			}
			span.Start = key + "\x00"
		}
		hasMore = response.More
	}
	return nil
}

// waitForLeaseExpiry returns nil once lease has been unchanged for so long that its holder has exited and
// a standby would have acquired it.
func (c *Cluster) waitForLeaseExpiry(ctx context.Context, lease leaseState) error {
	period := lease.duration + reactionDelay
	for deadline := time.Now().Add(period); ; time.Sleep(leasePollInterval) {
		// The cluster's timeline only shortens the wait, and may not reach back that far.
		pastRevision, err := c.FindRevision(ctx, time.Now().Add(-period))
		isExpired := (err == nil && lease.modRevision <= pastRevision) || time.Now().After(deadline)
		current, err := c.client.getObject(ctx, lease.key)
		if err == nil && current.ModRevision > lease.modRevision {
			err = fmt.Errorf("kube-controller-manager is running: it renews its lease %q, and its garbage collector would delete objects. Stop every kube-controller-manager, and repeat the command; nothing was changed", lease.key)
		}
		if err != nil || isExpired {
			return err
		}
	}
}

// expectedObject is an object that existed at revision, without a TTL or a deletion timestamp.
type expectedObject struct {
	key      string
	revision domain.Revision
}

// verifyObjects fails if kube-controller-manager has started since the check, or if any of objects is deleted within delay.
func (g *ControllerGuard) verifyObjects(ctx context.Context, objects []expectedObject, delay time.Duration) error {
	if len(objects) > 0 {
		g.reporter.ReportMessage("checking in %v that none of %d objects has been deleted", delay, len(objects))
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	deletedKeys, err := g.listDeletedKeys(ctx, objects)
	if err != nil {
		return err
	}
	for _, key := range deletedKeys {
		g.reporter.ReportMessage("deleted meanwhile: %q", key)
	}
	if len(deletedKeys) > 0 {
		return fmt.Errorf("%d objects were deleted during the command, by the garbage collector or another client", len(deletedKeys))
	}
	lease, err := g.cluster.findControllerLease(ctx, nil)
	if err == nil && lease.modRevision > g.lease.modRevision {
		err = fmt.Errorf("kube-controller-manager acquired its lease %q during the command, so its garbage collector may delete objects", lease.key)
	}
	return err
}

// listDeletedKeys includes objects that were created again, and those that wait for a finalizer or a kubelet.
func (g *ControllerGuard) listDeletedKeys(ctx context.Context, objects []expectedObject) ([]string, error) {
	keys := make([]string, len(objects))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPutCount)
	for index, expected := range objects {
		group.Go(func() error {
			actual, err := g.cluster.client.getObject(ctx, expected.key)
			if !actual.IsLive() || actual.CreateRevision > expected.revision || kubeobject.ParseMetadata(actual.Value).HasDeletionTimestamp {
				keys[index] = expected.key
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(keys, func(key string) bool { return key == "" }), err
}
