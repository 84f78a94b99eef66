package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/rovana-cloud/kshard/test/harness"
)

var metricNamePattern = regexp.MustCompile(`\b(?:kshard|process)_[a-z_]+`)

// samples maps each series, as the text format spells it, to its highest value on any node.
type samples map[string]float64

func scrapeMetrics(t *testing.T, client *http.Client, urls ...string) samples {
	scraped := samples{}
	for _, url := range urls {
		text, err := fetchURL(client, url+"/metrics")
		require.NoError(t, err)
		for line := range strings.Lines(text) {
			if separator := strings.LastIndexByte(line, ' '); line[0] != '#' {
				value, err := strconv.ParseFloat(strings.TrimSpace(line[separator:]), 64)
				require.NoError(t, err)
				scraped[line[:separator]] = max(scraped[line[:separator]], value)
			}
		}
	}
	return scraped
}

// checkRange returns an error unless series exists with a value from low to high.
func (s samples) checkRange(series string, low, high float64) error {
	if value, exists := s[series]; !exists || value < low || value > high {
		return fmt.Errorf("%s is %v (exists: %t), expected %v to %v", series, value, exists, low, high)
	}
	return nil
}

func (s samples) checkValue(series string, expected float64) error {
	return s.checkRange(series, expected, expected)
}

func readRepositoryFile(t *testing.T, path string) string {
	data, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(t), path))
	require.NoError(t, err)
	return string(data)
}

