package undo

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// replacedOwners describes the objects whose UID an overwrite removes. Only recordWrite is safe for concurrent use.
type replacedOwners struct {
	layout keyspace.Layout
	// restoredKeys have the backup's value after the merge.
	restoredKeys map[string]bool
	mutex        sync.Mutex
	uids         map[string]bool
	// opaqueScopes covers only the owners whose UID is unreadable.
	scopes, opaqueScopes ownerScopes
}

// ownerScopes maps a namespace to the lowest create revision of some owners in it. The empty name is the cluster's scope.
type ownerScopes map[string]domain.Revision

func (s ownerScopes) addOwner(namespace string, createRevision domain.Revision) {
	if lowest, exists := s[namespace]; !exists || createRevision < lowest {
		s[namespace] = createRevision
	}
}

// mayOwnObject reports whether an object in namespace that was written at modRevision can refer to one of the owners.
func (s ownerScopes) mayOwnObject(namespace string, modRevision domain.Revision) bool {
	return (s[namespace] != 0 && s[namespace] <= modRevision) || (s[""] != 0 && s[""] <= modRevision)
}

func newReplacedOwners(layout keyspace.Layout) *replacedOwners {
	return &replacedOwners{layout: layout, restoredKeys: map[string]bool{}, uids: map[string]bool{}, scopes: ownerScopes{}, opaqueScopes: ownerScopes{}}
}

// getNamespace returns the empty string for a cluster-scoped key, which that of a Namespace is.
func (r *replacedOwners) getNamespace(key string) (name string) {
	if r.layout.ParseScope(key).Namespace != "" {
		name, _ = findNamespace(r.layout, key)
	}
	return name
}

func (r *replacedOwners) recordWrite(current, restored *domain.KeyValue) {
	if !current.IsLive() || current.Key == keyspace.CompactionKey || kubecheck.HasSameUID(current, restored) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if metadata, err := kubeobject.Parse(current.Value); err != nil {
		r.opaqueScopes.addOwner(r.getNamespace(current.Key), current.CreateRevision)
	} else {
		r.uids[metadata.UID] = true
	}
	r.scopes.addOwner(r.getNamespace(current.Key), current.CreateRevision)
}

// listOrphanKeys returns the unrestored objects of live that lose their last owner, or may because one of the two is opaque.
// restoredUIDs are those of the selected keys after the merge.
func (r *replacedOwners) listOrphanKeys(ctx context.Context, live paging.Pages, restoredUIDs map[kubecheck.UIDHash]bool, reporter paging.Reporter) (keys []string, err error) {
	graph := &kubecheck.OwnershipGraph{PresentUIDs: maps.Clone(restoredUIDs)}
	_, err = paging.CountPages(ctx, paging.ObservePages(live, func(page []domain.KeyValue) {
		for _, object := range page {
			if r.restoredKeys[object.Key] {
				continue
			}
			namespace := r.getNamespace(object.Key)
			metadata, err := kubeobject.Parse(object.Value)
			if err != nil {
				if kubecheck.MayHaveOwnership(&object) && r.scopes.mayOwnObject(namespace, object.ModRevision) {
					keys = append(keys, strings.Clone(object.Key))
				}
				continue
			}
			if !metadata.HasDeletionTimestamp {
				graph.AddOwner(metadata.UID)
			}
			if r.opaqueScopes.mayOwnObject(namespace, object.ModRevision) || slices.ContainsFunc(metadata.OwnerUIDs, func(uid string) bool { return r.uids[uid] }) {
				graph.AddDependent(object.Key, metadata)
			}
		}
	}), reporter, "checking dependents")
	for _, orphan := range graph.ListOrphans() {
		keys = append(keys, orphan.Key)
	}
	slices.Sort(keys)
	return keys, err
}

// checkLiveDependents reports each object outside the backup that loses its owners through the writes of run.
func (m *merger) checkLiveDependents(ctx context.Context, run *merger) error {
	if len(run.replacedOwners.scopes) == 0 {
		return nil
	}
	keys, err := run.replacedOwners.listOrphanKeys(ctx, m.cluster.ReadCurrentObjects(ctx, keyspace.Span{}), run.graph.PresentUIDs, m.reporter)
	if err != nil {
		return fmt.Errorf("search the dependents of overwritten objects: %w", err)
	}
	for _, key := range keys {
		if _, isReported := slices.BinarySearch(m.liveOrphanKeys, key); !isReported {
			m.recordAction(key, ActionOrphan)
		}
	}
	if m.liveOrphanKeys = keys; len(keys) == 0 || m.IsDryRun || m.AllowsOrphans {
		return nil
	}
	return fmt.Errorf("--overwrite gives owners their former UIDs, so the garbage collector may delete %d newer objects, listed as orphan, and their dependents. "+
		"To keep them, remove their ownerReferences before you start kube-controller-manager", len(keys))
}
