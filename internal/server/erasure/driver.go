// Package erasure removes the values below a compaction revision from every file of every node.
//
// A Driver on a gateway takes the cluster through three phases:
//
//  1. Compaction. The catalog compacts the history below the revision, once min_retention allows it.
//  2. Discard. Every replica has discarded that history, in a pass over all nodes during which no move existed.
//     No later snapshot, move or log entry can then carry such a value to another node. The Driver then raises
//     the barrier of its requests to the revision.
//  3. Rewrite. The Eraser of each node replaces all files of its databases and of its log, and waits
//     for the deletion of its temporary copies. It names the files that only an operator may delete.
//
// A node that does not answer delays no other node's rewrite. It could spread old values after its return, however, so
// the barrier stays at partialBarrier until it has answered, and the other nodes then rewrite their files again.
//
// The requests depend only on the revision, so a node rewrites its files once for any number of erasures at that revision.
// No progress is stored. The client holds the revision, and a restarted node repeats its rewrite.
// Everything in this package belongs to the node's event loop.
package erasure

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

const (
	callTimeout = 2 * time.Second
	// DefaultNodeTimeout is how long an erasure waits for a node that does not answer.
	DefaultNodeTimeout = time.Minute
	// backupTimeout is the age of a continuous backup's last report at which an erasure stops waiting for that backup.
	backupTimeout = 6 * cluster.BackupReportInterval
	// partialBarrier starts a rewrite without asserting anything, since no value was replaced below the first revision.
	partialBarrier domain.Revision = 1
)

var errIngesting = errors.New("no history is compacted during a restore or an import; repeat the command afterward")

// Driver is a gateway's side of an erasure.
type Driver struct {
	View      *cluster.View
	Catalog   *catalog.Client
	Sequencer *sequencer.Client
	// IsUnchangedAt is that of gateway.Gateway.
	IsUnchangedAt func(task *eventloop.Task, span keyspace.Span, revision domain.Revision) (bool, error)

	// The remaining fields belong to EraseCompactedValues. A run is active while the two counts differ.
	startedCount, finishedCount int
	lastError                   error
	runEnds                     eventloop.Signal
}

// HandleCall serves admin.MethodErase, and returns the encoded admin.Response.
func (d *Driver) HandleCall(task *eventloop.Task, body []byte) []byte {
	var erasure admin.Erasure
	if err := json.Unmarshal(body, &erasure); err != nil {
		return admin.EncodeResponse(nil, fmt.Errorf("malformed request of method %q: %w", admin.MethodErase, err))
	}
	progress, err := d.RunStep(task, erasure)
	if errors.Is(err, catalogstate.ErrUnavailable) {
		err = admin.MarkRetryable(err)
	}
	return admin.EncodeResponse(progress, err)
}

// RunStep advances erasure as far as it can without waiting.
func (d *Driver) RunStep(task *eventloop.Task, erasure admin.Erasure) (progress admin.ErasureProgress, err error) {
	state, err := d.fetchState(task)
	if err = cmp.Or(err, requireVersion(task)); err != nil {
		return progress, err
	}
	if erasure.Revision <= 0 || erasure.Revision > getRequestedRevision(state) {
		if erasure.Revision, err = d.requestCompaction(task, erasure.Revision); err != nil {
			return progress, err
		}
		state = d.View.GetState()
	}
	if state.CompactRevision < erasure.Revision {
		step, err := describeCompactionDelay(state, erasure.Revision, task.Loop.GetWallTime())
		return admin.ErasureProgress{Erasure: erasure, PendingSteps: []string{step}}, err
	}
	if !erasure.CoversAllNodes {
		if progress, err = d.checkDiscard(task, state, erasure); err != nil || len(progress.PendingSteps) > 0 {
			return progress, err
		}
		erasure.CoversAllNodes = len(progress.UnreachableNodes) == 0
	}
	if erasure.Barrier = partialBarrier; erasure.CoversAllNodes {
		erasure.Barrier = erasure.Revision
	}
	return d.callNodes(task, erasure, erasure.Barrier), nil
}

// describeCompactionDelay returns why the compaction has not reached revision. It returns an error if only an operator can end that wait.
func describeCompactionDelay(state *cluster.State, revision domain.Revision, now time.Time) (string, error) {
	if state.IsIngesting {
		return "", errIngesting
	}
	step := fmt.Sprintf("waiting until revision %d is older than min_retention, %v", revision, state.Settings.MinRetention)
	for _, backup := range state.ContinuousBackups {
		if backup.HeldRevision >= revision {
			continue
		}
		if silence := now.Sub(time.Unix(backup.ReportUnixTime, 0)); silence > backupTimeout {
			return "", fmt.Errorf("the continuous backup to %q needs the history from revision %d, and has not reported for %v; "+
				"start it, or run `kshard cancel --backup %x` if it is retired, and then run `kshard erase --revision %d`",
				backup.Location, backup.HeldRevision, silence.Round(time.Second), backup.ArchiveID, revision)
		}
		step = fmt.Sprintf("waiting until the continuous backup to %q no longer needs the history below revision %d", backup.Location, revision)
	}
	return step, nil
}

