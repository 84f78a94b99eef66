package process

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// At full speed, a flush or a compaction takes more than a core for a fraction of a second, and the
// replicas of a shard start theirs together. Pausing between writes spreads that work, so that
// requests do not queue behind it. journal/background-pacing.md has the measurements.
const (
	workDuration  = 2 * time.Millisecond
	pauseDuration = 8 * time.Millisecond
	// Pauses draw on a credit that grows by pauseShare of the elapsed time, up to maxPauseCredit.
	// Continuous work therefore keeps most of its speed, and a backlog cannot grow from pacing alone.
	pauseShare     = 0.3
	maxPauseCredit = 3 * time.Second
)

// dutyCycle paces one kind of background work of one database. It is safe for concurrent use.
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

// pacedFS paces the files that one database's flushes and compactions write.
type pacedFS struct {
	vfs.FS
	cycles map[vfs.DiskWriteCategory]*dutyCycle
	// isUrgent suspends the pauses, since commits would wait for them.
	isUrgent func() bool
}

func newPacedFS(fs vfs.FS, isUrgent func() bool) vfs.FS {
	compactions := &dutyCycle{}
	return &pacedFS{fs, map[vfs.DiskWriteCategory]*dutyCycle{
		"pebble-memtable-flush": {}, "pebble-compaction": compactions, "pebble-blob-file-rewrite": compactions,
	}, isUrgent}
}

// Unwrap implements vfs.FS.
func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

// Create implements vfs.FS.
func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if cycle := fs.cycles[category]; err == nil && cycle != nil {
		return pacedFile{file, cycle, fs.isUrgent}, nil
	}
	return file, err
}

type pacedFile struct {
	vfs.File
	cycle    *dutyCycle
	isUrgent func() bool
}

func (f pacedFile) Write(data []byte) (int, error) {
	if !f.isUrgent() {
		time.Sleep(f.cycle.getDelay(time.Now()))
	}
	return f.File.Write(data)
}
