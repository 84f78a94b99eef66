//go:build !linux

package process

func (memoryBudget) adviseHugePages() {}
