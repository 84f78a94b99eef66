package catalogstate

// SelectErasureRevision sets State.ErasureRevision. Only gateways of v0.6.0 send it, and the logs of that release contain it.
type SelectErasureRevision struct {
	_ struct{} `since:"6"`
}

func (SelectErasureRevision) apply(t *transaction) error {
	if covered := max(t.RequestedCompactRevision, t.CompactRevision); covered != t.ErasureRevision || covered == 0 {
		t.ErasureRevision = covered + 1
	}
	return nil
}
