package compare

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

// measureRestart kills every server, evicts the data from the page cache, times the start, and then
// applies the fixed rate with no warm-up. Only the generator's list of all keys precedes that load.
func (s *system) measureRestart(b *testing.B) figures {
	for _, server := range s.servers {
		server.process.Kill()
	}
	for _, server := range s.servers {
		evictFromPageCache(b, server.dataDirectory)
	}
	seconds := measureSeconds(func() {
		for _, server := range s.servers {
			server.start(b)
		}
		s.waitUntilServing(b)
	})
	config := s.newMixConfig(*latencyRate)
	config.Warmup = 0
	result := getTailLatencies("cold ", s.runTrial(b, "cold", config), workload.Read, workload.Write)
	result["restart s"] = seconds
	return result
}

// waitUntilServing waits until every cluster counts all its keys, which needs every shard.
func (s *system) waitUntilServing(b *testing.B) {
	for _, route := range append([]workload.Route{{Endpoints: s.endpoints}}, s.routes...) {
		client := s.newClient(b, route.Endpoints)
		harness.WaitUntil(b, s.name+" serves reads", func() error {
			ctx, cancel := context.WithTimeout(b.Context(), 5*time.Second)
			defer cancel()
			_, err := client.Get(ctx, "/", clientv3.WithPrefix(), clientv3.WithCountOnly())
			return err
		})
	}
}

func evictFromPageCache(b *testing.B, directory string) {
	require.NoError(b, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			harness.RequireCommand(b, "dd", "of="+path, "oflag=nocache", "conv=notrunc,fdatasync", "count=0")
		}
		return err
	}))
}

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// measureMemory reports peak resident sizes since the servers started. They include etcd's mapped file.
func (s *system) measureMemory(b *testing.B) figures {
	var largest, total float64
	for _, pid := range s.listPIDs() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		require.NoError(b, err)
		kibibytes, err := strconv.ParseFloat(string(peakMemoryPattern.FindSubmatch(status)[1]), 64)
		require.NoError(b, err)
		largest, total = max(largest, kibibytes/1024), total+kibibytes/1024
	}
	return figures{"peak MiB, largest server": largest, "peak MiB, sum": total}
}

func measureSeconds(action func()) float64 {
	startTime := time.Now()
	action()
	return time.Since(startTime).Seconds()
}
