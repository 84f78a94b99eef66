package raftgroup

import "time"

const (
	maxVoteBackoff = 4
	// Elections that follow within voteBackoffLifetime keep the backoff, so a repeated transfer succeeds too.
	voteBackoffLifetime = 10 * time.Second
)

// voteWait is how long a replica lets the election of a term run before it starts the next. The wait doubles
// with each term that commits nothing, or a round trip above campaignInterval would never elect a leader.
type voteWait struct {
	// The wait for term, which is zero before the first, lasts from start until end and has been doubled backoff times.
	term       uint64
	start, end time.Duration
	backoff    int
	// termCount is the number of terms that have begun since the last one with a commit.
	termCount int
}

// getRemaining returns the rest of the wait for term. After a failure the wait also grows with the voter's
// index, since two campaigns that start within one round trip split the votes.
func (w *voteWait) getRemaining(now time.Duration, term uint64, voterIndex int) time.Duration {
	if w.term != term && w.term != 0 {
		if now > w.end+voteBackoffLifetime {
			w.backoff = 0
		}
		w.backoff = min(max(w.termCount, w.backoff), maxVoteBackoff)
		w.termCount++
		doubled := campaignInterval << w.backoff
		w.start, w.end = now, now+doubled+time.Duration(voterIndex)*(doubled-campaignInterval)
	}
	w.term = term
	return w.end - now
}
