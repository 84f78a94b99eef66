package cluster

import "time"

// A cluster ID has 53 bits. That of a new cluster is random and odd. That of a recovered one has, from the highest
// bit, the lineage of the former ID, a timestamp and a zero. Nodes of different clusters exchange only their IDs, so
// the ID itself must order the recoveries, even those from disks that have missed others.
const (
	timestampBits = 36
	timestampMask = 1<<timestampBits - 1
	// timestampUnit gives the timestamp 69 years from revisionEpoch.
	timestampUnit = 32 * time.Millisecond
	// maxTimestampStep bounds the random step that replaces a clock which is behind.
	maxTimestampStep = 1 << 16
)

func splitClusterID(id uint64) (lineage, timestamp uint64) {
	if id%2 == 0 {
		timestamp = id >> 1 & timestampMask
	}
	return id >> (timestampBits + 1), timestamp
}

// DeriveClusterID returns the ID that the cluster previousID gets from a recovery of its catalog at now.
func DeriveClusterID(previousID, nonce uint64, now time.Time) uint64 {
	lineage, previous := splitClusterID(previousID)
	timestamp := uint64(max(now.Sub(revisionEpoch), 0) / timestampUnit)
	if timestamp <= previous {
		timestamp = previous + 1 + nonce%maxTimestampStep
	}
	return (lineage<<timestampBits | timestamp&timestampMask) << 1
}

// GetRecoveryTime returns the time in the ID of a recovered cluster.
func GetRecoveryTime(id uint64) time.Time {
	_, timestamp := splitClusterID(id)
	return revisionEpoch.Add(time.Duration(timestamp) * timestampUnit)
}

// IsReplacedCluster reports whether otherID results from a later recovery of the catalog than id, in the same lineage.
func IsReplacedCluster(id, otherID uint64) bool {
	lineage, timestamp := splitClusterID(id)
	otherLineage, otherTimestamp := splitClusterID(otherID)
	return id != 0 && lineage == otherLineage && timestamp < otherTimestamp
}
