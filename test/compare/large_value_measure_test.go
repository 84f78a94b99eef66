package compare

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/test/harness"
)

// measureLargeValueReaders lets 1,000 closed-loop readers on eight clients read one value of 1 MiB.
func (s *system) measureLargeValueReaders(b *testing.B) figures {
	const readerCount, clientCount, key = 1000, 8, "/large/configmaps/shared"
	values := dataset.Dataset{Config: dataset.Config{ValueSize: 1 << 20, FixedValueSize: true}}
	ctx, value := harness.NewContext(b), values.AppendValue(nil, dataset.Stamp{})
	var clients []*clientv3.Client
	for range clientCount {
		clients = append(clients, s.newClient(b, s.endpoints))
	}
	_, err := clients[0].Put(ctx, key, string(value))
	require.NoError(b, err)
	var readCount atomic.Int64
	startTime := time.Now()
	runConcurrently(b, readerCount, readerCount, func(index int) error {
		for time.Since(startTime) < *duration {
			response, err := clients[index%clientCount].Get(ctx, key)
			if err != nil {
				return fmt.Errorf("read %s from %s: %w", key, s.name, err)
			}
			if len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, value) {
				return fmt.Errorf("%s returned a wrong value of %s", s.name, key)
			}
			readCount.Add(1)
		}
		return nil
	})
	return figures{"reads/s of one 1 MiB value": float64(readCount.Load()) / time.Since(startTime).Seconds()}
}
