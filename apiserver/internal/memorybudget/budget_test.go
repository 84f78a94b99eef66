package memorybudget

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestFlowAdmitsItsWaitersInOrderAndLeavesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, granted := New(100, 0), make(chan int, 20)
		var reservations []*Reservation
		for index := range 10 {
			reservation := budget.NewReservation("")
			reservations = append(reservations, reservation)
			go func() {
				if reservation.Acquire(t.Context(), "busy", 10) == nil {
					granted <- index
				}
			}()
			synctest.Wait()
		}
		require.Equal(t, 5, budget.GetWaiterCount())
		other := budget.NewReservation("")
		require.True(t, other.TryAcquire("other", 50))
		require.False(t, budget.NewReservation("").TryAcquire("third", 1))
		other.Release()
		for index, reservation := range reservations {
			require.Equal(t, index, <-granted)
			reservation.Release()
			synctest.Wait()
		}
		require.Empty(t, budget.flows)
		require.Zero(t, budget.reservedBytes)
	})
}

func TestGrowingHoldersDoNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, errors := New(100, 0), make(chan error)
		for range 5 {
			reservation := budget.NewReservation("")
			require.NoError(t, reservation.Acquire(t.Context(), "flow", 10))
			go func() {
				defer reservation.Release()
				errors <- nil
				errors <- reservation.Acquire(t.Context(), "flow", 1000)
			}()
		}
		for range 10 {
			require.NoError(t, <-errors)
		}
	})
}

func TestCanceledWaiterLeavesNothing(t *testing.T) {
	budget := New(100, 0)
	holder, waiting := budget.NewReservation(""), budget.NewReservation("")
	require.True(t, holder.TryAcquire("first", 100))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, waiting.Acquire(ctx, "second", 1), context.Canceled)
	holder.Release()
	require.Empty(t, budget.flows)
	require.Zero(t, budget.GetWaiterCount())
}

func TestOnlyHistoriesAboveTheirShareAreTrimmed(t *testing.T) {
	budget := New(0, 100)
	budget.ResizeHistory(0, 90)
	require.False(t, budget.ShouldTrimHistory(90))
	budget.ResizeHistory(0, 20)
	require.True(t, budget.ShouldTrimHistory(90))
	require.False(t, budget.ShouldTrimHistory(20))
}

func TestUsersOfAFlowTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, granted := New(20, 0), make(chan string)
		for _, userName := range strings.Split("aaaaabbc", "") {
			go func() {
				reservation := budget.NewReservation(userName)
				defer reservation.Release()
				if reservation.Acquire(t.Context(), "flow", 10) == nil {
					granted <- userName
				}
			}()
			synctest.Wait()
		}
		for _, expected := range strings.Split("aabcabaa", "") {
			require.Equal(t, expected, <-granted)
		}
	})
}
