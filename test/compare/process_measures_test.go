package compare

import (
	"context"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

// measureRestart applies the latency rate after a cold start, with no warm-up. Only the generator's
// list of all keys precedes that load.
func (s *system) measureRestart(b *testing.B) figures {
	seconds := s.restartCold(b)
	config := s.newMixConfig(s.getLatencyRate())
	config.Warmup = 0
	result := getTailLatencies("cold ", s.runTrial(b, "cold", config), workload.Read, workload.Write)
	result["restart s"] = seconds
	return result
}

// restartCold kills every server, evicts the data from the page cache, and times the start.
func (s *system) restartCold(b *testing.B) (seconds float64) {
	for _, server := range s.servers {
		server.process.Kill()
	}
	for _, server := range s.servers {
		evictFromPageCache(b, server.dataDirectory)
	}
	return measureSeconds(func() {
		for _, server := range s.servers {
			server.start(b)
		}
		s.waitUntilServing(b)
	})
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

func measureSeconds(action func()) float64 {
	startTime := time.Now()
	action()
	return time.Since(startTime).Seconds()
}
