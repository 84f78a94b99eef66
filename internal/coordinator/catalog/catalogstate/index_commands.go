package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Each index of a type slows its writes, and each index is part of every catalog update and shard report.
const maxIndexCount, maxTypeIndexCount = 64, 8

// SetIndex adds or removes an index. It changes nothing if the index is in that state already.
type SetIndex struct {
	_         struct{} `since:"6"`
	Index     domain.Index
	IsRemoved bool
}

func (c SetIndex) apply(t *transaction) error {
	indexes := t.ListIndexes()
	if slices.Contains(indexes, c.Index) != c.IsRemoved {
		return nil
	}
	isOfOtherType := func(index domain.Index) bool { return index.Prefix != c.Index.Prefix }
	switch {
	case c.IsRemoved:
	case c.Index.Name == "" || c.Index.Prefix == "" || t.GetLayout().ParseScope(c.Index.Prefix).Type != c.Index.Prefix:
		return NewError(ErrInvalid, "the index of %v needs a name and the prefix of a type", c.Index)
	case len(indexes) >= maxIndexCount:
		return NewError(ErrConflict, "the cluster has the maximum of %d indexes; remove one with `kshard index remove`", maxIndexCount)
	case len(slices.DeleteFunc(indexes, isOfOtherType)) >= maxTypeIndexCount:
		return NewError(ErrConflict, "%q has the maximum of %d indexes; remove one with `kshard index remove`", c.Index.Prefix, maxTypeIndexCount)
	}
	if slices.Contains(t.ListDefaultIndexes(), c.Index) {
		t.Indexes.Removed = toggleIndex(t.Indexes.Removed, c.Index)
	} else {
		t.Indexes.Added = toggleIndex(t.Indexes.Added, c.Index)
	}
	return nil
}

// toggleIndex returns a copy of indexes that has toggled if and only if indexes lacks it. An empty copy is nil, as after decoding.
func toggleIndex(indexes []domain.Index, toggled domain.Index) []domain.Index {
	if position := slices.Index(indexes, toggled); position >= 0 {
		return slices.Concat(indexes[:position], indexes[position+1:])
	}
	return append(slices.Clip(indexes), toggled)
}
