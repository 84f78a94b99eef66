// Package simulation has one job: to run a whole cluster of production nodes in a world, under a random workload
// and random faults, and to check every answer. A seed determines the entire run.
//
// A run has four phases:
//
//  1. The cluster forms on a reliable network.
//  2. Clients, an operator and fault injectors run until each has done a minimum of work.
//  3. All faults end, and the cluster must converge: every request and watch finishes, every move
//     and repair ends, all charged memory is released, each key has one owner, and the replicas of each group are equal.
//  4. Package oracle checks the recorded history.
//
// Pebble's goroutines are the only ones outside the world. They never decide what a crash keeps,
// because memtables are too large to flush unless the node asks for it and waits.
//
// Run is safe for concurrent use.
package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// The rules that a violation can name, besides those of package checker.
const (
	RuleLiveness        = "liveness"
	RuleUnsettled       = "unsettled"
	RuleTraffic         = "too-little-traffic"
	RulePanic           = "panic"
	RuleHalt            = "node-halted"
	RuleOwnership       = "ownership"
	RuleDivergence      = "replica-divergence"
	RuleDiskCheck       = "wrong-disk-check"
	RuleRaftInvariant   = "raft-invariant"
	RuleMemoryLeak      = "memory-leak"
	RuleUnexpectedError = "unexpected-error"
)

const (
	// The fault phase lasts until all of these minimums are reached, and fails after faultPhaseTimeout.
	minFaultPhase     = 4 * time.Second
	minFaultCount     = 4
	minChangeCount    = 120
	minReadCount      = 60
	minPageCount      = 20
	minEventCount     = 60
	faultPhaseTimeout = 3 * time.Minute

	// convergenceTimeout bounds each wait of a cluster without faults.
	convergenceTimeout = time.Minute
	pollInterval       = 20 * time.Millisecond
	// maxEventCount ends a run in which simulated time has stopped advancing.
	maxEventCount = 20_000_000
)

// Options configure one run.
type Options struct {
	Seed uint64
	// Fault, if set, is the one of ListFaults to inject, besides crashes of single nodes.
	Fault string
	// Log, if set, receives the nodes' logs, the faults and the clients' results.
	Log io.Writer
	// LogsMessages adds every message between nodes to Log.
	LogsMessages bool
}

// Result is the outcome of one run.
type Result struct {
	Seed       uint64
	Violations []oracle.Violation
	// Counts holds the number of each kind of answer, fault and log message.
	Counts map[string]int
	// Duration is the simulated time.
	Duration time.Duration
	// TraceHash covers the time, ends and kind of every message, and the revision of every answer.
	TraceHash uint64
}

// FormatViolations returns the first few violations, one on each line.
func (r *Result) FormatViolations() string {
	const maxLineCount = 5
	var lines []string
	for _, violation := range r.Violations[:min(len(r.Violations), maxLineCount)] {
		lines = append(lines, fmt.Sprintf("seed %d: %s: %s", r.Seed, violation.Rule, violation.Message))
	}
	return strings.Join(lines, "\n")
}

// simulation is the state of one run. All of it belongs to the goroutine that runs the world.
// simulation owns the machines and the record of one run. Faults and checks are functions of it.
type simulation struct {
	scenario
	options Options
	world   *world.World
	random  *rand.Rand
	logger  *slog.Logger
	history *oracle.History
	result  Result
	// driver runs the tasks of the operator and the fault injectors. It sends no message.
	driver *world.Node

	// machines is indexed by node ID minus one.
	machines []*machine
	// closingCount is the number of stopped processes that have not closed their files.
	closingCount int
	lostDisks    map[domain.DiskID]bool
	newestState  *cluster.State
	// isStopping ends the clients, the operator and the fault injectors.
	isStopping bool

	network network
	raftObservations
	clients clients
}

// Run simulates one seed.
func Run(options Options) *Result {
	selected := drawScenario(options.Seed)
	if options.Fault == ingestWorkloadName || (options.Fault == "" && options.Seed%16 == 15) {
		return runScenario(options, selected, runIngestWorkload)
	}
	if index := slices.Index(ListFaults(), options.Fault); index >= 0 {
		selected.faults, selected.injectorCount = append(slices.Repeat(optionalFaults[index:index+1], 4), nodeCrash), 1
	}
	return runScenario(options, selected, (*simulation).runWorkload)
}

