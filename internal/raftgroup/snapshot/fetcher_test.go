package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func TestConcurrentSnapshotsShareTwiceTheRateOfOne(t *testing.T) {
	const chunkBytes, chunkCount = 1 << 20, 100
	w := world.New(1)
	defer w.Close()
	fetcher := &Fetcher{loop: w.StartNode(1).Loop, bytesPerSecond: chunkBytes}
	startTime := fetcher.chargeSnapshotBytes(chunkBytes)
	for count := 1; count < chunkCount; count++ {
		require.Equal(t, startTime+time.Duration(count)*time.Second/2, fetcher.chargeSnapshotBytes(chunkBytes))
	}
}
