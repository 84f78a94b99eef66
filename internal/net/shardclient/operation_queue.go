package shardclient

import (
	"container/list"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// journal/scale-overload.md has the measurements behind these limits.
const (
	// Once an operation has waited for backlogAge, which exceeds a failover, the newest of its namespace are
	// admitted first. A shard with little spare capacity would otherwise delay every request by the
	// whole backlog for a multiple of the outage's duration.
	backlogAge = time.Second
	// One in oldestAdmissionPeriod admissions still takes the oldest operation. Closed-loop clients
	// leave no spare capacity, and would starve the backlog.
	oldestAdmissionPeriod = 16
)

// operationQueue holds the operations that wait for a shard's window. Groups take turns, and so do the
// namespaces within a group. The zero value is empty.
type operationQueue struct {
	// byAge holds every *queuedOperation, oldest first.
	byAge list.List
	// groups and turns hold the groups that have operations.
	groups         map[groupKey]*operationGroup
	turns          flowcontrol.FairQueue[groupKey, *operationGroup]
	admissionCount int
}

type groupKey struct {
	typePrefix       string
	isWrite, isLarge bool
}

type operationGroup struct {
	key        groupKey
	turn       *flowcontrol.Item[groupKey, *operationGroup]
	namespaces flowcontrol.FairQueue[string, *queuedOperation]
}

type queuedOperation struct {
	*operation
	group      *operationGroup
	item       *flowcontrol.Item[string, *queuedOperation]
	ageElement *list.Element
}

func (q *operationQueue) isEmpty() bool { return q.byAge.Len() == 0 }

func (q *operationQueue) getOldest() *queuedOperation {
	return q.byAge.Front().Value.(*queuedOperation)
}

func (q *operationQueue) pushOperation(op *operation, scope keyspace.Scope) {
	key := groupKey{scope.Type, op.write != nil, op.getLargeBytes() > 0}
	group := q.groups[key]
	if group == nil {
		if q.groups == nil {
			q.groups = map[groupKey]*operationGroup{}
		}
		group = &operationGroup{key: key}
		q.groups[key], group.turn = group, q.turns.Push(key, 1, group)
	}
	queued := &queuedOperation{operation: op, group: group}
	queued.item, queued.ageElement = group.namespaces.Push(scope.Namespace, 1, queued), q.byAge.PushBack(queued)
}

// popExpired returns an operation whose deadline has passed, or nil.
func (q *operationQueue) popExpired(now time.Duration) *operation {
	if q.isEmpty() || now < q.getOldest().deadline {
		return nil
	}
	return q.removeOperation(q.getOldest())
}

// popNext returns the operation whose turn it is, or nil.
func (q *operationQueue) popNext(now time.Duration, allowsLarge bool) *operation {
	isAllowed := func(group *operationGroup) bool { return allowsLarge || !group.key.isLarge }
	turn := q.turns.FindFirst(isAllowed)
	if turn == nil {
		return nil
	}
	q.admissionCount++
	if oldest := q.getOldest(); q.admissionCount%oldestAdmissionPeriod == 0 && isAllowed(oldest.group) {
		return q.removeOperation(oldest)
	}
	group := turn.Value
	group.turn = q.turns.Push(group.key, 1, group)
	q.turns.Serve(turn)
	item := group.namespaces.Peek()
	if now-(item.Value.deadline-RequestTimeout) >= backlogAge {
		item = item.GetNewestOfFlow()
	}
	return q.removeOperation(group.namespaces.Serve(item))
}

func (q *operationQueue) removeOperation(queued *queuedOperation) *operation {
	group := queued.group
	q.byAge.Remove(queued.ageElement)
	group.namespaces.Remove(queued.item)
	if group.namespaces.GetLength() == 0 {
		q.turns.Remove(group.turn)
		delete(q.groups, group.key)
	}
	return queued.operation
}
