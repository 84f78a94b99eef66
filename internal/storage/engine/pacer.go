package engine

import (
	"sync"
	"time"
)

// A sync of the Raft log waits for everything that the disk has accepted before it, and a request waits for a free
// core. At full speed, a flush or a compaction takes a core and several times the bandwidth of the log, on all replicas
// of a shard at once. Three limits spread that work over time. journal/background-pacing.md has the measurements.
//
//	Limit        Scope     Applies to
//	log window   node      all work
//	allowance    node      work that is not urgent; flushes and compactions have one each
//	duty cycle   database  compactions, while their credit lasts
const (
	// Each write of the log starts a window, in which background work may write logWindowBytes. It ends with the next
	// write, or after twice the write's duration. A slow disk therefore slows that work, instead of collecting a backlog
	// that makes each sync longer than the one before. Urgent work may add urgentWindowFactor times the size of the write,
	// and urgentBytesPerSecond. That exceeds the rate of snapshots, which bypass the log.
	logWindowBytes, urgentWindowFactor = 256 << 10, 4
	urgentBytesPerSecond               = 160 << 20
	logPollInterval                    = time.Millisecond

	// An allowance grows by commitFactor times the committed bytes, so flushes keep up at any rate of commits, and
	// by minBytesPerSecond. It does not apply after idleTime without a commit.
	commitFactor, minBytesPerSecond = 1.25, 8 << 20
	maxAllowanceBytes               = 2 << 20
	allowancePollInterval           = 8 * time.Millisecond
	idleTime                        = 100 * time.Millisecond

	workDuration, pauseDuration = 2 * time.Millisecond, 8 * time.Millisecond
	// The credit grows by pauseShare of the elapsed time, up to maxPauseCredit. A bulk load thus leaves no backlog.
	pauseShare, maxPauseCredit = 0.3, 3 * time.Second
)

type workKind int

const (
	workFlush workKind = iota
	workCompaction
	workKindCount
)

// Pacer admits the writes of the flushes and compactions of one node. It is safe for concurrent use.
type Pacer struct {
	mutex sync.Mutex
	// logWriteBytes is the size of the last write of the log, and windowBytes what has been admitted since its start.
	logWriteBytes, windowBytes     int
	isWritingLog                   bool
	windowStartTime, windowEndTime time.Time
	// committedBytes has not been added to the allowances yet.
	committedBytes int64
	// commitTime is the last updateTime at which committedBytes was positive.
	updateTime, commitTime time.Time
	// allowances are in bytes. A write may make one negative.
	allowances [workKindCount]float64
}

// RunLogWrite calls write, which writes and syncs byteCount bytes of the log. It allows one caller at a time.
func (p *Pacer) RunLogWrite(byteCount int, write func()) {
	p.beginLogWrite(time.Now(), byteCount)
	write()
	p.endLogWrite(time.Now())
}

func (p *Pacer) beginLogWrite(now time.Time, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isWritingLog, p.logWriteBytes, p.windowBytes, p.windowStartTime = true, byteCount, 0, now
}

func (p *Pacer) endLogWrite(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isWritingLog, p.windowEndTime = false, now.Add(now.Sub(p.windowStartTime))
}

func (p *Pacer) addCommittedBytes(byteCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.committedBytes += byteCount
}

// tryAdmitWrite returns zero if it has admitted byteCount bytes, and otherwise the delay until the next attempt.
func (p *Pacer) tryAdmitWrite(now time.Time, kind workKind, byteCount int, isUrgent bool) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateAllowances(now)
	maxWindowBytes, needsAllowance := logWindowBytes, !isUrgent && now.Sub(p.commitTime) < idleTime
	if isUrgent {
		maxWindowBytes += urgentWindowFactor*p.logWriteBytes + int(urgentBytesPerSecond*now.Sub(p.windowStartTime).Seconds())
	}
	switch {
	case needsAllowance && p.allowances[kind] < 0:
		return allowancePollInterval
	case (p.isWritingLog || now.Before(p.windowEndTime)) && p.windowBytes >= maxWindowBytes:
		return logPollInterval
	case needsAllowance:
		p.allowances[kind] -= float64(byteCount)
	}
	p.windowBytes += byteCount
	return 0
}

func (p *Pacer) updateAllowances(now time.Time) {
	growth := commitFactor*float64(p.committedBytes) + minBytesPerSecond*max(now.Sub(p.updateTime), 0).Seconds()
	for kind := range p.allowances {
		p.allowances[kind] = min(p.allowances[kind]+growth, maxAllowanceBytes)
	}
	if p.committedBytes > 0 {
		p.commitTime = now
	}
	p.committedBytes, p.updateTime = 0, now
}

// dutyCycle limits the CPU time of the compactions of one database, which may write little. It is safe for concurrent use.
type dutyCycle struct {
	mutex  sync.Mutex
	credit time.Duration
	// resumeTime is the start of the current period of work, which is in the future during a pause.
	resumeTime, lastWriteTime time.Time
}

// getDelay returns how long a write at now must wait.
func (c *dutyCycle) getDelay(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	elapsed := now.Sub(c.lastWriteTime)
	c.credit, c.lastWriteTime = min(c.credit+time.Duration(pauseShare*float64(elapsed)), maxPauseCredit), now
	if elapsed > 4*pauseDuration {
		c.resumeTime = now // A short job ends without a pause.
	} else if now.Sub(c.resumeTime) >= workDuration && c.credit >= pauseDuration {
		c.resumeTime, c.credit = now.Add(pauseDuration), c.credit-pauseDuration
	}
	return max(c.resumeTime.Sub(now), 0)
}
