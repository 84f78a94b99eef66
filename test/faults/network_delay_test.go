//go:build linux

package faults

import (
	"bytes"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
)

// addDelayProxies redirects the future peer connections of targetNode through this process, which delays
// what targetNode sends by the current value of the result. Not every kernel has netem.
func (n *network) addDelayProxies(targetNode *node, nodes []*node) *atomic.Int64 {
	delay := &atomic.Int64{}
	script := "add chain " + n.table + " proxies { type nat hook output priority -100; }"
	for _, target := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(n.t, err)
		n.t.Cleanup(func() { _ = listener.Close() })
		dialers, requestDelay, responseDelay := fmt.Sprint(targetNode.getGroupID()), delay, &atomic.Int64{}
		if target == targetNode {
			dialers, requestDelay, responseDelay = "> "+strconv.Itoa(firstGroupID), responseDelay, requestDelay
		}
		_, port, _ := net.SplitHostPort(target.PeerAddress) // The address is valid.
		script += fmt.Sprintf("\nadd rule %s proxies meta skgid %s tcp dport %s redirect to :%d", n.table, dialers, port, listener.Addr().(*net.TCPAddr).Port)
		go serveProxy(listener, target.PeerAddress, requestDelay, responseDelay)
	}
	n.runScript(script)
	return delay
}

func serveProxy(listener net.Listener, targetAddress string, requestDelay, responseDelay *atomic.Int64) {
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		outbound, err := net.Dial("tcp", targetAddress)
		if err != nil {
			_ = inbound.Close()
			continue
		}
		go copyWithDelay(outbound, inbound, requestDelay)
		go copyWithDelay(inbound, outbound, responseDelay)
	}
}

// copyWithDelay closes destination once source has ended. The copy in the other direction notices a
// failed write.
func copyWithDelay(destination, source net.Conn, delay *atomic.Int64) {
	writes := make(chan func(), 4096)
	defer close(writes)
	go func() {
		for write := range writes {
			write()
		}
		_ = destination.Close()
	}()
	for buffer := make([]byte, 64<<10); ; {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		data, dueTime := bytes.Clone(buffer[:length]), time.Now().Add(time.Duration(delay.Load()))
		writes <- func() {
			time.Sleep(time.Until(dueTime))
			_, _ = destination.Write(data)
		}
	}
}
