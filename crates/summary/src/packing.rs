//! Packs a list of numbers without loss, into few bits each if they lie on a coarse grid.
//!
//! Each number becomes an integer code. A block of codes is stored as its least one, and the
//! others' distances from that in as many bits as the largest needs.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::DecodeError;

const BLOCK: usize = 16;
/// Past this many bits, a grid's codes are no shorter than an `f32`.
const GRID_BITS: i32 = 31;

#[derive(Serialize, Deserialize)]
pub struct Packed<'a> {
    scale: Scale,
    /// Each block's least code, and its bits for each distance.
    blocks: Vec<(i64, u8)>,
    #[serde(borrow, with = "serde_bytes")]
    bits: Cow<'a, [u8]>,
}

/// What a code stands for.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Scale {
    /// A multiple of this power of two.
    Grid(i8),
    Single,
    Double,
}

impl Packed<'_> {
    pub fn new(numbers: &[f64]) -> Self {
        let scale = Scale::of(numbers);
        match scale {
            Scale::Grid(exponent) => {
                let per_step = power_of_two(-i32::from(exponent));
                // Adding this leaves a whole number in the low bits, and is quicker than a cast.
                const SHIFT: f64 = 1.5 * (1_u64 << FRACTION_BITS) as f64;
                let code = |x: f64| (x * per_step + SHIFT).to_bits() as i32 as i64;
                Self::of_codes(scale, numbers, code)
            }
            // Adding zero turns −0 into 0.
            Scale::Single => Self::of_codes(scale, numbers, |x| (x as f32 + 0.0).to_bits().into()),
            Scale::Double => Self::of_codes(scale, numbers, |x| (x + 0.0).to_bits() as i64),
        }
    }

    fn of_codes(scale: Scale, numbers: &[f64], code: impl Fn(f64) -> i64) -> Self {
        let (mut blocks, mut bits) = (
            Vec::with_capacity(numbers.len().div_ceil(BLOCK)),
            Vec::new(),
        );
        for block in numbers.chunks(BLOCK) {
            let codes = &mut [0; BLOCK][..block.len()];
            let (mut least, mut most) = (i64::MAX, i64::MIN);
            for (place, &number) in codes.iter_mut().zip(block) {
                *place = code(number);
                (least, most) = (least.min(*place), most.max(*place));
            }
            let width = u64::BITS - most.abs_diff(least).leading_zeros();
            blocks.push((least, width as u8));
            if width == 0 {
                continue;
            }
            // A whole block ends on a byte.
            let mut words = [[0; 8]; BLOCK + 1];
            let (mut held, mut count, mut word) = (0, 0, 0);
            for code in &*codes {
                let distance = code.abs_diff(least);
                held |= distance << count;
                count += width;
                if count >= u64::BITS {
                    (words[word], word, count) = (held.to_le_bytes(), word + 1, count - u64::BITS);
                    held = distance.unbounded_shr(width - count);
                }
            }
            words[word] = held.to_le_bytes();
            if bits.is_empty() {
                bits.reserve(4 * numbers.len());
            }
            bits.extend(&words.as_flattened()[..(codes.len() * width as usize).div_ceil(8)]);
        }
        Self {
            scale,
            blocks,
            bits: bits.into(),
        }
    }

    /// Fills every `stride`th place, from the first. There must be a number for each.
    pub fn unpack_into(&self, places: &mut [f64], stride: usize) -> Result<(), DecodeError> {
        self.unpack(places, stride, |place, number| *place = number)
    }

    /// The same, but `put` decides what each number does to its place.
    #[inline]
    pub fn unpack(
        &self,
        places: &mut [f64],
        stride: usize,
        put: impl Fn(&mut f64, f64),
    ) -> Result<(), DecodeError> {
        match self.scale {
            Scale::Grid(exponent) => {
                let step = power_of_two(exponent.into());
                self.fill(places, stride, put, |code| code as f64 * step)
            }
            Scale::Single => self.fill(places, stride, put, |code| {
                f32::from_bits(code as u32).into()
            }),
            Scale::Double => self.fill(places, stride, put, |code| f64::from_bits(code as u64)),
        }
    }

    #[inline]
    fn fill(
        &self,
        places: &mut [f64],
        stride: usize,
        put: impl Fn(&mut f64, f64),
        number: impl Fn(i64) -> f64,
    ) -> Result<(), DecodeError> {
        const MISCOUNTED: DecodeError = DecodeError::Malformed("a list has the wrong length");
        let chunks = places.chunks_mut(BLOCK * stride);
        if chunks.len() != self.blocks.len() {
            return Err(MISCOUNTED);
        }
        let mut bits = &self.bits[..];
        for (places, &(least, width)) in chunks.zip(&self.blocks) {
            let (places, width) = (places.chunks_mut(stride), usize::from(width));
            if width == 0 {
                places.for_each(|row| put(&mut row[0], number(least)));
                continue;
            }
            if width > u64::BITS as usize {
                return Err(DecodeError::Malformed("a number has an unknown width"));
            }
            let own = bits.split_off(..(places.len() * width).div_ceil(8));
            // With room after it, each distance is one load.
            let (own, mut padded) = (own.ok_or(MISCOUNTED)?, [0; 8 * (BLOCK + 2)]);
            padded[..own.len()].copy_from_slice(own);
            let mask = u64::MAX >> (u64::BITS as usize - width);
            for (index, row) in places.enumerate() {
                let (from, skipped) = (&padded[index * width / 8..], index * width % 8);
                let word = match width {
                    ..=56 => u64::from_le_bytes(from.as_chunks().0[0]) >> skipped,
                    _ => (u128::from_le_bytes(from.as_chunks().0[0]) >> skipped) as u64,
                };
                put(
                    &mut row[0],
                    number(least.wrapping_add_unsigned(word & mask)),
                );
            }
        }
        bits.is_empty().then_some(()).ok_or(MISCOUNTED)
    }
}

