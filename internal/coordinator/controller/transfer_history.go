package controller

import (
	"maps"
	"time"

	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

// revertedTransferDelay is the minimum interval before a reverted transfer is repeated. A gateway that cannot
// reach the new leader reverts the transfer, and an immediate repetition would stall its writes forever.
const revertedTransferDelay = 15 * time.Second

// transferHistory holds the first request of each leadership transfer for revertedTransferDelay.
type transferHistory map[placement.Transfer]transferRecord

type transferRecord struct {
	// term is the shard's term before the transfer.
	term       uint64
	expiryTime time.Duration
}

func (h transferHistory) recordRequest(transfer placement.Transfer, term uint64, now time.Duration) {
	maps.DeleteFunc(h, func(_ placement.Transfer, record transferRecord) bool { return record.expiryTime <= now })
	if _, isRecorded := h[transfer]; !isRecorded {
		h[transfer] = transferRecord{term: term, expiryTime: now + revertedTransferDelay}
	}
}

// isReverted reports whether transfer is recent, and term shows a further election after its own.
func (h transferHistory) isReverted(transfer placement.Transfer, term uint64, now time.Duration) bool {
	record := h[transfer]
	return now < record.expiryTime && term > record.term+1
}
