package sharedwatch

import (
	"runtime"
	"testing"
)

// TestMain uses one processor. With -race, Go 1.26 crashes if two threads run due channel timers of one synctest bubble,
// because they share its race context (runtime.timer.unlockAndRun).
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
