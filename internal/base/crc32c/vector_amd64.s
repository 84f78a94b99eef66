#include "textflag.h"

// Each pair multiplies the halves of a 128-bit lane so that it moves forward by d bits. The factors are x^(d+32) and
// x^(d-32) modulo the polynomial, bit-reversed and shifted left by one.
DATA factors1024<>+0(SB)/8, $0x6992cea2
DATA factors1024<>+8(SB)/8, $0xd3b6092
GLOBL factors1024<>(SB), RODATA|NOPTR, $16
DATA factors512<>+0(SB)/8, $0x740eef02
DATA factors512<>+8(SB)/8, $0x9e4addf8
GLOBL factors512<>(SB), RODATA|NOPTR, $16

// FOLD moves the four lanes of state forward by the distance of factors, and adds the 64 bytes at that position.
#define FOLD(factors, bytes, state) \
	VPCLMULQDQ $0x00, factors, state, Z4    \
	VPCLMULQDQ $0x11, factors, state, state \
	VPTERNLOGQ $0x96, bytes, Z4, state

// func updateWithVectors(checksum uint32, data []byte) uint32
//
// Carry-less multiplications reduce the whole blocks of 64 bytes to one block with the same remainder. The CRC32
// instruction then takes that block and the remaining bytes. SI and CX describe the unread data, and AX is the remainder.
TEXT ·updateWithVectors(SB), NOSPLIT, $64-36
	MOVL checksum+0(FP), AX
	MOVQ data_base+8(FP), SI
	MOVQ data_len+16(FP), CX
	NOTL AX
	CMPQ CX, $128
	JB   words

	VBROADCASTI32X4 factors1024<>(SB), Z2
	VBROADCASTI32X4 factors512<>(SB), Z3
	VMOVD           AX, X0
	VPXORQ          (SI), Z0, Z0
	VMOVDQU64       64(SI), Z1

pairs:
	ADDQ $128, SI
	SUBQ $128, CX
	CMPQ CX, $128
	JB   lastBlocks
	FOLD(Z2, (SI), Z0)
	FOLD(Z2, 64(SI), Z1)
	JMP  pairs

lastBlocks:
	FOLD(Z3, Z1, Z0)
	CMPQ CX, $64
	JB   reduce
	FOLD(Z3, (SI), Z0)
	ADDQ $64, SI
	SUBQ $64, CX

reduce:
	VMOVDQU64 Z0, (SP)
	VZEROUPPER
	XORL      AX, AX
	CRC32Q    (SP), AX
	CRC32Q    8(SP), AX
	CRC32Q    16(SP), AX
	CRC32Q    24(SP), AX
	CRC32Q    32(SP), AX
	CRC32Q    40(SP), AX
	CRC32Q    48(SP), AX
	CRC32Q    56(SP), AX

words:
	CMPQ   CX, $8
	JB     bytes
	CRC32Q (SI), AX
	ADDQ   $8, SI
	SUBQ   $8, CX
	JMP    words

bytes:
	TESTQ  CX, CX
	JZ     done
	CRC32B (SI), AX
	INCQ   SI
	DECQ   CX
	JMP    bytes

done:
	NOTL AX
	MOVL AX, ret+32(FP)
	RET
