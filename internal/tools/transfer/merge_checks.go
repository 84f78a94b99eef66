package transfer

import (
	"context"
	"fmt"
	"strings"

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
		case kubeobject.ParseMetadata(current.Value).HasDeletionTimestamp:
			return fmt.Errorf("namespace %q is Terminating, so Kubernetes would delete the restored objects; nothing was changed. Let kube-controller-manager finish the deletion first", name)
		case isTerminatingInBackup && isReplaced:
			return fmt.Errorf("namespace %q is already Terminating in the backup; nothing was changed. Save an earlier state with `kshard backup --time`", name)
		}
	}
	return nil
}

// readServiceAllocations returns the key of the Service that holds each node port and cluster IP.
func (c *Cluster) readServiceAllocations(ctx context.Context) (map[string]string, error) {
	described, err := c.callGateway(ctx, ingest.Request{Operation: ingest.Describe})
	if err != nil {
		return nil, err
	}
	holders := map[string]string{}
	for page, err := range c.readObjects(ctx, ingest.Request{Operation: ingest.ReadPage, Revision: described.Revision, Span: keyspace.NewPrefixSpan(c.state.KeyPrefix + serviceType)}) {
		if err != nil {
			return nil, fmt.Errorf("list the Services: %w", err)
		}
		for _, service := range page {
			allocations, _ := kubeobject.ParseServiceAllocations(service.Value)
			for _, allocation := range allocations {
				holders[allocation] = strings.Clone(service.Key)
			}
		}
	}
	return holders, nil
}

// hasAllocationConflict reports whether object is a Service whose node port or cluster IP another one holds.
func (m *merger) hasAllocationConflict(object *domain.KeyValue) (hasConflict bool) {
	if !strings.HasPrefix(object.Key, m.cluster.state.KeyPrefix+serviceType) {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	allocations, isParsed := kubeobject.ParseServiceAllocations(object.Value)
	if !isParsed {
		m.messages = append(m.messages, fmt.Sprintf("warning: %q is encrypted or not in protobuf; check that no other Service has its node ports or cluster IPs", object.Key))
	}
	for _, allocation := range allocations {
		if holder, isHeld := m.serviceHolders[allocation]; isHeld && holder != object.Key {
			m.messages, hasConflict = append(m.messages, fmt.Sprintf("%q needs %q, which now belongs to %q", object.Key, allocation, holder)), true
		}
	}
	return hasConflict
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
