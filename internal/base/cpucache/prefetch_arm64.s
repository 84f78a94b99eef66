#include "textflag.h"

// VISIT_LINES prefetches each cache line of the R1 bytes from R0.
#define VISIT_LINES(operation) \
	ADD  R0, R1          \
	AND  $-64, R0        \
next:                    \
	PRFM (R0), operation \
	ADD  $64, R0         \
	CMP  R1, R0          \
	BLO  next

TEXT ·prefetchForReading(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD size+8(FP), R1
	VISIT_LINES(PLDL1KEEP)
	RET

TEXT ·prefetchForWriting(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD size+8(FP), R1
	VISIT_LINES(PSTL1KEEP)
	RET
