package e2e

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	coordinationv1 "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const (
	loadNamespace      = "load"
	writersPerResource = 4
	// writesPerPhase is how many writes of each resource precede and follow each move.
	writesPerPhase = 300
)

// writeFunction performs the next write of one writer.
type writeFunction func(ctx context.Context, sequenceNumber int) (change, error)

// writeLoad is a set of closed-loop writers of one resource, and their acknowledged writes.
type writeLoad struct {
	group     sync.WaitGroup
	isStopped atomic.Bool

	mutex    sync.Mutex
	changes  []change
	failures []error
}

// TestMoveEventsAndLeases moves both resources to other shards while they are being written.
func TestMoveEventsAndLeases(t *testing.T) {
	t.Parallel()
	kube.RunOnEachVersion(t, testMoveEventsAndLeases)
}

func testMoveEventsAndLeases(t *testing.T, version kube.Version) {
	store := harness.StartStore(t, harness.ClusterOptions{ShardCount: 4, GatewayCount: 2, Flags: []string{"--balancer=false"}})
	controlPlane := kube.NewControlPlane(t, store.Endpoints)
	controlPlane.Version = version
	servers := []*kube.APIServer{controlPlane.StartAPIServer(t), controlPlane.StartAPIServer(t)}
	createNamespace(t, servers[0], loadNamespace)

	leaseResource := coordinationv1.SchemeGroupVersion.WithResource("leases")
	var eventInformers, leaseInformers []*recordingInformer
	for _, server := range servers {
		eventInformers = append(eventInformers, startInformer(t, server.DynamicClient.Resource(eventResource).Namespace(loadNamespace), ""))
		// The selector excludes the leases that the API servers renew themselves.
		leaseInformers = append(leaseInformers, startInformer(t, server.DynamicClient.Resource(leaseResource), "load"))
	}
	eventLoad := startWriteLoad(t, servers, newEventWriter)
	leaseLoad := startWriteLoad(t, servers, newLeaseWriter)
	waitForWrites := func() {
		eventLoad.waitForWrites(t)
		leaseLoad.waitForWrites(t)
	}

	waitForWrites()
	for _, resource := range []string{"events", "leases", "events", "leases"} {
		if store.Cluster != nil {
			moveToNextShard(t, store.Cluster, resource)
		}
		waitForWrites()
	}
	eventChanges, leaseChanges := eventLoad.stopWriters(t), leaseLoad.stopWriters(t)
	t.Logf("%d event writes and %d lease writes were acknowledged", len(eventChanges), len(leaseChanges))
	for index := range servers {
		eventInformers[index].checkUninterruptedDelivery(t, eventChanges)
		leaseInformers[index].checkUninterruptedDelivery(t, leaseChanges)
	}
}

// moveToNextShard moves a resource to the shard that follows its owner in the status.
func moveToNextShard(t *testing.T, cluster *harness.Cluster, resource string) {
	key := "/registry/" + resource + "/" + loadNamespace + "/example"
	status := cluster.GetStatus(t)
	sources := status.GetShardIDsOfKeys(key)
	require.Len(t, sources, 1)
	sourceIndex := slices.IndexFunc(status.Shards, func(shard harness.Shard) bool { return shard.ID == sources[0] })
	destination := status.Shards[(sourceIndex+1)%len(status.Shards)].ID
	require.NotEqual(t, sources[0], destination)
	cluster.MovePrefix(t, resource, destination)
	require.Equal(t, []uint64{destination}, cluster.GetStatus(t).GetShardIDsOfKeys(key), "owner of %s", resource)
}

// newEventWriter creates a new event with each write.
func newEventWriter(server *kube.APIServer, writerName string) writeFunction {
	return func(ctx context.Context, sequenceNumber int) (change, error) {
		event := newEvent(loadNamespace, fmt.Sprintf("%s-%d", writerName, sequenceNumber))
		created, err := server.Client.CoreV1().Events(loadNamespace).Create(ctx, event, metav1.CreateOptions{})
		if err != nil {
			return change{}, err
		}
		return newChange(watch.Added, created), nil
	}
}

// newLeaseWriter creates one lease and then renews it, conditional on its previous write.
func newLeaseWriter(server *kube.APIServer, writerName string) writeFunction {
	leases := server.Client.CoordinationV1().Leases(loadNamespace)
	lease := &coordinationv1.Lease{ObjectMeta: metav1.ObjectMeta{Name: writerName, Labels: map[string]string{"load": "true"}}}
	return func(ctx context.Context, sequenceNumber int) (_ change, err error) {
		lease.Spec.HolderIdentity = new(strconv.Itoa(sequenceNumber))
		eventType := watch.Modified
		if sequenceNumber == 0 {
			eventType = watch.Added
			lease, err = leases.Create(ctx, lease, metav1.CreateOptions{})
		} else {
			lease, err = leases.Update(ctx, lease, metav1.UpdateOptions{})
		}
		if err != nil {
			return change{}, err
		}
		return newChange(eventType, lease), nil
	}
}

func startWriteLoad(t *testing.T, servers []*kube.APIServer, newWriter func(*kube.APIServer, string) writeFunction) *writeLoad {
	load := &writeLoad{}
	t.Cleanup(load.group.Wait) // The end of t.Context fails the next write of each writer.
	for index := range writersPerResource {
		write := newWriter(servers[index%len(servers)], fmt.Sprintf("writer-%d", index))
		load.group.Go(func() {
			for sequenceNumber := 0; !load.isStopped.Load(); sequenceNumber++ {
				load.recordResult(write(t.Context(), sequenceNumber))
			}
		})
	}
	return load
}

func (l *writeLoad) recordResult(written change, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.failures = append(l.failures, err)
		l.isStopped.Store(true)
		return
	}
	l.changes = append(l.changes, written)
}

// getWriteCount returns the number of acknowledged writes. It fails the test if any write failed.
func (l *writeLoad) getWriteCount(t *testing.T) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	require.Empty(t, l.failures, "failed writes")
	return len(l.changes)
}

func (l *writeLoad) waitForWrites(t *testing.T) {
	targetCount := l.getWriteCount(t) + writesPerPhase
	harness.WaitUntil(t, "the writers make progress", func() error {
		if writeCount := l.getWriteCount(t); writeCount < targetCount {
			return fmt.Errorf("%d of %d writes", writeCount, targetCount)
		}
		return nil
	})
}

// stopWriters returns the acknowledged writes in revision order.
func (l *writeLoad) stopWriters(t *testing.T) []change {
	l.isStopped.Store(true)
	l.group.Wait()
	require.Empty(t, l.failures, "failed writes")
	return slices.SortedFunc(slices.Values(l.changes), func(a, b change) int { return cmp.Compare(a.Revision, b.Revision) })
}
