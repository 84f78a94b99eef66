package lists

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

func TestScenariosUnderTheReferenceMix(t *testing.T) {
	base := loadReferenceData(t)

	t.Run("all watches resume on another gateway", func(t *testing.T) {
		config := base
		config.RestartAt, config.RestartDowntime = 2*time.Second, time.Second
		report := runCheckedLoad(t, config)
		require.EqualValues(t, watchCount, report.Watches.RestartCatchUp.Count)
		require.Zero(t, report.Watches.RelistCount)
	})

	t.Run("all watches relist at once", func(t *testing.T) {
		config := base
		config.StormAt = 2 * time.Second
		report := runCheckedLoad(t, config)
		require.EqualValues(t, watchCount, report.Watches.RelistCount)
		require.EqualValues(t, watchCount, report.Watches.StormRecovery.Count)
	})

	for name, isStream := range map[string]bool{"pages of all pods are one snapshot": false, "a stream of all pods is one snapshot": true} {
		t.Run(name, func(t *testing.T) {
			config := base
			config.FullListType, config.PageSize, config.RangeStream, config.WatchCount = dataset.Pods, 100, isStream, 100
			report := runCheckedLoad(t, config)
			require.NotEmpty(t, report.FullLists)
			require.Greater(t, report.FullLists[0].ObjectCount, 50*config.PageSize)
		})
	}
}
