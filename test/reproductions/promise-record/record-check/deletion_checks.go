package main

import (
	"context"
	"math/rand"
	"slices"
	"sort"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
)

// expiredReads failed as compacted at a revision that no Compact call explains. servedReads have no Versions.
var expiredReads, servedReads []Read

func (s Span) overlapsSpan(other Span) bool {
	return s.containsKey(other.Start) || other.containsKey(s.Start)
}

func pickDeletionSpan() (Span, bool) {
	if rand.Intn(100) < *wideDeletionPercent {
		return pickItem([]Span{
			getPrefixSpan(pickItem(types)), getPrefixSpan(pickItem(types[:4]) + pickItem(namespaces) + "/"), {"/registry/events/m/", "/registry/minions/p00050"},
		}), true
	}
	key := pickKey()
	if len(key) < 23 || len(key) > 100 {
		return Span{}, false
	}
	return getPrefixSpan(key[:len(key)-pickItem([]int{1, 1, 2, 2, 2, 3})]), true
}

func (c *Client) deleteRange() {
	span, isValid := pickDeletionSpan()
	if !isValid {
		return
	}
	w := &Write{RangeSpan: span, Timing: Timing{StartTime: getTime(), Gateway: c.gateway, Kind: "range delete"}}
	ctx, cancel := context.WithTimeout(context.Background(), pickItem([]time.Duration{25e9, 25e9, 25e9, time.Duration(rand.Intn(40e6))}))
	defer cancel()
	defer recordDuration(w.Timing, span)
	response, err := c.kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(span.Start), RangeEnd: []byte(span.End)})
	if err != nil {
		if recordError(ctx, "range delete", 0, err); strings.Contains(err.Error(), "connection refused") || strings.Contains(err.Error(), "has deleted no key") {
			return
		}
	} else {
		w.IsFinished, w.DeletedCount, w.IsChange = true, response.Deleted, response.Deleted > 0
		recordTiming(&w.Timing, response.Header.Revision)
	}
	checker.runLocked(func() { checker.rangeDeletes = append(checker.rangeDeletes, w) })
}

// recordExpiredRead reports whether err must be explained by a range delete.
func recordExpiredRead(r *Read, err error) bool {
	if !strings.Contains(status.Convert(err).Message(), "has been compacted") || r.SnapshotRevision < max(1, getCompactionBound()) {
		return false
	}
	checker.runLocked(func() { expiredReads = append(expiredReads, *r) })
	return true
}

// findAtomicEnd returns the revision by which the keys of span that are live at revision-1 have been deleted.
// It returns 0 if one of them survives, or span gets a put before then.
func (c *Checker) findAtomicEnd(span Span, revision int64) (endRevision int64) {
	for _, key := range c.listKeys(span) {
		versions := c.versions[key]
		if index := sort.Search(len(versions), func(i int) bool { return versions[i].Mod >= revision }); index > 0 && versions[index-1].Number != 0 {
			if index == len(versions) || versions[index].Number != 0 {
				return 0
			}
			endRevision = max(endRevision, versions[index].Mod)
		}
	}
	return endRevision
}

// checkAtomicDeletion checks that the delete of tombstone belongs to one of candidates, of which no read has seen a part.
func (c *Checker) checkAtomicDeletion(tombstone Version, candidates []*Write) {
	var partialRead Read
	for _, w := range candidates {
		if tombstone.Mod <= w.CheckedRevision {
			return
		}
		endRevision := c.findAtomicEnd(w.RangeSpan, tombstone.Mod)
		if endRevision == 0 || w.IsFinished && endRevision > w.Revision {
			continue
		}
		index := slices.IndexFunc(servedReads, func(r Read) bool {
			return r.SnapshotRevision >= tombstone.Mod && r.SnapshotRevision < endRevision && slices.ContainsFunc(c.listKeys(r.Span), func(key string) bool {
				v := c.getVersion(key, r.SnapshotRevision)
				return w.RangeSpan.containsKey(key) && v.Number != 0 && v.Mod < tombstone.Mod
			})
		})
		if index < 0 {
			w.CheckedRevision = endRevision
			c.addCount("atomic deletions", 1)
			return
		}
		partialRead = servedReads[index]
	}
	c.reportViolation("AP9-atomicity", "%v; %d candidates, first %+v; partial read %+v", tombstone, len(candidates), *candidates[0], partialRead)
}

func (c *Checker) checkExpiredReads(getStartRevision func(time float64) int64) {
	for _, r := range expiredReads {
		c.addCount("reads inside a range delete", 1)
		if !slices.ContainsFunc(c.rangeDeletes, func(w *Write) bool {
			return w.RangeSpan.overlapsSpan(r.Span) && getStartRevision(w.StartTime) < r.SnapshotRevision && (!w.IsFinished || r.SnapshotRevision < w.Revision)
		}) {
			c.reportViolation("LI2-expiry", "%+v failed as compacted", r)
		}
	}
}
