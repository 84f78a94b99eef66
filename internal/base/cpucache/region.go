package cpucache

import (
	"reflect"
	"unsafe"
)

// Region is an object whose type belongs to another package. The zero value is empty.
type Region struct {
	address unsafe.Pointer
	size    uintptr
}

// FindRegion follows the named fields from the struct that root points to, and returns the last
// object. It returns an empty Region if a field is missing or nil, so a change of that package costs only time.
func FindRegion(root any, fieldNames ...string) Region {
	pointer := reflect.ValueOf(root)
	for _, name := range fieldNames {
		object := reflect.Indirect(pointer)
		if object.Kind() != reflect.Struct {
			return Region{}
		}
		if pointer = object.FieldByName(name); pointer.Kind() == reflect.Interface {
			pointer = pointer.Elem()
		}
	}
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return Region{}
	}
	return Region{pointer.UnsafePointer(), min(pointer.Type().Elem().Size(), maxPrefetchSize)}
}

// Prefetch loads r, which the caller will read.
func (r Region) Prefetch() { prefetchForReading(r.address, r.size) }
