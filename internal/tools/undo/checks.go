package undo

import (
	"context"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
)

// checkManifest refuses a file that is probably not the one that the operator meant.
func (m *merger) checkManifest() error {
	manifest := m.file.Manifest
	if !m.cluster.IsSourceOf(m.file) && !m.AllowsOtherCluster {
		return fmt.Errorf("the file is a backup of another cluster (%x), and --endpoints names cluster %x; nothing was changed. A full restore also changes the ID. Pass --allow-other-cluster if this is the right file",
			manifest.ClusterID, m.cluster.State.ClusterID)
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
		current, err := m.cluster.Etcd.GetObject(ctx, m.cluster.State.KeyPrefix+kubecheck.NamespaceType+name)
		isReplaced := !current.IsLive() || m.Overwrites
		switch {
		case err != nil:
			return err
		case kubecheck.GetDeletionState(&current) == kubecheck.DeletionStarted:
			return fmt.Errorf("namespace %q is Terminating, so Kubernetes would delete the restored objects; nothing was changed. Let kube-controller-manager finish the deletion first", name)
		case savedState == kubecheck.DeletionStarted && isReplaced:
			return fmt.Errorf("namespace %q is already Terminating in the backup; nothing was changed. Save an earlier state with `kshard backup --time`", name)
		case kubecheck.GetDeletionState(&current) == kubecheck.DeletionUnknown || (savedState == kubecheck.DeletionUnknown && isReplaced):
			m.addOpaque(checklist.Deletions, m.cluster.State.KeyPrefix+kubecheck.NamespaceType+name)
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
	return m.cluster.Checklist.CheckBeforeWrites(m.reporter)
}

// checkPlannedWrites follows mergeObjects in a dry run.
func (m *merger) checkPlannedWrites(ctx context.Context) error {
	if err := m.checkAllocationSources(ctx); err != nil {
		return err
	}
	return kubecheck.CheckReadability(ctx, m.cluster, m.file, m.writtenFormats, m.savedFormats, nil)
}

func (m *merger) checkControllerManager(ctx context.Context) (err error) {
	if m.guard, err = kubecheck.NewControllerGuard(ctx, m.cluster, nil, m.reporter); err != nil {
		return err
	}
	if err := m.guard.CheckDetectability(); err != nil && !m.IsControllerManagerStopped {
		return fmt.Errorf("%w; nothing was changed. Stop every instance, and pass --controller-manager-stopped", err)
	}
	if !m.guard.HasLease() {
		m.reporter.ReportMessage("kube-controller-manager has no lease that the command can read, so only deletions would reveal one")
	}
	return m.guard.CheckLease(ctx)
}
