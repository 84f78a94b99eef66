package catalogstate

// SelectErasureRevision sets State.ErasureRevision for an erasure of the values that the last Compact call covers.
//
// A compaction keeps the value that the write at exactly its revision has replaced, for that write's event. etcd does not.
// So the erasure compacts one more revision, unless the last compaction is that of an erasure.
type SelectErasureRevision struct {
	_ struct{} `since:"6"`
}

func (SelectErasureRevision) apply(t *transaction) error {
	if covered := max(t.RequestedCompactRevision, t.CompactRevision); covered != t.ErasureRevision || covered == 0 {
		t.ErasureRevision = covered + 1
	}
	return nil
}
