//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

const (
	zoneCount    = 3
	portsPerNode = 3
	pollInterval = 100 * time.Millisecond
)

// node is one entry of the cluster file.
type node struct {
	id                                         int
	role                                       cluster.Role
	zone                                       string
	peerAddress, metricsAddress, clientAddress string
	// command is nil while the node is stopped.
	command *exec.Cmd
}

// localCluster runs each node as a child process, which ends with this one.
type localCluster struct {
	options   options
	directory string
	nodes     []*node
	// hasObjects is true once the objects of the load exist.
	hasObjects bool
}

func newLocalCluster(options options, directory string) (*localCluster, error) {
	c := &localCluster{options: options, directory: directory}
	text := fmt.Sprintf("name: clustersize\nshards: %d\nnodes:\n", options.shardCount)
	for index, role := range slices.Concat(
		slices.Repeat([]cluster.Role{cluster.RoleCoordinator}, options.coordinatorCount),
		slices.Repeat([]cluster.Role{cluster.RoleStorage}, zoneCount*options.shardCount),
		slices.Repeat([]cluster.Role{cluster.RoleGateway}, options.gatewayCount),
	) {
		formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", options.firstPort+portsPerNode*index+offset) }
		added := &node{id: index + 1, role: role, zone: getZone(index), peerAddress: formatAddress(0), metricsAddress: formatAddress(1)}
		text += fmt.Sprintf("  - {id: %d, roles: [%s], zone: %s, peer_address: %q, metrics_address: %q", added.id, role, added.zone, added.peerAddress, added.metricsAddress)
		if role == cluster.RoleGateway {
			added.clientAddress = formatAddress(2)
			text += fmt.Sprintf(", client_address: %q", added.clientAddress)
		}
		c.nodes, text = append(c.nodes, added), text+"}\n"
	}
	return c, os.WriteFile(c.getClusterFile(), []byte(text), 0o600)
}

func getZone(index int) string { return fmt.Sprint("zone-", index%zoneCount) }

func (c *localCluster) getClusterFile() string { return filepath.Join(c.directory, "cluster.yaml") }

func (c *localCluster) getLogPath(n *node) string {
	return filepath.Join(c.directory, strconv.Itoa(n.id)+".log")
}

func (c *localCluster) listNodes(isSelected func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !isSelected(n) })
}

func (c *localCluster) newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(c.options.programDirectory, program), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// startNodes gives each process the threads and the memory of a small machine.
func (c *localCluster) startNodes(ctx context.Context, nodes []*node) error {
	nicePath, err := exec.LookPath("nice")
	if err != nil {
		return err
	}
	for _, n := range nodes {
		threadCount, memoryLimit := "2", "256MiB"
		if n.role == cluster.RoleCoordinator {
			threadCount, memoryLimit = "4", "1GiB"
		}
		log, err := os.OpenFile(c.getLogPath(n), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		command := c.newCommand(ctx, "kshard", "node", "--cluster-file", c.getClusterFile(), "--id", strconv.Itoa(n.id),
			"--data-dir", filepath.Join(c.directory, strconv.Itoa(n.id)), "--memory-limit", memoryLimit, "--log-format", "json", "--enable-pprof")
		if n.role != cluster.RoleCoordinator { // A coordinator must not wait for a processor behind hundreds of other processes.
			command.Path, command.Args = nicePath, append([]string{"nice"}, command.Args...)
		}
		command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS="+threadCount), log
		if err := errors.Join(command.Start(), log.Close()); err != nil {
			return fmt.Errorf("start node %d: %w", n.id, err)
		}
		n.command = command
	}
	return nil
}

// stopNodes sends signal to all running ones of nodes, and then waits for their exits.
func (c *localCluster) stopNodes(nodes []*node, signal syscall.Signal) {
	running := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.command == nil })
	for _, n := range running {
		_ = n.command.Process.Signal(signal) // Fails only if the node has exited.
	}
	for _, n := range running {
		_ = n.command.Wait() // Reports the signal.
		n.command = nil
	}
}

// waitUntil retries check until it returns nil, for at most --timeout.
func (c *localCluster) waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, c.options.timeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w after %v: %w", ctx.Err(), c.options.timeout, err)
		case <-time.After(pollInterval):
		}
	}
}

// waitUntilReady returns once each of nodes has answered /readyz, and each shard has a leader.
func (c *localCluster) waitUntilReady(ctx context.Context, nodes []*node) error {
	return c.waitUntil(ctx, func(ctx context.Context) error {
		for ; len(nodes) > 0; nodes = nodes[1:] {
			if err := checkReadiness(ctx, nodes[0]); err != nil {
				return fmt.Errorf("node %d: %w", nodes[0].id, err)
			}
		}
		status, err := c.fetchStatus(ctx)
		if err == nil && !status.IsReady {
			err = errors.New("a shard has no leader")
		}
		return err
	})
}

// printSettlingTime waits until the status reports no problem. On a saturated machine some node may always count as slow, so a timeout is only printed.
func (c *localCluster) printSettlingTime(ctx context.Context, startTime time.Time) {
	var problems []admin.Problem
	err := c.waitUntil(ctx, func(ctx context.Context) error {
		status, err := c.fetchStatus(ctx)
		if err == nil && len(status.Problems) > 0 {
			problems, err = status.Problems, errors.New("the status has problems")
		}
		return err
	})
	if err != nil {
		fmt.Printf("%v; the last status had %d problems: %.200s\n", err, len(problems), fmt.Sprint(problems))
	} else {
		fmt.Printf("no problems after %.1f s\n", time.Since(startTime).Seconds())
	}
}

func checkReadiness(ctx context.Context, n *node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.metricsAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true // The connection must not count among the node's sockets.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	if err = response.Body.Close(); response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz returned %s", response.Status)
	}
	return err
}

// formatEndpoints returns the value of --endpoints for the gateways among nodes.
func formatEndpoints(nodes []*node) string {
	var addresses []string
	for _, n := range nodes {
		if n.role == cluster.RoleGateway {
			addresses = append(addresses, n.clientAddress)
		}
	}
	return strings.Join(addresses, ",")
}

// runProgram returns the standard output of a program of --programs, also after a failure.
func (c *localCluster) runProgram(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	output, err := c.newCommand(ctx, program, arguments...).Output()
	if exitError := new(exec.ExitError); errors.As(err, &exitError) {
		err = fmt.Errorf("%s %s: %w: %.1000s", program, arguments[0], err, exitError.Stderr)
	}
	return output, err
}

// runSubcommand runs kshard against the last gateway.
func (c *localCluster) runSubcommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.runProgram(ctx, "kshard", append(arguments, "--endpoints", c.nodes[len(c.nodes)-1].clientAddress)...)
}

func (c *localCluster) fetchStatus(ctx context.Context) (status admin.Status, err error) {
	output, err := c.runSubcommand(ctx, "status", "--output", "json")
	if len(output) > 0 {
		err = json.Unmarshal(output, &status)
	}
	return status, err
}
