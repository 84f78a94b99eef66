package lists

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/test/harness"
)

// matchesRequirements shares no code with the store's filter. An opaque value matches.
func matchesRequirements(value []byte, hint *selector.Hint) bool {
	var pod struct {
		Metadata struct{ Labels map[string]string }
		Spec     struct{ NodeName string }
	}
	if json.Unmarshal(value, &pod) != nil {
		return len(value) > 0
	}
	for _, r := range hint.Requirements {
		actual, exists := pod.Metadata.Labels[r.Attribute.Name]
		if !r.Attribute.IsLabel {
			actual, exists = pod.Spec.NodeName, pod.Spec.NodeName != ""
		}
		if (!exists && !r.MatchesAbsent) || (exists && slices.Contains(r.Values, actual) == r.IsNegated) {
			return false
		}
	}
	return true
}

func drawHint() *selector.Hint {
	hint := &selector.Hint{}
	for range 1 + rand.IntN(2) {
		r := selector.Requirement{Attribute: []kubeobject.Attribute{{IsLabel: true, Name: "a"}, {IsLabel: true, Name: "b"}, {Name: "spec.nodeName"}}[rand.IntN(3)], IsNegated: rand.IntN(8) == 0, MatchesAbsent: rand.IntN(4) == 0}
		for range []int{0, 1, 1, 1, 2, 3}[rand.IntN(6)] {
			r.Values = append(r.Values, fmt.Sprint("v", rand.IntN(6)))
		}
		hint.Requirements = append(hint.Requirements, r)
	}
	return hint
}

func drawPod(secret string) string {
	if rand.IntN(150) == 0 {
		return "k8s:enc:aescbc:v1:key:data"
	}
	labels, spec := map[string]string{"secret": secret}, map[string]string{}
	for _, name := range []string{"a", "b"} {
		if rand.IntN(5) > 0 {
			labels[name] = []string{"v0", "v1", "v2", "v3", "v4", "v5", ""}[rand.IntN(7)]
		}
	}
	if rand.IntN(5) > 0 {
		spec["nodeName"] = fmt.Sprint("v", rand.IntN(6))
	}
	metadata, _ := json.Marshal(map[string]any{"labels": labels})
	encoded, _ := json.Marshal(spec)
	return fmt.Sprintf(`{"apiVersion":"v1","kind":"Pod","metadata":%s,"spec":%s}`, metadata, encoded)
}

// readAllPages is listPages, but returns a failure.
func readAllPages(ctx context.Context, client *clientv3.Client, request *pb.RangeRequest) (all []*mvccpb.KeyValue, revision int64, err error) {
	for {
		page, err := pb.NewKVClient(client.ActiveConnection()).Range(ctx, request, largeMessages)
		if err != nil {
			return nil, 0, err
		}
		if request.Revision == 0 {
			request.Revision = page.Header.Revision
		}
		if all = append(all, page.Kvs...); !page.More {
			return all, request.Revision, nil
		}
		request.Key = []byte(string(page.Kvs[len(page.Kvs)-1].Key) + "\x00")
	}
}

func installBinary(t *testing.T, source, path string) {
	data, err := os.ReadFile(source)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".new", data, 0o700))
	require.NoError(t, os.Rename(path+".new", path))
}

type recordedWatch struct {
	hint     *selector.Hint
	events   []*mvccpb.Event
	progress atomic.Int64
}

// recordEvents resumes the watch after each failure, and at random times.
func (w *recordedWatch) recordEvents(ctx context.Context, t *testing.T, client *clientv3.Client) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		streamContext, cancelStream := context.WithTimeout(ctx, time.Duration(3+rand.IntN(40))*time.Second)
		stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(streamContext, largeMessages)
		if err == nil {
			_ = stream.Send(newPodsWatch(1, w.hint, w.progress.Load()+1))
			go func() {
				for stream.Send(progressRequest) == nil {
					time.Sleep(300 * time.Millisecond)
				}
			}()
			for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
				if response.Canceled {
					t.Logf("the watch at revision %d is canceled: %v", w.progress.Load(), response)
					break
				} else if len(response.Events) == 0 && !response.Created {
					w.progress.Store(max(w.progress.Load(), response.Header.Revision))
				}
				for _, event := range response.Events {
					assert.Greater(t, event.Kv.ModRevision, w.progress.Swap(event.Kv.ModRevision))
					w.events = append(w.events, event)
				}
			}
		}
		cancelStream()
	}
}

// listing has the mod revisions of the matching objects in one list.
type listing struct {
	hint     *selector.Hint
	revision int64
	versions []int64
}

