package transfer

import (
	"context"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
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
	for name, savedState := range selected.namespaces {
		current, err := m.cluster.client.getObject(ctx, m.cluster.state.KeyPrefix+namespaceType+name)
		isReplaced := !current.IsLive() || m.Overwrites
		switch {
		case err != nil:
			return err
		case getDeletionState(&current) == deletionStarted:
			return fmt.Errorf("namespace %q is Terminating, so Kubernetes would delete the restored objects; nothing was changed. Let kube-controller-manager finish the deletion first", name)
		case savedState == deletionStarted && isReplaced:
			return fmt.Errorf("namespace %q is already Terminating in the backup; nothing was changed. Save an earlier state with `kshard backup --time`", name)
		case getDeletionState(&current) == deletionUnknown || (savedState == deletionUnknown && isReplaced):
			m.addOpaque(Deletions, m.cluster.state.KeyPrefix+namespaceType+name)
		}
	}
	return nil
}

// checkDryRun refuses the merge if a dry run finds new orphans, or a result that the command cannot verify. After the
// writes, a repeated command would not know the removed UIDs, and would find live objects in each restored format.
func (m *merger) checkDryRun(ctx context.Context, locations []objectLocation) error {
	if m.IsDryRun {
		return nil
	}
	dryRun := newMerger(m.cluster, m.file, MergeOptions{IsDryRun: true, Overwrites: m.Overwrites}, m.reporter)
	dryRun.serviceHolders, dryRun.savedFormats = m.serviceHolders, m.savedFormats
	err := dryRun.mergeObjects(ctx, locations, "checking the writes")
	if err == nil {
		err = dryRun.checkPlannedWrites(ctx)
	}
	if err == nil {
		_, err = dryRun.reportOrphans(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	if err := m.checkLiveDependents(ctx, dryRun); err != nil {
		return fmt.Errorf("%w\nNothing was changed. Pass --allow-orphans to accept the deletion of listed objects", err)
	}
	return m.cluster.Checklist.checkBeforeWrites(m.reporter)
}

// checkPlannedWrites follows mergeObjects in a dry run.
func (m *merger) checkPlannedWrites(ctx context.Context) error {
	if err := m.checkAllocationSources(ctx); err != nil {
		return err
	}
	return m.cluster.checkReadability(ctx, m.file, m.writtenFormats, m.savedFormats, nil)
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
