package kubecheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

const (
	// ControllerLeaseSuffix follows the API servers' --etcd-prefix in the key of kube-controller-manager's Lease.
	ControllerLeaseSuffix = "/leases/kube-system/kube-controller-manager"
	// controllerObjectSuffix belongs to an object that kube-controller-manager creates in every cluster.
	controllerObjectSuffix = "/serviceaccounts/kube-system/default"
	// defaultLeaseDuration is the default of --leader-elect-lease-duration. It applies to an opaque Lease.
	defaultLeaseDuration = 15 * time.Second
	// ReactionDelay covers a standby's next attempt to acquire the Lease, at most 4.4 s by default, and
	// the first deletion by a running garbage collector.
	ReactionDelay     = 5 * time.Second
	leasePollInterval = 250 * time.Millisecond
)

// ControllerGuard detects a kube-controller-manager that runs while a command changes objects without the
// API servers. Its garbage collector deletes an object whose owners are absent, and remembers deleted
// owners until it restarts. The guard compares revisions, so it works on opaque values.
type ControllerGuard struct {
	cluster  *clusterclient.Cluster
	reporter paging.Reporter
	// lease is as of NewControllerGuard.
	lease leaseState
}

// leaseState describes the last written Lease of kube-controller-manager. key is empty if there is none.
type leaseState struct {
	key         string
	modRevision domain.Revision
	duration    time.Duration
	// isUnreadable is set if the search has skipped a shard that is lost or does not answer.
	isUnreadable bool
	// hasControllerObject shows that kube-controller-manager has run. It is valid only if key is empty or isOpaque is set.
	hasControllerObject bool
	// isOpaque is set if duration is only assumed.
	isOpaque bool
}

// NewControllerGuard reads the Lease of kube-controller-manager. It does not read lostSpans, and the guard checks
// nothing if their loss leaves no object without its owner.
func NewControllerGuard(ctx context.Context, c *clusterclient.Cluster, lostSpans []keyspace.Span, reporter paging.Reporter) (guard *ControllerGuard, err error) {
	guard = &ControllerGuard{cluster: c, reporter: reporter}
	if !hasOnlyEventsAndLeases(c, lostSpans) {
		guard.lease, err = findControllerLease(ctx, c, lostSpans)
	}
	return guard, err
}

// CheckDetectability fails if the guard cannot tell whether kube-controller-manager runs. A command then changes
// nothing, unless the operator states that it is stopped.
func (g *ControllerGuard) CheckDetectability() error {
	switch {
	case g.lease.isOpaque && g.lease.hasControllerObject:
		return fmt.Errorf("cannot check that kube-controller-manager is stopped, because the duration of its lease is unknown: %w", kubeobject.ErrOpaque)
	case g.lease.key != "":
	case g.lease.isUnreadable:
		return errors.New("cannot check that kube-controller-manager is stopped, because a shard that may hold its lease is unreachable")
	case g.lease.hasControllerObject:
		return errors.New("cannot check that kube-controller-manager is stopped, because it has run without a lease in this store, for example with --leader-elect=false")
	}
	return nil
}

// CheckLease fails if kube-controller-manager renews or acquires its Lease within the Lease's duration.
func (g *ControllerGuard) CheckLease(ctx context.Context) error {
	if g.lease.key == "" {
		return nil
	}
	g.reporter.ReportMessage("checking for up to %v that kube-controller-manager has stopped", g.lease.duration+ReactionDelay)
	return waitForLeaseExpiry(ctx, g.cluster, g.lease)
}

// findControllerLease also searches all keys outside key_prefix, for API servers with another --etcd-prefix.
func findControllerLease(ctx context.Context, c *clusterclient.Cluster, lostSpans []keyspace.Span) (lease leaseState, err error) {
	searchSpans := func(spans ...keyspace.Span) error {
		lease.isUnreadable = slices.ContainsFunc(spans, func(span keyspace.Span) bool { return slices.ContainsFunc(lostSpans, span.Overlaps) })
		for _, span := range keyspace.SubtractSpans(spans, lostSpans) {
			// A second lost shard must not prevent the recovery of the first.
			if err := searchLease(ctx, c, span, &lease); errors.Is(err, clusterclient.ErrSpanUnreachable) {
				lease.isUnreadable = true
			} else if err != nil {
				return fmt.Errorf("search the lease of kube-controller-manager in %v: %w", span, err)
			}
		}
		return nil
	}
	outsideSpans := keyspace.Span{Start: etcdclient.FirstKey}.Subtract(keyspace.NewPrefixSpan(c.State.KeyPrefix + "/"))
	switch err = searchSpans(append(outsideSpans, keyspace.NewKeySpan(c.State.KeyPrefix+ControllerLeaseSuffix))...); {
	case err != nil:
	case lease.key != "":
		var object domain.KeyValue
		object, err = c.Etcd.GetObject(ctx, lease.key)
		duration, parseErr := ParseField(object.Value, (*kubeobject.Object).ParseLeaseDuration)
		lease.duration, lease.isOpaque = cmp.Or(max(duration, 0), defaultLeaseDuration), parseErr != nil
		lease.hasControllerObject = lease.hasControllerObject || kubeobject.HasKubernetesHeader(object.Value)
		if err == nil && lease.isOpaque && !lease.hasControllerObject {
			err = searchSpans(keyspace.NewKeySpan(c.State.KeyPrefix + controllerObjectSuffix))
		}
	case !lease.isUnreadable:
		err = searchSpans(keyspace.NewKeySpan(c.State.KeyPrefix + controllerObjectSuffix))
	}
	return lease, err
}

