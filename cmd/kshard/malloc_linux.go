package main

// With cgo, Pebble's block cache is in C memory, and any thread may free a block. glibc returns it to
// the arena that allocated it, so with an arena for each thread the resident size grows far beyond the
// cache's. The constructor runs before the runtime starts its threads. journal/wide-measurements.md has
// the measurements.

/*
#include <malloc.h>
#include <stdlib.h>

#ifdef __GLIBC__
__attribute__((constructor)) static void limit_arena_count(void) {
	if (getenv("MALLOC_ARENA_MAX") == NULL) {
		mallopt(M_ARENA_MAX, 1);
	}
}
#endif
*/
import "C"
