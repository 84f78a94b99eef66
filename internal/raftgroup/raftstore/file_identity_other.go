//go:build !linux

package raftgroup

// GetFileIdentity implements Options.GetFileIdentity.
func GetFileIdentity(path, anchorPath string) (string, error) {
	return getIdentityByChangeTime(path, anchorPath)
}
