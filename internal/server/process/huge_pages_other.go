//go:build !linux

package process

import "context"

func (memoryBudget) prepareHeap(context.Context) (prefaultHeap func()) { return func() {} }
