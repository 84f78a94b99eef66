package main

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The runtime's threads call malloc when they start, so a process without the limit has several arenas.
func TestMallocHasNoThreadArenas(t *testing.T) {
	if os.Getenv("MALLOC_ARENA_MAX") != "" {
		t.Skip("MALLOC_ARENA_MAX overrides the limit")
	}
	// An arena is an aligned region of this size that is writable at its start and inaccessible at its end.
	const arenaSize = 64 << 20
	mappings, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	// The Go heap has regions of the same shape.
	goHeapAddress := uint64(reflect.ValueOf(mappings).Pointer())
	var writableStart uint64
	for line := range strings.Lines(string(mappings)) {
		var start, end uint64
		var permissions string
		_, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		require.NoError(t, err, line)
		if permissions == "rw-p" {
			writableStart = start
		}
		isArena := permissions == "---p" && writableStart%arenaSize == 0 && end == writableStart+arenaSize
		require.False(t, isArena && max(start, goHeapAddress)-min(start, goHeapAddress) > 16*arenaSize, "malloc arena at %#x", writableStart)
	}
}
