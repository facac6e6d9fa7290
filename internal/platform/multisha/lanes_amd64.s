//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 (FIPS 180-4, section 6.2) of 16 messages, one in each 32-bit lane.
//
//	Z0-Z7    working variables a to h
//	Z8-Z11   temporaries
//	Z14      byte swap pattern
//	Z15      block count of each lane
//	Z16-Z31  message schedule
//	0(SP)    hash value before the current block

// XOR3 and the next two are truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

#define BIG_SIGMA(x, r0, r1, r2) \
	VPRORD     $r0, x, Z8;  \
	VPRORD     $r1, x, Z9;  \
	VPRORD     $r2, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8

#define SMALL_SIGMA(x, r0, r1, shift) \
	VPRORD     $r0, x, Z8;     \
	VPRORD     $r1, x, Z9;     \
	VPSRLD     $shift, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8

// ROUND leaves the new e in d, and the new a in h. BX points at the constants of 16 rounds.
#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*index)(BX), h, h;  \
	VPADDD      w, h, h;              \
	VMOVDQA32   e, Z11;               \
	VPTERNLOGD  CHOOSE, g, f, Z11;    \
	VPADDD      Z11, h, h;            \
	BIG_SIGMA(e, 6, 11, 25);          \
	VPADDD      Z8, h, h;             \
	VPADDD      h, d, d;              \
	VMOVDQA32   a, Z11;               \
	VPTERNLOGD  MAJORITY, c, b, Z11;  \
	BIG_SIGMA(a, 2, 13, 22);          \
	VPADDD      Z11, Z8, Z8;          \
	VPADDD      Z8, h, h

// SCHEDULE replaces word t of the schedule with word t + 16, from words t + 1, t + 9 and t + 14.
#define SCHEDULE(w0, w1, w9, w14) \
	SMALL_SIGMA(w1, 7, 18, 3);    \
	VPADDD Z8, w0, w0;            \
	SMALL_SIGMA(w14, 17, 19, 10); \
	VPADDD w9, w0, w0;            \
	VPADDD Z8, w0, w0

// TRANSPOSE_WORDS transposes the 4 x 4 words in each 128-bit quarter of four registers.
#define TRANSPOSE_WORDS(r0, r1, r2, r3) \
	VPUNPCKLDQ  r1, r0, Z8;   \
	VPUNPCKHDQ  r1, r0, Z9;   \
	VPUNPCKLDQ  r3, r2, Z10;  \
	VPUNPCKHDQ  r3, r2, Z11;  \
	VPUNPCKLQDQ Z10, Z8, r0;  \
	VPUNPCKHQDQ Z10, Z8, r1;  \
	VPUNPCKLQDQ Z11, Z9, r2;  \
	VPUNPCKHQDQ Z11, Z9, r3

// TRANSPOSE_QUARTERS transposes the 4 x 4 quarters of four registers.
#define TRANSPOSE_QUARTERS(r0, r1, r2, r3) \
	VSHUFI32X4 $0x44, r1, r0, Z8;  \
	VSHUFI32X4 $0xee, r1, r0, Z9;  \
	VSHUFI32X4 $0x44, r3, r2, Z10; \
	VSHUFI32X4 $0xee, r3, r2, Z11; \
	VSHUFI32X4 $0x88, Z10, Z8, r0; \
	VSHUFI32X4 $0xdd, Z10, Z8, r1; \
	VSHUFI32X4 $0x88, Z11, Z9, r2; \
	VSHUFI32X4 $0xdd, Z11, Z9, r3

#define LOAD_BLOCK(lane, w) \
	MOVQ      (lanes_offsets+8*lane)(DI), AX; \
	VMOVDQU32 (SI)(AX*1), w;                  \
	VPSHUFB   Z14, w, w

// ADD_HASH adds a working variable to the hash value, in the lanes of K1.
#define ADD_HASH(index, x) \
	VMOVDQU32 (64*index)(SP), Z8; \
	VPADDD    x, Z8, K1, Z8;      \
	VMOVDQA32 Z8, x

