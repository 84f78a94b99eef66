package lists

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/test/harness"
)

// isNeededOnNode reports whether the hint of node must pass version, which may be nil or deleted.
func isNeededOnNode(version *mvccpb.KeyValue, node int) bool {
	pod := decodePod(version.GetValue())
	return version.GetVersion() > 0 && (pod == nil || pod.Spec.NodeName == formatNodeName(node))
}

// formatVersions returns the keys and revisions of the versions that isSelected accepts.
func formatVersions(versions []*mvccpb.KeyValue, isSelected func(*mvccpb.KeyValue) bool) (formatted []string) {
	for _, version := range versions {
		if isSelected == nil || isSelected(version) {
			formatted = append(formatted, fmt.Sprintf("%s@%d", version.Key, version.ModRevision))
		}
	}
	return formatted
}

func streamList(t *testing.T, client *clientv3.Client, request *pb.RangeRequest) (keyValues []*mvccpb.KeyValue) {
	stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(t.Context(), request, largeMessages)
	require.NoError(t, err)
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return keyValues
		}
		require.NoError(t, err)
		keyValues = append(keyValues, chunk.RangeResponse.Kvs...)
	}
}

// receiveEvents returns the events of the only watch of stream, once it has reported progress through revision.
func receiveEvents(t *testing.T, stream pb.Watch_WatchClient, revision int64) (events []*mvccpb.Event) {
	require.NoError(t, stream.Send(progressRequest))
	for {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.False(t, response.Canceled)
		if events = append(events, response.Events...); !response.Created && len(response.Events) == 0 && response.Header.Revision >= revision {
			return events
		}
	}
}

func TestHintsEqualClientSideFiltersThroughMovesAndCompaction(t *testing.T) {
	const namespaceCount, keyCount, nodeCount, watchedNode = 8, 2000, 10, 3
	cluster := startSplitCluster(t, namespaceCount)
	ctx, client, hint := harness.NewContext(t), harness.NewClient(t, cluster.Endpoints), newNodeHint(watchedNode)
	isNeeded := func(version *mvccpb.KeyValue) bool { return isNeededOnNode(version, watchedNode) }
	_, revision := listPages(t, client, newPodsRequest(nil, 0, 0))
	liveStreams := []pb.Watch_WatchClient{openWatchStream(ctx, t, client), openWatchStream(ctx, t, client)}
	require.NoError(t, liveStreams[0].Send(newPodsWatch(1, nil, revision+1)))
	require.NoError(t, liveStreams[1].Send(newPodsWatch(1, hint, revision+1)))

	for round := range 3 {
		// Pods enter and leave the node while their namespace moves. Some are deleted, and some are opaque.
		var writers errgroup.Group
		for writer := range 16 {
			writers.Go(func() (err error) {
				random := rand.New(rand.NewPCG(uint64(round), uint64(writer)))
				for remaining := keyCount / 16; remaining > 0 && err == nil; remaining-- {
					index := random.IntN(keyCount)
					switch key := fmt.Sprintf("%spod-%04d", getNamespacePrefix(index%namespaceCount), index); random.IntN(20) {
					case 0, 1:
						_, err = client.Delete(ctx, key)
					case 2:
						_, err = client.Put(ctx, key, "k8s:enc:aesgcm:v1:key:opaque")
					default:
						_, err = client.Put(ctx, key, encodePod(random.IntN(nodeCount), 0))
					}
				}
				return err
			})
		}
		cluster.MovePrefix(t, getNamespacePrefix(round), cluster.GetStatus(t).GetShardIDsOfKeys(getNamespacePrefix(namespaceCount - 1))[0])
		during, duringRevision := listPages(t, client, newPodsRequest(hint, 0, 7))
		require.NoError(t, writers.Wait())

		previousRevision := revision
		all, _ := listPages(t, client, newPodsRequest(nil, duringRevision, 500))
		require.Equal(t, formatVersions(all, isNeeded), formatVersions(during, nil))
		all, revision = listPages(t, client, newPodsRequest(nil, 0, 500))
		whole, _ := listPages(t, client, newPodsRequest(hint, revision, 0))
		require.NotEmpty(t, whole)
		require.Equal(t, formatVersions(all, isNeeded), formatVersions(whole, nil))
		require.Equal(t, formatVersions(all, isNeeded), formatVersions(streamList(t, client, newPodsRequest(hint, revision, 0)), nil))

		var expected []*mvccpb.KeyValue
		for _, event := range receiveEvents(t, liveStreams[0], revision) {
			if isNeeded(event.Kv) || isNeeded(event.PrevKv) {
				expected = append(expected, event.Kv)
			}
		}
		replay := openWatchStream(ctx, t, client)
		require.NoError(t, replay.Send(newPodsWatch(1, hint, previousRevision+1)))
		for _, stream := range []pb.Watch_WatchClient{liveStreams[1], replay} {
			var actual []*mvccpb.KeyValue
			for _, event := range receiveEvents(t, stream, revision) {
				actual = append(actual, event.Kv)
			}
			require.Equal(t, formatVersions(expected, nil), formatVersions(actual, nil))
		}

		_, err := client.Compact(ctx, revision)
		require.NoError(t, err)
		_, err = pb.NewKVClient(client.ActiveConnection()).Range(ctx, newPodsRequest(hint, previousRevision, 0))
		require.ErrorIs(t, rpctypes.Error(err), rpctypes.ErrCompacted)
	}
}
