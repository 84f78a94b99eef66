package flowcontrol

import "github.com/rovana-cloud/kshard/internal/base/cpucache"

// maxFreeCount bounds the memory that a FreeList keeps after a burst, which no Budget counts.
const maxFreeCount = 1024

// prefetchDistance is the number of calls of Get between the prefetch of an object and its use.
const prefetchDistance = 2

// FreeList holds unused objects for one goroutine. Unlike sync.Pool, it returns the most recently used object
// also after the goroutine has moved to another processor. The zero value is empty.
type FreeList[T any] struct {
	objects []*T
}

// Get returns an object as Put received it, or else a new zero value.
func (l *FreeList[T]) Get() *T {
	last := len(l.objects) - 1
	if last < 0 {
		return new(T)
	}
	object := l.objects[last]
	l.objects[last], l.objects = nil, l.objects[:last]
	if last >= prefetchDistance {
		cpucache.PrefetchObject(l.objects[last-prefetchDistance])
	}
	return object
}

// Put takes an object to which nothing else refers.
func (l *FreeList[T]) Put(object *T) {
	if len(l.objects) < maxFreeCount {
		l.objects = append(l.objects, object)
	}
}