// EraseCompactedValues runs a whole erasure for the last Compact call. Concurrent callers share the next run.
func (d *Driver) EraseCompactedValues(task *eventloop.Task) error {
	for runNumber := d.startedCount + 1; d.finishedCount < runNumber; {
		if d.startedCount > d.finishedCount {
			d.runEnds.Wait(task, time.Hour)
			continue
		}
		d.startedCount++
		d.lastError = d.runErasure(task)
		d.finishedCount++
		d.runEnds.Broadcast()
	}
	return d.lastError
}

func (d *Driver) runErasure(task *eventloop.Task) error {
	revision, err := d.selectRevision(task)
	if err != nil || revision == 0 {
		return err
	}
	runStep := func(erasure admin.Erasure) (admin.ErasureProgress, error) { return d.RunStep(task, erasure) }
	_, err = admin.RunErasure(admin.Erasure{Revision: revision}, DefaultNodeTimeout, runStep, func() time.Duration {
		task.Sleep(admin.ErasureInterval)
		return task.Loop.GetTime()
	})
	return err
}

// selectRevision returns the revision of the last Compact call, or zero. It returns the next one if that has no write, which also
// erases the value that the write at the requested revision has replaced. Gateways still serve reads at the requested revision.
func (d *Driver) selectRevision(task *eventloop.Task) (domain.Revision, error) {
	state, err := d.fetchState(task)
	revision := getRequestedRevision(state)
	if err = cmp.Or(err, requireVersion(task)); err != nil || revision == 0 || revision == state.ErasureRevision {
		return revision, err
	} else if state.IsIngesting {
		return 0, errIngesting
	}
	d.allocateRevision(task) // The next revision has then been issued.
	if isUnchanged, err := d.IsUnchangedAt(task, keyspace.Span{}, revision+1); err != nil || !isUnchanged {
		return revision, err
	}
	// After a concurrent Compact call this selects a higher revision. That call then covers revision+1.
	_, err = d.Catalog.Execute(task, catalogstate.SelectErasureRevision{})
	return revision + 1, err
}

func requireVersion(task *eventloop.Task) error {
	if !task.Loop.IsVersionActive(codec.Version6) {
		return fmt.Errorf("an erasure needs format version %d; upgrade all nodes and run `kshard finish-upgrade`", codec.Version6)
	}
	return nil
}

func getRequestedRevision(state *cluster.State) domain.Revision {
	return max(state.RequestedCompactRevision, state.CompactRevision)
}

// requestCompaction returns revision or, if that is zero, a new revision, which no write has.
func (d *Driver) requestCompaction(task *eventloop.Task, revision domain.Revision) (domain.Revision, error) {
	if current := d.allocateRevision(task); revision == 0 {
		revision = current
	} else if revision < 0 || revision > current {
		return 0, fmt.Errorf("revision %d must be between 1 and the current revision, %d", revision, current)
	}
	if err := d.Catalog.Compact(task, revision); !errors.Is(err, catalogstate.ErrAlreadyCompacted) {
		return revision, err
	}
	return revision, nil
}

// checkDiscard returns no pending step if the reachable nodes have finished the second phase. before must be a current state.
func (d *Driver) checkDiscard(task *eventloop.Task, before *cluster.State, erasure admin.Erasure) (admin.ErasureProgress, error) {
	progress := d.callNodes(task, erasure, 0)
	after, err := d.fetchState(task)
	if len(before.Moves) > 0 || after.LastMoveID != before.LastMoveID {
		progress.PendingSteps = append(progress.PendingSteps, "waiting for the moves to finish")
	}
	return progress, err
}

func (d *Driver) callNodes(task *eventloop.Task, erasure admin.Erasure, barrier domain.Revision) admin.ErasureProgress {
	state := d.View.GetState()
	nodes := slices.DeleteFunc(slices.Clone(state.Nodes), func(node cluster.Node) bool {
		return !node.HasRole(cluster.RoleStorage) && !node.HasRole(cluster.RoleCoordinator)
	})
	replies := make([]*nodeReply, len(nodes))
	task.RunParallel(len(nodes), func(task *eventloop.Task, index int) {
		reply, _ := task.Call(nodes[index].ID, &nodeRequest{erasure.Revision, barrier, state.Version}, callTimeout)
		replies[index], _ = reply.(*nodeReply)
	})
	progress := admin.ErasureProgress{Erasure: erasure, NodeCount: len(nodes)}
	for index, reply := range replies {
		id := nodes[index].ID
		if reply == nil {
			progress.UnreachableNodes = append(progress.UnreachableNodes, id)
			continue
		}
		if reply.PendingStep != "" {
			progress.PendingSteps = append(progress.PendingSteps, fmt.Sprintf("node %d: %s", id, reply.PendingStep))
		}
		for _, path := range reply.PreservedPaths {
			progress.PreservedPaths = append(progress.PreservedPaths, fmt.Sprintf("%q on node %d", path, id))
		}
	}
	return progress
}

// fetchState returns the catalog as of now, by executing a command that changes nothing.
func (d *Driver) fetchState(task *eventloop.Task) (*cluster.State, error) {
	_, err := d.Catalog.Execute(task, catalogstate.ReserveRevisions{})
	return d.View.GetState(), err
}

func (d *Driver) allocateRevision(task *eventloop.Task) domain.Revision {
	return eventloop.Await(task, func(resolve func(sequencer.Range)) { d.Sequencer.Allocate(1, resolve) }).Last
}
