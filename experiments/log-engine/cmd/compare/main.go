// Command compare runs one workload on one storage engine and prints a line per metric. It creates its
// files under TMPDIR and deletes them.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

var (
	engineName    = flag.String("engine", "log", "log, log-mmap, pebble, badger or null")
	workloadName  = flag.String("workload", "pods", "pods, leases, events, life-cycle, expiry, restart or concurrent")
	keyCount      = flag.Int("keys", 3_000_000, "objects of all types; for life-cycle and expiry, keys of the replica")
	writeCount    = flag.Int("writes", 1_000_000, "measured writes of a mix")
	historySize   = flag.Int("history", 400_000, "retained changes")
	valueBytes    = flag.Int("value-bytes", 1200, "value size")
	batchSize     = flag.Int("batch", 20, "writes per commit")
	withPrevious  = flag.Bool("with-previous", false, "read the previous value of each write, as a replica with watches does")
	valueCacheMiB = flag.Int64("value-cache-mib", 600, "value cache of the pebble engine")
	blockCacheMiB = flag.Int64("block-cache-mib", 400, "block cache of the pebble engine")
	profilePath   = flag.String("profile", "", "output file of a CPU profile")
)

type driver struct {
	store
	directory string
	random    *rand.Rand
	value     []byte
	revision  domain.Revision
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func main() {
	flag.Parse()
	d := &driver{directory: requireValue(os.MkdirTemp("", "compare")), random: rand.New(rand.NewPCG(1, 2)), value: make([]byte, *valueBytes)}
	defer func() { _ = os.RemoveAll(d.directory) }()
	requireValue(rand.NewChaCha8([32]byte{}).Read(d.value))
	d.store = requireValue(openStore(*engineName, d.directory))
	if *profilePath != "" {
		requireSuccess(pprof.StartCPUProfile(requireValue(os.Create(*profilePath))))
		defer pprof.StopCPUProfile()
	}
	switch *workloadName {
	case "life-cycle":
		d.measureLifeCycle()
	case "expiry":
		d.measureExpiry()
	case "restart":
		d.measureRestart()
	case "concurrent":
		d.measureConcurrency()
	default:
		d.measureMix()
	}
	requireSuccess(d.Close())
}

func reportMetric(name string, value float64) {
	fmt.Printf("%s\t%s\t%s\t%.2f\n", *workloadName, name, *engineName, value)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readIOCounter returns a field of /proc/self/io.
func readIOCounter(name string) (value float64) {
	_, text, _ := strings.Cut(string(requireValue(os.ReadFile("/proc/self/io"))), name+":")
	requireValue(fmt.Sscan(text, &value))
	return value
}

func readHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func (d *driver) listFiles() []string {
	return requireValue(filepath.Glob(filepath.Join(d.directory, "*")))
}

func (d *driver) readDiskBytes() (total float64) {
	for _, path := range d.listFiles() {
		if info, err := os.Stat(path); err == nil {
			total += float64(info.Sys().(*syscall.Stat_t).Blocks * 512)
		}
	}
	return total
}

// evictFiles removes the store's files from the page cache.
func (d *driver) evictFiles() {
	for _, path := range d.listFiles() {
		file := requireValue(os.Open(path))
		requireSuccess(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		requireSuccess(file.Close())
	}
}

// measureReads reports the process's CPU time per operation.
func measureReads(name string, operationCount int, run func()) {
	start := readCPUTime()
	run()
	reportMetric("cpu-us/"+name, float64(readCPUTime()-start)/1e3/float64(operationCount))
}

// measureWrites includes the final flush and its compactions.
func (d *driver) measureWrites(name string, operationCount int, run func()) {
	measureReads(name, operationCount, func() {
		run()
		requireSuccess(d.Flush())
	})
}

// appendVersion appends a conditional put, or a tombstone if value is nil.
func (d *driver) appendVersion(w writer, key string, value []byte, deadline time.Duration) {
	d.revision++
	previous := requireValue(w.GetLatest(key, *withPrevious))
	version := domain.KeyValue{Key: key, ModRevision: d.revision}
	if value != nil {
		version.Value, version.Deadline, version.Version, version.CreateRevision = value, deadline, previous.Version+1, previous.CreateRevision
		if !previous.IsLive() {
			version.CreateRevision = d.revision
		}
	}
	requireSuccess(w.Append(domain.StoredVersion{KeyValue: version, Request: domain.RequestID{Session: 1, Number: uint64(d.revision)}}, previous))
}

func (d *driver) writeBatches(count int, write func(w writer, index int)) {
	for start := 0; start < count; start += *batchSize {
		requireSuccess(d.runWriter(func(w writer) error {
			for index := start; index < min(start+*batchSize, count); index++ {
				write(w, index)
			}
			return nil
		}))
	}
}

func (d *driver) putKeys(count int, getKey func(index int) string) {
	d.writeBatches(count, func(w writer, index int) { d.appendVersion(w, getKey(index), d.value, 0) })
}

func (d *driver) discardStep(revision domain.Revision, limit int, elapsed time.Duration) (isComplete bool) {
	requireSuccess(d.runWriter(func(w writer) (err error) {
		isComplete, err = w.Discard(revision, limit, elapsed)
		return err
	}))
	return isComplete
}

func (d *driver) discardAll(revision domain.Revision, elapsed time.Duration) {
	for isComplete := false; !isComplete; {
		isComplete = d.discardStep(revision, 4096, elapsed)
	}
}
