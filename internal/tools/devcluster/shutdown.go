package devcluster

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/server/process"
)

const stopTimeout = 20 * time.Second

// stopNodes stops the gateways first, so that their last requests still find the shards.
func (s *supervisor) stopNodes() error {
	errs := make([]error, len(s.File.Nodes))
	for _, isGatewayPhase := range []bool{true, false} {
		var group sync.WaitGroup
		for index, node := range s.File.Nodes {
			if node.HasRole(cluster.RoleGateway) == isGatewayPhase {
				group.Go(func() { errs[index] = s.stopNode(node.ID) })
			}
		}
		group.Wait()
	}
	return errors.Join(errs...)
}

// stopNode stops the supervisor's child, and then a process that was started by hand in its place.
func (s *supervisor) stopNode(id domain.NodeID) error {
	if started := s.children[id]; started != nil {
		isRunning := func() bool {
			select {
			case <-started.exited:
				return false
			default:
				return true
			}
		}
		if err := stopProcess(id, started.process, isRunning); err != nil {
			return err
		}
	}
	holder := s.findRunningProcess(id)
	if holder == 0 {
		return nil
	}
	found, err := os.FindProcess(holder)
	if err != nil {
		return err
	}
	return stopProcess(id, found, func() bool { return s.findRunningProcess(id) == holder })
}

func stopProcess(id domain.NodeID, target *os.Process, isRunning func() bool) error {
	sendSignals := func(timeout time.Duration, signals ...os.Signal) (hasExited bool) {
		// The signals repeat, because a node that has just started does not handle them yet.
		for deadline := time.Now().Add(timeout); isRunning() && time.Now().Before(deadline); time.Sleep(pollInterval) {
			for _, signal := range signals {
				_ = target.Signal(signal) // A failure shows as a timeout, unless the process has exited.
			}
		}
		return !isRunning()
	}
	if sendSignals(stopTimeout, process.ClusterStopSignal, syscall.SIGCONT) {
		return nil
	}
	sendSignals(stopTimeout, syscall.SIGKILL)
	return fmt.Errorf("node %d (process %d) did not stop within %v and was sent SIGKILL", id, target.Pid, stopTimeout)
}
