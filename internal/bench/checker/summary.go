package checker

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/history"
)

// changeKind values are in the order in which they apply at one revision.
type changeKind uint8

const (
	changeUnknown changeKind = iota // the state is undetermined from here on
	changeAbsent                    // the key is known to be absent again; not an event
	changeInitial                   // the key existed before the run; not an event
	changePut
	changeDelete
	changeExpiry
)

type change struct {
	revision int64
	slot     uint32
	kind     changeKind
}

func sortChanges(changes []change) {
	slices.SortFunc(changes, func(a, b change) int {
		if a.revision != b.revision {
			return cmp.Compare(a.revision, b.revision)
		}
		return cmp.Compare(a.kind, b.kind)
	})
}

// ChangeLog holds the changes of one type in revision order, in columns that compress well.
type ChangeLog struct {
	RevisionDeltas []int64
	SlotOffsets    []uint32
	Kinds          []byte
}

func encodeChanges(resource *dataset.Type, changes []change) (log ChangeLog) {
	sortChanges(changes)
	revision := int64(0)
	for _, change := range changes {
		log.RevisionDeltas = append(log.RevisionDeltas, change.revision-revision)
		log.SlotOffsets = append(log.SlotOffsets, change.slot-resource.Start)
		log.Kinds = append(log.Kinds, byte(change.kind))
		revision = change.revision
	}
	return log
}

func (l *ChangeLog) appendChanges(changes []change, resource *dataset.Type) ([]change, error) {
	if len(l.SlotOffsets) != len(l.Kinds) || len(l.RevisionDeltas) != len(l.Kinds) {
		return nil, fmt.Errorf("the change log of %s has columns of unequal length", resource.Name)
	}
	revision := int64(0)
	for index, offset := range l.SlotOffsets {
		if offset >= resource.CountSlots() {
			return nil, fmt.Errorf("the change log of %s has slot offset %d, outside the type", resource.Name, offset)
		}
		revision += l.RevisionDeltas[index]
		changes = append(changes, change{revision, resource.Start + offset, changeKind(l.Kinds[index])})
	}
	return changes, nil
}

// Summary is what CheckSummaries needs of one process's history. Its size depends on the
// number of objects, writes and claims, not on the number of reads or events.
type Summary struct {
	// Metadata.Findings includes the violations that Summarize found.
	Metadata    history.Metadata
	RecordCount int64
	// ChangeLogs is indexed by type.
	ChangeLogs []ChangeLog
	Claims     []history.Claim
}

// buildDataset validates metadata and returns its dataset.
func buildDataset(metadata *history.Metadata) (*dataset.Dataset, error) {
	if metadata.FormatVersion != history.FormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", metadata.FormatVersion, history.FormatVersion)
	}
	data, err := dataset.New(metadata.Dataset)
	if err != nil {
		return nil, err
	}
	isUnknownCluster := func(index int) bool { return index < 0 || index >= len(metadata.Clusters) }
	if len(metadata.TypeClusters) != len(data.Types) || slices.ContainsFunc(metadata.TypeClusters, isUnknownCluster) {
		return nil, errors.New("type_clusters does not map each type to a cluster")
	}
	return data, nil
}

func findTypeIndex(data *dataset.Dataset, slot uint32) (int, error) {
	if slot >= data.SlotCount {
		return 0, fmt.Errorf("slot %d is outside the dataset", slot)
	}
	return sort.Search(len(data.Types), func(index int) bool { return data.Types[index].End > slot }), nil
}

type summarizer struct {
	directory string
	data      *dataset.Dataset
	contexts  []typeContext

	mutex       sync.Mutex
	changes     [][]change
	recordCount int64
}

// Summarize checks every key of the history in directory. It streams each partition
// twice and keeps only versions in memory.
func Summarize(directory string) (*Summary, error) {
	metadata, err := history.ReadMetadata(directory)
	if err != nil {
		return nil, err
	}
	data, err := buildDataset(&metadata)
	if err != nil {
		return nil, err
	}
	claims, err := history.ReadClaims(directory)
	if err != nil {
		return nil, err
	}
	var collector Collector
	collector.mergeFindings(metadata.Findings)
	s := &summarizer{directory: directory, data: data, changes: make([][]change, len(data.Types))}
	for _, resource := range data.Types {
		s.contexts = append(s.contexts, typeContext{resource: resource, collector: &collector, ttl: int64(metadata.EventTTL)})
	}
	if err := s.indexWatches(claims); err != nil {
		return nil, err
	}
	if err := runParallel(history.PartitionCount, s.checkPartition); err != nil {
		return nil, err
	}
	metadata.Findings = collector.GetFindings()
	summary := &Summary{Metadata: metadata, RecordCount: s.recordCount, Claims: claims, ChangeLogs: make([]ChangeLog, len(data.Types))}
	return summary, runParallel(len(data.Types), func(index int) error {
		summary.ChangeLogs[index], s.changes[index] = encodeChanges(data.Types[index], s.changes[index]), nil
		return nil
	})
}

func runParallel(count int, task func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}

func (s *summarizer) indexWatches(claims []history.Claim) error {
	revisions := map[history.Claim]int64{}
	for _, claim := range claims {
		if claim.Kind == history.WatchClaim {
			watch := history.Claim{Start: claim.Start, End: claim.End, Origin: claim.Origin}
			revisions[watch] = max(revisions[watch], claim.Revision)
		}
	}
	for watch, revision := range revisions {
		index, err := findTypeIndex(s.data, watch.Start)
		if err != nil {
			return err
		}
		watch.Revision = revision
		s.contexts[index].watches = append(s.contexts[index].watches, watch)
	}
	return nil
}

func (s *summarizer) checkPartition(partition int) error {
	timelines, recordCount := map[uint32]*timeline{}, int64(0)
	err := history.ScanRecords(s.directory, partition, func(record *history.Record) error {
		if record.Kind < history.Baseline || record.Kind > history.DeleteEvent {
			return fmt.Errorf("record kind %d is unknown", record.Kind)
		}
		key := timelines[record.Slot]
		if key == nil {
			index, err := findTypeIndex(s.data, record.Slot)
			if err != nil {
				return err
			}
			key = newTimeline(&s.contexts[index], record.Slot)
			timelines[record.Slot] = key
		}
		key.collectVersions(record)
		recordCount++
		return nil
	})
	if err != nil {
		return err
	}
	for _, key := range timelines {
		key.linkVersions()
	}
	err = history.ScanRecords(s.directory, partition, func(record *history.Record) error {
		key := timelines[record.Slot]
		if key == nil {
			return errors.New("the file changed during the check")
		}
		key.checkRecord(record)
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordCount += recordCount
	for _, key := range timelines {
		index := key.context.resource.Index
		s.changes[index] = key.appendChanges(s.changes[index])
	}
	return err
}

// WriteFile stores the summary at path as a gzip-compressed gob.
func (s *Summary) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(compressor).Encode(s), compressor.Close(), file.Close())
}

// ReadSummary reads a file that Summary.WriteFile wrote.
func ReadSummary(path string) (*Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var summary Summary
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&summary)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a summary: %w", path, err)
	}
	return &summary, nil
}
