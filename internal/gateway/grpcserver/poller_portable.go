//go:build !linux || portablepoll

package grpcserver

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// poller serves development machines without epoll. It uses poll(2), whose cost grows with the
// number of connections. The build tag portablepoll selects it on Linux, for tests.
// Its methods are documented in poller_epoll.go.
type poller struct {
	pipeReader, pipeWriter *os.File
	// entries[0] is the pipe that interrupts a wait.
	entries []unix.PollFd
	ready   []int
}

func newPoller() (*poller, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &poller{pipeReader: reader, pipeWriter: writer}
	return p, p.add(int(reader.Fd()))
}

func (p *poller) findIndex(descriptor int) int {
	return slices.IndexFunc(p.entries, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })
}

func (p *poller) add(descriptor int) error {
	p.entries = append(p.entries, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	return nil
}

func (p *poller) setInterest(descriptor int, isWriting bool) error {
	entry := &p.entries[p.findIndex(descriptor)]
	if entry.Events = unix.POLLIN; isWriting {
		entry.Events = unix.POLLOUT
	}
	return nil
}

func (p *poller) remove(descriptor int) {
	index := p.findIndex(descriptor)
	p.entries = slices.Delete(p.entries, index, index+1)
}

func (p *poller) collectReady(timeoutMilliseconds int) []int {
	p.ready = p.ready[:0]
	if _, err := unix.Poll(p.entries, timeoutMilliseconds); err == nil {
		for _, entry := range p.entries[1:] {
			if entry.Revents != 0 {
				p.ready = append(p.ready, int(entry.Fd))
			}
		}
	}
	return p.ready
}

func (p *poller) poll() []int     { return p.collectReady(0) }
func (p *poller) wait() []int     { return p.collectReady(-1) }
func (p *poller) interrupt()      { _, _ = p.pipeWriter.Write([]byte{0}) }
func (p *poller) clearInterrupt() { _, _ = p.pipeReader.Read([]byte{0}) }

func (p *poller) close() {
	_ = p.pipeReader.Close()
	_ = p.pipeWriter.Close()
}

func readSocket(descriptor int, buffer []byte) (int, error) { return unix.Read(descriptor, buffer) }
func writeSocket(descriptor int, data []byte) (int, error)  { return unix.Write(descriptor, data) }

func (p *poller) waitForInterrupt() { _, _ = unix.Poll(p.entries[:1], -1) }
