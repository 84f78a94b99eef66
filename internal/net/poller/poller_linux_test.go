package poller

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Another goroutine may use the owner's state until it interrupts the wait.
func TestSignalDoesNotEndTheWaitForAnInterrupt(t *testing.T) {
	p, err := New()
	require.NoError(t, err)
	defer p.Close()
	threadIDs, returned := make(chan int), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		p.WaitForInterrupt()
		close(returned)
	}()
	threadID := <-threadIDs
	for range 20 {
		require.NoError(t, unix.Tgkill(unix.Getpid(), threadID, unix.SIGURG))
		select {
		case <-returned:
			t.Fatal("WaitForInterrupt returned without an interrupt")
		case <-time.After(5 * time.Millisecond):
		}
	}
	p.Interrupt()
	<-returned
}
