#include "textflag.h"

// A quote, a backslash, the two braces, and the bit that turns a bracket into a brace, each four times.
DATA  patterns<>+0(SB)/4, $0x22222222
DATA  patterns<>+4(SB)/4, $0x5c5c5c5c
DATA  patterns<>+8(SB)/4, $0x7b7b7b7b
DATA  patterns<>+12(SB)/4, $0x7d7d7d7d
DATA  patterns<>+16(SB)/4, $0x20202020
GLOBL patterns<>(SB), RODATA|NOPTR, $20

// STORE_MASK compares the bytes of Y0 and Y1 with the pattern at index, and sets the field of masks at index.
#define STORE_MASK(index) \
	VPBROADCASTD patterns<>+4*index(SB), Y2 \
	VPCMPEQB     Y0, Y2, Y3                 \
	VPCMPEQB     Y1, Y2, Y4                 \
	VPMOVMSKB    Y3, AX                     \
	VPMOVMSKB    Y4, BX                     \
	SHLQ         $32, BX                    \
	ORQ          BX, AX                     \
	MOVQ         AX, (8*index)(DI)

// func readJSONMasks(block *[64]byte, masks *jsonMasks)
TEXT ·readJSONMasks(SB), NOSPLIT, $0-16
	MOVQ    block+0(FP), SI
	MOVQ    masks+8(FP), DI
	VMOVDQU 0(SI), Y0
	VMOVDQU 32(SI), Y1
	STORE_MASK(0)
	STORE_MASK(1)
	VPBROADCASTD patterns<>+16(SB), Y2
	VPOR         Y2, Y0, Y0
	VPOR         Y2, Y1, Y1
	STORE_MASK(2)
	STORE_MASK(3)
	VZEROUPPER
	RET
