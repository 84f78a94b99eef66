package domain

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShiftDeadlineSaturates(t *testing.T) {
	const tenYears = 10 * 365 * 24 * time.Hour
	require.Equal(t, time.Hour+time.Second, ShiftDeadline(time.Hour, time.Second))
	require.Equal(t, time.Duration(1), ShiftDeadline(time.Hour, -tenYears))
	require.Equal(t, time.Duration(math.MaxInt64), ShiftDeadline(MaxLeaseSeconds*time.Second, tenYears))
}
