package shardclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// The scripted shard stands for one whose replicas all load their caches, and serve half of the load meanwhile.
// scripts/measure-cold-start.sh shows the issue on real processes.
func TestKnownIssueLoadAboveTheColdCapacityFails(t *testing.T) {
	const cacheLoadDuration = 30 * time.Second
	s := startSlowShard(t)
	var violation error
	for s.RunFor(recoveryTime); s.GetTime() < recoveryTime+cacheLoadDuration && violation == nil; s.RunFor(serviceTime / 2) {
		s.gateway.Run(func() {
			s.client.Read("key", func(reply *wire.ReadReply) {
				if reply.Status != wire.StatusOK {
					violation = fmt.Errorf("a read failed with status %v", reply.Status)
				}
			})
		})
	}
	knownissue.ExpectFailure(t, violation, "a read failed")
}
