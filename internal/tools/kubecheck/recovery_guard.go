package kubecheck

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// GarbageCollectionNotice belongs in the plan of every recovery that may lose objects.
const GarbageCollectionNotice = `MAY BE DELETED: objects on any shard whose owners are lost. The garbage collector of kube-controller-manager deletes them.
The command will list them as orphan, and as opaque all objects whose owners it cannot read, such as encrypted ones.
Stop every kube-controller-manager before you confirm.
`

// hasOnlyEventsAndLeases reports whether spans is not empty, and holds no type whose objects own others.
func hasOnlyEventsAndLeases(c *clusterclient.Cluster, spans []keyspace.Span) bool {
	types := []keyspace.Span{keyspace.NewPrefixSpan(c.State.KeyPrefix + "/events/"), keyspace.NewPrefixSpan(c.State.KeyPrefix + "/leases/")}
	return len(spans) > 0 && len(keyspace.SubtractSpans(spans, types)) == 0
}

// DescribeGarbageCollection returns the lines that the plan to recover lostSpans must have.
func DescribeGarbageCollection(c *clusterclient.Cluster, lostSpans []keyspace.Span) string {
	if hasOnlyEventsAndLeases(c, lostSpans) {
		return ""
	}
	if slices.ContainsFunc(lostSpans, keyspace.NewKeySpan(c.State.KeyPrefix+ControllerLeaseSuffix).Overlaps) {
		return GarbageCollectionNotice + "Its lease is on this shard, so the command cannot check that beforehand. One that waits for the lease starts as soon as the shard serves.\n"
	}
	return GarbageCollectionNotice
}

// VerifyRecovery runs once recoveredSpans serve clients. It prints the objects that have lost their owners
// to output. It fails if one of them has been deleted, or if kube-controller-manager has started.
func (g *ControllerGuard) VerifyRecovery(ctx context.Context, recoveredSpans []keyspace.Span, output io.Writer) error {
	if hasOnlyEventsAndLeases(g.cluster, recoveredSpans) {
		return nil
	}
	if err := g.cluster.Refresh(ctx); err != nil {
		return fmt.Errorf("the shard is recovered, but its objects' owners were not checked; repeat the command: %w", err)
	}
	state := g.cluster.State
	// This is the first revision at which all spans are readable. If this recovery is the last, no client has seen its keys
	// at that revision, so no deletion through it results from the recovery.
	revision := max(state.GetRecoveryRevision(keyspace.Span{}), 1)
	for _, shard := range state.Shards {
		revision = max(revision, state.GetShardCompactRevision(shard.ID))
	}
	if err := g.verifyDependents(ctx, revision, output); err != nil {
		return fmt.Errorf("the shard is recovered and serves clients, but: %w\nStop every kube-controller-manager. `kshard backup --revision %d` saves the state before any deletion, and `kshard restore --prefix` restores objects from that file", err, revision)
	}
	if err := g.cluster.Checklist.CheckVerified(g.reporter); err != nil {
		return fmt.Errorf("the shard is recovered and serves clients, but the command %w", err)
	}
	return nil
}

func (g *ControllerGuard) verifyDependents(ctx context.Context, revision domain.Revision, output io.Writer) error {
	objects, err := g.reportOrphans(ctx, revision, output)
	if err != nil {
		return err
	}
	delay := ReactionDelay
	if g.lease.key == "" {
		if len(objects) == 0 {
			return nil
		}
		// The Lease may have returned with the shard. A waiting kube-controller-manager lets it expire first.
		lease, err := findControllerLease(ctx, g.cluster, nil)
		if err != nil {
			return err
		}
		g.lease.modRevision, delay = revision, lease.duration+2*ReactionDelay
	}
	return g.VerifyObjects(ctx, objects, delay)
}

// reportOrphans prints the objects without an owner at revision. It returns them and those whose owners are unknown.
func (g *ControllerGuard) reportOrphans(ctx context.Context, revision domain.Revision, output io.Writer) (objects []ExpectedObject, err error) {
	request := ingest.Request{Operation: ingest.ReadPage, ID: g.cluster.State.ClusterID, Revision: revision}
	unreachable, err := g.cluster.FindUnreachableSpans(ctx, request)
	if err != nil {
		return nil, err
	} else if len(unreachable) > 0 {
		g.cluster.Checklist.AddUnverified(checklist.Owners, "%v is unreachable; keep kube-controller-manager stopped, and repeat this command once all shards serve", unreachable)
		return nil, nil
	}
	graph := NewOwnershipGraph()
	_, err = paging.VisitPages(ctx, g.cluster.ReadObjects(ctx, request), 1, g.reporter, "the shard serves clients; checking owners", func(_ context.Context, page []domain.KeyValue) error {
		for _, object := range page {
			if metadata, err := kubeobject.Parse(object.Value); err == nil {
				graph.AddOwner(metadata.UID)
				graph.AddDependent(object.Key, metadata)
			} else if MayHaveOwnership(&object) {
				objects = append(objects, ExpectedObject{strings.Clone(object.Key), revision, len(object.Value)})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		fmt.Fprintf(output, "opaque %q\n", object.Key)
	}
	if len(objects) > 0 {
		fmt.Fprintf(output, "MAY BE DELETED by the garbage collector: these %d objects, whose owners the command cannot read. Their dependents count as orphans. Check their ownerReferences before you start kube-controller-manager.\n", len(objects))
	}
	orphans := graph.ListOrphans()
	for _, orphan := range orphans {
		fmt.Fprintf(output, "orphan %q\n", orphan.Key)
		objects = append(objects, ExpectedObject{Key: orphan.Key, Revision: revision})
	}
	if len(orphans) > 0 {
		fmt.Fprintf(output, "WILL BE DELETED by the garbage collector: these %d objects, whose owners are absent, and their dependents. To keep one, remove its ownerReferences before you start kube-controller-manager.\n", len(orphans))
	}
	return objects, nil
}
