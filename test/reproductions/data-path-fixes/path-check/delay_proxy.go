package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
)

// delayPeerLinks restarts each node with INITIAL_PROGRAM behind a proxy that adds roundTrip to its peer connections.
// The nodes cannot be restarted afterwards.
func (c *cluster) delayPeerLinks(roundTrip time.Duration) {
	for _, node := range c.nodes[1:] {
		node.sendSignal(syscall.SIGTERM)
	}
	checkSetup(os.Setenv("NODE_PROGRAM", os.Getenv("INITIAL_PROGRAM")), "set NODE_PROGRAM")
	for id := 1; id < len(c.nodes); id++ {
		waitUntil(30*time.Second, c.nodes[id].hasExited.Load)
		listener, err := net.Listen("tcp", getPeerListenAddress(id))
		checkSetup(err, "listen for peers")
		address := fmt.Sprint("127.0.0.1:", 7300+id)
		go serveDelayedConnections(listener, address, roundTrip/2)
		checkSetup(os.Setenv("NODE_FLAGS", "--listen-peer "+address), "set NODE_FLAGS")
		c.startNode(id)
	}
	if !waitUntil(time.Minute, func() bool { return c.readStatus().IsReady }) {
		failSetup("the cluster is not ready 60 s after its restart")
	}
}

func serveDelayedConnections(listener net.Listener, address string, delay time.Duration) {
	for {
		client, err := listener.Accept()
		checkSetup(err, "accept a peer")
		server, err := net.Dial("tcp", address)
		if err != nil {
			_ = client.Close()
			continue
		}
		go copyWithDelay(server, client, delay)
		go copyWithDelay(client, server, delay)
	}
}

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 4096)
	defer close(chunks)
	go func() {
		for next := range chunks {
			time.Sleep(time.Until(next.dueTime))
			_, _ = destination.Write(next.data)
		}
		_ = destination.Close()
	}()
	for buffer := make([]byte, 256<<10); ; {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}
	}
}
