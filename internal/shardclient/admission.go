package shardclient

// maxActiveOperations bounds the operations of one shard that a client sends and retries at once.
// Without it, retries grow with the backlog until refusing them takes all of the leader's time, and
// the overload outlasts its cause; see journal/scale-overload.md.
const maxActiveOperations = 1024

// start dispatches a new operation, or queues it behind those of its shard. The active operations
// have earlier deadlines, so a queued one needs no timer of its own.
func (op *operation) start() {
	if shard := op.client.findOwner(op.key); shard != nil && (len(shard.waiting) > 0 || shard.operations.Len() >= maxActiveOperations) {
		shard.waiting = append(shard.waiting, op)
	} else {
		op.dispatch()
	}
}

func (s *shardState) admitOperations() {
	for len(s.waiting) > 0 && s.operations.Len() < maxActiveOperations {
		op := s.waiting[0]
		s.waiting[0], s.waiting = nil, s.waiting[1:]
		if s.client.findOwner(op.key) == s {
			op.dispatch()
		} else {
			op.start()
		}
	}
}
