package health

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// Sample holds the latencies of one node over the last second. Zero means not measured.
type Sample struct {
	// CPU is how late the event loop runs a timer, on average.
	CPU time.Duration
	// Disk is the mean duration of a log write with its fsync.
	Disk time.Duration
	// Network is the shortest round trip to a Raft peer or, if longer, to a majority of the coordinators. Neither one
	// slow peer nor the passing queues of a busy node raise it.
	Network time.Duration
	// LargeValueRate is the bytes of large values that the node stores or sends per second.
	LargeValueRate int64
}

// Code implements codec.Coder.
func (m *Sample) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.CPU)
	codec.CodeInt(c, &m.Disk)
	codec.CodeInt(c, &m.Network)
	if c.HasVersion(codec.Version4) {
		codec.CodeInt(c, &m.LargeValueRate)
	}
}

// GetLatency returns the field for resource.
func (m *Sample) GetLatency(resource cluster.Resource) time.Duration {
	switch resource {
	case cluster.ResourceCPU:
		return m.CPU
	case cluster.ResourceDisk:
		return m.Disk
	default:
		return m.Network
	}
}
