package harness

import "math/rand/v2"

// GenerateValue returns size incompressible bytes, which depend only on size.
func GenerateValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(value) // It never fails.
	return value
}
