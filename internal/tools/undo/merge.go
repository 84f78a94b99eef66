// Package undo writes selected objects of a backup to a cluster in use, as ordinary client writes.
package undo

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// mergePageBytes bounds the objects that a merge reads from the file in one pass.
const mergePageBytes = 256 << 20

// Action is what a merge does with one object.
type Action string

// The actions, by the current state of the object's key.
const (
	ActionCreate    Action = "create"    // absent
	ActionIdentical Action = "identical" // has the backup's value
	ActionKeep      Action = "keep"      // has another value
	ActionOverwrite Action = "overwrite" // has another value, and MergeOptions.Overwrites is set
	// ActionConflict replaces a write of a Service whose node port or cluster IP another Service holds.
	ActionConflict Action = "conflict"
	// ActionTerminating replaces ActionKeep for an object whose deletion began after the backup, and is unfinished.
	// It replaces ActionOverwrite for one that is being deleted only in the backup.
	ActionTerminating Action = "terminating"
	// ActionOrphan is reported in addition, for an object whose owners are all absent.
	ActionOrphan Action = "orphan"
)

// MergeOptions control MergeFile.
type MergeOptions struct {
	Selection
	IsDryRun, Overwrites, AllowsPartial, AllowsOtherCluster, AllowsOrphans bool
	// IsControllerManagerStopped is the operator's statement. It does not override a renewed Lease.
	IsControllerManagerStopped bool
	// ReportAction, unless nil, is called for each object, one call at a time.
	ReportAction func(key string, action Action)
}

// MergeFile writes the selected objects of file to the running cluster as ordinary client writes, and
// verifies that they remain. It deletes nothing, and changes nothing before it has checked the whole file, that
// kube-controller-manager is stopped, and in a dry run that it can verify the result. It is not atomic, and may be repeated. It returns the count of each action.
func MergeFile(ctx context.Context, c *clusterclient.Cluster, file *backup.File, options MergeOptions, reporter paging.Reporter) (map[Action]int64, error) {
	m := newMerger(c, file, options, reporter)
	locations, err := m.checkPreconditions(ctx)
	if err != nil {
		return nil, err
	}
	err = m.mergeObjects(ctx, locations, "restoring")
	if err == nil && m.IsDryRun {
		err = m.checkPlannedWrites(ctx)
	} else if err == nil {
		err = m.verifyAllocations(ctx)
	}
	for _, message := range m.messages {
		reporter.ReportMessage("%s", message)
	}
	if err == nil && !m.IsDryRun {
		m.guard.AcceptLeaseWrite(m.restoredLeaseRevision)
		err = m.guard.VerifyObjects(ctx, m.expected, kubecheck.ReactionDelay)
	}
	if err == nil {
		return m.counts, m.checkCompleteness(ctx)
	} else if !m.IsDryRun {
		err = fmt.Errorf("%w\nThe restore may be incomplete. Repeat the command while every kube-controller-manager is stopped", err)
	}
	return nil, err
}

func newMerger(cluster *clusterclient.Cluster, file *backup.File, options MergeOptions, reporter paging.Reporter) *merger {
	return &merger{
		MergeOptions: options, cluster: cluster, file: file, reporter: reporter, counts: map[Action]int64{}, graph: kubecheck.NewOwnershipGraph(),
		replacedOwners: newReplacedOwners(cluster.State.GetLayout()), writtenFormats: kubecheck.NewFormatSet(cluster.State.GetLayout()), opaqueDependents: map[string]string{},
	}
}

func (m *merger) mergeObjects(ctx context.Context, locations []objectLocation, step string) error {
	source, leases := splitPagesByType(m.cluster.State.GetLayout(), readLocations(m.file, locations, mergePageBytes)), etcdclient.NewLeaseGranter(m.cluster.Etcd)
	leases.StartsAtWrite = true
	_, err := paging.VisitPages(ctx, source, 1, m.reporter, step, func(ctx context.Context, page []domain.KeyValue) error {
		return leases.WriteObjects(ctx, page, m.mergeObject)
	})
	return err
}

// checkPreconditions returns the locations of the objects to merge.
func (m *merger) checkPreconditions(ctx context.Context) ([]objectLocation, error) {
	if err := m.checkManifest(); err != nil {
		return nil, err
	}
	selected, err := locateObjects(ctx, m.file, m.Selection, m.reporter)
	if err != nil {
		return nil, err
	} else if len(selected.unmatchedSelectors) > 0 {
		return nil, fmt.Errorf("the backup has no object in %s; nothing was changed", strings.Join(selected.unmatchedSelectors, " or "))
	}
	m.savedFormats = selected.savedFormats
	if !m.IsDryRun {
		if err := m.checkControllerManager(ctx); err != nil {
			return nil, err
		}
	}
	if selected.hasAllocations {
		if m.serviceHolders, err = readServiceAllocations(ctx, m.cluster); err != nil {
			return nil, err
		}
	}
	if err := m.checkNamespaces(ctx, selected); err != nil {
		return nil, err
	}
	return selected.locations, m.checkDryRun(ctx, selected.locations)
}

