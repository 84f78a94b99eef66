package moves

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/underload"
)

const defaultScale = 0.01

// fixture is a running cluster.
type fixture struct {
	*harness.Cluster
	t *testing.T
}

func startCluster(t *testing.T, shardCount, storageNodeCount int, flags ...string) fixture {
	harness.SkipOnEtcd(t)
	options := harness.ClusterOptions{ShardCount: shardCount, StorageNodeCount: storageNodeCount, GatewayCount: 2, Flags: flags}
	return fixture{harness.StartCluster(t, options), t}
}

func (f fixture) runCommand(arguments ...any) string {
	f.t.Helper()
	return f.RequireSubcommand(f.t, formatArguments(arguments)...)
}

func (f fixture) requireFailure(expectedMessage string, arguments ...any) {
	f.t.Helper()
	_, err := f.RunSubcommand(harness.NewContext(f.t), formatArguments(arguments)...)
	require.ErrorContains(f.t, err, expectedMessage)
}

func formatArguments(arguments []any) (texts []string) {
	for _, argument := range arguments {
		texts = append(texts, fmt.Sprint(argument))
	}
	return texts
}

func (f fixture) getStatus() (status admin.Status) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.runCommand("status", "--output", "json")), &status))
	return status
}

func (f fixture) waitForStatus(description string, isExpected func(admin.Status) bool) (status admin.Status) {
	f.t.Helper()
	harness.WaitUntil(f.t, description, func() error {
		if status = f.getStatus(); !isExpected(status) {
			return fmt.Errorf("spans %v, moves %v, problems %v", status.Spans, status.Moves, status.Problems)
		}
		return nil
	})
	return status
}

// listOwners returns the shards of a type, in key order and with repetitions.
func (f fixture) listOwners(typeName string) (owners []domain.ShardID) {
	f.t.Helper()
	for _, route := range keyspace.Table(f.getStatus().Spans).Partition(keyspace.NewPrefixSpan("/registry/" + typeName + "/")) {
		owners = append(owners, route.Shard)
	}
	return owners
}

func countDistinct(shards []domain.ShardID) int {
	return len(slices.Compact(slices.Sorted(slices.Values(shards))))
}

// newLoadConfig returns the reference mix. It has fewer objects than the scale implies, to load fast.
func (f fixture) newLoadConfig() workload.Config {
	scale := defaultScale
	if text := os.Getenv("KSHARD_TEST_SCALE"); text != "" {
		var err error
		scale, err = strconv.ParseFloat(text, 64)
		require.NoError(f.t, err)
	}
	config := workload.NewConfig(scale)
	config.Endpoints, config.Dataset.ObjectCount, config.Dataset.NamespaceCount = f.Endpoints, config.Dataset.ObjectCount/6, 200
	config.APIServerCount, config.ClientsPerServer, config.WatchCount = 4, 2, 300
	config.Warmup, config.Duration, config.EventTTL = 0, 10*time.Minute, 3*time.Second
	return config
}

// runUnderLoad creates the objects and calls action under load. It requires that every answer was
// correct, and that no request failed and no watch ended.
func (f fixture) runUnderLoad(config workload.Config, action func()) *workload.Report {
	f.t.Helper()
	_, err := workload.Load(f.t.Context(), config)
	require.NoError(f.t, err)
	report := underload.RunAction(f.t, config, action)
	require.Empty(f.t, report.Errors)
	require.Zero(f.t, report.UnknownWriteCount)
	require.Positive(f.t, report.Operations[workload.Write].Rate)
	require.Positive(f.t, report.Watches.DeliveryRate)
	require.Zero(f.t, report.Watches.CanceledCount+report.Watches.ExpiredCount+report.Watches.StreamErrorCount+report.Watches.RelistCount, "%+v", report.Watches)
	return report
}
