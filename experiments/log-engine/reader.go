package logengine

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// GetCompactRevision returns the revision below which no key is readable.
func (s *Store) GetCompactRevision() domain.Revision {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	return s.compactRevision
}

// HasDeadlines reports whether a live key has a TTL.
func (s *Store) HasDeadlines() bool {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	return s.deadlineCount > 0
}

// Get returns key as of revision, or zero if it is absent or deleted.
func (s *Store) Get(key string, revision domain.Revision) (domain.KeyValue, error) {
	s.fileMutex.RLock()
	defer s.fileMutex.RUnlock()
	address, err := s.locateKey(key, revision)
	if !address.isLive() {
		return domain.KeyValue{}, err
	}
	version, err := s.readRecord(address)
	return version.KeyValue, err
}

func (s *Store) locateKey(key string, revision domain.Revision) (location, error) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	if revision < s.compactRevision {
		return location{}, ErrCompacted
	}
	if id := s.table.findKey(key); id != 0 {
		return *s.findVersion(s.table.getEntry(id), revision), nil
	}
	return location{}, nil
}

// visitBlocks passes each block that overlaps span, with its keys in span, until visit returns false.
func (s *Store) visitBlocks(span keyspace.Span, visit func(b *block, keys []keyID) bool) {
	if span.IsEmpty() {
		return
	}
	o := &s.ordered
	first, last := o.findBlock(span.Start), len(o.blocks)-1
	if span.End != "" {
		last = o.findBlock(span.End)
	}
	for index := first; index <= last; index++ {
		b := o.blocks[index]
		keys := b.keys
		if index == last && span.End != "" {
			keys = keys[:o.findLowerBound(b, span.End)]
		}
		if index == first {
			keys = keys[o.findLowerBound(b, span.Start):]
		}
		if !visit(b, keys) {
			return
		}
	}
}

// Scan returns the KeyValues, HasMore and Count of a reply.
func (s *Store) Scan(request *wire.ScanRequest) (*wire.ScanReply, error) {
	s.fileMutex.RLock()
	defer s.fileMutex.RUnlock()
	reply := &wire.ScanReply{}
	addresses, err := s.locatePage(request, reply)
	if err != nil || len(addresses) == 0 {
		return reply, err
	}
	reply.KeyValues = make([]domain.KeyValue, len(addresses))
	return reply, s.readRecords(addresses, func(index int, version domain.KeyValue) {
		if request.KeysOnly {
			version.Value = nil
		}
		reply.KeyValues[index] = version
	})
}

func getByteLimit(maxBytes int64) int {
	return int(min(cmp.Or(maxBytes, wire.MaxPageBytes), wire.MaxPageBytes))
}

func (s *Store) locatePage(request *wire.ScanRequest, reply *wire.ScanReply) (addresses []location, err error) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	if request.Revision < s.compactRevision {
		return nil, ErrCompacted
	}
	if remainingBytes := getByteLimit(request.MaxBytes); request.Limit > 0 {
		skipCount := request.SkipCount
		s.visitBlocks(request.Span, func(b *block, keys []keyID) bool {
			if b.countKeys(request.Revision) == 0 {
				return true
			}
			for _, id := range keys {
				if address := *s.findVersion(s.table.getEntry(id), request.Revision); address.isLive() {
					if skipCount > 0 {
						skipCount--
						continue
					}
					if reply.HasMore = int64(len(addresses)) == request.Limit || remainingBytes <= 0; reply.HasMore {
						return false
					}
					addresses, remainingBytes = append(addresses, address), remainingBytes-address.getSize()
				}
			}
			return true
		})
	}
	if request.WithCount {
		s.visitBlocks(request.Span, func(b *block, keys []keyID) bool {
			if len(keys) == len(b.keys) {
				reply.Count += int64(b.countKeys(request.Revision))
				return true
			}
			for _, id := range keys {
				if s.findVersion(s.table.getEntry(id), request.Revision).isLive() {
					reply.Count++
				}
			}
			return true
		})
		if request.Limit > 0 {
			reply.Count = max(0, reply.Count-request.SkipCount)
		}
	}
	return addresses, nil
}

