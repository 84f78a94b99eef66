//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// loadStartMessage is what `kshard-bench run` logs once it has listed the objects and opened its watches.
const loadStartMessage = "starting the load"

// period is a named part of a load, which lasts until the next one.
type period struct {
	name      string
	startTime time.Time
}

// checkedLoad is a running `kshard-bench run`.
type checkedLoad struct {
	command *exec.Cmd
	report  bytes.Buffer
	// log receives the rest of the command's log once that has ended.
	log     chan string
	periods []period
}

// startCheckedLoad creates the objects unless they exist, and returns once the load runs through the gateways among nodes.
func (c *localCluster) startCheckedLoad(ctx context.Context, nodes []*node) (*checkedLoad, error) {
	o := &c.options
	common := []string{"--endpoints", formatEndpoints(nodes), "--objects", strconv.Itoa(o.objectCount), "--connections-per-server", "1"}
	if !c.hasObjects {
		if _, err := c.runProgram(ctx, "kshard-bench", append([]string{"load"}, common...)...); err != nil {
			return nil, err
		}
		c.hasObjects = true
	}
	load := &checkedLoad{log: make(chan string, 1), command: c.newCommand(ctx, "kshard-bench", append([]string{
		"run", "--output", "json", "--duration", "24h", "--warmup", "0s",
		"--read-rate", strconv.Itoa(o.readRate), "--write-rate", strconv.Itoa(o.writeRate), "--watches", strconv.Itoa(o.watchCount),
	}, common...)...)}
	load.command.Stdout, load.command.Env = &load.report, append(os.Environ(), "TMPDIR="+c.directory)
	pipe, err := load.command.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := load.command.Start(); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(pipe)
	for lastLine := ""; !strings.Contains(lastLine, loadStartMessage); {
		line, err := reader.ReadString('\n')
		if err != nil {
			return nil, errors.Join(fmt.Errorf("kshard-bench ended before its load: %s", lastLine), load.command.Wait())
		}
		lastLine = line
	}
	go func() {
		rest, _ := io.ReadAll(reader) // Wait reports any failure of the command.
		load.log <- string(rest)
	}()
	return load, nil
}

func (l *checkedLoad) startPeriod(name string) {
	l.periods = append(l.periods, period{name, time.Now()})
}

// finishLoad ends the requests, and prints the results of each period. It fails unless the check of the history is complete and has passed.
func (l *checkedLoad) finishLoad() error {
	var report workload.Report
	l.startPeriod("end")
	if err := l.command.Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	log := <-l.log
	err := l.command.Wait()
	if err = errors.Join(err, json.Unmarshal(l.report.Bytes(), &report)); err != nil {
		return fmt.Errorf("kshard-bench run: %w: %s", err, log[max(len(log)-500, 0):])
	}
	getSecond := func(index int) int { return int(l.periods[index].startTime.Sub(report.StartTime).Seconds()) }
	for index, next := range l.periods[:len(l.periods)-1] {
		fmt.Printf("%s, p99/max ms:", next.name)
		for _, operation := range []string{workload.Read, workload.Write, workload.WriteToWatcher} {
			fmt.Printf(" %s %s", operation, summarizeTimeline(report.Timeline, operation, getSecond(index), getSecond(index+1)))
		}
		fmt.Println()
	}
	fmt.Printf("checked %d reads and %d writes: %d violations, errors %.200s\n", report.Operations[workload.Read].Count, report.Operations[workload.Write].Count,
		report.Check.ViolationCount, fmt.Sprint(report.Errors))
	return nil
}

// summarizeTimeline covers the operations that ended from startSecond until before endSecond.
func summarizeTimeline(timeline []workload.TimelineEntry, operation string, startSecond, endSecond int) string {
	var successCount, errorCount, p99, maxLatency int64
	counts := map[int64]int64{}
	for _, entry := range timeline {
		if entry.Operation == operation && entry.Second >= startSecond && entry.Second < endSecond {
			successCount, errorCount = successCount+entry.SuccessCount, errorCount+entry.ErrorCount
			for latency, count := range entry.LatencyCounts {
				counts[latency] += count
			}
		}
	}
	remainingCount := successCount * 99 / 100
	for _, maxLatency = range slices.Sorted(maps.Keys(counts)) {
		if remainingCount >= 0 {
			p99, remainingCount = maxLatency, remainingCount-counts[maxLatency]
		}
	}
	return fmt.Sprintf("%d/%d (%d errors)", p99, maxLatency, errorCount)
}

// runUnderLoad runs steps beside a checked load through the gateways among nodes.
func (c *localCluster) runUnderLoad(ctx context.Context, nodes []*node, steps func(*checkedLoad) error) error {
	load, err := c.startCheckedLoad(ctx, nodes)
	if err != nil {
		return err
	}
	err = steps(load)
	return errors.Join(err, load.finishLoad())
}
