package replica

import (
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	usageWindow = 2 * time.Second
	sampleCount = 512
)

// usageSampler keeps a uniform sample of the leader's point requests, for the balancer.
type usageSampler struct {
	// The current window began at startTime, when the group's apply duration was startApplyDuration.
	startTime, startApplyDuration time.Duration
	current, finished             wire.UsageReply
	// feedBytes is what all replicas have sent to feeds in the current window. The FeedBytes of its samples are only weights.
	feedBytes int
}

func (u *usageSampler) startWindow(now, applyDuration time.Duration) {
	u.current, u.startTime, u.startApplyDuration, u.feedBytes = wire.UsageReply{}, now, applyDuration, 0
}

func (u *usageSampler) finishWindow(now, applyDuration time.Duration) {
	if now-u.startTime >= usageWindow {
		u.attributeFeedBytes()
		u.finished = u.current
		u.finished.Window, u.finished.ApplyDuration = now-u.startTime, applyDuration-u.startApplyDuration
		u.startWindow(now, applyDuration)
	}
}

// attributeFeedBytes scales the FeedBytes of the current samples, so that all requests together have feedBytes.
func (u *usageSampler) attributeFeedBytes() {
	samples, totalWeight := u.current.Samples, 0.0
	for _, sample := range samples {
		totalWeight += float64(sample.FeedBytes)
	}
	if totalWeight == 0 {
		return
	}
	sampledBytes := float64(u.feedBytes) * float64(len(samples)) / float64(u.current.ReadCount+u.current.WriteCount)
	for index := range samples {
		samples[index].FeedBytes = int64(sampledBytes * float64(samples[index].FeedBytes) / totalWeight)
	}
}

// sampleRequest counts a request. write is nil for a read.
func (l *leader) sampleRequest(key string, write *wire.Write) {
	l.service.requests.count++
	l.sampleUsage(key, write)
}

// sampleUsage is sampleRequest without adding to this node's load.
func (l *leader) sampleUsage(key string, write *wire.Write) {
	window := &l.usage.current
	if write != nil {
		window.WriteCount++
	} else {
		window.ReadCount++
	}
	index := len(window.Samples)
	if index < sampleCount {
		window.Samples = append(window.Samples, wire.RequestSample{})
	} else if index = int(l.loop.Random.Int64N(window.ReadCount + window.WriteCount)); index >= sampleCount {
		return
	}
	sample := wire.RequestSample{Key: strings.Clone(key), IsWrite: write != nil}
	if write != nil {
		// The leader's feeds stand for those of all replicas. If it has none, all writes weigh the same.
		sample.FeedBytes = 1
		l.visitFeeds(key, func(*feed) { sample.FeedBytes += int64(len(write.Value)) })
	}
	window.Samples[index] = sample
}

func (l *leader) handleUsage(caller eventloop.Caller, request *wire.UsageRequest) {
	reply, spans := l.usage.finished, l.state.Spans
	reply.IsNearFull, reply.DiscardedRevision = l.group.IsNearFull(), l.state.DiscardedRevision
	l.readInBackground(func() (err error) {
		reply.DiskBytes = l.db.GetDiskUsage()
		for _, owned := range spans {
			blocks, err := l.store.ListBlocks(owned.Span)
			if err != nil {
				return err
			}
			for _, block := range blocks {
				reply.KeyCount += block.KeyCount
			}
			if request.WithBlocks {
				reply.Blocks = append(reply.Blocks, blocks...)
			}
		}
		reply.Indexes, err = l.describeIndexes()
		return err
	}, func(isValid bool) {
		if !isValid {
			l.refuse(caller, wire.StatusBusy)
			return
		}
		reply.Header = l.group.GetHeader(wire.StatusOK)
		l.loop.Reply(caller, &reply)
	})
}
