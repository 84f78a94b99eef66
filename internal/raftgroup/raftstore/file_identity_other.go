//go:build !linux

package raftstore

// GetFileIdentity implements Options.GetFileIdentity.
func GetFileIdentity(path, anchorPath string) (string, error) {
	return GetIdentityByChangeTime(path, anchorPath)
}
