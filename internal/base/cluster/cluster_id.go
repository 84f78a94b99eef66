package cluster

// A cluster ID has 53 bits. From the highest, they are the lineage, the generation and a nonce. All are random in
// a new cluster. Nodes of different clusters exchange only their IDs, so the ID itself must show a recovery.
const (
	nonceBits      = 24
	generationBits = 5
	generationMask = (1<<generationBits - 1) << nonceBits
	// maxGenerationGap is the number of later recoveries that a cluster recognizes.
	maxGenerationGap = 8
)

// DeriveClusterID returns the ID that the cluster previousID gets from a recovery of its catalog.
func DeriveClusterID(previousID, nonce uint64) uint64 {
	lineage := previousID >> (nonceBits + generationBits) << (nonceBits + generationBits)
	return lineage | (previousID+1<<nonceBits)&generationMask | nonce&(1<<nonceBits-1)
}

// IsReplacedCluster reports whether otherID results from id through recoveries of the catalog.
func IsReplacedCluster(id, otherID uint64) bool {
	for gap := 0; gap < maxGenerationGap && id != 0; gap++ {
		if id = DeriveClusterID(id, otherID); id == otherID {
			return otherID != 0
		}
	}
	return false
}