// checkCompleteness fails if an object was not written, or will be deleted when kube-controller-manager starts.
func (m *merger) checkCompleteness(ctx context.Context) error {
	lostOwnerCount, err := m.reportOrphans(ctx)
	if err != nil {
		return err
	}
	err = m.checkLiveDependents(ctx, m)
	unverifiedErr := m.cluster.Checklist.CheckVerified(m.reporter)
	if m.IsDryRun {
		if unverifiedErr != nil {
			m.reporter.ReportMessage("without --dry-run, the command would refuse: %v", unverifiedErr)
		}
		return err
	}
	err = errors.Join(err, unverifiedErr)
	if lostOwnerCount > 0 {
		err = errors.Join(err, fmt.Errorf("the garbage collector will delete %d restored objects, listed as orphan, because their owners are absent, are being deleted or have another UID. Restore the owners too, or remove the ownerReferences, before you start kube-controller-manager", lostOwnerCount))
	}
	if count := m.counts[ActionTerminating]; count > 0 && m.Overwrites {
		err = errors.Join(err, fmt.Errorf("%d objects, listed as terminating, were not overwritten, because Kubernetes was deleting them when the backup was taken, and would continue. Save an earlier state with `kshard backup --time`, or keep their current values", count))
	} else if count > 0 {
		err = errors.Join(err, fmt.Errorf("%d objects, listed as terminating, were not restored, because Kubernetes is still deleting them. Restore their keys with --prefix and --overwrite, or repeat the command once they are gone", count))
	}
	if count := m.counts[ActionConflict]; count > 0 {
		err = errors.Join(err, fmt.Errorf("all objects were restored except %d Services, listed as conflict. Release their node ports and cluster IPs and repeat the command, or create them again with kubectl", count))
	}
	return err
}

// splitPagesByType ends a page wherever the resource type changes. The objects of a page are written
// concurrently, so this keeps the order between owners and dependents of different types.
func splitPagesByType(layout keyspace.Layout, source paging.Pages) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			start := 0
			for index := range page {
				if layout.ParseScope(page[index].Key).Type == layout.ParseScope(page[start].Key).Type {
					continue
				}
				if !yield(page[start:index], nil) {
					return
				}
				start = index
			}
			if !yield(page[start:], err) {
				return
			}
		}
	}
}

// merger is one run of MergeFile. Only mergeObject is called concurrently.
type merger struct {
	MergeOptions
	cluster      *clusterclient.Cluster
	file         *backup.File
	reporter     paging.Reporter
	savedFormats *kubecheck.FormatSet
	// guard is nil in a dry run.
	guard *kubecheck.ControllerGuard
	fence undoFence
	// serviceHolders is the result of readServiceAllocations before the first write.
	serviceHolders map[string][]string
	// liveOrphanKeys is the sorted result of the last checkLiveDependents.
	liveOrphanKeys []string
	// allocationMutex serializes the updates of the allocation bitmaps, and guards hasFencedBitmaps.
	allocationMutex  sync.Mutex
	hasFencedBitmaps bool
	// mutex guards the fields below and the calls of ReportAction.
	mutex          sync.Mutex
	counts         map[Action]int64
	graph          *kubecheck.OwnershipGraph
	expected       []kubecheck.ExpectedObject
	messages       []string
	replacedOwners *replacedOwners
	// writtenFormats is collected only in a dry run.
	writtenFormats *kubecheck.FormatSet
	// opaqueDependents maps a namespace to the lowest key in it whose restored value is opaque.
	opaqueDependents map[string]string
	// restoredAllocations has the node ports and cluster IPs of the restored Services.
	restoredAllocations []string
	hasRestoredBitmap   bool
	// restoredLeaseRevision is the revision at which the Lease of kube-controller-manager got the backup's value, or zero.
	restoredLeaseRevision domain.Revision
}

// addOpaque records that postcondition depends on the value of key, which the command cannot read.
func (m *merger) addOpaque(postcondition checklist.Postcondition, key string) {
	if m.savedFormats.IsKubernetes {
		m.cluster.Checklist.AddUnverified(postcondition, "key %q: %v", key, kubeobject.ErrOpaque)
	}
}