impl Scale {
    fn of(numbers: &[f64]) -> Self {
        if numbers.iter().fold(0, |all, x| all | x.to_bits()) << 1 == 0 {
            return Self::Grid(0);
        }
        let (mut lowest, mut highest) = (i32::MAX, i32::MIN);
        for &number in numbers {
            let [low, high] = bit_places(number);
            lowest = lowest.min(if number == 0.0 { i32::MAX } else { low });
            highest = highest.max(high);
        }
        match i8::try_from(lowest) {
            Ok(exponent) if highest - lowest < GRID_BITS => Self::Grid(exponent),
            _ if numbers.iter().all(|&x| f64::from(x as f32) == x) => Self::Single,
            _ => Self::Double,
        }
    }
}

const FRACTION_BITS: i32 = f64::MANTISSA_DIGITS as i32 - 1;
const EXPONENT_BIAS: i32 = f64::MAX_EXP - 1;

/// The powers of two of a number's lowest and highest bit.
fn bit_places(number: f64) -> [i32; 2] {
    let bits = number.abs().to_bits();
    let highest = (bits >> FRACTION_BITS) as i32 - EXPONENT_BIAS;
    let unused = (bits.trailing_zeros() as i32).min(FRACTION_BITS);
    [highest - FRACTION_BITS + unused, highest]
}

fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((exponent + EXPONENT_BIAS) as u64) << FRACTION_BITS)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn numbers_on_a_grid_take_the_bits_of_their_range() {
        let numbers = (0..64).map(|index| 100.0 + f64::from(index % 8) / 1024.0);
        assert_eq!(
            Packed::new(&numbers.collect::<Vec<_>>()).bits.len(),
            64 * 3 / 8
        );
    }

    fn lists() -> impl Strategy<Value = Vec<f64>> {
        let list = |number: BoxedStrategy<f64>| prop::collection::vec(number, 0..50);
        let on_grid =
            |exponent| any::<i32>().prop_map(move |x| f64::from(x) * power_of_two(exponent));
        prop_oneof![
            list(any::<f64>().boxed()),
            list(any::<f32>().prop_map(f64::from).boxed()),
            (-140..140).prop_flat_map(move |exponent| list(on_grid(exponent).boxed())),
        ]
    }

    proptest! {
        #[test]
        fn any_list_comes_back_the_same(numbers in lists()) {
            let mut places = vec![1.0; numbers.len()];
            Packed::new(&numbers).unpack_into(&mut places, 1).unwrap();
            prop_assert_eq!(places, numbers);
        }
    }
}
