//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// The bounds that docs/failures.md states for a node that is cut off.
const (
	withdrawalTimeout = 5 * time.Second
	recoveryTimeout   = 10 * time.Second
)

// watchedKinds maps resources to their kinds. An API server has one watch stream for each resource.
var watchedKinds = map[string]string{
	"configmaps": "ConfigMap", "secrets": "Secret", "serviceaccounts": "ServiceAccount", "limitranges": "LimitRange", "endpoints": "Endpoints",
}

// controlPlane is two API servers, each with a watch of every one of watchedKinds, and a controller
// manager with leader election.
type controlPlane struct {
	t             *testing.T
	servers       []*kube.APIServer
	auditLogPaths []string
	watches       []watch.Interface
}

func getResourceClient(server *kube.APIServer, resource string) dynamic.ResourceInterface {
	return server.DynamicClient.Resource(corev1.SchemeGroupVersion.WithResource(resource)).Namespace(metav1.NamespaceDefault)
}

func startControlPlane(t *testing.T, c *testCluster) *controlPlane {
	p, credentials := &controlPlane{t: t}, kube.NewControlPlane(t, c.endpoints)
	for range 2 {
		path := filepath.Join(t.TempDir(), "audit.log")
		server := credentials.StartAPIServer(t, "--audit-policy-file=../e2e/testdata/audit-policy.yaml", "--audit-log-path="+path)
		p.servers, p.auditLogPaths = append(p.servers, server), append(p.auditLogPaths, path)
		for resource := range watchedKinds {
			opened, err := getResourceClient(server, resource).Watch(t.Context(), metav1.ListOptions{LabelSelector: "test"})
			require.NoError(t, err)
			p.watches = append(p.watches, opened)
		}
	}
	p.servers[0].StartControllerManager(t, "--leader-elect=true")
	harness.WaitUntil(t, "the controller manager has started its informers", func() error {
		const minInformerCount = 40
		count := p.countWatchRecords()
		time.Sleep(2 * time.Second)
		if count < len(p.watches)+minInformerCount || count != p.countWatchRecords() {
			return fmt.Errorf("the audit logs have %d records of watches", count)
		}
		return nil
	})
	return p
}

// countWatchRecords counts the starts and the ends of watches. An informer relists only after an end.
func (p *controlPlane) countWatchRecords() (count int) {
	for _, path := range p.auditLogPaths {
		content, err := os.ReadFile(path)
		require.NoError(p.t, err)
		count += strings.Count(string(content), `"verb":"watch"`)
	}
	return count
}

// requireDelivery creates an object of each kind, which every watch must deliver before ctx ends.
func (p *controlPlane) requireDelivery(ctx context.Context, name string) {
	for resource, kind := range watchedKinds {
		object := &unstructured.Unstructured{}
		object.SetGroupVersionKind(corev1.SchemeGroupVersion.WithKind(kind))
		object.SetName(name)
		object.SetLabels(map[string]string{"test": name})
		// A write fails if its gateway withdraws, and Kubernetes clients then repeat it.
		for isCreated := false; !isCreated; {
			_, err := getResourceClient(p.servers[1], resource).Apply(ctx, name, object, metav1.ApplyOptions{FieldManager: "test"})
			require.NoError(p.t, ctx.Err(), "create %s %q: %v", kind, name, err)
			isCreated = err == nil
		}
	}
	for _, opened := range p.watches {
		select {
		case event := <-opened.ResultChan():
			require.Equal(p.t, watch.Added, event.Type, "%v", event.Object)
			require.Equal(p.t, name, event.Object.(metav1.Object).GetName())
		case <-ctx.Done():
			require.FailNow(p.t, "a watch is silent", "expected object %q", name)
		}
	}
}

// requireLeaseRenewal proves that the controller manager still runs, since it exits if it loses its lease.
func (p *controlPlane) requireLeaseRenewal() {
	startTime := time.Now()
	harness.WaitUntil(p.t, "the controller manager renews its lease", func() error {
		lease, err := p.servers[1].Client.CoordinationV1().Leases(metav1.NamespaceSystem).Get(p.t.Context(), "kube-controller-manager", metav1.GetOptions{})
		if err != nil || lease.Spec.RenewTime.Time.Before(startTime) {
			return errors.Join(err, errors.New("no renewal"))
		}
		require.Zero(p.t, *lease.Spec.LeaseTransitions)
		return nil
	})
}

