package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestCacheFreesAReleasedSpanInSeparateSteps(t *testing.T) {
	const keyCount, valueBytes = 1000, 200
	c := startCluster(t)
	for index := range keyCount {
		request := c.newPutRequest()
		request.Key = fmt.Sprint(testKey, index)
		request.Value = payload.AddChecksum(request.Key, make([]byte, valueBytes))
		require.Equal(t, wire.StatusOK, c.callNode(c.leader, request).GetHeader().Status)
	}
	getCachedBytes := func() int64 { return c.leader.service.options.Cache.GetStatistics().CurrentSize }
	initialBytes := getCachedBytes()
	require.Greater(t, initialBytes, int64(keyCount*valueBytes))
	for _, step := range []wire.MoveStep{wire.StepPrepare, wire.StepFence, wire.StepRelease} {
		require.Equal(t, wire.StatusOK, c.runMoveStep(step).Status)
	}
	c.waitUntil("the sweep starts", func() bool { return getCachedBytes() < initialBytes })
	c.RunFor(50 * time.Millisecond)
	require.Greater(t, getCachedBytes(), initialBytes/2)
	c.waitUntil("the sweep ends", func() bool { return getCachedBytes() < initialBytes/10 })
}
