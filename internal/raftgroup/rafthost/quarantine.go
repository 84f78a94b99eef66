package rafthost

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// quarantineKey holds the names, separated by spaces, of the quarantines that the cluster is replacing.
const quarantineKey = "replication/quarantines"

// quarantineList decides when the former stores of a node may be deleted.
type quarantineList struct {
	node  domain.NodeID
	files raftstore.Files
	host  interface {
		GetDisk() domain.DiskID
		GetValue(key string) []byte
		SetValue(key string, value []byte, done func())
	}
	// newQuarantines names the stores that this process has moved aside, until the log records them.
	newQuarantines []string
}

// errForkedCatalog halts a node whose cached catalog state may be from a fork. No later process deletes that quarantine.
var errForkedCatalog = errors.New("the node has run as the only coordinator on a rolled-back disk; " +
	"the writes of that time are kept in the newest quarantine directory; start the node again")

// reportRollback implements witness.Host.ReportRollback.
func (h *Host) reportRollback(err error, wasUsed bool) {
	group := h.groups.FindOpenGroup(domain.CatalogShard)
	if wasUsed && group != nil && slices.Equal(group.GetAppliedState().Voters, []domain.ReplicaID{group.ID}) {
		err = fmt.Errorf("%w: %w", err, errForkedCatalog)
	}
	h.reportDamage(err)
}

// replaceDisk moves the store aside and starts an empty one with a new identity. The log and all
// databases must be closed.
func (h *Host) replaceDisk() error {
	fs := h.options.FS
	if h.store.GetLog() != nil {
		h.quarantines.newQuarantines = append(h.quarantines.newQuarantines, h.quarantines.listReplacedQuarantines()...)
	}
	for _, record := range h.store.ListReplicas() {
		h.store.Alarms.ResolveAlarms(record.Shard, cluster.ReplicaAlarmKinds...)
	}
	for number := 1; ; number++ {
		name := fmt.Sprint(raftstore.QuarantinePrefix, number)
		target := fs.PathJoin(h.options.Directory, name)
		if _, err := fs.Stat(target); err == nil {
			continue
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err := fs.Rename(fs.PathJoin(h.options.Directory, raftstore.StoreName), target); err != nil {
			return err
		}
		h.loop.Logger.Warn("moved the store aside", "path", target)
		h.quarantines.newQuarantines = append(h.quarantines.newQuarantines, name)
		return h.loadStore()
	}
}

func (q *quarantineList) listReplacedQuarantines() []string {
	return strings.Fields(string(q.host.GetValue(quarantineKey)))
}

// removeReplacedQuarantines deletes a quarantine only after state has first listed a former disk of
// this node, and then none: each group has then removed its replica and has a complete successor.
// The second fact alone also holds in a new cluster, for which the quarantine may be the last copy
// of the old one. A quarantine without that evidence is left to the operator.
func (q *quarantineList) removeReplacedQuarantines(task *eventloop.Task, state *cluster.State, hasFormerReplicas bool) (err error) {
	node, names := state.FindNode(q.node), q.listReplacedQuarantines()
	if node == nil || node.Disk == 0 {
		return nil
	}
	switch hasFormerDisk := hasFormerReplicas || node.Disk != q.host.GetDisk(); {
	case hasFormerDisk && len(q.newQuarantines) > 0:
		names, q.newQuarantines = slices.Concat(names, q.newQuarantines), nil
	case !hasFormerDisk && len(names) > 0:
		task.RunInBackground(func() {
			for _, name := range names {
				err = errors.Join(err, q.files.FS.RemoveAll(q.files.FS.PathJoin(q.files.Directory, name)))
			}
			err = errors.Join(err, q.files.SyncDirectory(q.files.Directory))
		})
		names = nil
	default:
		return nil
	}
	task.Wait(func(resolve func()) { q.host.SetValue(quarantineKey, []byte(strings.Join(names, " ")), resolve) })
	return err
}

// checkNoQuarantine guards the founding of a cluster. A node whose damaged store held the only
// record of its cluster would otherwise serve an empty one.
func checkNoQuarantine(f raftstore.Files) error {
	names, err := f.ListNames(f.Directory, raftstore.QuarantinePrefix)
	if err != nil || len(names) == 0 {
		return err
	}
	return fmt.Errorf("not founding an empty cluster, because %q holds the damaged store of an earlier one; "+
		"move it out of the data directory, start the node and restore a backup", names[0])
}

func (q *quarantineList) retainQuarantines() {
	q.newQuarantines = nil
	q.host.SetValue(quarantineKey, []byte{}, nil)
}
