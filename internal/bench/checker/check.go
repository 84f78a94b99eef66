package checker

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/history"
)

// Result is the outcome of a check.
type Result struct {
	history.Findings
	ViolationCount int64 `json:"violation_count"`
	RecordCount    int64 `json:"records"`
	// ClaimCount is the number of pages, counts, watch intervals and expiries checked.
	ClaimCount int64 `json:"claims"`
	// SkippedClaimCount is the number of claims that could not be checked: all of them if
	// a process is missing, otherwise those on TTL keys before the last process's baseline.
	SkippedClaimCount int64 `json:"skipped_claims"`
	// MissingProcessCount is the number of processes whose summary was not supplied.
	MissingProcessCount int `json:"missing_processes"`
}

// CheckSummaries completes the check of a run, given the summaries of its processes.
func CheckSummaries(summaries ...*Summary) (*Result, error) {
	data, err := validateSummaries(summaries)
	if err != nil {
		return nil, err
	}
	metadata := &summaries[0].Metadata
	result := &Result{MissingProcessCount: metadata.ProcessCount - len(summaries)}
	var collector Collector
	clusters := make([]history.Cluster, len(metadata.Clusters))
	for _, summary := range summaries {
		collector.mergeFindings(summary.Metadata.Findings)
		result.RecordCount += summary.RecordCount
		for index, cluster := range summary.Metadata.Clusters {
			clusters[index].BaselineRevision = max(clusters[index].BaselineRevision, cluster.BaselineRevision)
			clusters[index].CompactRevision = max(clusters[index].CompactRevision, cluster.CompactRevision)
		}
	}

	claims := make([][]history.Claim, len(data.Types))
	for _, summary := range summaries {
		for _, claim := range summary.Claims {
			index, err := findTypeIndex(data, claim.Start)
			if err != nil || claim.End < claim.Start || claim.End > data.Types[index].End {
				return nil, fmt.Errorf("a claim covers slots [%d, %d), which are not within one type", claim.Start, claim.End)
			}
			resource, cluster := data.Types[index], clusters[metadata.TypeClusters[index]]
			switch {
			case result.MissingProcessCount > 0 || (resource.HasTTL() && isBefore(&claim, cluster.BaselineRevision)):
				result.SkippedClaimCount++
				continue
			case claim.Kind == history.ExpiredClaim:
				checkExpiry(&collector, &summary.Metadata, cluster, resource, &claim)
			default:
				claims[index] = append(claims[index], claim)
			}
			result.ClaimCount++
		}
	}

	revisions := make([]revisionSet, len(clusters))
	err = runParallel(len(data.Types), func(index int) (err error) {
		var changes []change
		for _, summary := range summaries {
			if changes, err = summary.ChangeLogs[index].appendChanges(changes, data.Types[index]); err != nil {
				return err
			}
		}
		sortChanges(changes)
		checkClaims(&collector, data.Types[index], changes, claims[index])
		revisions[metadata.TypeClusters[index]].addChanges(changes, metadata.StrictRevisions)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for index := range revisions {
		revisions[index].checkUniqueness(&collector)
	}
	result.Findings = collector.GetFindings()
	for _, count := range result.ViolationCounts {
		result.ViolationCount += count
	}
	return result, nil
}

func validateSummaries(summaries []*Summary) (data *dataset.Dataset, err error) {
	if len(summaries) == 0 {
		return nil, errors.New("there is no summary to check")
	}
	first, seen := &summaries[0].Metadata, map[int]bool{}
	for _, summary := range summaries {
		metadata := &summary.Metadata
		if data, err = buildDataset(metadata); err != nil {
			return nil, err
		}
		if metadata.Dataset != first.Dataset || metadata.ProcessCount != first.ProcessCount || len(summary.ChangeLogs) != len(data.Types) ||
			len(metadata.Clusters) != len(first.Clusters) || !slices.Equal(metadata.TypeClusters, first.TypeClusters) {
			return nil, errors.New("the summaries differ in dataset, process count or routes")
		}
		if seen[metadata.ProcessIndex] || metadata.ProcessIndex < 0 || metadata.ProcessIndex >= metadata.ProcessCount {
			return nil, fmt.Errorf("process index %d is repeated or not below %d", metadata.ProcessIndex, metadata.ProcessCount)
		}
		seen[metadata.ProcessIndex] = true
	}
	return data, nil
}

func isBefore(claim *history.Claim, revision int64) bool {
	switch claim.Kind {
	case history.WatchClaim:
		return claim.From < revision
	case history.ExpiredClaim:
		return false
	}
	return claim.Revision < revision && claim.Revision >= claim.Floor
}

func checkExpiry(collector *Collector, metadata *history.Metadata, cluster history.Cluster, resource *dataset.Type, claim *history.Claim) {
	compactRevision := claim.Revision
	if metadata.ProcessCount > 1 {
		// The order of another process's compaction and this response is not recorded.
		compactRevision = cluster.CompactRevision
	}
	// Only a compaction at a revision above From expires From, so the age is that of such a revision.
	isOldEnough := metadata.MaxHistoryAge > 0 && claim.GetMaxAge() >= metadata.MaxHistoryAge
	if claim.From >= compactRevision && !isOldEnough && !metadata.ExternalCompaction {
		collector.Report(RuleFalseExpiry, "%s was expired at revision %d, which was superseded at most %v earlier, "+
			"but the highest requested compaction was %d and --max-history-age is %v",
			formatRange(resource, claim), claim.From, claim.GetMaxAge(), compactRevision, metadata.MaxHistoryAge)
	}
}

// revisionSet collects the revisions of all events of one cluster.
type revisionSet struct {
	mutex     sync.Mutex
	revisions []int64
}

func (s *revisionSet) addChanges(sorted []change, isStrict bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastExpiry := int64(0)
	for _, change := range sorted {
		if change.kind == changeExpiry && !isStrict {
			if change.revision == lastExpiry {
				continue
			}
			lastExpiry = change.revision
		}
		if change.kind >= changePut {
			s.revisions = append(s.revisions, change.revision)
		}
	}
}

func (s *revisionSet) checkUniqueness(collector *Collector) {
	slices.Sort(s.revisions)
	for index := 1; index < len(s.revisions); index++ {
		if s.revisions[index] == s.revisions[index-1] {
			collector.Report(RuleSharedRevision, "two keys changed at revision %d", s.revisions[index])
		}
	}
}