// STORE_HALVES stores one half of the digests of the lanes lane, lane + 4, lane + 8 and lane + 12.
#define STORE_HALVES(x, lane, half) \
	VPSHUFB       Z14, x, x;                                       \
	VEXTRACTI32X4 $0, x, (lanes_digests+32*lane+16*half)(DI);      \
	VEXTRACTI32X4 $1, x, (lanes_digests+32*(lane+4)+16*half)(DI);  \
	VEXTRACTI32X4 $2, x, (lanes_digests+32*(lane+8)+16*half)(DI);  \
	VEXTRACTI32X4 $3, x, (lanes_digests+32*(lane+12)+16*half)(DI)

// func hashLanes(pass *lanes, data *byte)
TEXT ·hashLanes(SB), 0, $512-16
	MOVQ            pass+0(FP), DI
	MOVQ            data+8(FP), SI
	VBROADCASTI32X4 byteSwap<>(SB), Z14
	VMOVDQU32       lanes_blockCounts(DI), Z15
	XORL            CX, CX
	VPBROADCASTD    initialHash<>+0(SB), Z0
	VPBROADCASTD    initialHash<>+4(SB), Z1
	VPBROADCASTD    initialHash<>+8(SB), Z2
	VPBROADCASTD    initialHash<>+12(SB), Z3
	VPBROADCASTD    initialHash<>+16(SB), Z4
	VPBROADCASTD    initialHash<>+20(SB), Z5
	VPBROADCASTD    initialHash<>+24(SB), Z6
	VPBROADCASTD    initialHash<>+28(SB), Z7

block:
	VMOVDQU32 Z0, 0(SP)
	VMOVDQU32 Z1, 64(SP)
	VMOVDQU32 Z2, 128(SP)
	VMOVDQU32 Z3, 192(SP)
	VMOVDQU32 Z4, 256(SP)
	VMOVDQU32 Z5, 320(SP)
	VMOVDQU32 Z6, 384(SP)
	VMOVDQU32 Z7, 448(SP)
	LOAD_BLOCK(0, Z16)
	LOAD_BLOCK(1, Z17)
	LOAD_BLOCK(2, Z18)
	LOAD_BLOCK(3, Z19)
	LOAD_BLOCK(4, Z20)
	LOAD_BLOCK(5, Z21)
	LOAD_BLOCK(6, Z22)
	LOAD_BLOCK(7, Z23)
	LOAD_BLOCK(8, Z24)
	LOAD_BLOCK(9, Z25)
	LOAD_BLOCK(10, Z26)
	LOAD_BLOCK(11, Z27)
	LOAD_BLOCK(12, Z28)
	LOAD_BLOCK(13, Z29)
	LOAD_BLOCK(14, Z30)
	LOAD_BLOCK(15, Z31)
	TRANSPOSE_WORDS(Z16, Z17, Z18, Z19)
	TRANSPOSE_WORDS(Z20, Z21, Z22, Z23)
	TRANSPOSE_WORDS(Z24, Z25, Z26, Z27)
	TRANSPOSE_WORDS(Z28, Z29, Z30, Z31)
	TRANSPOSE_QUARTERS(Z16, Z20, Z24, Z28)
	TRANSPOSE_QUARTERS(Z17, Z21, Z25, Z29)
	TRANSPOSE_QUARTERS(Z18, Z22, Z26, Z30)
	TRANSPOSE_QUARTERS(Z19, Z23, Z27, Z31)
	LEAQ roundConstants<>(SB), BX
	MOVL $3, DX

rounds:
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	SCHEDULE(Z16, Z17, Z25, Z30)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	SCHEDULE(Z17, Z18, Z26, Z31)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	SCHEDULE(Z18, Z19, Z27, Z16)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	SCHEDULE(Z19, Z20, Z28, Z17)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	SCHEDULE(Z20, Z21, Z29, Z18)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	SCHEDULE(Z21, Z22, Z30, Z19)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	SCHEDULE(Z22, Z23, Z31, Z20)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	SCHEDULE(Z23, Z24, Z16, Z21)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	SCHEDULE(Z24, Z25, Z17, Z22)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	SCHEDULE(Z25, Z26, Z18, Z23)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	SCHEDULE(Z26, Z27, Z19, Z24)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	SCHEDULE(Z27, Z28, Z20, Z25)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	SCHEDULE(Z28, Z29, Z21, Z26)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	SCHEDULE(Z29, Z30, Z22, Z27)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	SCHEDULE(Z30, Z31, Z23, Z28)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, BX
	DECL DX
	JNZ  rounds

	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)

	// K1 selects the lanes whose message includes block CX.
	VPBROADCASTD CX, Z8
	VPCMPGTD     Z8, Z15, K1
	ADD_HASH(0, Z0)
	ADD_HASH(1, Z1)
	ADD_HASH(2, Z2)
	ADD_HASH(3, Z3)
	ADD_HASH(4, Z4)
	ADD_HASH(5, Z5)
	ADD_HASH(6, Z6)
	ADD_HASH(7, Z7)
	ADDQ $64, SI
	INCL CX
	CMPL CX, lanes_blockCounts(DI)
	JB   block

	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	STORE_HALVES(Z0, 0, 0)
	STORE_HALVES(Z1, 1, 0)
	STORE_HALVES(Z2, 2, 0)
	STORE_HALVES(Z3, 3, 0)
	STORE_HALVES(Z4, 0, 1)
	STORE_HALVES(Z5, 1, 1)
	STORE_HALVES(Z6, 2, 1)
	STORE_HALVES(Z7, 3, 1)
	VZEROUPPER
	RET

