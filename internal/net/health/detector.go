package health

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

const (
	// A node is slow above slowRatio times its peers' latency, and recovers below recoveryRatio times.
	slowRatio     = 3
	recoveryRatio = 2
	// A node can be slow only while it leads, so that each recovery ends in the next demotion. One that is
	// slow again within relapseInterval therefore needs backoffFactor times as long to recover.
	relapseInterval  = 20 * time.Second
	backoffFactor    = 4
	maxRecoveryDelay = 10 * time.Minute
)

// Detector decides whether one node is slow. The zero value is ready for use.
type Detector struct {
	// isContradicted is true if all samples since contradictionTime have disagreed with wasSlow.
	wasSlow, isContradicted bool
	contradictionTime       time.Duration
	// recoveryDelay is zero until the node has been slow. slowTime is when it last was.
	recoveryDelay, slowTime time.Duration
}

// DiscardEvidence makes the detector ignore earlier samples, after a period without any.
func (d *Detector) DiscardEvidence() { d.isContradicted = false }

// AddSample returns the SlowResource that the node should have, given the current one.
func (d *Detector) AddSample(now time.Duration, limits tuning.Placement, current cluster.Resource, own Sample, peers []Sample) cluster.Resource {
	isSlow := current != ""
	if isSlow != d.wasSlow {
		d.wasSlow, d.isContradicted = isSlow, false
		if isSlow {
			d.updateRecoveryDelay(now, limits)
		}
	}
	measured, delay := findSlowResource(own, peers, slowRatio, limits.MinExcessLatency), limits.SlowDelay
	if isSlow {
		d.slowTime = now
		measured, delay = findSlowResource(own, peers, recoveryRatio, limits.MinExcessLatency*3/4), d.recoveryDelay
	}
	if (measured != "") == isSlow {
		d.isContradicted = false
		return current
	}
	if !d.isContradicted {
		d.isContradicted, d.contradictionTime = true, now
	}
	if now-d.contradictionTime < delay {
		return current
	}
	return measured
}

func (d *Detector) updateRecoveryDelay(now time.Duration, limits tuning.Placement) {
	if now-d.slowTime > relapseInterval {
		d.recoveryDelay = 0
	}
	d.recoveryDelay = min(max(d.recoveryDelay*backoffFactor, limits.MinRecoveryDelay), maxRecoveryDelay)
}

// findSlowResource compares own with the upper median of peers, so only a minority can be slow. A slow
// CPU raises all three latencies, so it is examined first.
func findSlowResource(own Sample, peers []Sample, ratio int, minExcess time.Duration) cluster.Resource {
	for _, resource := range []cluster.Resource{cluster.ResourceCPU, cluster.ResourceDisk, cluster.ResourceNetwork} {
		var latencies []time.Duration
		for _, peer := range peers {
			if latency := peer.GetLatency(resource); latency != 0 {
				latencies = append(latencies, latency)
			}
		}
		if len(latencies) == 0 {
			continue
		}
		slices.Sort(latencies)
		median, excess := latencies[len(latencies)/2], minExcess
		if resource == cluster.ResourceNetwork {
			excess *= 2
		}
		if own.GetLatency(resource) > max(median*time.Duration(ratio), median+excess) {
			return resource
		}
	}
	return ""
}
