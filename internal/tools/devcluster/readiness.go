package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/server/config"
)

const (
	checkTimeout     = 2 * time.Second
	progressInterval = 5 * time.Second
)

// waitUntilReady returns nil once the cluster is ready or ctx ends, and an error if a node exits.
func (s *supervisor) waitUntilReady(ctx context.Context, endpoints []string) error {
	client, err := admin.NewClient(endpoints[:1], nil)
	if err != nil {
		return err
	}
	defer client.Close()
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: checkTimeout}
	pendingNodes := s.File.Nodes
	checkCluster := func() error {
		for ; len(pendingNodes) > 0; pendingNodes = pendingNodes[1:] {
			if err := checkNode(httpClient, pendingNodes[0]); err != nil {
				return fmt.Errorf("node %d: %w", pendingNodes[0].ID, err)
			}
		}
		return s.checkStatus(ctx, client)
	}
	for nextReportTime := time.Now().Add(progressInterval); ; {
		err := checkCluster()
		if err == nil {
			return nil
		}
		if time.Now().After(nextReportTime) {
			fmt.Fprintf(s.Output, "starting: %v\n", err)
			nextReportTime = time.Now().Add(progressInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-s.exits:
			return err
		case <-time.After(pollInterval):
		}
	}
}

func checkNode(client *http.Client, node config.Node) error {
	response, err := client.Get("http://" + node.MetricsAddress + "/startupz")
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, err := io.ReadAll(response.Body)
	return errors.Join(errors.New(strings.TrimSpace(string(reason))), err)
}

// checkStatus requires a status that scripts can act on: leaders, and the current process IDs.
func (s *supervisor) checkStatus(ctx context.Context, client *admin.Client) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var status admin.Status
	if err := client.Call(ctx, admin.MethodStatus, nil, &status); err != nil {
		return err
	}
	if !status.IsReady {
		return errors.New("a shard has no leader")
	}
	for _, node := range status.Nodes {
		if started := s.children[node.ID]; started != nil && node.PID != started.process.Pid {
			return fmt.Errorf("node %d has not reported to the coordinators", node.ID)
		}
	}
	return nil
}
