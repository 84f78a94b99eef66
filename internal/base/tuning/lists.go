package tuning

import (
	"math/rand/v2"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Lists holds the thresholds by which a gateway divides and schedules the reads of a list, and a storage node paces them.
type Lists struct {
	// SmallKeyCount is the most keys that a list reads in the concurrency slots of small scans.
	SmallKeyCount int64
	// A segment has at least MinSegmentKeyCount keys. Until the size of the objects is known, it has at
	// most InitialSegmentKeyCount.
	MinSegmentKeyCount, InitialSegmentKeyCount int64
	// MinConsecutivePages is the number of pages of a list that the gateway serves before it reads further ones ahead.
	MinConsecutivePages int
	// A list with LongPageCount further pages is long. With AlwaysQueuesLongLists, a new one waits for its start even
	// without a backlog. Production uses false; the simulation reaches that queue with it.
	LongPageCount         int64
	AlwaysQueuesLongLists bool
	// A filtered page ends early if it has no turn MaxTurnWaitTime after its request, or is incomplete after MaxFilteredPageTime.
	// kshard-apiserver requests no further page for a response after 20 s, and has a timeout of 60 s.
	MaxTurnWaitTime, MaxFilteredPageTime time.Duration
	// MaxPageBytes bounds the decoded size of one read from a shard.
	MaxPageBytes int64
	// A response above BufferedResponseShare of the list memory is read twice and sent in parts.
	BufferedResponseShare float64
	// A storage node paces its replies of at least MinPacedBytes. It lowers their rate, to at least MinReplyRate bytes per
	// second, only while all its round trips take at least ToleratedQueueTime longer than without them.
	MinPacedBytes      int
	MinReplyRate       float64
	ToleratedQueueTime time.Duration
	// A gateway requests about PacedRequestRate bytes of pages and history per second while its point reads take twice as
	// long as without them, and at least MinPacingDelay longer.
	PacedRequestRate float64
	MinPacingDelay   time.Duration
}

func drawLists(random *rand.Rand) Lists {
	return Lists{
		SmallKeyCount:          drawValue[int64](random, wire.MaxSmallLimit, 1, 2),
		MinSegmentKeyCount:     drawValue[int64](random, 100, 1, 2),
		InitialSegmentKeyCount: drawValue[int64](random, 625, 1),
		MinConsecutivePages:    drawValue(random, 3, 1),
		LongPageCount:          drawValue[int64](random, 8, 1),
		AlwaysQueuesLongLists:  drawValue(random, false, true),
		MaxPageBytes:           drawValue[int64](random, 4<<20, 256),
		BufferedResponseShare:  drawValue(random, 0.25, 0),
		MinPacedBytes:          drawValue(random, 64<<10, 1),
		MinReplyRate:           drawValue[float64](random, 32<<20, 64<<10),
		ToleratedQueueTime:     drawValue(random, 6*time.Millisecond, 1),
		PacedRequestRate:       drawValue[float64](random, 100<<20, 4<<20),
		MinPacingDelay:         drawValue(random, time.Millisecond, 0),
		MaxTurnWaitTime:        drawValue(random, 25*time.Second, 5*time.Millisecond),
		MaxFilteredPageTime:    drawValue(random, 35*time.Second, 5*time.Millisecond),
	}
}
