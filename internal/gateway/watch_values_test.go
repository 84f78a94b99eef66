package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

func TestFeedOmitsThePreviousValuesThatTheGatewayHolds(t *testing.T) {
	const keyCount, writeCount = 10, 300
	for name, test := range map[string]struct {
		bufferBytes              int64
		lossPeriod, maxFullCount int
	}{
		"all values fit":     {maxFullCount: 3 * keyCount},
		"old entries retire": {bufferBytes: 16 << 10, maxFullCount: 3 * keyCount},
		"no value fits":      {bufferBytes: 256, maxFullCount: writeCount},
		"updates are lost":   {lossPeriod: 50, maxFullCount: writeCount / 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 3, gateway.Options{Watch: watch.Options{BufferBytes: test.bufferBytes}})
			span := getNamespaceSpan(1)
			w := c.startWatch(span, c.write(span.Start, wire.MutationPut), time.Millisecond)
			fullRevisions, updateCount := map[domain.Revision]bool{}, 0
			c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
				update, isUpdate := message.(*wire.FeedUpdate)
				if !isUpdate {
					return true
				}
				for _, event := range update.Events {
					if len(event.Previous.Value) > 0 {
						fullRevisions[event.Current.ModRevision] = true
					}
				}
				updateCount++
				return test.lossPeriod == 0 || updateCount%test.lossPeriod != 0
			}
			for index := range writeCount {
				c.write(fmt.Sprint(span.Start, index%keyCount), wire.MutationPut)
				if test.bufferBytes > 0 {
					require.LessOrEqual(t, c.gateway.GetStatistics().Watch.CachedBytes, test.bufferBytes/4)
				}
			}
			c.checkWatch(w)
			require.Len(t, w.events, writeCount+1)
			require.LessOrEqual(t, len(fullRevisions), test.maxFullCount)
			c.gatewayNode.Run(w.stream.Close)
			c.RunFor(time.Second)
			require.Zero(t, c.gateway.GetStatistics().Watch.CachedBytes)
		})
	}
}
