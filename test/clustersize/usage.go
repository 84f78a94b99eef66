//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

const printedMessageCount = 5

// readCPUTime reads the CPU clock of a process. The times in /proc are too coarse for an idle node.
func readCPUTime(processID int) (time.Duration, error) {
	const schedulerClock = 2 // CPUCLOCK_SCHED; see clock_getcpuclockid(3).
	var value unix.Timespec
	err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &value)
	return time.Duration(value.Nano()), err
}

func countSockets(processID int) (count int, err error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0, err
	}
	targets, err := process.FileDescriptorTargets()
	for _, target := range targets {
		if strings.HasPrefix(target, "socket:") {
			count++
		}
	}
	return count, err
}

// readCPUTimes returns the CPU time of each running node.
func (c *localCluster) readCPUTimes() (times map[*node]time.Duration, err error) {
	times = map[*node]time.Duration{}
	for _, n := range c.listNodes(func(n *node) bool { return n.command != nil }) {
		if times[n], err = readCPUTime(n.command.Process.Pid); err != nil {
			return nil, fmt.Errorf("read the CPU time of node %d: %w", n.id, err)
		}
	}
	return times, nil
}

type usage struct {
	nodeCount, socketCount, maxSocketCount int
	millicores, maxMillicores              float64
}

func (u *usage) addNode(millicores float64, socketCount int) {
	u.nodeCount, u.socketCount, u.maxSocketCount = u.nodeCount+1, u.socketCount+socketCount, max(u.maxSocketCount, socketCount)
	u.millicores, u.maxMillicores = u.millicores+millicores, max(u.maxMillicores, millicores)
}

func (u *usage) String() string {
	return fmt.Sprintf("%.1f/%.0f millicores %.0f/%d sockets", u.millicores/float64(u.nodeCount), u.maxMillicores, float64(u.socketCount)/float64(u.nodeCount), u.maxSocketCount)
}

// printUsage prints the mean and the maximum of the running nodes' CPU use during duration, and of their sockets at its end.
func (c *localCluster) printUsage(ctx context.Context, label string, duration time.Duration) error {
	startTime := time.Now()
	before, err := c.readCPUTimes()
	if err != nil {
		return err
	}
	if err := sleepFor(ctx, duration); err != nil {
		return err
	}
	seconds := time.Since(startTime).Seconds()
	after, err := c.readCPUTimes()
	if err != nil {
		return err
	}
	var total, coordinators, storage, gateways usage
	byRole := map[cluster.Role]*usage{cluster.RoleCoordinator: &coordinators, cluster.RoleStorage: &storage, cluster.RoleGateway: &gateways}
	for n, cpuTime := range after {
		socketCount, err := countSockets(n.command.Process.Pid)
		if err != nil {
			return fmt.Errorf("count the sockets of node %d: %w", n.id, err)
		}
		millicores := 1000 * (cpuTime - before[n]).Seconds() / seconds
		total.addNode(millicores, socketCount)
		byRole[n.role].addNode(millicores, socketCount)
	}
	fmt.Printf("%s, mean/max: all %v; coordinators %v; storage %v; gateways %v\n", label, &total, &coordinators, &storage, &gateways)
	return nil
}

// printLogSummary prints the most frequent warnings and errors of all nodes.
func (c *localCluster) printLogSummary() {
	counts := map[string]int{}
	for _, n := range c.nodes {
		text, _ := os.ReadFile(c.getLogPath(n)) // A node that has not started has no log.
		for line := range strings.Lines(string(text)) {
			var record struct{ Level, Msg string }
			if json.Unmarshal([]byte(line), &record) == nil && record.Level != "INFO" {
				counts[record.Msg]++
			}
		}
	}
	messages := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return counts[b] - counts[a] })
	for _, message := range messages[:min(len(messages), printedMessageCount)] {
		fmt.Printf("logged %d times: %.70s\n", counts[message], message)
	}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
