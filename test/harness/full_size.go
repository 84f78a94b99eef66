package harness

import "os"

// IsFullSize reports whether KSHARD_TEST_FULL_SIZE selects the object counts and durations that are too large for CI.
func IsFullSize() bool { return os.Getenv("KSHARD_TEST_FULL_SIZE") != "" }
