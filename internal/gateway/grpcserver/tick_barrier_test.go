package grpcserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTickBarrierDeliversTogetherAndInOrder(t *testing.T) {
	var barrier tickBarrier
	var delivered []int
	newDelivery := func(number int) func() { return func() { delivered = append(delivered, number) } }
	for range 3 {
		barrier.addWorker(1)
	}
	barrier.finishWorker(1, newDelivery(1))
	barrier.deliverNow(nil)
	require.Empty(t, delivered)

	barrier.deliverNow(newDelivery(2))
	barrier.addWorker(2)
	barrier.finishWorker(1, newDelivery(3))
	require.Equal(t, []int{1, 2}, delivered)

	barrier.finishWorker(1, nil)
	require.Equal(t, []int{1, 2, 3}, delivered)
}
