package simulation

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

// ingestWorkloadName is the value of Options.Fault that selects ingestWorkload for every seed.
const ingestWorkloadName = "concurrent restores"

// maxWriteDelay exceeds the time for which ingestFaults and duplicateWriteLater can delay a write request.
const maxWriteDelay = 10 * time.Second

// ingestFaults send no request of their own, since that would write a key of an ingest.
var ingestFaults = []fault{
	nodeCrash,
	{name: "partition", inject: injectPartition},
	{name: "lossy network", inject: injectLossyNetwork},
	{name: "slow links", inject: injectSlowLinks},
	{name: "slow kind of message", inject: injectSlowKind},
	{name: "pause", inject: injectPause},
	{name: "slow disk", inject: injectSlowDisk},
	{name: "crash of a group", inject: injectGroupCrash},
}

// ingestWorkload runs concurrent restores, imports and aborts on the empty cluster until one has filled
// it. Meanwhile clients read, list and watch, and may create and delete keys of their own.
type ingestWorkload struct {
	*simulation
	commands []*ingestCommand
	// isolatedGateway, unless zero, serves clients but no command.
	isolatedGateway domain.NodeID
	// taskCount is the number of tasks of repeatUntilStopped that have not ended.
	taskCount int
	// lateWriteDeadline is the time until which the network may deliver an unanswered write.
	lateWriteDeadline time.Duration
}

func runIngestWorkload(s *simulation, task *eventloop.Task) {
	s.result.Counts["fault: "+ingestWorkloadName]++
	w := &ingestWorkload{simulation: s}
	s.world.Conditions, s.faults = s.conditions, ingestFaults
	s.history.AddCompaction(cluster.MaxRevision) // An ingest may expire any list or watch.
	if s.drawChance(0.5) {
		s.sealEpoch() // The next epoch's revisions are above those of every import.
	}
	w.startTasks()
	if !s.pollUntil(task, faultPhaseTimeout, func() bool { return w.findFinishedCommand() != nil }) {
		s.failTask(task, RuleLiveness, "no restore or import has finished\n%s", s.describeCluster())
	}
	finished := w.findFinishedCommand()
	finished.FinishRevision = s.getState().IngestRevision
	s.result.Counts["finished "+string(finished.kind)]++
	task.Sleep(minFaultPhase)
	s.isStopping = true
	s.waitUntil(task, "all faults and commands to end", func() bool { return w.taskCount == 0 })
	s.world.LossRate, s.world.DelayRate = 0, 0
	w.checkOutcome(task, finished)
}

func (w *ingestWorkload) startTasks() {
	for range 2 + w.random.IntN(2) {
		w.repeatUntilStopped(0, w.runCommand)
	}
	for _, reconnectRate := range []float64{0.02, 0.2} {
		stream := &watchStream{watches: make([]*oracle.Watch, 3)}
		w.clients.streams = append(w.clients.streams, stream)
		w.repeatUntilStopped(200*time.Millisecond, func(*eventloop.Task) { w.useWatchStream(stream, reconnectRate) })
	}
	w.repeatUntilStopped(maxBurstInterval, w.sendQuery)
	writesEarly := w.drawChance(0.4)
	for writerIndex := range 4 {
		w.repeatUntilStopped(time.Second/2, func(task *eventloop.Task) {
			if (writesEarly && writerIndex == 0 && len(w.commands) < 10) || w.findFinishedCommand() != nil {
				w.createAndDeleteKey(task)
			}
		})
	}
	switch w.random.IntN(3) {
	case 0:
		w.repeatUntilStopped(time.Second, w.freezeView)
	case 1:
		w.repeatUntilStopped(0, w.isolateGateway)
	default:
		if w.drawChance(0.5) {
			// A restarted sequencer member raises all bounds, which hides whether the ingest did.
			w.faults = []fault{{name: "slow disk", inject: injectSlowDisk}}
		}
		w.repeatUntilStopped(0, w.hideIngestsFromReader)
	}
	w.repeatUntilStopped(time.Second, w.delayIngestMessages)
	w.repeatUntilStopped(0, func(task *eventloop.Task) { injectFaults(w.simulation, task) })
	if w.drawChance(0.3) {
		w.repeatUntilStopped(0, w.runOperator)
	}
}

func (w *ingestWorkload) repeatUntilStopped(maxInterval time.Duration, action func(*eventloop.Task)) {
	w.taskCount++
	w.driver.Loop.StartTask(func(task *eventloop.Task) {
		for ; !w.isStopping; task.Sleep(w.world.DrawDuration(0, maxInterval)) {
			action(task)
		}
		w.taskCount--
	})
}

// addCommand gives each command revisions that neither the cluster nor another command has.
func (w *ingestWorkload) addCommand(kind ingestKind) *ingestCommand {
	command := w.newIngestCommand(kind, domain.Revision((1+w.random.IntN(4))<<25+len(w.commands)<<17))
	w.commands = append(w.commands, command)
	return command
}