// findFilesWithValue searches for each half of value, because compression may split it.
func findFilesWithValue(directory, value string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(value[:len(value)/2])) || bytes.Contains(data, []byte(value[len(value)/2:])) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// checkRecord compares the lists, the acknowledged writes and the other watches with watches[0], which has no hint.
func checkRecord(t *testing.T, watches []*recordedWatch, listings []listing, acknowledged *sync.Map, lastRevision int64) {
	reference := slices.DeleteFunc(watches[0].events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision > lastRevision })
	slices.SortFunc(listings, func(a, b listing) int { return int(a.revision - b.revision) })
	state, keys, expected, checkedCount := map[string]*mvccpb.KeyValue{}, map[int64]string{}, make([][]int64, len(watches)), 0
	matchCache := map[string]bool{}
	for _, event := range reference {
		for ; len(listings) > 0 && listings[0].revision < event.Kv.ModRevision; listings, checkedCount = listings[1:], checkedCount+1 {
			var versions []int64
			clear(matchCache)
			for _, kv := range state {
				isMatch, isKnown := matchCache[string(kv.Value)]
				if !isKnown {
					isMatch = matchesRequirements(kv.Value, listings[0].hint)
					matchCache[string(kv.Value)] = isMatch
				}
				if isMatch {
					versions = append(versions, kv.ModRevision)
				}
			}
			require.Equal(t, slices.Sorted(slices.Values(versions)), slices.Sorted(slices.Values(listings[0].versions)), "%+v at %d", listings[0].hint, listings[0].revision)
		}
		key := string(event.Kv.Key)
		require.Equal(t, state[key].GetModRevision(), event.PrevKv.GetModRevision(), "previous version of %v", event)
		for index, w := range watches {
			if w.hint == nil || matchesRequirements(event.Kv.Value, w.hint) || matchesRequirements(state[key].GetValue(), w.hint) {
				expected[index] = append(expected[index], event.Kv.ModRevision)
			}
		}
		if state[key], keys[event.Kv.ModRevision] = event.Kv, key; event.Type == mvccpb.DELETE {
			delete(state, key)
		}
	}
	for revision, key := range acknowledged.Range {
		require.True(t, revision.(int64) > lastRevision || keys[revision.(int64)] == key, "write %v at %v", key, revision)
	}
	for index, w := range watches[1:] {
		var actual []int64
		for _, event := range w.events {
			if event.Kv.ModRevision <= lastRevision && (w.hint == nil || matchesRequirements(event.Kv.Value, w.hint) || matchesRequirements(event.PrevKv.GetValue(), w.hint)) {
				actual = append(actual, event.Kv.ModRevision)
			}
		}
		require.True(t, slices.Equal(expected[index+1], actual), "watch %d %+v has %d of %d events", index+1, w.hint, len(actual), len(expected[index+1]))
	}
	t.Logf("%d events, %d lists", len(reference), checkedCount)
}

