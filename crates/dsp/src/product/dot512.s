# The inner loops of the AVX-512 kernel; `dot` in avx512.rs says what is in the general registers.
# zmm0-23 are the sums of 8 rows by up to 3 groups, zmm24-29 two slots of the strip, and zmm30-31 a row's.

# Calls `step` for each row, with the registers of its sums.
.macro each_row step, slot
    \step \slot, 0, zmm0, zmm1, zmm2
    \step \slot, 1, zmm3, zmm4, zmm5
    \step \slot, 2, zmm6, zmm7, zmm8
    \step \slot, 3, zmm9, zmm10, zmm11
    \step \slot, 4, zmm12, zmm13, zmm14
    \step \slot, 5, zmm15, zmm16, zmm17
    \step \slot, 6, zmm18, zmm19, zmm20
    \step \slot, 7, zmm21, zmm22, zmm23
.endm

.macro load_slot slot, a, b, c
    vmovdqa64 \a, [rdi + 192 * \slot]
    vmovdqa64 \b, [rdi + 192 * \slot + 64]
    vmovdqa64 \c, [rdi + 192 * \slot + 128]
.endm

.macro pair_group group, sum, signed, unsigned
    .if {width} - \group > 0
        vpaddb zmm30, zmm30, \unsigned
        vpaddb zmm31, zmm31, \signed
        vpdpbusd \sum, zmm30, zmm31
    .endif
.endm

.macro pair slot, row, a, b, c
    vpbroadcastd zmm30, dword ptr [rsi + 4 * \row]
    vpbroadcastd zmm31, dword ptr [rsi + 4 * \row + 64]
    prefetcht0 [rdi + 192 * {ahead} + 64 * \row]
    pair_group 0, \a, zmm24, zmm27
    pair_group 1, \b, zmm25, zmm28
    pair_group 2, \c, zmm26, zmm29
.endm

.macro plain slot, row, a, b, c
    vpbroadcastd zmm30, dword ptr [rsi + 64 * \slot + 4 * \row]
    vpdpbusd \a, zmm24, zmm30
    .if {width} > 1
        vpdpbusd \b, zmm25, zmm30
    .endif
    .if {width} > 2
        vpdpbusd \c, zmm26, zmm30
    .endif
.endm

.macro clear slot, row, a, b, c
    vpxord \a, \a, \a
    vpxord \b, \b, \b
    vpxord \c, \c, \c
.endm

.macro store slot, row, a, b, c
    vmovdqa64 [rax + 64 * {width} * \row], \a
    .if {width} > 1
        vmovdqa64 [rax + 64 * {width} * \row + 64], \b
    .endif
    .if {width} > 2
        vmovdqa64 [rax + 64 * {width} * \row + 128], \c
    .endif
.endm

    each_row clear, 0
    test rcx, rcx
    jz 3f
    .p2align 6
2:
    load_slot 0, zmm24, zmm25, zmm26
    load_slot 1, zmm27, zmm28, zmm29
    each_row pair, 0
    load_slot 2, zmm24, zmm25, zmm26
    prefetcht0 [rdi + 192 * {ahead} + 512]
    prefetcht0 [rsi + 64 * {ahead}]
    prefetcht0 [rsi + 64 * {ahead} + 64]
    prefetcht0 [rsi + 64 * {ahead} + 128]
    each_row plain, 2
    prefetcht0 [r8]
    prefetcht0 [r9]
    add r8, 16
    add r9, 16
    add rsi, 3 * 64
    add rdi, 3 * 192
    dec rcx
    jnz 2b
3:
    test rdx, rdx
    jz 5f
4:
    load_slot 0, zmm24, zmm25, zmm26
    each_row plain, 0
    prefetcht0 [r8]
    prefetcht0 [r9]
    add r8, 5
    add r9, 5
    add rsi, 64
    add rdi, 192
    dec rdx
    jnz 4b
5:
    each_row store, 0

.irp name, each_row, load_slot, pair_group, pair, plain, clear, store
    .purgem \name
.endr
