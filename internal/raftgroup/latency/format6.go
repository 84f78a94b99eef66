package latency

// Format version 6 has one field for a whole FollowerReport. This file translates it, and can be deleted once
// codec.MinActiveVersion is 7.

func (r FollowerReport) convertToFormat6() FollowerReport {
	return FollowerReport{QuorumLatency: r.getEffectiveLatency()}
}

// convertFromFormat6 returns a report of a later version unchanged. In version 6, a distant replica looks like one with a stalled disk.
func (r FollowerReport) convertFromFormat6() FollowerReport {
	if r.DiskLatency == 0 {
		r.DiskLatency = r.QuorumLatency
	}
	return r
}