func (m *merger) mergeObject(ctx context.Context, object *domain.KeyValue, lease clientv3.LeaseID) error {
	action, result, err := m.writeObject(ctx, object, lease)
	if err != nil {
		return fmt.Errorf("restore key %q: %w", object.Key, err)
	}
	metadata, parseErr := kubeobject.Parse(result.Value)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordAction(object.Key, action)
	// The dependents of an object that is being deleted will follow it.
	if parseErr == nil && !metadata.HasDeletionTimestamp {
		m.graph.AddOwner(metadata.UID)
	}
	if action == ActionKeep || action == ActionConflict || action == ActionTerminating {
		return nil
	}
	m.replacedOwners.restoredKeys[object.Key] = true
	if m.IsDryRun && action != ActionIdentical {
		m.writtenFormats.AddObject(object)
	}
	if strings.HasSuffix(object.Key, kubecheck.ControllerLeaseSuffix) {
		m.restoredLeaseRevision = max(m.restoredLeaseRevision, result.ModRevision)
	}
	m.recordAllocations(object)
	if parseErr == nil && metadata.HasDeletionTimestamp {
		m.messages = append(m.messages, fmt.Sprintf("warning: %q is being deleted in the backup, so Kubernetes will delete it again; to keep it, restore an earlier state", object.Key))
	} else if object.Deadline == 0 {
		if parseErr == nil {
			m.graph.AddDependent(object.Key, metadata)
		} else if namespace := m.replacedOwners.getNamespace(object.Key); kubecheck.MayHaveOwnership(object) {
			m.opaqueDependents[namespace] = min(cmp.Or(m.opaqueDependents[namespace], object.Key), object.Key)
		}
		m.expected = append(m.expected, kubecheck.ExpectedObject{Key: object.Key, Revision: result.ModRevision, ByteCount: len(object.Value)})
	}
	return nil
}

func (m *merger) recordAction(key string, action Action) {
	m.counts[action]++
	if m.ReportAction != nil {
		m.ReportAction(key, action)
	}
}

// writeObject makes each write conditional on the version that decided its action, so neither it nor
// a delayed retry replaces a concurrent write. A write whose reply was lost counts as ActionIdentical.
// result has the Value and the ModRevision of the key after the action.
func (m *merger) writeObject(ctx context.Context, object *domain.KeyValue, lease clientv3.LeaseID) (action Action, result domain.KeyValue, err error) {
	for needsFence := !m.IsDryRun; ; {
		current, readRevision, err := m.cluster.Etcd.GetObjectAndRevision(ctx, object.Key)
		if err != nil {
			return "", result, err
		}
		if action = m.selectAction(object, &current); action != ActionCreate && action != ActionOverwrite {
			isReadValid := true
			if needsFence {
				isReadValid, err = m.fence.fenceKey(ctx, m.cluster, object.Key, readRevision)
			}
			if isReadValid || err != nil {
				return action, current, err
			}
			needsFence = false
			continue
		}
		m.replacedOwners.recordWrite(&current, object)
		if m.IsDryRun {
			return action, *object, nil
		}
		if err := m.reserveAllocations(ctx, m.parseAllocations(object)); err != nil {
			return "", result, err
		}
		response, err := putIfUnchanged(ctx, m.cluster, object, lease, readRevision)
		if err != nil {
			return "", result, err
		} else if response.Succeeded {
			return action, domain.KeyValue{Value: object.Value, ModRevision: domain.Revision(response.Header.Revision)}, nil
		}
	}
}

// isOnlyTerminating reports whether Kubernetes is deleting version, and may not be deleting other.
func (m *merger) isOnlyTerminating(version, other *domain.KeyValue) bool {
	state := kubecheck.GetDeletionState(version)
	if state == kubecheck.DeletionNone || kubecheck.GetDeletionState(other) == kubecheck.DeletionStarted {
		return false
	}
	if state == kubecheck.DeletionUnknown {
		m.addOpaque(checklist.Deletions, version.Key)
	}
	return state == kubecheck.DeletionStarted
}

// wouldResumeDeletion reports whether overwriting current with saved would make Kubernetes delete the object.
func (m *merger) wouldResumeDeletion(saved, current *domain.KeyValue) bool {
	// An API server never removes a deletionTimestamp, so an earlier version of an object has none that the current one lacks.
	if kubecheck.GetDeletionState(saved) == kubecheck.DeletionUnknown && kubecheck.HasSameUID(current, saved) {
		return false
	}
	return m.isOnlyTerminating(saved, current)
}

func (m *merger) selectAction(object, current *domain.KeyValue) Action {
	switch {
	case current.IsLive() && bytes.Equal(current.Value, object.Value):
		return ActionIdentical
	case current.IsLive() && !m.Overwrites:
		if m.isOnlyTerminating(current, object) {
			return ActionTerminating
		}
		return ActionKeep
	case current.IsLive() && m.wouldResumeDeletion(object, current):
		return ActionTerminating
	case m.guard != nil && strings.HasSuffix(object.Key, kubecheck.ControllerLeaseSuffix) && current.ModRevision > m.guard.GetLeaseRevision():
		return ActionKeep // The guard's final check must see this write.
	case current.IsLive() && m.isHeldIPAddress(object.Key):
		return ActionKeep
	case m.hasAllocationConflict(object):
		return ActionConflict
	case current.IsLive():
		return ActionOverwrite
	}
	return ActionCreate
}
