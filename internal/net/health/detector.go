package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

const (
	// A node is slow above slowRatio times its peers' latency, and recovers below recoveryRatio times.
	slowRatio     = 3
	recoveryRatio = 2
	// A node may be slow only while it leads, so that each recovery ends in the next demotion. One that is
	// slow again within relapseInterval therefore needs relapseFactor times as long to recover.
	relapseInterval  = 20 * time.Second
	relapseFactor    = 4
	maxRecoveryDelay = 10 * time.Minute
	// stalledLatency is slow even if no peer has a measurement, as when their writes have long finished.
	stalledLatency = time.Second
	// SlowDiskLatency is the latency above which a disk is compared with the second fastest peer, since two followers can replace a leader.
	SlowDiskLatency = stalledLatency / 4
	// idleDiskDelay is how long after a stall a disk without writes starts to recover.
	idleDiskDelay = 30 * time.Second
	// Large values delay everything else on any node, and would follow a leadership to its successor. At saturatingRate
	// bytes of them per second, they explain up to stalledLatency.
	saturatingRate = 32 << 20
)

// Detector decides whether one node is slow. The zero value is ready for use.
type Detector struct {
	// SlowResource is the result. It is empty unless the node is slow.
	SlowResource cluster.Resource
	// onsetTime is zero, or the time since which all samples have been slow.
	onsetTime time.Duration
	// stallTime is that of the last sample with a disk above stalledLatency, or zero.
	stallTime time.Duration
	penalty   backoff.Penalty
}

// AddSample updates SlowResource. listPeers returns the samples of the node's Raft peers.
func (d *Detector) AddSample(now time.Duration, thresholds tuning.Placement, own Sample, listPeers func() []Sample) {
	ratio, minExcess := slowRatio, thresholds.MinExcessLatency
	if d.SlowResource != "" {
		ratio, minExcess = recoveryRatio, minExcess*3/4
	}
	var measured cluster.Resource
	if max(own.CPU, own.Disk, own.Network) > minExcess {
		measured = findSlowResource(own, listPeers(), ratio, minExcess)
	}
	if own.Disk > stalledLatency {
		d.stallTime = now
	}
	if d.onsetTime = cmp.Or(d.onsetTime, now); measured == "" {
		d.onsetTime = 0
		// A disk without writes has no measurement, which is no evidence that its stalls have ended.
		if d.SlowResource == cluster.ResourceDisk && own.Disk == 0 && d.stallTime != 0 && now-d.stallTime < idleDiskDelay {
			d.penalty.RecoveryTime = now
		}
	} else if d.SlowResource != "" {
		d.penalty.RecoveryTime = now
	} else if now-d.onsetTime >= thresholds.SlowDelay {
		d.SlowResource = measured
	}
	limits := backoff.PenaltyLimits{MinDelay: thresholds.MinRecoveryDelay, MaxDelay: maxRecoveryDelay, ResetAge: relapseInterval, GrowthFactor: relapseFactor}
	if d.penalty = d.penalty.Update(now, d.SlowResource != "" && !d.penalty.IsActive, limits); !d.penalty.IsActive {
		d.SlowResource = ""
	}
}

// HasStalledDisk reports whether the disk is slow whatever its peers' latencies are.
func (m *Sample) HasStalledDisk() bool { return m.Disk > stalledLatency+m.getLargeValueDelay() }

func (m *Sample) getLargeValueDelay() time.Duration {
	return stalledLatency * time.Duration(min(m.LargeValueRate, saturatingRate)) / saturatingRate
}

// HasRecovered reports whether own is within the thresholds at which the recovery delay of a slow node starts.
func HasRecovered(thresholds tuning.Placement, own Sample, peers []Sample) bool {
	return findSlowResource(own, peers, recoveryRatio, thresholds.MinExcessLatency*3/4) == ""
}

// findSlowResource compares own with the upper median of peers, so only a minority can be slow, except above SlowDiskLatency. A slow
// CPU raises all three latencies, so it is examined first.
func findSlowResource(own Sample, peers []Sample, ratio int, minExcess time.Duration) cluster.Resource {
	minExcess += own.getLargeValueDelay()
	for _, resource := range []cluster.Resource{cluster.ResourceCPU, cluster.ResourceDisk, cluster.ResourceNetwork} {
		var latencies []time.Duration
		for _, peer := range peers {
			if latency := peer.GetLatency(resource); latency != 0 {
				latencies = append(latencies, latency)
			}
		}
		if len(latencies) == 0 {
			latencies = append(latencies, stalledLatency/slowRatio)
		}
		slices.Sort(latencies)
		median, excess := latencies[len(latencies)/2], minExcess
		if resource == cluster.ResourceNetwork {
			excess *= 2
		} else if resource == cluster.ResourceDisk && own.Disk > SlowDiskLatency {
			median = latencies[min(1, len(latencies)-1)]
		}
		if own.GetLatency(resource) > max(median*time.Duration(ratio), median+excess) {
			return resource
		}
	}
	return ""
}