func searchLease(ctx context.Context, c *clusterclient.Cluster, span keyspace.Span, lease *leaseState) error {
	for hasMore := true; hasMore; {
		pageContext, cancel := c.WithShardTimeout(ctx)
		response, err := c.Etcd.GetRange(pageContext, span.Start, clientv3.WithRange(cmp.Or(span.End, etcdclient.UnboundedEnd)), clientv3.WithKeysOnly(), clientv3.WithLimit(etcdclient.MaxPageKeyCount))
		cause := context.Cause(pageContext)
		cancel()
		if err != nil {
			return cmp.Or(cause, err)
		}
		for _, object := range response.Kvs {
			key, revision := string(object.Key), domain.Revision(object.ModRevision)
			if strings.HasSuffix(key, ControllerLeaseSuffix) && revision > lease.modRevision {
				lease.key, lease.modRevision = key, revision
			}
			lease.hasControllerObject = lease.hasControllerObject || strings.HasSuffix(key, controllerObjectSuffix)
			span.Start = key + "\x00"
		}
		hasMore = response.More
	}
	return nil
}

// waitForLeaseExpiry returns nil once lease has been unchanged for so long that its holder has exited and
// a standby would have acquired it.
func waitForLeaseExpiry(ctx context.Context, c *clusterclient.Cluster, lease leaseState) error {
	period := lease.duration + ReactionDelay
	for deadline := time.Now().Add(period); ; time.Sleep(leasePollInterval) {
		// The cluster's timeline only shortens the wait, and may not reach back that far.
		pastRevision, err := c.FindRevision(ctx, time.Now().Add(-period))
		isExpired := (err == nil && lease.modRevision <= pastRevision) || time.Now().After(deadline)
		current, err := c.Etcd.GetObject(ctx, lease.key)
		if err == nil && current.ModRevision > lease.modRevision {
			err = fmt.Errorf("kube-controller-manager is running: it renews its lease %q, and its garbage collector would delete objects. Stop every kube-controller-manager, and repeat the command; nothing was changed", lease.key)
		}
		if err != nil || isExpired {
			return err
		}
	}
}

// ExpectedObject is an object that existed at revision, without a TTL or a deletion timestamp.
type ExpectedObject struct {
	Key       string
	Revision  domain.Revision
	ByteCount int
}

// VerifyObjects fails if kube-controller-manager has started since the check, or if any of objects is deleted within delay.
func (g *ControllerGuard) VerifyObjects(ctx context.Context, objects []ExpectedObject, delay time.Duration) error {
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
	lease, err := findControllerLease(ctx, g.cluster, nil)
	if err == nil && lease.modRevision > g.lease.modRevision {
		err = fmt.Errorf("kube-controller-manager acquired its lease %q during the command, so its garbage collector may delete objects", lease.key)
	} else if err == nil && lease.key != g.lease.key && g.lease.key != "" && lease.isUnreadable {
		err = fmt.Errorf("cannot check that kube-controller-manager has stayed stopped, because the shard of its lease %q is now unreachable", g.lease.key)
	}
	return err
}

// listDeletedKeys includes objects that were created again, and those that wait for a finalizer or a kubelet.
func (g *ControllerGuard) listDeletedKeys(ctx context.Context, objects []ExpectedObject) ([]string, error) {
	keys := make([]string, len(objects))
	group, ctx := etcdclient.NewRequestGroup(ctx)
	for index, expected := range objects {
		group.StartRequest(expected.ByteCount, func() error {
			actual, err := g.cluster.Etcd.GetObject(ctx, expected.Key)
			if state := GetDeletionState(&actual); !actual.IsLive() || actual.CreateRevision > expected.Revision || state == DeletionStarted {
				keys[index] = expected.Key
			} else if state == DeletionUnknown && actual.ModRevision > expected.Revision && g.CheckDetectability() != nil {
				// Otherwise the Lease shows whether the garbage collector can have made this write.
				g.cluster.Checklist.AddUnverified(checklist.Deletions, "key %q changed during the command: %v", expected.Key, kubeobject.ErrOpaque)
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(keys, func(key string) bool { return key == "" }), err
}

// HasLease reports whether the guard has found a Lease.
func (g *ControllerGuard) HasLease() bool { return g.lease.key != "" }

// GetLeaseRevision returns the revision of the last write of the Lease that does not count as a renewal.
func (g *ControllerGuard) GetLeaseRevision() domain.Revision { return g.lease.modRevision }

// AcceptLeaseWrite states that the command itself has written the Lease at revision.
func (g *ControllerGuard) AcceptLeaseWrite(revision domain.Revision) {
	g.lease.modRevision = max(g.lease.modRevision, revision)
}
