package backoff

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testLimits = PenaltyLimits{MinDelay: time.Minute, MaxDelay: time.Hour, ResetAge: 24 * time.Hour}

func addFailure(p Penalty, startTime, endTime time.Duration) Penalty {
	return p.Update(startTime, true, testLimits).Update(endTime, false, testLimits)
}

func TestPenaltyOutlastsAnyConstantUptimeFromTheSecondFailureOn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		uptime, downtime := time.Duration(random.Int64N(int64(time.Hour>>random.IntN(12)))), time.Duration(random.Int64N(int64(time.Hour)))
		p := addFailure(Penalty{}, 0, downtime)
		for count := 2; count < 12; count++ {
			previous := p
			p = addFailure(p, p.RecoveryTime+uptime, p.RecoveryTime+uptime+downtime)
			require.Equal(t, count, p.Update(p.RecoveryTime+uptime, false, testLimits).GetLevel(), "uptime %v", uptime)
			require.GreaterOrEqual(t, p.Delay, min(2*previous.Delay, testLimits.MaxDelay))
		}
		require.Equal(t, testLimits.MaxDelay, p.Delay)
	}
}

func TestPenaltyEndsAndIsForgotten(t *testing.T) {
	p := addFailure(Penalty{}, time.Hour, 30*time.Hour)
	require.Equal(t, p, p.Update(30*time.Hour+time.Second, false, testLimits))
	p = p.Update(30*time.Hour+time.Minute, false, testLimits)
	require.Zero(t, p.GetLevel())
	require.Equal(t, 1, p.FailureCount)
	require.Zero(t, p.Update(54*time.Hour, false, testLimits))
	require.Equal(t, time.Minute, p.Update(54*time.Hour, true, testLimits).Delay)
}

func TestPenaltyEndsAfterAResetOfTheClock(t *testing.T) {
	p := addFailure(Penalty{}, 100*time.Hour, 101*time.Hour).Update(0, false, testLimits)
	require.True(t, p.IsActive)
	require.False(t, p.Update(time.Minute, false, testLimits).IsActive)
}

func TestHasFailedWith(t *testing.T) {
	early, late := addFailure(Penalty{}, 10, 20), addFailure(Penalty{}, 30, 40)
	require.False(t, early.HasFailedWith(late))
	require.False(t, late.HasFailedWith(early))
	require.False(t, early.HasFailedWith(Penalty{}))
	require.True(t, addFailure(early, 50, 60).HasFailedWith(early), "a failure during the delay extends the previous one")
	require.True(t, Penalty{}.Update(0, true, testLimits).HasFailedWith(late))
}
