package cluster

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// IndexSettings holds the operator's changes to the default indexes.
type IndexSettings struct {
	// Added has no default index, and Removed has only those.
	Added   []domain.Index `json:"added,omitempty"`
	Removed []domain.Index `json:"removed,omitempty"`
}

// ListDefaultIndexes returns the indexes for the lists of kubelets and of `kubectl describe`. They belong to format version 6.
func (s *State) ListDefaultIndexes() []domain.Index {
	return []domain.Index{{Prefix: s.KeyPrefix + "/events/", Name: "involvedObject.name"}, {Prefix: s.KeyPrefix + "/pods/", Name: "spec.nodeName"}}
}

// ListIndexes returns the indexes that each shard must keep, sorted by prefix. There are none before format version 6.
func (s *State) ListIndexes() []domain.Index {
	if s.GetFormatVersion() < codec.Version6 {
		return nil
	}
	indexes := slices.DeleteFunc(s.ListDefaultIndexes(), func(index domain.Index) bool { return slices.Contains(s.Indexes.Removed, index) })
	indexes = append(indexes, s.Indexes.Added...)
	slices.SortFunc(indexes, func(a, b domain.Index) int {
		return cmp.Or(cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.GetKind(), b.GetKind()), cmp.Compare(a.Name, b.Name))
	})
	return indexes
}
