package shardclient

import (
	"cmp"
	"container/list"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// shardState is what the client knows about one shard.
type shardState struct {
	client *Client
	id     domain.ShardID
	// leader is zero, or the node that some replica reported as the leader of term.
	leader domain.NodeID
	term   uint64
	// contactTime is the time of the last reply from the leader, of the news of its election, or of
	// the end of an idle period.
	contactTime time.Duration
	// isStalled is the result of the leader's last report; see recordCommitDelay. It is false unless monitor is pending.
	isStalled bool
	// progressTime, for outage_format6.go, is like contactTime, but ignores the replies of a leader that leaves the operations unanswered.
	progressTime time.Duration
	// searchTime sums the intervals of monitor. Unlike the silence, it excludes a pause of this process.
	searchTime time.Duration
	// failedScanCount is the number of scans and history reads that are being retried.
	failedScanCount int
	// latency is the duration of the last answered point request.
	latency time.Duration
	// operations holds the unfinished *operation values that are routed to this shard.
	operations list.List
	monitor    *eventloop.Timer
	rotation   int
	// historyStart is wire.ChangesReply.HistoryStart of the leader of term, or zero until that has replied.
	historyStart domain.Revision
	// waiting holds the new operations that exceed window, or the limit of largeBytes. Unless it is
	// empty, one of those is full or triggerAdmission has been called.
	waiting          flowcontrol.RequestQueue[groupKey, *operation]
	triggerAdmission func()
	window           float64
	// baseLatency and loadedLatency are the means of operations beside few and many others. The second last changed by a reply at loadedTime.
	baseLatency, loadedLatency, loadedTime time.Duration
	// retryingCount is the number of elements of operations with isRetrying set.
	retryingCount int
	retries       retryBudget
	// largeBytes is the sum of getLargeBytes over operations.
	largeBytes int
	// probeTime is when all replicas were last probed, and probedNodes are those with an open probe.
	probeTime   time.Duration
	probedNodes []domain.NodeID

	// openAttempts[i] is true while the reply to attempt oldestAttempt+i is awaited. The first
	// element is always true.
	openAttempts  []bool
	oldestAttempt uint64
}

func (c *Client) getShard(id domain.ShardID) *shardState {
	shard := c.shards[id]
	if shard == nil {
		shard = &shardState{client: c, id: id, window: float64(c.loop.Tuning.ShardClient.MinWindow), oldestAttempt: 1, rotation: c.loop.Random.IntN(1 << 16)}
		shard.waiting.MinOutageBacklog = c.loop.Tuning.ShardClient.MinWindow / outageBacklogDivisor
		shard.waiting.IsServerLoading = func() bool { return c.loop.IsLoadingCache(shard.leader) }
		shard.triggerAdmission = c.loop.NewTrigger(shard.admitOperations)
		shard.retries.initialize(c.loop)
		c.shards[id] = shard
	}
	return shard
}

func (s *shardState) openAttempt() uint64 {
	s.openAttempts = append(s.openAttempts, true)
	return s.oldestAttempt + uint64(len(s.openAttempts)) - 1
}

func (s *shardState) closeAttempt(attempt uint64) {
	s.openAttempts[attempt-s.oldestAttempt] = false
	for len(s.openAttempts) > 0 && !s.openAttempts[0] {
		s.openAttempts = s.openAttempts[1:]
		s.oldestAttempt++
	}
}

// observeResult learns from the result of a call that needs node to be the leader, and returns its reply or nil.
func (s *shardState) observeResult(node domain.NodeID, message wire.Message, err error) wire.ShardReply {
	reply := s.observeReplicaResult(node, message, err)
	if reply != nil && node == s.leader {
		// A leader that returns from a long silence has had no time to answer the operations.
		s.recordContact(s.operations.Len() == 0 || s.getSilence() >= OutageTimeout/4)
	}
	return reply
}

// observeReplicaResult is observeResult for a call that a former leader answers too, so its reply is no contact.
func (s *shardState) observeReplicaResult(node domain.NodeID, message wire.Message, err error) wire.ShardReply {
	reply, isReply := message.(wire.ShardReply)
	if !isReply {
		if node == s.leader && err == eventloop.ErrDisconnected { //nolint:errorlint // never wrapped
			s.forgetLeader()
		}
		return nil
	}
	RefuseAlteredReply(s.client.loop, node, reply)
	header := reply.GetHeader()
	switch {
	case header.Leader != 0 && (header.Term > s.term || header.Term == s.term && s.leader == 0 && header.Leader == node):
		// Within a known term only the leader's own word counts, since followers learn of its
		// failure no sooner than this client.
		if header.Term > s.term {
			s.recordContact(true)
			s.latency, s.historyStart, s.isStalled = 0, 0, false
		}
		s.leader, s.term = header.Leader, header.Term
		s.client.loop.Defer(s.resendOperations)
		s.client.wakes.Broadcast()
	case node == s.leader && header.Leader != node && header.Status == wire.StatusNotLeader:
		s.forgetLeader()
	}
	if node == s.leader && header.Leader == node {
		s.recordCommitDelay(header.CommitDelay)
	}
	if changes, isChanges := reply.(*wire.ChangesReply); isChanges && node == s.leader && header.Status == wire.StatusOK {
		// The leader of an older release has no history in memory.
		s.historyStart = cmp.Or(changes.HistoryStart, cluster.MaxRevision)
	}
	return reply
}

func (s *shardState) recordContact(isProgress bool) {
	if s.contactTime = s.client.loop.GetTime(); isProgress {
		s.progressTime = s.contactTime
	}
}

func (s *shardState) forgetLeader() {
	s.leader = 0
	s.monitor.Stop()
	s.monitorLeader()
}

func (s *shardState) getSilence() time.Duration { return s.client.loop.GetTime() - s.contactTime }

func (s *shardState) isLeaderSilent() bool { return s.getSilence() >= silenceTimeout }

// startMonitor reports whether monitorLeader was not running.
func (s *shardState) startMonitor() bool {
	if s.monitor.IsPending() {
		return false
	}
	s.recordContact(true)
	s.monitorLeader()
	return true
}

// monitorLeader runs while the shard has operations or failed scans, or is down. It looks for a new leader when
// the known one is silent, and expires the operations that wait for one, for admission or for a retry.
func (s *shardState) monitorLeader() {
	isDown := s.isDown() && s.client.view.GetState().FindShard(s.id) != nil
	if s.operations.Len()+s.failedScanCount == 0 && !isDown {
		s.searchTime, s.isStalled = 0, false
		return
	}
	interval := s.probeSilentLeader()
	s.monitor = s.client.loop.RunAfter(interval, s.monitorLeader)
	s.addSearchTime(interval)
	if isDown {
		s.endExcessOperations()
	}
	if !s.waiting.IsEmpty() {
		s.triggerAdmission()
	}
	if s.leader == 0 || len(s.retries.waiting) > 0 {
		s.dispatchOperations(func(op *operation) bool { return op.deadline <= s.client.loop.GetTime() })
	}
}

// resendOperations sends the operations that have no call to the current leader.
func (s *shardState) resendOperations() {
	s.dispatchOperations(func(op *operation) bool { return !op.isSent || op.term != s.term })
}

func (s *shardState) rerouteOperations() {
	s.dispatchOperations(func(op *operation) bool { return op.backoff.IsPending() || s.client.findOwner(op.key) != s })
}

func (s *shardState) dispatchOperations(isSelected func(*operation) bool) {
	var selected []*operation
	for element := s.operations.Front(); element != nil; element = element.Next() {
		if op := element.Value.(*operation); isSelected(op) {
			selected = append(selected, op)
		}
	}
	for _, op := range selected {
		op.dispatch()
	}
}
