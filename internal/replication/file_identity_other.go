//go:build !linux

package replication

// GetFileIdentity implements Options.GetFileIdentity.
func GetFileIdentity(path, anchorPath string) (string, error) {
	return getIdentityByChangeTime(path, anchorPath)
}
