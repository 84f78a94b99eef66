package mvcc

import (
	"errors"
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// maxScannedBlockCount bounds the work of a page whose live keys are far apart. The first block may have
// no key for the page, but every later one that is scanned has.
const maxScannedBlockCount = 4

// errPageComplete ends the visit of the blocks.
var errPageComplete = errors.New("the page is complete")

// Scan returns the KeyValues, HasMore and Count of a reply, or ErrCompacted. A MaxBytes of zero
// means wire.MaxPageBytes. Without a hint, a reply with HasMore has at least one key, but may end below both limits.
func (s *Store) Scan(request *wire.ScanRequest) (reply *wire.ScanReply, err error) {
	v, edges := view{db: s.db}, s.edges.Load()
	defer v.close(&err)
	versions, err := v.openVersions(newTableRange(tableVersions))
	if err != nil {
		return nil, err
	}
	if request.Revision < s.compaction.Load().findRevision(request.Span.Overlaps) {
		return nil, ErrCompacted
	}
	reply = &wire.ScanReply{}
	if request.Hint != nil && request.Limit > 0 {
		scanner := matchScanner{store: s, versions: versions, request: request, reply: reply}
		return reply, scanner.readMatches(&v)
	}
	remaining := request.Span
	if request.Limit > 0 {
		scanner := pageScanner{store: s, versions: versions, request: request, reply: reply}
		if err := scanner.readPage(&v); err != nil {
			return nil, err
		}
		if reply.HasMore {
			remaining.Start = reply.GetNextKey()
		}
	}
	if request.WithCount {
		if request.Limit <= 0 || reply.HasMore {
			reply.Count, err = s.countKeys(&v, edges, remaining, request.Revision)
		}
		reply.Count += int64(len(reply.KeyValues))
	}
	return reply, err
}

// pageScanner fills the KeyValues and HasMore of a reply. It reads the versions of a block only if the
// block's count shows that it has a key for the page.
type pageScanner struct {
	store    *Store
	versions *versionIterator
	request  *wire.ScanRequest
	reply    *wire.ScanReply

	*pageBuffers
	remainingBytes    int
	skipCount         int64
	scannedBlockCount int
}

// pageBuffers would otherwise be allocated in many steps, and be more garbage than the page itself.
type pageBuffers struct {
	loader valueLoader
	// page has no keys yet. They are concatenated in keys, and end at keyEnds.
	page    []domain.KeyValue
	keys    []byte
	keyEnds []int
}

var pageBufferPool = sync.Pool{New: func() any { return new(pageBuffers) }}

func (p *pageScanner) readPage(v *view) error {
	p.pageBuffers = pageBufferPool.Get().(*pageBuffers)
	p.remainingBytes, p.skipCount = getByteLimit(p.request.MaxBytes), p.request.SkipCount
	err := p.scanBlocks(v)
	p.reply.HasMore = errors.Is(err, errPageComplete)
	if err != nil && !p.reply.HasMore {
		return err
	}
	p.reply.KeyValues = append(p.reply.KeyValues, p.page...)
	keys, start := string(p.keys), 0
	for index, end := range p.keyEnds {
		p.reply.KeyValues[index].Key, start = keys[start:end], end
	}
	p.copyCachedValues()
	if err := p.loader.loadValues(func(index int, value []byte, _ domain.RequestID) { p.reply.KeyValues[index].Value = value }); err != nil {
		return err
	}
	clear(p.page)
	p.page, p.keys, p.keyEnds, p.loader.values = p.page[:0], p.keys[:0], p.keyEnds[:0], arena{}
	pageBufferPool.Put(p.pageBuffers)
	return nil
}

// copyCachedValues takes from the cache what loader has deferred. No such value is empty.
func (p *pageScanner) copyCachedValues() {
	page, batch := p.reply.KeyValues, &p.loader.batch
	deferred := make([]*domain.KeyValue, 0, len(page))
	for index := range batch.ListItems() {
		deferred = append(deferred, &page[index])
	}
	p.store.cache.PeekValues(deferred)
	batch.RemoveItems(func(index int) bool { return page[index].Value != nil })
}

func (p *pageScanner) scanBlocks(v *view) error {
	span := p.request.Span
	if span.IsEmpty() {
		return nil
	}
	// Only the record of a whole block can spare a scan. Most namespaces have none, and most pages end before the first.
	boundary, boundaryCount := p.store.summaries.findFirstBoundary(span)
	if boundaryCount == 0 || (boundaryCount == 1 && span.End != "") {
		return p.scanBlock(span)
	}
	if boundary != span.Start {
		if err := p.scanBlock(keyspace.Span{Start: span.Start, End: boundary}); err != nil {
			return err
		}
		span.Start = boundary
	}
	counter := blockCounter{view: v, revision: p.request.Revision}
	return v.visitBlocks(span, func(start, end, record []byte) error {
		count, err := counter.countKeys(start, record)
		switch {
		case err != nil:
			return err
		case count <= p.skipCount:
			p.skipCount -= count
			return nil
		case p.isFull() || p.scannedBlockCount >= maxScannedBlockCount:
			return errPageComplete
		}
		return p.scanBlock(keyspace.Span{Start: string(start), End: string(end)})
	}, p.scanBlock)
}

func (p *pageScanner) isFull() bool {
	return int64(len(p.page)) >= p.request.Limit || p.remainingBytes <= 0
}

// scanBlock adds the live keys of span, which is within two blocks.
func (p *pageScanner) scanBlock(span keyspace.Span) error {
	p.scannedBlockCount++
	versions, keys := p.versions, newSpanRange(tableVersions, span)
	versions.SetBounds(keys.lower, keys.upper)
	for versions.First(); versions.skipToLive(p.request.Revision); versions.NextPrefix() {
		if p.skipCount > 0 {
			p.skipCount--
		} else if p.isFull() {
			return errPageComplete
		} else if err := p.addKey(); err != nil {
			return err
		}
	}
	return versions.Error()
}

func (p *pageScanner) addKey() error {
	recordKey, start := p.versions.Key(), len(p.keys) // skipToLive has verified it.
	prefixSize := splitKey(recordKey)
	version, err := decodeSuffix(recordKey[prefixSize:])
	p.keys = appendUserKey(p.keys, recordKey[:prefixSize])
	if err == nil && !p.request.KeysOnly {
		version.Value, _, err = p.loader.addValue(p.versions, len(p.page))
		p.remainingBytes -= p.versions.getValueSize()
	}
	p.remainingBytes -= itemOverhead + len(p.keys) - start
	p.page, p.keyEnds = append(p.page, version), append(p.keyEnds, len(p.keys))
	return err
}