// runCommand waits longer before each command, so that one of them finishes before it is replaced.
func (w *ingestWorkload) runCommand(task *eventloop.Task) {
	command := w.addCommand(drawElement(w.random, kindRestore, kindRestore, kindImport, kindImport, kindAbort))
	if w.pollUntil(task, w.world.DrawDuration(0, time.Duration(len(w.commands))*time.Second), func() bool { return w.isStopping }) {
		return
	}
	err := w.runIngestCommand(task, command)
	command.hasSucceeded = err == nil
	w.logger.Debug("command ended", "kind", command.kind, "id", command.id, "error", err)
	w.result.Counts[fmt.Sprintf("%s succeeded: %t", command.kind, command.hasSucceeded)]++
}

// findFinishedCommand returns the restore or import whose data the cluster serves, or nil.
func (w *ingestWorkload) findFinishedCommand() *ingestCommand {
	state := w.getState()
	for _, command := range w.commands {
		if command.hasSentFinish && command.id == state.IngestID && !state.IsIngesting && command.kind != kindAbort {
			return command
		}
	}
	return nil
}

// freezeView keeps the catalog's changes from a gateway or a storage node, with or without the sequencer.
func (w *ingestWorkload) freezeView(task *eventloop.Task) {
	targetNode := drawElement(w.random, w.listMachines(drawElement(w.random, cluster.RoleGateway, cluster.RoleGateway, cluster.RoleStorage))...)
	if targetNode.HasRole(cluster.RoleGateway) && w.drawChance(0.5) {
		defer w.network.partitionMachines([]*machine{targetNode}, w.listMachines(cluster.RoleCoordinator))()
	} else {
		defer w.network.addDelayRule(time.Hour, func(_, to domain.NodeID, message wire.Message) bool {
			return to == targetNode.ID && message.GetKind() >= firstCatalogKind && message.GetKind() <= lastCatalogKind
		})()
	}
	task.Sleep(w.world.DrawDuration(0, 4*time.Second))
}

// isolateGateway cuts one gateway off from the coordinators for all ingests.
func (w *ingestWorkload) isolateGateway(task *eventloop.Task) {
	w.isolatedGateway = drawElement(w.random, w.listMachines(cluster.RoleGateway)...).ID
	defer w.network.partitionMachines([]*machine{w.getMachine(w.isolatedGateway)}, w.listMachines(cluster.RoleCoordinator))()
	w.pollUntil(task, faultPhaseTimeout, func() bool { return w.isStopping })
}

// hideIngestsFromReader keeps all ingests from one gateway and one storage node, which still reach each other
// and the sequencer. Only the sequencer's bounds then show that the node's copies are stale.
func (w *ingestWorkload) hideIngestsFromReader(task *eventloop.Task) {
	w.isolatedGateway = drawElement(w.random, w.listMachines(cluster.RoleGateway)...).ID
	state, key, reader := w.getState(), drawElement(w.random, keys...), w.getMachine(w.isolatedGateway)
	replicas := w.listReplicaMachines(state.FindShard(state.Routing.FindRoute(key).Shard))
	replica := replicas[0].ID
	defer w.network.partitionMachines([]*machine{reader}, replicas[1:])()
	defer w.network.addDelayRule(time.Hour, func(_, to domain.NodeID, message wire.Message) bool {
		kind := message.GetKind()
		return (to == w.isolatedGateway || to == replica) && (kind == raftMessageKind || (kind >= firstCatalogKind && kind <= lastCatalogKind))
	})()
	w.pollUntil(task, faultPhaseTimeout/4, func() bool {
		if p := reader.process; p != nil && p.requestCount < maxOpenRequestCount && !w.isStopping && w.findFinishedCommand() != nil {
			w.clients.sendRead(p, drawElement(w.random, keys...), func(*wire.ReadReply, error) {})
		}
		return w.isStopping
	})
}

// delayIngestMessages lets the other steps of ingests overtake one step, or the scans of lists.
func (w *ingestWorkload) delayIngestMessages(task *eventloop.Task) {
	name := drawElement(w.random, "BeginIngest", "BeginIngest", "FinishIngest", "*wire.IngestRequest", "*wire.ScanRequest")
	defer w.network.addDelayRule(2*time.Second, func(_, to domain.NodeID, message wire.Message) bool {
		if kind := message.GetKind(); kind >= firstCatalogKind && kind <= lastCatalogKind {
			return w.getMachine(to).HasRole(cluster.RoleCoordinator) && bytes.Contains(codec.Append(nil, message), []byte(name))
		}
		return fmt.Sprintf("%T", message) == name && w.drawChance(0.5)
	})()
	task.Sleep(w.world.DrawDuration(0, 3*time.Second))
}

// drawHeldRevision returns a revision that a client has from the source of a command, or from the cluster.
func (w *ingestWorkload) drawHeldRevision() domain.Revision {
	switch source := drawElement(w.random, w.commands...); {
	case source.kind == kindAbort || w.drawChance(0.4):
		return w.history.GetFloor()
	case source.kind == kindRestore && w.drawChance(0.5):
		return restoreFloor / 2
	default:
		return source.GetLastRevision() - domain.Revision(w.random.IntN(10))
	}
}

