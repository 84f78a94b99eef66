package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// mergePageBytes bounds the objects that a merge reads from the file in one pass.
const mergePageBytes = 256 << 20

// ErrEmptySelection means that a backup has no object that a merge selects.
var ErrEmptySelection = errors.New("the backup has no object in the selected namespaces and prefixes; nothing was changed")

// Action is what a merge does with one object.
type Action string

// The actions, by the current state of the object's key.
const (
	ActionCreate    Action = "create"    // absent
	ActionIdentical Action = "identical" // has the backup's value
	ActionKeep      Action = "keep"      // has another value
	ActionOverwrite Action = "overwrite" // has another value, and MergeOptions.Overwrites is set
)

// MergeOptions control MergeFile.
type MergeOptions struct {
	Selection
	IsDryRun, Overwrites bool
	// ReportAction, unless nil, is called for each object, one call at a time.
	ReportAction func(key string, action Action)
}

// MergeFile writes the selected objects of file to the running cluster as ordinary client writes
// through client, a connection to the same gateways. It deletes nothing, and changes nothing before it
// has checked the whole file. It is not atomic, and may be repeated. It returns the count of each action.
func (c *Cluster) MergeFile(ctx context.Context, client *Etcd, file *File, options MergeOptions, reporter Reporter) (map[Action]int64, error) {
	if err := c.CheckKeyPrefix(file); err != nil {
		return nil, err
	}
	locations, err := file.locateObjects(ctx, options.Selection, reporter)
	if err != nil {
		return nil, err
	}
	if len(locations) == 0 {
		return nil, ErrEmptySelection
	}
	m := &merger{MergeOptions: options, client: client, counts: map[Action]int64{}}
	source, leases := splitPagesByType(c.state.GetLayout(), file.readLocations(locations, mergePageBytes)), newLeaseGranter(client)
	_, err = visitPages(ctx, source, 1, reporter, "restoring", func(ctx context.Context, page []wire.KeyValue) error {
		return leases.writeObjects(ctx, page, m.mergeObject)
	})
	if err != nil && !options.IsDryRun {
		err = fmt.Errorf("%w\nSome objects may have been written; repeat the command to write the others", err)
	}
	return m.counts, err
}

// splitPagesByType ends a page wherever the resource type changes. The objects of a page are written
// concurrently, so this keeps the order between owners and dependents of different types.
func splitPagesByType(layout keyspace.Layout, source pages) pages {
	return func(yield func([]wire.KeyValue, error) bool) {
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

// merger is safe for concurrent use.
type merger struct {
	MergeOptions
	client *Etcd
	// mutex guards counts and the calls of ReportAction.
	mutex  sync.Mutex
	counts map[Action]int64
}

func (m *merger) mergeObject(ctx context.Context, object *wire.KeyValue, lease clientv3.LeaseID) error {
	action, err := m.writeObject(ctx, object, lease)
	if err != nil {
		return fmt.Errorf("restore key %q: %w", object.Key, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counts[action]++
	if m.ReportAction != nil {
		m.ReportAction(object.Key, action)
	}
	return nil
}

// writeObject makes each write conditional on the version that decided its action, so neither it nor
// a delayed retry replaces a concurrent write. A write whose reply was lost counts as ActionIdentical.
func (m *merger) writeObject(ctx context.Context, object *wire.KeyValue, lease clientv3.LeaseID) (Action, error) {
	for {
		current, err := m.client.getRange(ctx, object.Key)
		if err != nil {
			return "", err
		}
		action, modRevision := m.selectAction(object, current.Kvs)
		if m.IsDryRun || action == ActionIdentical || action == ActionKeep {
			return action, nil
		}
		response, err := callEtcd(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
			return m.client.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(object.Key), "=", modRevision)).
				Then(clientv3.OpPut(object.Key, string(object.Value), clientv3.WithLease(lease))).Commit()
		})
		if err != nil || response.Succeeded {
			return action, err
		}
	}
}

func (m *merger) selectAction(object *wire.KeyValue, current []*mvccpb.KeyValue) (action Action, modRevision int64) {
	switch {
	case len(current) == 0:
		return ActionCreate, 0
	case bytes.Equal(current[0].Value, object.Value):
		return ActionIdentical, current[0].ModRevision
	case m.Overwrites:
		return ActionOverwrite, current[0].ModRevision
	}
	return ActionKeep, current[0].ModRevision
}
