package replica

// Expiry and discard keep pace with any write rate through credits. While there is a backlog, each write
// grants each of them cleanupFactor credits, and a credit allows one key or version regardless of the
// work in flight. In an overload cleanup therefore displaces writes. Both also run at a lower rate
// without credits, so they finish when the writes stop. journal/cleanup-pacing.md has the measurements.
const cleanupFactor = 2

// continueCleanup must follow the proposals of each round, whose writes it takes.
func (l *leader) continueCleanup(writes []*attempt) {
	clientWriteCount := 0
	for _, write := range writes {
		if !write.isExpiry() {
			clientWriteCount++
		}
	}
	l.expirer.enqueueDeletes(cleanupFactor * clientWriteCount)
	l.discarder.proposeSteps(cleanupFactor * len(writes))
}
