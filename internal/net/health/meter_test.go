package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

type countingLog struct {
	currentAge time.Duration
	callCount  int
}

func (l *countingLog) GetLogWrites() (measure.Histogram, time.Duration) {
	l.callCount++
	return measure.Histogram{}, l.currentAge
}

func TestMeterMeasuresAnIdleNodeRarely(t *testing.T) {
	const duration = time.Minute
	w, log := world.New(1), &countingLog{}
	t.Cleanup(w.Close)
	node := w.StartNode(1)
	node.Run(func() { StartMeter(node.Loop, cluster.NewView(), log) })
	w.RunFor(duration)
	require.InEpsilon(t, int(duration/idleMeanInterval), log.callCount, 0.1)
	*log = countingLog{currentAge: time.Millisecond}
	w.RunFor(duration)
	require.InEpsilon(t, int(duration/meanInterval), log.callCount, 0.1)
}
