package undo

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// reportOrphans reports the merged objects whose owners are all absent. lostOwnerCount omits those whose
// owners are absent or terminating in the backup too, which the garbage collector was about to delete.
func (m *merger) reportOrphans(ctx context.Context) (lostOwnerCount int, err error) {
	saved, err := m.resolveOwners(ctx)
	if err != nil {
		return 0, err
	}
	unresolvedDependents := map[string]string{}
	for _, orphan := range m.graph.ListOrphans() {
		m.recordAction(orphan.Key, ActionOrphan)
		if orphan.HasOwnerIn(saved) {
			lostOwnerCount++
		} else {
			unresolvedDependents[m.replacedOwners.getNamespace(orphan.Key)] = orphan.Key
		}
	}
	return lostOwnerCount, m.checkPossibleOwners(ctx, unresolvedDependents)
}

// resolveOwners adds the live owners outside the selection to m.graph. An owner reference has no key, so the file
// supplies that. It returns the UIDs among them that the file has without a deletionTimestamp.
func (m *merger) resolveOwners(ctx context.Context) (map[kubecheck.UIDHash]bool, error) {
	unresolved, saved := map[kubecheck.UIDHash]bool{}, map[kubecheck.UIDHash]bool{}
	for _, orphan := range m.graph.ListOrphans() {
		for _, owner := range orphan.Owners {
			unresolved[owner] = true
		}
	}
	if len(unresolved) == 0 {
		return saved, nil
	}
	_, err := paging.VisitPages(ctx, m.file.ReadPages(paging.DecodedValues), 1, m.reporter, "checking owners", func(ctx context.Context, page []domain.KeyValue) error {
		for _, object := range page {
			metadata, err := kubeobject.Parse(object.Value)
			if err != nil || !unresolved[kubecheck.HashUID(metadata.UID)] { // checkPossibleOwners covers the opaque ones.
				continue
			}
			saved[kubecheck.HashUID(metadata.UID)] = !metadata.HasDeletionTimestamp
			if isPresent, err := m.checkOwner(ctx, &object); err != nil {
				return err
			} else if isPresent {
				m.graph.AddOwner(metadata.UID)
			}
		}
		return nil
	})
	return saved, err
}

// checkOwner reports whether the object saved still exists, and is not known to be terminating.
func (m *merger) checkOwner(ctx context.Context, saved *domain.KeyValue) (isPresent bool, err error) {
	current, err := m.cluster.Etcd.GetObject(ctx, saved.Key)
	if err != nil || !kubecheck.HasSameUID(&current, saved) {
		return false, err
	}
	state := kubecheck.GetDeletionState(&current)
	if state == kubecheck.DeletionUnknown && !slices.Equal(current.Value, saved.Value) {
		m.addOpaque(checklist.Deletions, saved.Key)
	}
	return state != kubecheck.DeletionStarted, nil
}

// checkPossibleOwners covers the owner references that have an opaque end. An owner is in its dependent's namespace or
// is cluster-scoped, so the dependent is safe if all such objects of the backup exist after the merge. The owners of
// unresolvedDependents, which is like m.opaqueDependents, can only be opaque.
func (m *merger) checkPossibleOwners(ctx context.Context, unresolvedDependents map[string]string) error {
	opaqueDependents, allDependents := maps.Clone(m.opaqueDependents), maps.Clone(unresolvedDependents)
	if maps.Copy(allDependents, opaqueDependents); len(allDependents) == 0 || !m.savedFormats.IsKubernetes {
		return nil
	}
	for _, dependents := range []map[string]string{opaqueDependents, allDependents} {
		if len(dependents) > 0 {
			dependents[""] = slices.Min(slices.Collect(maps.Values(dependents)))
		}
	}
	_, err := paging.VisitPages(ctx, m.file.ReadPages(paging.DecodedValues), 1, m.reporter, "checking possible owners", func(ctx context.Context, page []domain.KeyValue) error {
		group, ctx := etcdclient.NewRequestGroup(ctx)
		for _, object := range page {
			namespace := m.replacedOwners.getNamespace(object.Key)
			if allDependents[namespace] == "" || m.replacedOwners.restoredKeys[object.Key] || !kubecheck.MayHaveOwnership(&object) {
				continue
			}
			dependentKey := map[kubecheck.DeletionState]string{kubecheck.DeletionNone: opaqueDependents[namespace], kubecheck.DeletionUnknown: allDependents[namespace]}[kubecheck.GetDeletionState(&object)]
			if dependentKey == "" {
				continue
			}
			group.StartRequest(len(object.Value), func() error {
				ctx, cancel := m.cluster.WithShardTimeout(ctx)
				defer cancel()
				isPresent, err := m.checkOwner(ctx, &object)
				if err != nil {
					return cmp.Or(context.Cause(ctx), err)
				}
				if !isPresent {
					m.cluster.Checklist.AddUnverified(checklist.Owners, "key %q was deleted or replaced after the backup, and may own objects such as %q", object.Key, dependentKey)
				}
				return nil
			})
		}
		return group.Wait()
	})
	if errors.Is(err, clusterclient.ErrSpanUnreachable) {
		m.cluster.Checklist.AddUnverified(checklist.Owners, "a shard with possible owners of objects such as %q does not answer", allDependents[""])
		return nil
	}
	return err
}