func TestMetricsDescribeTheCluster(t *testing.T) {
	const large = 1e18
	// Node 1 is the coordinator and the gateway. Shard 1 is on one storage node and shard 2, which has
	// the events, on the other.
	d := createDeployment(t, 1, harness.RoleCoordinator+", "+harness.RoleGateway, harness.RoleStorage, harness.RoleStorage)
	d.createCertificates(t)
	nodes, urls := map[uint64]*harness.Process{}, []string{}
	for id := 1; id <= 3; id++ {
		nodes[uint64(id)], urls = d.startNode(t, id, d.listNodeTLSFlags(id)...), append(urls, "https://"+d.getMetricsAddress(id))
	}
	client, ctx := d.connectWithTLS(t, 1, "client"), harness.NewContext(t)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.loadTLSConfig(t, "client")}}
	defer httpClient.CloseIdleConnections()
	waitForPut(t, client, "value")
	const eventsPrefix = "/registry/events/"
	events := client.Watch(ctx, eventsPrefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	<-events
	for _, key := range []string{eventsPrefix + "default/a", eventsPrefix + "default/b", "/registry/example.com/\"\xff/a"} {
		_, err := client.Put(ctx, key, "value")
		require.NoError(t, err)
	}
	_, err := client.Get(ctx, eventsPrefix, clientv3.WithPrefix(), clientv3.WithRev(1<<50))
	require.Error(t, err)
	d.runAdminCommand(t, "move", "pods", "--to", "2")
	d.runAdminCommand(t, "settings", "--min-retention", "2s")
	backupTime := float64(time.Now().Unix())
	d.runAdminCommand(t, "backup", d.getPath("test.backup"))

	var healthy samples
	harness.WaitUntil(t, "the metrics describe the load", func() error {
		healthy = scrapeMetrics(t, httpClient, urls...)
		return errors.Join(
			healthy.checkValue(`kshard_request_duration_seconds_count{operation="Put",resource="events"}`, 2),
			healthy.checkValue(`kshard_requests_total{code="OutOfRange",operation="List",resource="events"}`, 1),
			healthy.checkValue(`kshard_requests_total{code="OK",operation="Put",resource="\\\"\\xff.example.com"}`, 1),
			healthy.checkValue("kshard_watches", 1), healthy.checkValue("kshard_watch_events_total", 2), healthy.checkValue("kshard_watch_lag_seconds", 0),
			healthy.checkValue("kshard_moves_completed_total", 1),
			healthy.checkRange("kshard_last_backup_timestamp_seconds", backupTime, float64(time.Now().Unix())),
			healthy.checkValue("kshard_cluster_problems", 3), // The catalog and both shards have one replica.
			healthy.checkValue(`kshard_shard_keys{shard="2"}`, 2), healthy.checkValue(`kshard_shard_healthy_replicas{shard="2"}`, 1),
			healthy.checkValue(`kshard_resource_available{resource="events"}`, 1), healthy.checkValue(`kshard_replica_is_leader{shard="2"}`, 1),
			healthy.checkRange("kshard_log_sync_duration_seconds_count", 1, large), healthy.checkRange("kshard_disk_available_bytes", 1, large),
			healthy.checkRange("kshard_sequencer_allocation_duration_seconds_count", 1, large), healthy.checkRange("kshard_history_age_seconds", 0.5, large),
		)
	})

	t.Run("every metric that a file names exists", func(t *testing.T) {
		require.True(t, json.Valid([]byte(readRepositoryFile(t, "deploy/monitoring/dashboard.json"))))
		isExported := map[string]bool{}
		for series := range healthy {
			isExported[metricNamePattern.FindString(series)] = true
		}
		for _, path := range []string{"deploy/monitoring/alerts.yaml", "deploy/monitoring/dashboard.json", "docs/monitoring.md"} {
			names := metricNamePattern.FindAllString(readRepositoryFile(t, path), -1)
			require.NotEmpty(t, names)
			for _, name := range names {
				// A query must name a series. The page names a histogram without a suffix.
				require.True(t, isExported[name] || (strings.HasSuffix(path, ".md") && isExported[name+"_bucket"]), "%s names %s", path, name)
			}
		}
	})
	t.Run("every metric is documented", func(t *testing.T) {
		page, suffix := readRepositoryFile(t, "docs/monitoring.md"), regexp.MustCompile(`_(bucket|sum|count)$`)
		for series := range healthy {
			if name := suffix.ReplaceAllString(metricNamePattern.FindString(series), ""); strings.HasPrefix(name, "kshard_") {
				require.True(t, strings.Contains(page, "`"+name+"`"), "docs/monitoring.md lacks %s", name)
			}
		}
	})
	t.Run("a client that does not read makes its watch lag", func(t *testing.T) {
		connection, err := grpc.NewClient(d.getClientAddress(1),
			grpc.WithTransportCredentials(credentials.NewTLS(d.loadTLSConfig(t, "client"))), grpc.WithStaticStreamWindowSize(64<<10))
		require.NoError(t, err)
		stream, err := pb.NewWatchClient(connection).Watch(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(testKey)}}}))
		_, err = stream.Recv()
		require.NoError(t, err)
		for range 12 {
			waitForPut(t, client, strings.Repeat("x", 1<<20))
		}
		harness.WaitUntil(t, "the watch is behind", func() error {
			stalled := scrapeMetrics(t, httpClient, urls[0])
			return errors.Join(stalled.checkValue("kshard_watches_behind", 1), stalled.checkRange("kshard_watch_lag_seconds", 1, large), stalled.checkValue("kshard_watch_feed_lag_seconds", 0))
		})
		harness.WaitUntil(t, "status reports the watch", func() error {
			if output := d.runAdminCommand(t, "status"); !strings.Contains(output, "behind, so its client acts on old objects") {
				return fmt.Errorf("status has no problem for the watch:\n%s", output)
			}
			return nil
		})
		require.NoError(t, connection.Close())
		harness.WaitUntil(t, "the lag ends", func() error { return scrapeMetrics(t, httpClient, urls[0]).checkValue("kshard_watch_lag_seconds", 0) })
	})
	t.Run("metrics and status name the resources of a dead shard", func(t *testing.T) {
		var status harness.Status
		require.NoError(t, json.Unmarshal([]byte(d.runAdminCommand(t, "status", "--output", "json")), &status))
		targetNode := status.GetShard(2).Leader
		nodes[targetNode].Kill()
		harness.WaitUntil(t, "the metrics describe the outage", func() error {
			failed := scrapeMetrics(t, httpClient, urls[0])
			return errors.Join(
				failed.checkValue(`kshard_shard_has_leader{shard="2"}`, 0), failed.checkValue(fmt.Sprintf(`kshard_cluster_node_live{node="%d"}`, targetNode), 0),
				failed.checkValue(`kshard_resource_available{resource="events"}`, 0), failed.checkValue(`kshard_resource_available{resource="configmaps"}`, 1),
				failed.checkRange("kshard_watch_lag_seconds", 2, large),
			)
		})
		require.Regexp(t, `shard 2 has no leader.*\n  affects: events, leases, pods\n- node \d .* no heartbeat.*\n  affects: events, leases, pods\n`, d.runAdminCommand(t, "status"))
	})
}
