package raftgroup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// quarantineKey holds the names, separated by spaces, of the quarantines that the cluster is replacing.
const quarantineKey = "replication/quarantines"

// replaceDisk moves the store aside and starts an empty one with a new identity. The log and all
// databases must be closed.
func (h *Host) replaceDisk() error {
	fs := h.options.FS
	if h.log != nil {
		h.newQuarantines = append(h.newQuarantines, h.listReplacedQuarantines()...)
	}
	for _, record := range h.manifest.Replicas {
		h.alarms.resolveAlarms(record.Shard, cluster.ReplicaAlarmKinds...)
	}
	for number := 1; ; number++ {
		name := fmt.Sprint(quarantinePrefix, number)
		target := fs.PathJoin(h.options.Directory, name)
		if _, err := fs.Stat(target); err == nil {
			continue
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err := fs.Rename(fs.PathJoin(h.options.Directory, storeName), target); err != nil {
			return err
		}
		h.loop.Logger.Warn("moved the store aside", "path", target)
		h.newQuarantines = append(h.newQuarantines, name)
		return h.loadStore()
	}
}

func (h *Host) listReplacedQuarantines() []string {
	return strings.Fields(string(h.GetValue(quarantineKey)))
}

// removeReplacedQuarantines deletes a quarantine only after state has first listed a former disk of
// this node, and then none: each group has then removed its replica and has a complete successor.
// The second fact alone also holds in a new cluster, for which the quarantine may be the last copy
// of the old one. A quarantine without that evidence is left to the operator.
func (h *Host) removeReplacedQuarantines(task *eventloop.Task, state *cluster.State, hasFormerReplicas bool) (err error) {
	node, names := state.FindNode(h.loop.ID), h.listReplacedQuarantines()
	if node == nil || node.Disk == 0 {
		return nil
	}
	switch hasFormerDisk := hasFormerReplicas || node.Disk != h.GetDisk(); {
	case hasFormerDisk && len(h.newQuarantines) > 0:
		names, h.newQuarantines = slices.Concat(names, h.newQuarantines), nil
	case !hasFormerDisk && len(names) > 0:
		task.RunInBackground(func() {
			for _, name := range names {
				err = errors.Join(err, h.options.FS.RemoveAll(h.options.FS.PathJoin(h.options.Directory, name)))
			}
			err = errors.Join(err, h.files.syncDirectory(h.options.Directory))
		})
		names = nil
	default:
		return nil
	}
	task.Wait(func(resolve func()) { h.SetValue(quarantineKey, []byte(strings.Join(names, " ")), resolve) })
	return err
}

// checkNoQuarantine guards the founding of a cluster. A node whose damaged store held the only
// record of its cluster would otherwise serve an empty one.
func (f storeFiles) checkNoQuarantine() error {
	names, err := f.listNames(f.directory, quarantinePrefix)
	if err != nil || len(names) == 0 {
		return err
	}
	return fmt.Errorf("not founding an empty cluster, because %q holds the damaged store of an earlier one; "+
		"move it out of the data directory, start the node and restore a backup", names[0])
}
