//go:build !failpoints

package failpoint

// IsEnabled reports whether the named failpoint is enabled, which it never is in this build.
func IsEnabled(string) bool { return false }

// Value is a struct field that only a failpoint uses. It has size zero in this build.
type Value[T any] struct{}

// GetValue returns the zero value.
func (*Value[T]) GetValue() (value T) { return value }

// SetValue discards its argument.
func (*Value[T]) SetValue(T) {}
