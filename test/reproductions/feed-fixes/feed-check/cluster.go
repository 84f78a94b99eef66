package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	childMutex     sync.Mutex
	childProcesses []*process
)

type process struct {
	command   *exec.Cmd
	hasExited atomic.Bool
}

func startProcess(logPath, program string, arguments ...string) *process {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	checkSetup(err, "open "+logPath)
	defer func() { _ = logFile.Close() }()
	p := &process{command: exec.Command(program, arguments...)}
	p.command.Stdout, p.command.Stderr = logFile, logFile
	checkSetup(p.command.Start(), "start "+program)
	go func() {
		_ = p.command.Wait()
		p.hasExited.Store(true)
	}()
	childMutex.Lock()
	defer childMutex.Unlock()
	childProcesses = append(childProcesses, p)
	return p
}

func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) killAndWait() {
	p.sendSignal(syscall.SIGKILL)
	waitUntil(10*time.Second, p.hasExited.Load)
}

func killChildProcesses() {
	childMutex.Lock()
	for _, p := range childProcesses {
		p.killAndWait()
	}
}

type nodeOptions struct {
	roles     string
	memoryMiB int
}

// cluster numbers its nodes from 1. Node N listens on ports 7000+N (peers), 7100+N (clients) and 7200+N (metrics).
type cluster struct {
	directory string
	options   []nodeOptions
	nodes     []*process
	gatewayID int
}

// newDefaultLayout returns three nodes with the coordinator and storage roles, and gateway 4.
func newDefaultLayout(gatewayMiB int) []nodeOptions {
	storage := nodeOptions{"coordinator, storage", getParameter("STORAGE_MIB", 1024)}
	return []nodeOptions{storage, storage, storage, {"gateway", gatewayMiB}}
}

func getEndpoint(nodeID int) string { return fmt.Sprintf("127.0.0.1:%d", 7100+nodeID) }

func getPeerListenAddress(nodeID int) string {
	return fmt.Sprintf("127.0.0.1:%d", 7000+nodeID)
}

// startCluster returns once all shards have a leader. Each setting is a line of the cluster file's settings.
func startCluster(shardCount int, options []nodeOptions, settings ...string) *cluster {
	directory, err := os.MkdirTemp("", "cluster-")
	checkSetup(err, "create the data directory")
	c := &cluster{directory: directory, options: options, nodes: make([]*process, len(options)+1)}
	text := fmt.Sprintf("name: test\nshards: %d\nreplicas: 3\n", shardCount)
	if len(settings) > 0 {
		text += "settings:\n  " + strings.Join(settings, "\n  ") + "\n"
	}
	text += "nodes:\n"
	for index, node := range options {
		id := index + 1
		text += fmt.Sprintf("  - id: %d\n    roles: [%s]\n    peer_address: 127.0.0.1:%d\n    metrics_address: 127.0.0.1:%d\n", id, node.roles, 7000+id, 7200+id)
		if strings.Contains(node.roles, "gateway") {
			text += "    client_address: " + getEndpoint(id) + "\n"
			c.gatewayID = id
		}
	}
	checkSetup(os.WriteFile(c.getPath("cluster.yaml"), []byte(text), 0o600), "write cluster.yaml")
	for index := range options {
		c.startNode(index + 1)
	}
	if !waitUntil(60*time.Second, func() bool { return c.readStatus().IsReady }) {
		log, _ := os.ReadFile(c.getPath("1.log"))
		failSetup("the cluster is not ready after 60 s: %s", log)
	}
	return c
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) startNode(id int) {
	name := strconv.Itoa(id)
	arguments := []string{"node", "--cluster-file", c.getPath("cluster.yaml"), "--id", name, "--data-dir", c.getPath(name),
		"--memory-limit", fmt.Sprintf("%dMiB", c.options[id-1].memoryMiB), "--listen-peer", getPeerListenAddress(id)}
	c.nodes[id] = startProcess(c.getPath(name+".log"), cmp.Or(os.Getenv("NODE_PROGRAM"), "kshard"), append(arguments, strings.Fields(os.Getenv("NODE_FLAGS"))...)...)
}

func (c *cluster) runAdminCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, cmp.Or(os.Getenv("NODE_PROGRAM"), "kshard"), append(arguments, "--endpoints", getEndpoint(c.gatewayID))...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, errorOutput.String())
	}
	return string(output), err
}

type clusterStatus struct {
	IsReady bool `json:"is_ready"`
	Shards  []struct {
		ID, Leader int
		Replicas   []int
	}
	Problems []struct{ Description string }
}

func (c *cluster) readStatus() (status clusterStatus) {
	output, _ := c.runAdminCommand("status", "--output", "json")
	_ = json.Unmarshal([]byte(output), &status)
	return status
}
