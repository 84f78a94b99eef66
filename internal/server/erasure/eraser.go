package erasure

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	pollInterval = 100 * time.Millisecond
	retryDelay   = time.Second
	noSpaceDelay = 10 * time.Second
	// minSealAge is the time that a follower has to receive the entries of the sealed log segments.
	minSealAge = time.Second
)

var errDiskChanged = errors.New("the disk is being replaced")

// Eraser is the side of an erasure on a node with a disk.
type Eraser struct {
	loop     *eventloop.Loop
	view     *cluster.View
	host     *rafthost.Host
	replicas *replica.Service

	// requested has the highest value of each field in any request with a barrier. finished is its value at the start of the
	// last successful rewrite, which covered finishedDisk.
	requested, finished nodeRequest
	finishedDisk        domain.DiskID
	// pendingStep is empty unless a rewrite is running.
	pendingStep string
}

// StartEraser registers the handler of a Driver's requests on loop.
func StartEraser(loop *eventloop.Loop, view *cluster.View, host *rafthost.Host, replicas *replica.Service) {
	e := &Eraser{loop: loop, view: view, host: host, replicas: replicas}
	eventloop.Handle(loop, func(caller eventloop.Caller, request *nodeRequest) {
		received := *request
		loop.StartTask(func(task *eventloop.Task) { loop.Reply(caller, e.handleRequest(task, received)) })
	})
}

func (e *Eraser) handleRequest(task *eventloop.Task, request nodeRequest) *nodeReply {
	if request.Barrier == 0 {
		if err := e.checkDiscard(request); err != nil {
			return &nodeReply{PendingStep: err.Error()}
		}
		return &nodeReply{}
	}
	if e.hasFinished(request) {
		// An operator may have deleted the preserved files since the rewrite.
		_, preservedPaths, err := e.host.ListDataCopies(task)
		if err != nil {
			return &nodeReply{PendingStep: err.Error()}
		}
		return &nodeReply{PreservedPaths: preservedPaths}
	}
	e.requested = nodeRequest{
		max(e.requested.Revision, request.Revision), max(e.requested.Barrier, request.Barrier), max(e.requested.CatalogVersion, request.CatalogVersion),
	}
	if e.pendingStep == "" {
		e.pendingStep = "starting the rewrite"
		e.loop.StartTask(e.runRewrites)
	}
	return &nodeReply{PendingStep: e.pendingStep}
}

func (e *Eraser) hasFinished(request nodeRequest) bool {
	return e.finished.Revision >= request.Revision && e.finished.Barrier >= request.Barrier && e.finishedDisk == e.host.GetDisk()
}

// checkDiscard returns nil if each replica that the node has or should have has discarded its history below request.Revision.
func (e *Eraser) checkDiscard(request nodeRequest) error {
	state := e.view.GetState()
	if e.host.GetDisk() == 0 || state.Version < request.CatalogVersion {
		return errors.New("waiting for the disk check and the catalog")
	}
	shards := e.listHostedShards()
	for _, shard := range state.Shards {
		if shard.ID != domain.CatalogShard && shard.HasReplicaOn(e.loop.ID) {
			shards = append(shards, shard.ID)
		}
	}
	for _, shard := range shards {
		if !e.replicas.HasDiscardedHistory(shard, request.Revision) {
			return fmt.Errorf("waiting for its replica of shard %d to discard the compacted history", shard)
		}
	}
	return nil
}

// listHostedShards omits the catalog, which holds no value of a client.
func (e *Eraser) listHostedShards() (shards []domain.ShardID) {
	for _, group := range e.host.ListGroups() {
		if group.Shard != domain.CatalogShard {
			shards = append(shards, group.Shard)
		}
	}
	return shards
}

// runRewrites continues without further requests, so that an interrupted command still erases the values.
func (e *Eraser) runRewrites(task *eventloop.Task) {
	for !e.hasFinished(e.requested) {
		request, disk, startTime := e.requested, e.host.GetDisk(), e.loop.GetTime()
		if err := e.rewriteFiles(task, request, disk); err != nil {
			e.pendingStep = err.Error()
			task.Sleep(retryDelay)
			continue
		}
		e.finished, e.finishedDisk = request, disk
		e.loop.Logger.Info("erased the compacted values", "revision", request.Revision, "duration", e.loop.GetTime()-startTime)
	}
	e.pendingStep = ""
}

func (e *Eraser) rewriteFiles(task *eventloop.Task, request nodeRequest, disk domain.DiskID) error {
	if err := e.checkDiscard(request); err != nil {
		return err
	}
	e.host.SealLog()
	expiryTime := e.loop.GetTime() + minSealAge
	for _, shard := range e.listHostedShards() {
		if err := e.rewriteDatabase(task, shard); err != nil {
			return err
		}
	}
	e.pendingStep = "deleting the old log segments, which needs a leader in each of its shards"
	for task.Sleep(expiryTime - e.loop.GetTime()); e.host.GetDisk() == disk && !e.host.DeleteSealedLog(); {
		task.Sleep(pollInterval)
	}
	if err := e.waitForTemporaryCopies(task); err != nil || e.host.GetDisk() == disk {
		return err
	}
	return errDiskChanged
}

// rewriteDatabase waits for disk space without undoing the progress of the other replicas.
func (e *Eraser) rewriteDatabase(task *eventloop.Task, shard domain.ShardID) error {
	for {
		err := e.replicas.EraseDeletedValues(task, shard, func(step string) { e.pendingStep = fmt.Sprintf("shard %d: %s", shard, step) })
		if !errors.Is(err, engine.ErrNoSpace) {
			return err
		}
		e.pendingStep = fmt.Sprintf("shard %d: waiting for disk space", shard)
		task.Sleep(noSpaceDelay)
	}
}

// waitForTemporaryCopies returns once the copies that exist at its call are gone.
func (e *Eraser) waitForTemporaryCopies(task *eventloop.Task) error {
	awaitedPaths, _, err := e.host.ListDataCopies(task)
	for err == nil && len(awaitedPaths) > 0 {
		e.pendingStep = fmt.Sprintf("waiting for the deletion of %q", awaitedPaths[0])
		task.Sleep(pollInterval)
		var currentPaths []string
		currentPaths, _, err = e.host.ListDataCopies(task)
		awaitedPaths = slices.DeleteFunc(awaitedPaths, func(path string) bool { return !slices.Contains(currentPaths, path) })
	}
	return err
}