// ReadChanges returns the events of the request's span in (After, through], with their previous values.
func (s *Store) ReadChanges(request *wire.ChangesRequest, through domain.Revision) (*wire.ChangesReply, error) {
	s.fileMutex.RLock()
	defer s.fileMutex.RUnlock()
	reply, current, previous := s.locateChanges(request, through)
	if len(current) == 0 {
		return reply, nil
	}
	reply.Events = make([]domain.Event, len(current))
	if err := s.readRecords(current, func(index int, version domain.KeyValue) { reply.Events[index].Current = version }); err != nil {
		return nil, err
	}
	return reply, s.readRecords(previous, func(index int, version domain.KeyValue) { reply.Events[index].Previous = version })
}

func (s *Store) locateChanges(request *wire.ChangesRequest, through domain.Revision) (reply *wire.ChangesReply, current, previous []location) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	compacted := &wire.ChangesReply{Header: wire.Header{Status: wire.StatusCompacted}, CompactRevision: max(s.compactRevision, request.After+2)}
	scope, mark := s.options.Layout.FindSpanScope(request.Span), &s.discardedThrough
	if scope.Type != "" {
		mark = s.marks[cmp.Or(scope.Namespace, scope.Type)]
	}
	if mark != nil && request.After < *mark {
		return compacted, nil, nil
	}
	reply = &wire.ChangesReply{Through: max(request.After, through)}
	hash, remainingBytes := s.hashNamespace(scope.Namespace), getByteLimit(request.MaxBytes)
	for id, end := s.log.findFirstAbove(request.After), s.log.findFirstAbove(reply.Through); id != end; id++ {
		if scope.Namespace != "" {
			hashes := s.log.getChunk(id).namespaceHashes[id%changeChunkSize:]
			hashes = hashes[:min(len(hashes), int(end-id))]
			index := slices.Index(hashes, hash)
			if index < 0 {
				id += changeID(len(hashes) - 1)
				continue
			}
			id += changeID(index)
		}
		candidate := s.log.getChange(id)
		if !request.Span.ContainsKey(s.table.getEntry(candidate.id).getKey()) {
			continue
		}
		if candidate.revision < s.compactRevision {
			return compacted, nil, nil
		}
		if remainingBytes <= 0 {
			reply.Through, reply.HasMore = candidate.revision-1, true
			break
		}
		current, previous = append(current, candidate.current), append(previous, candidate.previous)
		remainingBytes -= candidate.current.getSize() + candidate.previous.getSize()
	}
	return reply, current, previous
}

// ListExpired returns the Key and ModRevision of up to limit eligible keys whose deadline is at or
// below elapsed. It removes the obsolete entries at the head of each bucket that it visits.
func (s *Store) ListExpired(elapsed time.Duration, limit int, isEligible func(key string) bool) (expired []domain.KeyValue, err error) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	for len(s.deadlines) > 0 && len(s.deadlines[0].entries) == 0 {
		s.deadlines[0].entries, s.deadlines = nil, s.deadlines[1:]
	}
	for index := 0; index < len(s.deadlines) && s.deadlines[index].number <= int64(elapsed>>bucketShift); index++ {
		bucket, isHead := &s.deadlines[index], true
		for _, candidate := range bucket.entries {
			if len(expired) >= limit {
				return expired, nil
			}
			if candidate.deadline > elapsed {
				isHead = false
			} else if entry := s.table.getEntry(candidate.id); entry.deadline == candidate.deadline && uint32(entry.modRevision) == candidate.lowRevision {
				if isHead = false; isEligible(entry.getKey()) {
					expired = append(expired, domain.KeyValue{Key: strings.Clone(entry.getKey()), ModRevision: entry.modRevision})
				}
			} else if isHead {
				bucket.entries = bucket.entries[1:]
			}
		}
	}
	return expired, nil
}
