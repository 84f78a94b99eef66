package process

import (
	"fmt"
	"io/fs"
	"strings"
	"time"
)

const (
	// contentionWindow is the shortest period over which a contentionMeter averages.
	contentionWindow = 250 * time.Millisecond
	// Above maxForeignShare of the CPUs, further work shares cores with other processes, because most cores have two CPUs.
	maxForeignShare = 0.5
	// clockTick is the unit of /proc/stat.
	clockTick = 10 * time.Millisecond
)

// contentionMeter measures how much other processes use the CPUs of this one. It belongs to the event loop.
type contentionMeter struct {
	root        fs.FS
	start       cpuTimes
	startTime   time.Time
	isContended bool
}

// cpuTimes are sums over the CPUs that the process may use, except own, which is the process's part of busy.
type cpuTimes struct{ total, busy, own time.Duration }

// checkContention returns the result of the last complete window, or false without /proc.
func (m *contentionMeter) checkContention(now time.Time, readOwnTime func() time.Duration) bool {
	if now.Sub(m.startTime) >= contentionWindow {
		end := readCPUTimes(m.root)
		end.own = readOwnTime()
		foreign, total := end.busy-m.start.busy-(end.own-m.start.own), end.total-m.start.total
		m.isContended = total > 0 && float64(foreign) > maxForeignShare*float64(total)
		m.start, m.startTime = end, now
	}
	return m.isContended
}

func readCPUTimes(root fs.FS) (times cpuTimes) {
	status, _ := fs.ReadFile(root, "proc/self/status")
	_, allowedList, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	allowedList, _, _ = strings.Cut(allowedList, "\n")
	statistics, _ := fs.ReadFile(root, "proc/stat")
	for line := range strings.Lines(string(statistics)) {
		var cpu int
		var user, nice, system, idle, wait, interrupt, softInterrupt int64
		if strings.HasPrefix(line, "cpu ") {
			continue
		}
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d", &cpu, &user, &nice, &system, &idle, &wait, &interrupt, &softInterrupt); err != nil {
			break
		}
		if containsCPU(allowedList, cpu) {
			busy := user + nice + system + interrupt + softInterrupt
			times.busy, times.total = times.busy+time.Duration(busy)*clockTick, times.total+time.Duration(busy+idle+wait)*clockTick
		}
	}
	return times
}

// containsCPU takes a list such as "0-3,8".
func containsCPU(list string, cpu int) bool {
	for part := range strings.SplitSeq(list, ",") {
		var first, last int
		if count, _ := fmt.Sscanf(part, "%d-%d", &first, &last); count > 0 && first <= cpu && cpu <= max(first, last) {
			return true
		}
	}
	return false
}
