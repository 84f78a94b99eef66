package migration

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

// startClusterWithSpareGateway also returns the node ID of the gateway at the second endpoint.
func startClusterWithSpareGateway(t *testing.T) (cluster *harness.Cluster, gatewayID uint64) {
	cluster = harness.StartCluster(t, harness.ClusterOptions{GatewayCount: 2, Flags: []string{"--balancer=false"}})
	return cluster, cluster.GetStatus(t).GetNodesWithRole(harness.RoleGateway)[1].ID
}

func pauseCoordinators(t *testing.T, cluster *harness.Cluster, status harness.Status) (resume func()) {
	coordinators := status.GetNodesWithRole(harness.RoleCoordinator)
	for _, node := range coordinators {
		cluster.PauseNode(t, node.ID)
	}
	return func() {
		for _, node := range coordinators {
			cluster.ResumeNode(t, node.ID)
		}
	}
}

// callIngest makes one of the calls of `kshard restore`.
func callIngest(ctx context.Context, endpoint string, request ingest.Request) error {
	return callIngestWithReply(ctx, endpoint, request, &ingest.Reply{})
}

func callIngestWithReply(ctx context.Context, endpoint string, request ingest.Request, reply *ingest.Reply) error {
	client, err := admin.NewClient([]string{endpoint}, nil)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.Invoke(ctx, admin.DataMethod, codec.Append(nil, &request), func(data []byte) error { return codec.Decode(data, reply) })
}

// The second gateway reads the catalog before the finish, and acts on that state after it.
func TestDelayedResumptionKeepsRestoredKeys(t *testing.T) {
	const deliveryDelay = 50 * time.Millisecond
	cluster, gatewayID := startClusterWithSpareGateway(t)
	ctx, status := harness.NewContext(t), cluster.GetStatus(t)
	restored := domain.KeyValue{Key: eventKey, Value: payload.Encode(nil), CreateRevision: 5, ModRevision: 5, Version: 1}
	require.NoError(t, callIngest(ctx, cluster.Endpoints[0], ingest.Request{Operation: ingest.Begin, ID: 1}))
	require.NoError(t, callIngest(ctx, cluster.Endpoints[1], ingest.Request{Operation: ingest.Store, ID: 1, KeyValues: []domain.KeyValue{restored}}))

	resumeCoordinators, resumptionErrors := pauseCoordinators(t, cluster, status), make(chan error, 1)
	go func() {
		resumptionErrors <- callIngest(ctx, cluster.Endpoints[1], ingest.Request{Operation: ingest.Begin, ID: 2, PreviousID: 1})
	}()
	time.Sleep(deliveryDelay)
	cluster.PauseNode(t, gatewayID)
	resumeCoordinators()
	// This change answers the gateway's polls, so that none of them reports the finish.
	require.NoError(t, callIngest(ctx, cluster.Endpoints[0], ingest.Request{Operation: ingest.Advance, Revision: 1 << 40}))
	time.Sleep(2 * deliveryDelay)
	require.NoError(t, callIngest(ctx, cluster.Endpoints[0], ingest.Request{Operation: ingest.Finish, ID: 1, Revision: 1 << 40, HistoryFloor: -1}))
	cluster.ResumeNode(t, gatewayID)

	require.ErrorContains(t, <-resumptionErrors, "refused the call")
	require.Len(t, listObjects(t, harness.NewClient(t, cluster.Endpoints), 0), 1)
}

func TestWatchOfOldClusterExpiresOnGatewayWithoutCoordinators(t *testing.T) {
	cluster, gatewayID := startClusterWithSpareGateway(t)
	ctx, status, path := harness.NewContext(t), cluster.GetStatus(t), filepath.Join(t.TempDir(), "test.backup")
	client, staleClient := harness.NewClient(t, cluster.Endpoints[:1]), harness.NewClient(t, cluster.Endpoints[1:])
	oldRevision := parseNumber(t, cluster.RequireSubcommand(t, "backup", path), "at revision") + 1000
	openWatch := staleClient.Watch(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(oldRevision), clientv3.WithCreatedNotify())
	require.True(t, (<-openWatch).Created)

	cluster.PauseNode(t, gatewayID)
	// This change answers the gateway's polls, so that none of them reports the restore.
	require.NoError(t, callIngest(ctx, cluster.Endpoints[0], ingest.Request{Operation: ingest.Advance, Revision: 100}))
	time.Sleep(time.Second / 2)
	require.Zero(t, startSubcommand(t, cluster.Endpoints[:1], "restore", path).WaitForExit(t))
	putValue(t, client, getPodKey(0), "new")
	putValue(t, client, eventKey, "new")
	pauseCoordinators(t, cluster, status)
	cluster.ResumeNode(t, gatewayID)

	requireExpiry(t, staleClient.Watch(ctx, eventKey, clientv3.WithRev(oldRevision)))
	requireExpiry(t, openWatch)
}

// The gateway is paused with lists in flight, which reach the shards after the copy has started.
func TestListsThatStartBeforeImportSeeNoPartOfIt(t *testing.T) {
	const listerCount = 32
	endpoint := harness.StartEtcd(t)
	cluster, gatewayID := startClusterWithSpareGateway(t)
	source, target := harness.NewClient(t, []string{endpoint}), harness.NewClient(t, cluster.Endpoints[1:])
	createObjects(t, source, 10)
	finalCount := int64(len(listObjects(t, source, 0)) + 1)
	listers, ctx := errgroup.WithContext(harness.NewContext(t))
	// The lists' snapshots must be above the source's revisions, as they are after a restart.
	require.NoError(t, callIngest(ctx, cluster.Endpoints[0], ingest.Request{Operation: ingest.Advance, Revision: 1 << 20}))
	var listCount atomic.Int64
	for range listerCount {
		listers.Go(func() error {
			for ; ctx.Err() == nil; listCount.Add(1) {
				switch response, err := target.Get(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithKeysOnly()); {
				case err != nil || response.Count == 0:
				case response.Count == finalCount:
					return nil
				default:
					return fmt.Errorf("a list has %d of %d keys", response.Count, finalCount)
				}
			}
			return ctx.Err()
		})
	}
	harness.WaitUntil(t, "all listers run", func() error {
		if listCount.Load() < 10*listerCount {
			return errors.New("too few lists have ended")
		}
		return nil
	})
	cluster.PauseNode(t, gatewayID)
	running := startImport(t, cluster, endpoint)
	cluster.ResumeNode(t, gatewayID)
	time.Sleep(time.Second)

	putValue(t, source, eventKey, "last")
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.NoError(t, listers.Wait())
}
