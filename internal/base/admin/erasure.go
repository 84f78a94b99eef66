package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// MethodErase takes an Erasure and returns an ErasureProgress. The gateway answers it without the controller.
const MethodErase = "erase"

// ErasureInterval is the time between two calls of MethodErase.
const ErasureInterval = 500 * time.Millisecond

// Erasure is the whole state of an erasure of compacted values. The client passes it from each reply to the next call,
// which may go to any gateway.
type Erasure struct {
	// Revision is the compaction revision. Zero selects one above all acknowledged writes.
	Revision domain.Revision `json:"revision,omitempty"`
	// Barrier is that of the last request for a rewrite, or zero. Only gateways of v0.6.0 read it.
	Barrier domain.Revision `json:"barrier,omitempty"`
	// CoversAllNodes is false if a node did not answer before Barrier.
	CoversAllNodes bool `json:"covers_all_nodes,omitempty"`
}

// ErasureProgress is the reply to MethodErase.
type ErasureProgress struct {
	Erasure
	// NodeCount is the number of nodes with a disk.
	NodeCount int `json:"node_count"`
	// PendingSteps describes the work that continues by itself.
	PendingSteps     []string        `json:"pending_steps,omitempty"`
	UnreachableNodes []domain.NodeID `json:"unreachable_nodes,omitempty"`
	// PreservedPaths names, with their nodes, the files that may hold erased values and that only an operator may delete.
	PreservedPaths []string `json:"preserved_paths,omitempty"`
}

// RunErasure calls runStep until erasure is verified on all nodes, and returns the last progress. It fails once a node has
// been unreachable for nodeTimeout, or if a node has preserved files. wait sleeps for ErasureInterval, and returns the time since any fixed instant.
func RunErasure(erasure Erasure, nodeTimeout time.Duration, runStep func(Erasure) (ErasureProgress, error), wait func() time.Duration) (ErasureProgress, error) {
	for failureTimes := map[domain.NodeID]time.Duration{}; ; {
		progress, err := runStep(erasure)
		if err != nil {
			return progress, err
		}
		if len(progress.PendingSteps)+len(progress.UnreachableNodes) == 0 {
			if len(progress.PreservedPaths) > 0 {
				err = fmt.Errorf("the values are erased except in these files, which may be the last copy of other data: %s; delete them once you no longer need them",
					strings.Join(progress.PreservedPaths, ", "))
			}
			return progress, err
		}
		now, previousTimes := wait(), failureTimes
		erasure, failureTimes = progress.Erasure, map[domain.NodeID]time.Duration{}
		for _, node := range progress.UnreachableNodes {
			failureTime, hasFailed := previousTimes[node]
			if !hasFailed {
				failureTime = now
			}
			if failureTimes[node] = failureTime; now-failureTime >= nodeTimeout {
				return progress, fmt.Errorf("the erasure is not verified: nodes %v have not answered for %v; start or remove them, and repeat the command",
					progress.UnreachableNodes, nodeTimeout)
			}
		}
	}
}
