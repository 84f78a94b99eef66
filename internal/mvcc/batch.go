package mvcc

import (
	"bytes"
	"slices"
)

// queuedRecord locates a key and its value in writerScratch.queueData.
type queuedRecord struct {
	start, keyEnd, valueEnd int
	isDeletion              bool
}

// setError keeps the first error, which Commit returns.
func (w *Writer) setError(err error) error {
	if w.err == nil {
		w.err = err
	}
	return w.err
}

func (w *Writer) setRecord(key, value []byte) { _ = w.setError(w.batch.Set(key, value, nil)) }

func (w *Writer) deleteRecord(key []byte) { _ = w.setError(w.batch.Delete(key, nil)) }

func (w *Writer) deleteRange(keys keyRange) {
	_ = w.setError(w.batch.DeleteRange(keys.lower, keys.upper, nil))
}

// queueRecord is setRecord, deferred to Commit. Queued operations enter the batch in key order,
// because Pebble's memtable starts each insertion from the position of the preceding one.
func (w *Writer) queueRecord(key, value []byte) {
	start := len(w.queueData)
	w.queueData = append(append(w.queueData, key...), value...)
	w.queue = append(w.queue, queuedRecord{start: start, keyEnd: start + len(key), valueEnd: len(w.queueData)})
}

// queueDeletion is deleteRecord, deferred like queueRecord.
func (w *Writer) queueDeletion(key []byte) {
	w.queueRecord(key, nil)
	w.queue[len(w.queue)-1].isDeletion = true
}

func (w *Writer) writeQueue() {
	data := w.queueData
	slices.SortFunc(w.queue, func(a, b queuedRecord) int {
		if order := bytes.Compare(data[a.start:a.keyEnd], data[b.start:b.keyEnd]); order != 0 {
			return order
		}
		return a.start - b.start
	})
	for _, record := range w.queue {
		if key := data[record.start:record.keyEnd]; record.isDeletion {
			w.deleteRecord(key)
		} else {
			w.setRecord(key, data[record.keyEnd:record.valueEnd])
		}
	}
}
