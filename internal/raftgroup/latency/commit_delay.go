// Package latency measures the delays of a Raft group, and moves its leadership by them.
package latency

import "time"

// commitDelayLifetime is how long the duration of the last proposal describes a leader without further ones.
const commitDelayLifetime = time.Second

// CommitDelayMeter measures wire.Header.CommitDelay for one term of a leader. A proposal ends when it is applied.
type CommitDelayMeter struct {
	// open has the unapplied proposals, in log order.
	open []openProposal
	// The last applied proposal took lastDuration, and ended at lastEndTime.
	lastDuration, lastEndTime time.Duration
}

type openProposal struct {
	index     uint64
	startTime time.Duration
}

// RecordProposal starts the measurement of the entry at index.
func (m *CommitDelayMeter) RecordProposal(index uint64, now time.Duration) {
	if m.isIdle(now) {
		m.lastDuration = 0
	}
	m.open = append(m.open, openProposal{index, now})
}

// RecordAppliedIndex ends the measurements through index.
func (m *CommitDelayMeter) RecordAppliedIndex(index uint64, now time.Duration) {
	for ; len(m.open) > 0 && m.open[0].index <= index; m.open = m.open[1:] {
		m.lastDuration, m.lastEndTime = now-m.open[0].startTime, now
	}
}

func (m *CommitDelayMeter) isIdle(now time.Duration) bool {
	return len(m.open) == 0 && now-m.lastEndTime >= commitDelayLifetime
}

// GetDelay includes lastDuration, because the age alone returns to zero after each commit of a slow group.
func (m *CommitDelayMeter) GetDelay(now time.Duration) time.Duration {
	switch {
	case len(m.open) > 0:
		return max(now-m.open[0].startTime, m.lastDuration)
	case m.isIdle(now):
		return 0
	default:
		return m.lastDuration
	}
}