func (w *ingestWorkload) sendQuery(*eventloop.Task) {
	p := w.drawProcess(cluster.RoleGateway)
	if p == nil || p.requestCount >= maxOpenRequestCount {
		return
	}
	if w.drawChance(0.3) {
		w.clients.sendRead(p, drawElement(w.random, keys...), func(*wire.ReadReply, error) {})
		return
	}
	request := w.clients.drawList()
	if w.drawChance(0.3) {
		request.Revision = min(w.drawHeldRevision(), w.history.GetFloor())
	}
	w.clients.listPages(p, request)
}

func (w *ingestWorkload) useWatchStream(stream *watchStream, reconnectRate float64) {
	if stream.isConnected() && !w.drawChance(reconnectRate) {
		w.clients.callStream(stream, (*watch.Stream).RequestProgress)
		return
	}
	w.clients.disconnectStream(stream)
	for index, record := range stream.watches {
		if record == nil || w.drawChance(0.3) {
			stream.watches[index] = w.history.AddWatch(drawElement(w.random, querySpans...), w.drawHeldRevision())
		}
	}
	w.clients.connectStream(stream)
}

func (w *ingestWorkload) createAndDeleteKey(task *eventloop.Task) {
	put := wire.Write{Mutation: wire.MutationPut, Value: w.clients.createValue(0)}
	put.Key = fmt.Sprint(drawElement(w.random, keys...), "-", w.clients.valueCount)
	w.clients.extraKeys = append(w.clients.extraKeys, put.Key)
	putCount := w.writeUntilAnswered(task, put)
	task.Sleep(w.drawSkewedDuration(time.Second))
	deleteKey := func(task *eventloop.Task) {
		w.writeUntilAnswered(task, wire.Write{Key: put.Key, Mutation: wire.MutationDelete})
	}
	deleteKey(task)
	if putCount > 1 && w.findFinishedCommand() == nil {
		// An unanswered put may apply after the delete, and every command refuses a cluster that has a key.
		w.repeatUntilStopped(maxWriteDelay, deleteKey)
	}
}

// writeUntilAnswered returns the number of requests that it sent. Only the first may go to isolatedGateway:
// each failure there takes shardclient.RequestTimeout, during which an undeleted key blocks every command.
func (w *ingestWorkload) writeUntilAnswered(task *eventloop.Task, write wire.Write) (requestCount int) {
	for isAnswered := false; !isAnswered; task.Sleep(pollInterval) {
		p := w.drawProcess(cluster.RoleGateway)
		if p != nil && p.Gateway.IsReady() && (requestCount == 0 || p.Loop.ID != w.isolatedGateway) {
			requestCount++
			hasEnded := false
			w.clients.sendWrite(p, write, func(_ *wire.WriteReply, err error) { hasEnded, isAnswered = true, err == nil })
			w.waitUntil(task, "a write to end", func() bool { return hasEnded || p.isStopped })
			if !isAnswered {
				w.lateWriteDeadline = w.world.GetTime() + maxWriteDelay
			}
		}
	}
	return requestCount
}

// checkOutcome checks the history, and leaves an empty cluster and an empty history for checkConvergence.
func (w *ingestWorkload) checkOutcome(task *eventloop.Task, finished *ingestCommand) {
	for _, command := range w.commands {
		if (command == finished || (command.hasSucceeded && command.kind != kindAbort)) && command != w.findFinishedCommand() {
			w.failTask(task, checker.RuleLostWrite, "%s %x finished, but ingest %x has replaced it", command.kind, command.id, w.getState().IngestID)
		}
	}
	// The new history would report a write of this one as a phantom.
	w.waitUntil(task, "unanswered writes to arrive", func() bool { return w.world.GetTime() >= w.lateWriteDeadline })
	w.waitUntil(task, "requests, moves and repairs to finish", func() bool { return isSettled(w.simulation) })
	remaining := w.listAllKeys(task)
	for _, stream := range w.clients.streams {
		w.clients.connectStream(stream)
		w.clients.callStream(stream, (*watch.Stream).RequestProgress)
		w.waitUntil(task, "a watch to expire or to pass the ingest", func() bool { return stream.hasReached(remaining.Revision) })
		w.clients.disconnectStream(stream)
	}
	w.result.Violations = append(w.result.Violations, w.history.CheckIngest(&finished.Ingest)...)
	for _, version := range remaining.KeyValues {
		w.writeUntilAnswered(task, wire.Write{Key: version.Key, Mutation: wire.MutationDelete})
	}
	w.resetHistory()
}

func (w *ingestWorkload) resetHistory() {
	w.clients.auditedRevision, w.history, w.clients.streams = w.history.GetFloor(), oracle.NewHistory(w.world.GetTime), nil
}

func (w *ingestWorkload) listAllKeys(task *eventloop.Task) oracle.Page {
	var listed *oracle.Page
	w.clients.sendList(w.drawProcess(cluster.RoleGateway), gateway.ListRequest{}, func(page oracle.Page, err error) {
		if err == nil {
			listed = &page
		}
	})
	w.waitUntil(task, "a list of all keys to succeed", func() bool { return listed != nil })
	return *listed
}
