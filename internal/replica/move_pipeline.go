package replica

import (
	"bytes"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

// Each chunk starts where the preceding one ends, which only the source knows until its reply
// arrives. To keep several exports in flight, the destination asks for continuations, which the
// source serves in order of arrival. Each reply states where it starts, and the destination uses it
// only if that is its own progress. A lost, repeated or reordered message therefore costs a restart
// from the replicated progress, and never a gap.

const (
	// scanInterval is the time between two exports of a scan that runs at its throttle.
	scanInterval = time.Second / 128
	maxScanBytes = 1 << 20
	// maxOpenExportCount bounds the exports that have been requested and not yet proposed.
	maxOpenExportCount = 8
	// exportTimeout bounds the wait for the next reply. A continuation's own call may take longer,
	// because the source serves the earlier ones first.
	exportTimeout = 2 * time.Second
	// The timeout of a move doubles up to maxExportTimeout whenever not even one chunk has arrived within it.
	maxExportTimeout = 16 * time.Second
)

// exportResult is the outcome of one export. reply is nil after a failure.
type exportResult struct {
	reply     *exportReply
	startTime time.Duration
}

// exportPipeline is the destination's sequence of exports from one leader of the source.
type exportPipeline struct {
	loop     *eventloop.Loop
	client   *shardclient.Client
	move     activeMove
	throttle *scanThrottle
	timeout  time.Duration
	// progress follows the last chunk that receiveChunk returned.
	progress copyProgress
	// sourceNode is zero before the first reply.
	sourceNode domain.NodeID
	// openCount is the number of unanswered continuations plus len(results).
	openCount int
	results   []exportResult
	arrivals  eventloop.Signal
	// replyDeadline is when the next reply is due. It is valid while a continuation is unanswered.
	replyDeadline time.Duration
	// hasCaughtUp is set by the first chunk with IsLast. The continuations that are still open are then ignored: the
	// fence may follow at once, and the controller would abort the move before a lost one has timed out.
	hasCaughtUp bool
}

// receiveChunk returns the chunk that follows p.progress. After a failure p must not be used again.
func (p *exportPipeline) receiveChunk(task *eventloop.Task) exportResult {
	result := p.waitForResult(task)
	if result.reply == nil || !result.reply.Start.isSamePosition(&p.progress) {
		return exportResult{}
	}
	result.reply.Progress.ChunkCount = p.progress.ChunkCount
	p.progress, p.sourceNode = result.reply.Progress, result.reply.Leader
	if result.reply.IsLast {
		p.hasCaughtUp, p.openCount, p.results = true, 0, nil
	}
	return result
}

func (p *exportPipeline) waitForResult(task *eventloop.Task) (result exportResult) {
	loop, isScanning := p.loop, p.progress.Through == 0
	for {
		delay, replyDelay := p.throttle.getDelay(loop.GetTime()), p.replyDeadline-loop.GetTime()
		canRequest := isScanning && p.openCount < maxOpenExportCount
		switch {
		case p.openCount == 0 && (!isScanning || (p.sourceNode == 0 && delay <= 0)):
			return p.requestChunk(task)
		case canRequest && delay <= 0:
			p.requestContinuation()
		case len(p.results) > 0:
			result, p.results[0], p.results = p.results[0], exportResult{}, p.results[1:]
			p.openCount--
			return result
		case p.openCount == 0:
			p.arrivals.Wait(task, delay)
		case replyDelay <= 0:
			return exportResult{}
		case canRequest:
			p.arrivals.Wait(task, min(delay, replyDelay))
		default:
			p.arrivals.Wait(task, replyDelay)
		}
	}
}

func (p *exportPipeline) newRequest() *exportRequest {
	request := &exportRequest{Target: wire.Target{Shard: p.move.Source}, Move: p.move.ID}
	if p.progress.Through == 0 {
		request.ScanBytes = p.throttle.reserveScanBytes(p.loop.GetTime())
	}
	return request
}

func (p *exportPipeline) requestChunk(task *eventloop.Task) exportResult {
	request, startTime := p.newRequest(), p.loop.GetTime()
	request.Progress = p.progress
	return p.convertReply(request, p.client.CallLeader(task, request, p.timeout), startTime)
}

func (p *exportPipeline) requestContinuation() {
	request, startTime := p.newRequest(), p.loop.GetTime()
	request.IsContinuation = true
	if p.openCount == len(p.results) {
		p.replyDeadline = startTime + p.timeout
	}
	p.openCount++
	p.loop.Call(p.sourceNode, request, maxOpenExportCount*p.timeout, func(message wire.Message, _ error) {
		if p.hasCaughtUp {
			return
		}
		p.replyDeadline = p.loop.GetTime() + p.timeout
		p.results = append(p.results, p.convertReply(request, message, startTime))
		p.arrivals.Broadcast()
	})
}

// convertReply also corrects the throttle's charge for request, since a chunk ends with a whole item.
func (p *exportPipeline) convertReply(request *exportRequest, message wire.Message, startTime time.Duration) exportResult {
	reply, _ := message.(*exportReply)
	if reply != nil {
		p.throttle.chargeBytes(reply.ThrottledBytes - int64(request.ScanBytes))
	}
	return exportResult{reply, startTime}
}

func (m *copyProgress) isSamePosition(other *copyProgress) bool {
	return m.Base == other.Base && m.Through == other.Through && bytes.Equal(m.Cursor, other.Cursor)
}
