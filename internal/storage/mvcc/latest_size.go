package mvcc

// GetLatestValueSize returns the stored size of the value that the last GetLatest found, even if it did not
// read that value.
func (w *Writer) GetLatestValueSize() int { return w.lookup.valueSize }