func requireReadyFor(t *testing.T, duration time.Duration, nodes ...*node) {
	t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, n := range nodes {
			require.NoError(t, n.checkReadiness(), "%s", n)
		}
	}
}

func TestCutOffGatewayShedsAPIServers(t *testing.T) {
	skipUnlessIsolated(t)
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, gatewayCount: 3})
	gateways, storageNodes := c.listNodes(gatewayRole), c.listNodes(storageRole)
	kubernetes := startControlPlane(t, c)
	expectedRecordCount := kubernetes.countWatchRecords()

	for index, unreachable := range [][]*node{c.nodes, storageNodes} {
		targetNode := gateways[index]
		cut := c.network.cutLinks([]*node{targetNode}, excludeNodes(unreachable, targetNode))
		cutTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		require.Eventually(t, func() bool { return targetNode.checkReadiness() != nil }, withdrawalTimeout, 50*time.Millisecond)
		t.Logf("%s was unready after %v", targetNode, time.Since(cutTime))
		kubernetes.requireDelivery(ctx, fmt.Sprint("cut-", index))
		cancel()
		t.Logf("all watches had delivered after %v", time.Since(cutTime))
		kubernetes.requireLeaseRenewal()
		c.waitForProblem(targetNode.String())
		require.True(t, cut.restoreLinks())
		c.waitUntilHealthy()
	}
	require.Equal(t, expectedRecordCount, kubernetes.countWatchRecords(), "audit records of watches")
	require.NotContains(t, gateways[2].process.ReadLog(t), "sheds its clients")

	killNodes(storageNodes...)
	requireReadyFor(t, withdrawalTimeout, gateways...)
	startNodes(storageNodes...)
	requireReadyFor(t, withdrawalTimeout/2, gateways...)
}

func TestLeadersTransferWorkThatTheyCannotFinish(t *testing.T) {
	skipUnlessIsolated(t)
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3})
	shard := findOwner(c.waitUntilHealthy(), "/registry/pods/")
	shardLeader, catalogLeader := c.waitForLeader(shard), c.waitForLeader(domain.CatalogShard)

	cut := c.network.cutLinks([]*node{shardLeader}, excludeNodes(c.listNodes(coordinatorRole), catalogLeader))
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	_, err := c.client.Put(ctx, "/registry/pods/default/web", "value")
	require.NoError(t, err)
	// A relay can complete the put before the transfer.
	for ; c.waitForLeader(shard).ID == shardLeader.ID; time.Sleep(harness.PollInterval) {
		require.NoError(t, ctx.Err(), "node %d still leads shard %d", shardLeader.ID, shard)
	}
	require.True(t, cut.restoreLinks())

	cut = c.network.cutLinks([]*node{catalogLeader}, c.listNodes(storageRole))
	c.movePrefix("/registry/pods/", 3-shard)
	require.NotEqual(t, catalogLeader.ID, c.waitForLeader(domain.CatalogShard).ID)
	require.True(t, cut.restoreLinks())
}

func TestCutBetweenTwoZonesCausesNoElectionAndNoError(t *testing.T) {
	skipUnlessIsolated(t)
	c := startCluster(t, clusterOptions{shardCount: 6, storageNodeCount: 3, gatewayCount: 3})
	listZone := func(index int) []*node {
		return []*node{c.listNodes(coordinatorRole)[index], c.listNodes(storageRole)[index], c.listNodes(gatewayRole)[index]}
	}
	countReactions := func() (count int) {
		for _, n := range c.nodes {
			log := n.process.ReadLog(t)
			count += strings.Count(log, "is_leader=true") + strings.Count(log, "sheds its clients")
		}
		return count
	}
	report := c.runUnderLoad(c.newLoadConfig(), func() {
		expectedCount, cut := countReactions(), c.network.cutLinks(listZone(0), listZone(1))
		c.waitForProblem("does not answer nodes")
		time.Sleep(time.Duration(selectSize(15, 300)) * time.Second)
		require.Equal(t, expectedCount, countReactions(), "elections and withdrawals")
		require.True(t, cut.restoreLinks())
		c.waitUntilHealthy()
	})
	requireNoClientError(t, report)
	for _, operation := range []string{workload.Read, workload.Write, workload.WriteToWatcher} {
		t.Logf("%s: %+v", operation, report.Operations[operation])
	}
}
