package lists

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// BenchmarkResumeNamespaceWatch times the replay of one namespace's changes, which are interleaved
// with those of 1,000 other namespaces of the same type and shard.
func BenchmarkResumeNamespaceWatch(b *testing.B) {
	for _, size := range []struct{ namespaceChanges, typeChanges int }{{100, 10_000}, {100, 100_000}, {100, 1_000_000}, {1000, 100_000}, {10_000, 100_000}} {
		b.Run(fmt.Sprintf("namespace=%d/type=%d", size.namespaceChanges, size.typeChanges), func(b *testing.B) {
			client := harness.NewClient(b, harness.StartCluster(b, harness.ClusterOptions{}).Endpoints)
			before, err := client.Get(b.Context(), podsPrefix)
			require.NoError(b, err)
			value := strings.Repeat("v", 200)
			putKeys(b, client, size.typeChanges, func(index int) string {
				namespace := 1 + index%1000
				if index%(size.typeChanges/size.namespaceChanges) == 0 {
					namespace = 0
				}
				return fmt.Sprintf("%spod-%07d", getNamespacePrefix(namespace), index)
			}, value)
			for b.Loop() {
				watcher := clientv3.NewWatcher(client)
				responses := watcher.Watch(b.Context(), getNamespacePrefix(0), clientv3.WithPrefix(), clientv3.WithRev(before.Header.Revision+1), clientv3.WithPrevKV())
				keys := map[string]bool{}
				for len(keys) < size.namespaceChanges {
					response := <-responses
					require.NoError(b, response.Err())
					require.NotEmpty(b, response.Events)
					for _, event := range response.Events {
						key := string(event.Kv.Key)
						if keys[key] || !strings.HasPrefix(key, getNamespacePrefix(0)) || string(event.Kv.Value) != value {
							b.Fatalf("key %q is repeated, is outside the namespace or has a wrong value", key)
						}
						keys[key] = true
					}
				}
				require.NoError(b, watcher.Close())
			}
		})
	}
}