// runScenario runs body between the formation and the convergence of the cluster.
func runScenario(options Options, selected scenario, body func(*simulation, *eventloop.Task)) (result *Result) {
	w := world.New(options.Seed)
	s := &simulation{
		scenario: selected, options: options, world: w, random: w.Random, history: oracle.NewHistory(w.GetTime),
		result: Result{Seed: options.Seed, Counts: map[string]int{}}, lostDisks: map[domain.DiskID]bool{},
	}
	s.network.simulation, s.clients.simulation = s, s
	w.Logger = slog.New(newLogHandler(s))
	w.Filter, w.GetExtraDelay = s.network.filterMessage, s.network.getExtraDelay
	s.logger, s.driver, s.clients.versions = w.Logger, w.StartNode(0), map[string]domain.KeyValue{}
	s.logger.Debug("scenario", "value", fmt.Sprintf("%+v", selected))
	defer func() {
		if value := recover(); value != nil {
			s.reportViolation(RulePanic, "%v\n%s", value, debug.Stack())
		}
		s.result.Duration, result = w.GetTime(), &s.result
	}()

	isComplete, eventCount := false, 0
	s.driver.Run(func() {
		s.driver.Loop.StartTask(func(task *eventloop.Task) {
			s.formCluster(task)
			body(s, task)
			checkConvergence(s, task)
			isComplete = true
		})
	})
	w.RunUntil(time.Hour, func() bool {
		eventCount++
		return isComplete || len(s.result.Violations) > 0 || eventCount > maxEventCount
	})
	s.result.Counts["events of the world"] = eventCount
	if !isComplete && len(s.result.Violations) == 0 {
		s.reportViolation(RuleLiveness, "the run has not ended after %d events", eventCount)
	}
	// Every injected rollback has a witness, and a forked replica would be rebuilt without a trace.
	if count := s.result.Counts["log: replica has committed entries that its group lacks"]; count > 0 {
		s.reportViolation(RuleDivergence, "%d replicas had committed entries that their group lacked", count)
	}
	s.closeCluster()
	if isComplete {
		compareReplicas(s)
		s.result.Violations = append(s.history.Check(), s.result.Violations...)
	} else {
		s.result.Violations = append(s.history.GetViolations(), s.result.Violations...)
	}
	return &s.result
}

func (s *simulation) runWorkload(task *eventloop.Task) {
	s.world.Conditions = s.conditions
	s.clients.startClients()
	s.driver.Loop.StartTask(s.runOperator)
	if s.hasRangeDeletions() {
		s.driver.Loop.StartTask(s.clients.runRangeDeleter)
	}
	injectorCount := s.injectorCount
	for range injectorCount {
		s.driver.Loop.StartTask(func(task *eventloop.Task) {
			injectFaults(s, task)
			injectorCount--
		})
	}
	task.Sleep(minFaultPhase)
	counts := s.result.Counts
	hasMinimums := func() bool {
		return counts[countChanges] >= minChangeCount && counts[countReads] >= minReadCount && counts[countPages] >= minPageCount &&
			counts[countEvents] >= minEventCount && counts[countFaults] >= minFaultCount && counts[countMoves] > 0
	}
	// Each check of settling suspends the faults and the operator, so its duration does not count.
	if !s.pollUntil(task, faultPhaseTimeout, hasMinimums) && !s.pollUntil(task, time.Duration(counts[countSettlings])*(settleTimeout+settledDuration), hasMinimums) {
		s.failTask(task, RuleTraffic, "the fault phase ended with %v", counts)
	}
	s.isStopping = true
	s.waitUntil(task, "all faults to end", func() bool { return injectorCount == 0 })
}

func (s *simulation) reportViolation(rule, format string, arguments ...any) {
	message := fmt.Sprintf("at %v: %s", s.world.GetTime(), fmt.Sprintf(format, arguments...))
	s.result.Violations = append(s.result.Violations, oracle.Violation{Rule: rule, Message: message})
}

// failTask reports a violation, which ends the run. It does not return.
func (s *simulation) failTask(task *eventloop.Task, rule, format string, arguments ...any) {
	s.reportViolation(rule, format, arguments...)
	task.Wait(func(func()) {})
}

// pollUntil suspends task until condition holds, and returns false if timeout passes first.
func (s *simulation) pollUntil(task *eventloop.Task, timeout time.Duration, condition func() bool) bool {
	for deadline := s.world.GetTime() + timeout; !condition(); task.Sleep(pollInterval) {
		if s.world.GetTime() >= deadline {
			return false
		}
	}
	return true
}

// waitUntil is pollUntil for a condition that must hold within convergenceTimeout.
func (s *simulation) waitUntil(task *eventloop.Task, description string, condition func() bool) {
	if !s.pollUntil(task, convergenceTimeout, condition) {
		s.failTask(task, RuleLiveness, "waited %v for %s\n%s", convergenceTimeout, description, s.describeCluster())
	}
}

// awaitCallback suspends task until start's argument is called, from any node or from none.
func (s *simulation) awaitCallback(task *eventloop.Task, timeout time.Duration, start func(done func())) (isDone bool) {
	return eventloop.Await(task, func(resolve func(bool)) {
		task.Loop.RunAfter(timeout, func() { resolve(false) })
		start(func() { s.world.Schedule(0, func() { s.driver.Run(func() { resolve(true) }) }) })
	})
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

// drawSkewedDuration returns a duration up to high whose order of magnitude is about uniform.
func (s *simulation) drawSkewedDuration(high time.Duration) time.Duration {
	return s.world.DrawDuration(0, high>>s.random.IntN(8))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
