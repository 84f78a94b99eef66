// Package checker verifies recorded histories against kshard's promises.
//
// Each key is written by one process, so the check has three stages:
//
//  1. WatchValidator and ValidatePage check what is evident while responses arrive.
//  2. Summarize rebuilds the versions of each key from one process's history, checks
//     every record against them, and reduces the history to a Summary.
//  3. CheckSummaries replays the changes of all processes in revision order and checks
//     every list, count and watch against them.
//
// Where the history does not determine a key's state (after a write with an unknown
// outcome, or an expiry that no watch saw), every state that could occur is accepted.
//
// A Collector owns the violations of a run, and is safe for concurrent use. A WatchValidator serves one
// goroutine at a time.
package checker

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/rovana-cloud/kshard/internal/bench/history"
)

// The rules that a violation can name.
const (
	RuleLostWrite       = "P1-lost-write"
	RulePhantomWrite    = "P1-phantom-write"
	RuleAppliedTwice    = "P1-applied-twice"
	RuleCorruptValue    = "P1-corrupt-value"
	RuleEarlyExpiry     = "P1-early-expiry"
	RuleStaleWrite      = "P2-stale-write"
	RuleFalseConflict   = "P2-false-conflict"
	RuleWatchOrder      = "P3-watch-order"
	RuleWatchProgress   = "P3-watch-progress"
	RuleWatchEvents     = "P3-watch-events"
	RulePreviousValue   = "P3-previous-value"
	RuleFalseExpiry     = "P3-false-expiry"
	RuleWrongRead       = "P4-wrong-read"
	RuleWrongList       = "P4-wrong-list"
	RuleWrongCount      = "P4-wrong-count"
	RuleRealTimeOrder   = "P6-real-time-order"
	RuleSharedRevision  = "P6-shared-revision"
	RuleInvalidResponse = "invalid-response"
)

const maxExamplesPerRule = 10

// Collector accumulates violations. The zero value is ready for concurrent use.
type Collector struct {
	mutex    sync.Mutex
	findings history.Findings
}

// Report adds one violation of rule.
func (c *Collector) Report(rule, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.addCount(rule, 1) <= maxExamplesPerRule {
		c.findings.Violations = append(c.findings.Violations, history.Violation{Rule: rule, Message: fmt.Sprintf(format, arguments...)})
	}
}

func (c *Collector) addCount(rule string, count int64) int64 {
	if c.findings.ViolationCounts == nil {
		c.findings.ViolationCounts = map[string]int64{}
	}
	c.findings.ViolationCounts[rule] += count
	return c.findings.ViolationCounts[rule]
}

func (c *Collector) mergeFindings(findings history.Findings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for rule, count := range findings.ViolationCounts {
		c.addCount(rule, count)
	}
	c.findings.Violations = append(c.findings.Violations, findings.Violations...)
}

// GetFindings returns a copy of what has been reported.
func (c *Collector) GetFindings() history.Findings {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return history.Findings{ViolationCounts: maps.Clone(c.findings.ViolationCounts), Violations: slices.Clone(c.findings.Violations)}
}
