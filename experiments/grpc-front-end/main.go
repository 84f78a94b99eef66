// Command grpc-front-end measures the server-side cost of one etcd point read with four gRPC
// servers. journal/grpc-front-end.md holds the results.
//
// It starts the chosen server as a child process, loads it with grpc-go clients, checks every
// response and prints the child's resource use per call. In each server a request crosses to one
// event loop, which answers at once with a stored value, as a gateway's shard client would later.
//
//	go run ./experiments/grpc-front-end -server kshard -connections 2000 -rate 40000
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"syscall"
	"time"
)

var (
	serverName      = flag.String("server", "kshard", "stock, tuned, goroutines or kshard")
	serverCPUs      = flag.String("server-cpus", "", "taskset list for the server; empty for no pinning")
	workerCount     = flag.Int("workers", 0, "workers of the kshard server; 0 for its default")
	connectionCount = flag.Int("connections", 8, "client connections")
	callerCount     = flag.Int("callers", 512, "concurrent callers")
	rate            = flag.Int("rate", 0, "calls per second; 0 for a closed loop")
	duration        = flag.Duration("duration", 3*time.Second, "length of the measurement")
	profilePath     = flag.String("profile", "", "file for the server's CPU profile")
	usePerf         = flag.Bool("perf", false, "count the server's system calls with perf, which slows it")
	tlsDirectory    = flag.String("tls-directory", "", "directory for generated certificates; empty for no TLS")
	isChild         = flag.Bool("child", false, "run as the server (internal)")
)

// usage is the cumulative resource use of the server.
type usage struct {
	Address                                           string
	UserTime, SystemTime                              time.Duration
	ThreadWakeups, GoroutineRuns, Allocations, Memory int64
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getUsage(address string) usage {
	var process syscall.Rusage
	checkError(syscall.Getrusage(syscall.RUSAGE_SELF, &process))
	samples := []metrics.Sample{
		{Name: "/sched/latencies:seconds"}, {Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	result := usage{
		Address: address, UserTime: time.Duration(process.Utime.Nano()), SystemTime: time.Duration(process.Stime.Nano()),
		ThreadWakeups: process.Nvcsw, Allocations: int64(samples[1].Value.Uint64()), Memory: int64(samples[2].Value.Uint64() + samples[3].Value.Uint64()),
	}
	// The runtime records the latency of one in eight times that a goroutine starts to run.
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		result.GoroutineRuns += 8 * int64(count)
	}
	return result
}

// runChild serves, and answers each line of its input with its usage. The line "gc" first
// collects garbage.
func runChild() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(err)
	startServer(*serverName, listener)
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		checkError(err)
		checkError(pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		if input.Text() == "gc" {
			runtime.GC()
			runtime.GC()
		}
		checkError(json.NewEncoder(os.Stdout).Encode(getUsage(listener.Addr().String())))
	}
}

func main() {
	if flag.Parse(); *isChild {
		runChild()
		return
	}
	issueCertificate()
	arguments := append([]string{os.Args[0], "-child"}, os.Args[1:]...)
	if *serverCPUs != "" {
		arguments = append([]string{"taskset", "-c", *serverCPUs}, arguments...)
	}
	child := exec.Command(arguments[0], arguments[1:]...)
	child.Stderr = os.Stderr
	input, err := child.StdinPipe()
	checkError(err)
	output, err := child.StdoutPipe()
	checkError(err)
	checkError(child.Start())
	decoder := json.NewDecoder(output)
	queryUsage := func(command string) (result usage) {
		fmt.Fprintln(input, command)
		checkError(decoder.Decode(&result))
		return result
	}

	empty := queryUsage("gc")
	connections := openConnections(empty.Address)
	sendLoad(connections, time.Second)
	stopCounting := countSystemCalls(child.Process.Pid)
	before := queryUsage("")
	latencies := sendLoad(connections, *duration)
	after := queryUsage("")
	systemCalls := stopCounting(len(latencies))
	idle := queryUsage("gc")
	checkError(input.Close())
	checkError(child.Wait())

	callCount := float64(len(latencies))
	userTime, systemTime := float64(after.UserTime-before.UserTime)/1000/callCount, float64(after.SystemTime-before.SystemTime)/1000/callCount
	fmt.Printf("%-10s connections=%d calls/s=%.0f cpu_us=%.1f (user %.1f, system %.1f) thread_wakeups=%.2f goroutine_runs=%.2f allocations=%.1f p50=%v p99=%v idle_bytes/connection=%d%s\n",
		*serverName, *connectionCount, callCount/duration.Seconds(), userTime+systemTime, userTime, systemTime,
		float64(after.ThreadWakeups-before.ThreadWakeups)/callCount, float64(after.GoroutineRuns-before.GoroutineRuns)/callCount,
		float64(after.Allocations-before.Allocations)/callCount, latencies[len(latencies)/2].Round(time.Microsecond),
		latencies[len(latencies)*99/100].Round(time.Microsecond), (idle.Memory-empty.Memory)/int64(*connectionCount), systemCalls)
}
