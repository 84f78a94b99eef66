#include "go_asm.h"
#include "textflag.h"

#define INPUT SI
#define INPUT_END R11
#define LAST_ELEMENT R10 // the start of a last element of two bytes, the least size
#define OUTPUT DI
#define OUTPUT_START R8
#define OUTPUT_END R9
#define TAGS R12
#define TAG AX
#define SOURCE DX
#define LENGTH CX
#define OFFSET BX

// MOVE_MASKED copies the bytes that K1 selects from SOURCE to OUTPUT.
#define MOVE_MASKED \
	VMOVDQU8.Z (SOURCE), K1, Z16 \
	VMOVDQU8   Z16, K1, (OUTPUT)

// MOVE_BYTES copies count bytes, at most 64, from SOURCE to OUTPUT, and advances OUTPUT.
#define MOVE_BYTES(count) \
	MOVQ  $-1, AX       \
	BZHIQ count, AX, AX \
	KMOVQ AX, K1        \
	MOVE_MASKED         \
	ADDQ  count, OUTPUT

TEXT ·decodeElementsAVX512(SB), NOSPLIT, $0-57
	MOVQ output_base+0(FP), OUTPUT
	MOVQ output_len+8(FP), OUTPUT_END
	MOVQ elements_base+24(FP), INPUT
	MOVQ elements_len+32(FP), INPUT_END
	MOVQ tags+48(FP), TAGS
	MOVQ OUTPUT, OUTPUT_START
	ADDQ OUTPUT, OUTPUT_END
	ADDQ INPUT, INPUT_END
	LEAQ -2(INPUT_END), LAST_ELEMENT
	JMP  nextElement
	PCALIGN $64

loadOperand:
	MOVWLZX 1(INPUT), OFFSET

decodeElement:
	MOVBLZX (INPUT), TAG
	INCQ    INPUT
	ANDL    tagTable_offsetMasks(TAGS)(TAG*4), OFFSET
	ORL     tagTable_offsetBases(TAGS)(TAG*4), OFFSET
	MOVL    tagTable_lengths(TAGS)(TAG*4), LENGTH
	MOVQ    OUTPUT, SOURCE
	SUBQ    OFFSET, SOURCE
	CMPQ    SOURCE, OUTPUT_START
	JLT     fail
	CMPL    OFFSET, tagTable_minOffsets(TAGS)(TAG*4)
	JB      decodeRareElement
	KMOVQ   tagTable_byteMasks(TAGS)(TAG*8), K1

	// The next tag waits for these steps, so they use no table. The kind of a copy is also the size of its offset.
	MOVL    TAG, R13
	SHRL    $2, R13
	LEAQ    1(INPUT)(R13*1), R13
	ANDL    $3, TAG
	CMOVQEQ INPUT, SOURCE
	LEAQ    (INPUT)(TAG*1), INPUT
	CMOVQEQ R13, INPUT
	CMPQ    INPUT, INPUT_END
	JA      fail

	ADDQ OUTPUT, LENGTH
	CMPQ LENGTH, OUTPUT_END
	JA   fail
	MOVE_MASKED
	MOVQ LENGTH, OUTPUT

nextElement:
	CMPQ    INPUT, LAST_ELEMENT
	JLT     loadOperand
	JGT     finish
	MOVBLZX 1(INPUT), OFFSET
	JMP     decodeElement

decodeRareElement:
	ANDL  $3, TAG
	JEQ   decodeLongLiteral
	TESTL OFFSET, OFFSET          // The table gives zero for an offset of four bytes.
	JEQ   fail
	ADDQ  TAG, INPUT              // finish detects an offset that INPUT_END truncates.
	LEAQ  (OUTPUT)(LENGTH*1), R13
	CMPQ  R13, OUTPUT_END
	JA    fail

doublePattern:
	MOVE_BYTES(OFFSET)
	SUBQ OFFSET, LENGTH
	ADDQ OFFSET, OFFSET
	CMPQ OFFSET, LENGTH
	JB   doublePattern
	MOVE_BYTES(LENGTH)
	JMP  nextElement

decodeLongLiteral:
	// The length, less one, is in the next LENGTH-60 bytes. A literal that ends within four bytes is left to the caller.
	LEAQ  4(INPUT), R13
	CMPQ  R13, INPUT_END
	JA    fail
	SUBL  $60, LENGTH
	LEAQ  (INPUT)(LENGTH*1), SOURCE
	SHLL  $3, LENGTH
	BZHIL LENGTH, (INPUT), LENGTH
	INCQ  LENGTH
	LEAQ  (SOURCE)(LENGTH*1), INPUT
	CMPQ  INPUT, INPUT_END
	JA    fail
	LEAQ  (OUTPUT)(LENGTH*1), R13
	CMPQ  R13, OUTPUT_END
	JA    fail

moveNextVector:
	CMPQ      LENGTH, $64
	JBE       moveLastVector
	VMOVDQU64 (SOURCE), Z16
	VMOVDQU64 Z16, (OUTPUT)
	ADDQ      $64, SOURCE
	ADDQ      $64, OUTPUT
	SUBQ      $64, LENGTH
	JMP       moveNextVector

moveLastVector:
	MOVE_BYTES(LENGTH)
	JMP nextElement

finish:
	CMPQ  INPUT, INPUT_END
	JNE   fail
	CMPQ  OUTPUT, OUTPUT_END
	SETEQ ret+56(FP)
	RET

fail:
	MOVB $0, ret+56(FP)
	RET
