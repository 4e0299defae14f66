//! Arithmetic on the eight bytes of a word, each by itself.

const ONES: u64 = 0x0101_0101_0101_0101;
const TOPS: u64 = ONES << 7;

/// A position from its two bytes. The first is in the positions' order, and the second is under 8 for a multiple of 32.
#[inline(always)]
pub fn joined(high: u8, low: u8) -> i16 {
    i16::from_be_bytes([high ^ 0x80, low.rotate_left(5)])
}

/// The *planes* that take one word to another. Byte b has bit b of each difference, with the signs in
/// the lowest, so small differences leave the high bytes 0.
#[inline(always)]
pub fn planes(from: u64, to: u64) -> u64 {
    let differences = ((to | TOPS) - (from & !TOPS)) ^ ((to ^ !from) & TOPS);
    let signs = (differences & TOPS) >> 7;
    flipped((differences << 1 & !ONES) ^ filled(signs))
}

#[inline(always)]
pub fn differences(planes: u64) -> u64 {
    let folded = flipped(planes);
    (folded >> 1 & !TOPS) ^ filled(folded & ONES)
}

#[inline(always)]
pub fn sums(one: u64, other: u64) -> u64 {
    ((one & !TOPS) + (other & !TOPS)) ^ ((one ^ other) & TOPS)
}

/// 255 for each 1.
#[inline(always)]
fn filled(bits: u64) -> u64 {
    (bits << 8).wrapping_sub(bits)
}

/// Exchanges each bit's byte and its place in that.
#[inline(always)]
fn flipped(mut word: u64) -> u64 {
    let mut swap = |shift: u32, mask: u64| {
        let unlike = (word ^ word >> shift) & mask;
        word ^= unlike | unlike << shift;
    };
    swap(7, 0x00aa_00aa_00aa_00aa);
    swap(14, 0x0000_cccc_0000_cccc);
    swap(28, 0x0000_0000_f0f0_f0f0);
    word
}
