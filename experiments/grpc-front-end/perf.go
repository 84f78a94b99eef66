package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// countSystemCalls attaches perf to a process if -perf is set. The returned function detaches it
// and formats the counts per call.
func countSystemCalls(processID int) (stop func(callCount int) string) {
	if !*usePerf {
		return func(int) string { return "" }
	}
	events := "raw_syscalls:sys_enter"
	for _, name := range []string{"read", "recvfrom", "write", "sendto", "epoll_pwait", "futex"} {
		events += ",syscalls:sys_enter_" + name
	}
	var output bytes.Buffer
	perf := exec.Command("perf", "stat", "-x,", "-e", events, "-p", strconv.Itoa(processID))
	perf.Stderr = &output
	checkError(perf.Start())
	time.Sleep(time.Second) // perf does not report when it has attached.
	return func(callCount int) (summary string) {
		checkError(perf.Process.Signal(os.Interrupt))
		_ = perf.Wait() // It exits with the signal.
		for line := range strings.Lines(output.String()) {
			fields := strings.Split(line, ",")
			if count, err := strconv.ParseFloat(fields[0], 64); err == nil && len(fields) > 2 {
				summary += fmt.Sprintf(" %s=%.2f", strings.TrimPrefix(fields[2], "syscalls:sys_enter_"), count/float64(callCount))
			}
		}
		return summary
	}
}
