package transfer

import (
	"context"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// checkManifest refuses a file that is probably not the one that the operator meant.
func (m *merger) checkManifest() error {
	manifest := m.file.Manifest
	if !m.cluster.IsSourceOf(m.file) && !m.AllowsOtherCluster {
		return fmt.Errorf("the file is a backup of another cluster (%x), and --endpoints names cluster %x; nothing was changed. A full restore also changes the ID. Pass --allow-other-cluster if this is the right file",
			manifest.ClusterID, m.cluster.state.ClusterID)
	}
	missing := manifest.MissingSpans
	if len(m.Namespaces) == 0 {
		missing = keyspace.IntersectSpans(missing, m.Spans)
	}
	if len(missing) > 0 && !m.AllowsPartial {
		return fmt.Errorf("the backup is partial, and may lack selected keys in %v; pass --allow-partial to restore the others", missing)
	}
	return m.cluster.CheckKeyPrefix(m.file)
}

// checkNamespaces refuses a terminating Namespace, whose objects kube-controller-manager deletes when it starts.
func (m *merger) checkNamespaces(ctx context.Context, selected selectedObjects) error {
	for name, isTerminatingInBackup := range selected.namespaces {
		current, err := m.cluster.client.getObject(ctx, m.cluster.state.KeyPrefix+namespaceType+name)
		isReplaced := !current.IsLive() || m.Overwrites
		switch {
		case err != nil:
			return err
		case isTerminating(&current):
			return fmt.Errorf("namespace %q is Terminating, so Kubernetes would delete the restored objects; nothing was changed. Let kube-controller-manager finish the deletion first", name)
		case isTerminatingInBackup && isReplaced:
			return fmt.Errorf("namespace %q is already Terminating in the backup; nothing was changed. Save an earlier state with `kshard backup --time`", name)
		}
	}
	return nil
}

func (m *merger) checkControllerManager(ctx context.Context) (err error) {
	if m.guard, err = m.cluster.NewControllerGuard(ctx, nil, m.reporter); err != nil {
		return err
	}
	if err := m.guard.CheckDetectability(); err != nil && !m.IsControllerManagerStopped {
		return fmt.Errorf("%w; nothing was changed. Stop every instance, and pass --controller-manager-stopped", err)
	}
	if m.guard.lease.key == "" {
		m.reporter.ReportMessage("kube-controller-manager has no lease that the command can read, so only deletions would reveal one")
	}
	return m.guard.CheckLease(ctx)
}

// readCurrentObjects returns the objects of span at a revision above all finished writes.
func (c *Cluster) readCurrentObjects(ctx context.Context, span keyspace.Span) pages {
	described, err := c.callGateway(ctx, ingest.Request{Operation: ingest.Describe})
	if err != nil {
		return func(yield func([]domain.KeyValue, error) bool) { yield(nil, err) }
	}
	return c.readObjects(ctx, ingest.Request{Operation: ingest.ReadPage, ID: c.state.ClusterID, Revision: described.Revision, Span: span})
}

// reportOrphans reports the merged objects whose owners are all absent. lostOwnerCount omits those whose
// owners are absent or terminating in the backup too, which the garbage collector was about to delete.
func (m *merger) reportOrphans(ctx context.Context) (lostOwnerCount int, err error) {
	unresolved, saved := map[uidHash]bool{}, map[uidHash]bool{}
	for _, orphan := range m.graph.listOrphans() {
		for _, owner := range orphan.owners {
			unresolved[owner] = true
		}
	}
	if len(unresolved) == 0 {
		return 0, nil
	}
	// An owner reference has no key, so the file supplies the keys of the owners outside the selection.
	_, err = visitPages(ctx, m.file.readPages(), 1, m.reporter, "checking owners", func(ctx context.Context, page []domain.KeyValue) error {
		for _, object := range page {
			metadata := kubeobject.ParseMetadata(object.Value)
			if uid := hashUID(metadata.UID); unresolved[uid] {
				current, err := m.cluster.client.getObject(ctx, object.Key)
				if err != nil {
					return err
				}
				saved[uid] = !metadata.HasDeletionTimestamp
				m.addOwner(kubeobject.ParseMetadata(current.Value))
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	for _, orphan := range m.graph.listOrphans() {
		m.recordAction(orphan.key, ActionOrphan)
		if orphan.hasOwnerIn(saved) {
			lostOwnerCount++
		}
	}
	return lostOwnerCount, nil
}