DATA byteSwap<>+0(SB)/8, $0x0405060700010203
DATA byteSwap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteSwap<>(SB), RODATA|NOPTR, $16

DATA initialHash<>+0(SB)/8, $0xbb67ae856a09e667
DATA initialHash<>+8(SB)/8, $0xa54ff53a3c6ef372
DATA initialHash<>+16(SB)/8, $0x9b05688c510e527f
DATA initialHash<>+24(SB)/8, $0x5be0cd191f83d9ab
GLOBL initialHash<>(SB), RODATA|NOPTR, $32

DATA roundConstants<>+0(SB)/8, $0x71374491428a2f98
DATA roundConstants<>+8(SB)/8, $0xe9b5dba5b5c0fbcf
DATA roundConstants<>+16(SB)/8, $0x59f111f13956c25b
DATA roundConstants<>+24(SB)/8, $0xab1c5ed5923f82a4
DATA roundConstants<>+32(SB)/8, $0x12835b01d807aa98
DATA roundConstants<>+40(SB)/8, $0x550c7dc3243185be
DATA roundConstants<>+48(SB)/8, $0x80deb1fe72be5d74
DATA roundConstants<>+56(SB)/8, $0xc19bf1749bdc06a7
DATA roundConstants<>+64(SB)/8, $0xefbe4786e49b69c1
DATA roundConstants<>+72(SB)/8, $0x240ca1cc0fc19dc6
DATA roundConstants<>+80(SB)/8, $0x4a7484aa2de92c6f
DATA roundConstants<>+88(SB)/8, $0x76f988da5cb0a9dc
DATA roundConstants<>+96(SB)/8, $0xa831c66d983e5152
DATA roundConstants<>+104(SB)/8, $0xbf597fc7b00327c8
DATA roundConstants<>+112(SB)/8, $0xd5a79147c6e00bf3
DATA roundConstants<>+120(SB)/8, $0x1429296706ca6351
DATA roundConstants<>+128(SB)/8, $0x2e1b213827b70a85
DATA roundConstants<>+136(SB)/8, $0x53380d134d2c6dfc
DATA roundConstants<>+144(SB)/8, $0x766a0abb650a7354
DATA roundConstants<>+152(SB)/8, $0x92722c8581c2c92e
DATA roundConstants<>+160(SB)/8, $0xa81a664ba2bfe8a1
DATA roundConstants<>+168(SB)/8, $0xc76c51a3c24b8b70
DATA roundConstants<>+176(SB)/8, $0xd6990624d192e819
DATA roundConstants<>+184(SB)/8, $0x106aa070f40e3585
DATA roundConstants<>+192(SB)/8, $0x1e376c0819a4c116
DATA roundConstants<>+200(SB)/8, $0x34b0bcb52748774c
DATA roundConstants<>+208(SB)/8, $0x4ed8aa4a391c0cb3
DATA roundConstants<>+216(SB)/8, $0x682e6ff35b9cca4f
DATA roundConstants<>+224(SB)/8, $0x78a5636f748f82ee
DATA roundConstants<>+232(SB)/8, $0x8cc7020884c87814
DATA roundConstants<>+240(SB)/8, $0xa4506ceb90befffa
DATA roundConstants<>+248(SB)/8, $0xc67178f2bef9a3f7
GLOBL roundConstants<>(SB), RODATA|NOPTR, $256