// KSHARD_TEST_PREVIOUS_BINARY, if set, is a release from which the cluster is upgraded under the load.
func TestHintsAndErasureStayExactUnderRandomFaults(t *testing.T) {
	faultCount, faultSeed := 5, uint64(1)
	if harness.IsFullSize() {
		faultCount, faultSeed = 18, rand.Uint64()
	}
	t.Logf("%d faults with seed %d", faultCount, faultSeed)
	faultRandom := rand.New(rand.NewPCG(faultSeed, 0))
	binary, release := filepath.Join(t.TempDir(), "kshard"), os.Getenv("KSHARD_TEST_PREVIOUS_BINARY")
	if installBinary(t, harness.BuildKshard(t), binary); release != "" {
		installBinary(t, release, binary)
	}
	c := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 5, GatewayCount: 2, Binary: binary, Flags: []string{"--min-retention", "0", "--balancer=false"}})
	client := harness.NewClient(t, c.Endpoints)
	start, err := client.Put(t.Context(), "start", "")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	watchContext, cancelWatches := context.WithCancel(t.Context())
	var load, watchers sync.WaitGroup
	defer func() { cancel(); cancelWatches(); load.Wait(); watchers.Wait() }()
	var acknowledged sync.Map
	var secretIndex atomic.Int64
	secrets := []string{"Zq7XkP0wLm3Rt9Bv", "Hj4NcY8sGd2Fa6Ue"}
	getKey := func(number int) string { return fmt.Sprint(getNamespacePrefix(number%8), number) }
	const keyCount = 1500
	watches := make([]*recordedWatch, 14)
	for index := range watches {
		w := &recordedWatch{}
		if watches[index] = w; index >= 2 {
			w.hint = drawHint()
		}
		w.progress.Store(start.Header.Revision)
		watchClient := harness.NewClient(t, c.Endpoints[index%2:][:1])
		watchers.Go(func() { w.recordEvents(watchContext, t, watchClient) })
	}
	getMinProgress := func() int64 {
		return slices.MinFunc(watches, func(a, b *recordedWatch) int { return int(a.progress.Load() - b.progress.Load()) }).progress.Load()
	}
	for range 6 {
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(8 * time.Millisecond) {
				key := getKey(rand.IntN(keyCount))
				var options []clientv3.OpOption
				if choice := rand.IntN(3000); choice == 0 {
					_, _ = client.Delete(ctx, getNamespacePrefix(rand.IntN(8)), clientv3.WithPrefix())
				} else if choice < 300 {
					_, _ = client.Delete(ctx, key)
					continue
				} else if choice < 400 {
					if lease, err := client.Grant(ctx, 2); err == nil {
						options = append(options, clientv3.WithLease(lease.ID))
					}
				}
				if response, err := client.Put(ctx, key, drawPod(secrets[secretIndex.Load()]), options...); err == nil {
					acknowledged.Store(response.Header.Revision, key)
				}
			}
		})
	}
	var mutex sync.Mutex
	var listings []listing
	for range 2 {
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
				hint, revision := drawHint(), int64(0)
				if rand.IntN(2) == 0 {
					revision = max(watches[0].progress.Load()-rand.Int64N(3000), start.Header.Revision)
				}
				if all, revision, err := readAllPages(ctx, client, newPodsRequest(hint, revision, []int64{0, 40, 500}[rand.IntN(3)])); err == nil {
					result := listing{hint: hint, revision: revision}
					for _, kv := range all {
						if matchesRequirements(kv.Value, hint) {
							result.versions = append(result.versions, kv.ModRevision)
						}
					}
					mutex.Lock()
					listings = append(listings, result)
					mutex.Unlock()
				}
			}
		})
	}
	runRepeatedly := func(draw func() []string) {
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(rand.IntN(1500)) * time.Millisecond) {
				commandContext, cancelCommand := context.WithTimeout(ctx, 10*time.Second)
				if _, err := c.RunSubcommand(commandContext, draw()...); err != nil && commandContext.Err() == nil {
					t.Logf("%.330v", err)
				}
				cancelCommand()
			}
		})
	}
	runRepeatedly(func() []string {
		return [][]string{{"move", podsPrefix, "--to", fmt.Sprint(1 + rand.IntN(5)), "--no-wait"}, {"split", podsPrefix, "--at", getNamespace(1) + "," + getNamespace(3) + "," + getNamespace(5) + "," + getNamespace(6)},
			{"split", podsPrefix, "--at", getNamespace(2) + "," + getNamespace(4), "--no-wait"}, {"cancel", "pods"}}[rand.IntN(4)]
	})
	load.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(3 * time.Second) {
			_, _ = client.Compact(ctx, getMinProgress()-2500)
		}
	})
	nodes := c.GetStatus(t).Nodes
	if release != "" {
		time.Sleep(5 * time.Second)
		installBinary(t, harness.BuildKshard(t), binary)
		for _, position := range rand.Perm(len(nodes)) {
			c.RestartNode(t, nodes[position].ID)
			time.Sleep(2500 * time.Millisecond)
		}
		t.Log(c.RequireSubcommand(t, "finish-upgrade"))
	}
	c.RequireSubcommand(t, "index", "add", "pods", "--label", "secret", "--no-wait")
	runRepeatedly(func() []string {
		attribute := [][]string{{"--label", "a"}, {"--label", "b"}, {"--field", "spec.nodeName"}}[rand.IntN(3)]
		return slices.Concat([]string{"index", []string{"add", "add", "add", "remove"}[rand.IntN(4)], "pods"}, attribute)
	})
	for range faultCount {
		delay, node := time.Duration(faultRandom.IntN(3000))*time.Millisecond, nodes[faultRandom.IntN(len(nodes))].ID
		if faultRandom.IntN(3) > 0 {
			c.KillNode(t, node)
			time.Sleep(delay)
			c.StartNode(t, node)
		} else {
			c.PauseNode(t, node)
			time.Sleep(delay)
			c.ResumeNode(t, node)
		}
		time.Sleep(2 * time.Second)
	}
	secretIndex.Store(1)
	time.Sleep(3 * time.Second)
	runParallel(30, func(writer int) {
		for number := writer; number < keyCount; number += 30 {
			harness.WaitUntil(t, "a put succeeds", func() error { _, err := client.Put(ctx, getKey(number), drawPod(secrets[1])); return err })
		}
	})
	marker, err := client.Put(ctx, "marker", "")
	require.NoError(t, err)
	harness.WaitUntil(t, "the watches are current", func() error {
		if progress := getMinProgress(); progress < marker.Header.Revision {
			return fmt.Errorf("a watch is at %d", progress)
		}
		return nil
	})
	cancelWatches()
	watchers.Wait()
	t.Log("scans", indexFixture{c, t, client}.countScans("indexed"), indexFixture{c, t, client}.countScans("unindexed"))
	require.NotEmpty(t, findFilesWithValue(c.Directory, secrets[0]))
	erased := make(chan error, 1)
	load.Go(func() {
		_, err := c.RunSubcommand(harness.NewContext(t), "erase")
		erased <- err
	})
	time.Sleep(time.Duration(faultRandom.IntN(1500)) * time.Millisecond)
	c.RequireSubcommand(t, "index", "remove", "pods", "--label", "secret")
	c.RestartNode(t, nodes[3+faultRandom.IntN(3)].ID)
	require.NoError(t, <-erased)
	require.Empty(t, findFilesWithValue(c.Directory, secrets[0]))
	cancel()
	load.Wait()

	checkRecord(t, watches, listings, &acknowledged, marker.Header.Revision)
}
