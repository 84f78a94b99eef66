//go:build failpoints

package failpoint

import (
	"os"
	"slices"
	"strings"
)

var enabledNames = strings.Split(os.Getenv(EnvironmentVariable), ",")

// IsEnabled reports whether EnvironmentVariable lists name.
func IsEnabled(name string) bool { return slices.Contains(enabledNames, name) }

// Value is a struct field that only a failpoint uses. It is not safe for concurrent use.
type Value[T any] struct{ value T }

// GetValue returns the argument of the last SetValue, or the zero value.
func (v *Value[T]) GetValue() T { return v.value }

// SetValue stores value.
func (v *Value[T]) SetValue(value T) { v.value = value }
