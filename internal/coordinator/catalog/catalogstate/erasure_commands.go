package catalogstate

// SelectErasureRevision sets State.ErasureRevision to the revision after that of the last Compact call, unless that
// call was an erasure's. The sender has checked that this revision has no write, unless it runs v0.6.0.
type SelectErasureRevision struct {
	_ struct{} `since:"6"`
}

func (SelectErasureRevision) apply(t *transaction) error {
	if covered := max(t.RequestedCompactRevision, t.CompactRevision); covered != t.ErasureRevision || covered == 0 {
		t.ErasureRevision = covered + 1
	}
	return nil
}
