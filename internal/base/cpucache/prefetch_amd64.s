#include "textflag.h"

// The assembler has no mnemonic for PREFETCHW (AX).
#define PREFETCHW_AX BYTE $0x0f; BYTE $0x0d; BYTE $0x08

// VISIT_LINES executes instruction with AX at each cache line of the BX bytes from AX.
#define VISIT_LINES(instruction) \
	ADDQ AX, BX   \
	ANDQ $-64, AX \
next:             \
	instruction   \
	ADDQ $64, AX  \
	CMPQ AX, BX   \
	JB   next

TEXT ·prefetchForReading(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), BX
	VISIT_LINES(PREFETCHT0 (AX))
	RET

TEXT ·prefetchForWriting(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), BX
	VISIT_LINES(PREFETCHW_AX)
	RET
