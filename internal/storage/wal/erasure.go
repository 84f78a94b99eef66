package wal

// An erasure deletes every file with bytes of the writes before it, in two steps. SealSegments ends the active segment
// and the reuse of the existing files. ExpireSealedSegments then makes the replicas truncate those segments. The time
// between the steps lets the followers receive the sealed entries, so that they need no snapshot.

// SealSegments makes the next Write delete the spare files and start a segment in a new file.
func (l *Log) SealSegments() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shouldSeal = true
}

// ExpireSealedSegments makes GetRetentionIndex cover the sealed segments. It returns true once Write has deleted or
// archived them all, durably. Until then, the caller must repeat it and keep writing.
func (l *Log) ExpireSealedSegments() (isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expiredSequence = l.sealedSequence
	return !l.shouldSeal && l.retiredSequence >= l.sealedSequence
}

// applySeal executes a pending SealSegments. It belongs to the caller of Write.
func (l *Log) applySeal() error {
	l.mutex.Lock()
	shouldSeal := l.shouldSeal
	if shouldSeal {
		l.shouldSeal, l.sealedSequence = false, l.getActiveSegment().sequence
	}
	l.mutex.Unlock()
	for ; shouldSeal && len(l.spareNames) > 0; l.spareNames = l.spareNames[1:] {
		if err := l.fs.RemoveAll(l.getPath(l.spareNames[0])); err != nil {
			return err
		}
	}
	return nil
}

// replacesSealedEntry reports whether update may copy an entry of replica out of a sealed segment. It requires mutex.
func (l *Log) replacesSealedEntry(replica *replicaLog, update *updateRecord) bool {
	offset := update.previous.Index - replica.base.Index
	return l.sealedSequence > l.retiredSequence && len(update.entries) > 0 && offset < uint64(len(replica.entries)) &&
		l.findSegment(replica.entries[offset].address).sequence <= l.sealedSequence
}
