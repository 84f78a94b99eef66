// Package devcluster runs a whole cluster on one machine, with one `kshard node` process per node.
//
// Its directory holds cluster.yaml, nodes/ID/node.log and nodes/ID/data.
//
// Run owns that directory and the node processes until it returns.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/internal/server/process"
)

const pollInterval = 20 * time.Millisecond

// Options describe the cluster.
type Options struct {
	// Directory is absolute, and locked by the caller.
	Directory string
	// File lists the nodes. Run sets their addresses and saves it.
	File *config.File
	// ListenAddress is the HOST:PORT of the first gateway.
	ListenAddress string
	// NodeFlags are appended to the command of every node.
	NodeFlags []string
	Output    io.Writer
}

// child is a node process that the supervisor started.
type child struct {
	process *os.Process
	exited  chan struct{}
}

type supervisor struct {
	Options
	children map[domain.NodeID]*child
	// exits receives one error for each child that ends.
	exits chan error
}

func getClusterFilePath(directory string) string { return filepath.Join(directory, "cluster.yaml") }

func (s *supervisor) getNodePath(id domain.NodeID, name string) string {
	return filepath.Join(s.Directory, "nodes", fmt.Sprint(id), name)
}

// findRunningProcess returns the ID of the process that runs the node, whoever started it, or zero.
func (s *supervisor) findRunningProcess(id domain.NodeID) int {
	holder, _ := process.FindLockHolder(s.getNodePath(id, "data")) // No node runs on an unreadable directory.
	return holder
}

// Run starts every node that is not running, reports when the cluster is ready, and stops all
// nodes when ctx ends. A node that exits after that report is neither restarted nor an error.
func Run(ctx context.Context, options Options) (err error) {
	s := &supervisor{Options: options, children: map[domain.NodeID]*child{}, exits: make(chan error, len(options.File.Nodes))}
	host, port, err := config.SplitAddress(s.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	advertisedHost := host
	if config.IsWildcardHost(host) {
		advertisedHost = "127.0.0.1"
	}
	isRunning := func(node config.Node) bool { return s.findRunningProcess(node.ID) != 0 }
	var locks portLocks
	defer locks.releaseAll()
	if err := assignAddresses(s.File, &locks, advertisedHost, port, isRunning); err != nil {
		return err
	}
	if err := s.File.Validate(); err != nil {
		return err
	}
	if err := saveFile(s.Directory, s.File); err != nil {
		return err
	}

	defer func() { err = errors.Join(err, s.stopNodes()) }()
	var endpoints []string
	for _, node := range s.File.Nodes {
		var flags []string
		if node.HasRole(cluster.RoleGateway) {
			endpoints = append(endpoints, node.ClientAddress)
			if _, port, _ := config.SplitAddress(node.ClientAddress); host != advertisedHost {
				flags = []string{"--listen-client", net.JoinHostPort(host, strconv.Itoa(port))}
			}
		}
		if !isRunning(node) {
			if err := s.startNode(node.ID, flags); err != nil {
				return fmt.Errorf("start node %d: %w", node.ID, err)
			}
		}
	}
	if err := s.waitUntilReady(ctx, endpoints); err != nil || ctx.Err() != nil {
		return err
	}
	fmt.Fprintf(s.Output, "kshard is ready at %s (%d nodes; logs in %s)\n",
		strings.Join(endpoints, ","), len(s.File.Nodes), filepath.Join(s.Directory, "nodes", "*", "node.log"))
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-s.exits:
			fmt.Fprintln(s.Output, err)
		}
	}
}

func (s *supervisor) startNode(id domain.NodeID, flags []string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	logPath := s.getNodePath(id, "node.log")
	if err := os.MkdirAll(filepath.Dir(logPath), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }() // The child has its own descriptor.
	command := exec.Command(executable, slices.Concat([]string{
		"node", "--cluster-file", getClusterFilePath(s.Directory), "--id", fmt.Sprint(id), "--data-dir", s.getNodePath(id, "data"),
	}, s.NodeFlags, flags)...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	if err := command.Start(); err != nil {
		return err
	}
	started := &child{process: command.Process, exited: make(chan struct{})}
	s.children[id] = started
	go func() {
		_ = command.Wait() // ProcessState has the outcome.
		close(started.exited)
		s.exits <- fmt.Errorf("node %d ended (%s); the last line of %s is: %s", id, command.ProcessState, logPath, readLastLine(logPath))
	}()
	return nil
}

func readLastLine(path string) string {
	data, _ := os.ReadFile(path) // The line is only a hint.
	text := strings.TrimSpace(string(data))
	return text[strings.LastIndexByte(text, '\n')+1:]
}
