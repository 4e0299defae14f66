//! Packs a list of numbers without loss, into few bits each if they lie on a coarse grid.
//!
//! Each number becomes an integer code. A block of codes is stored as its least one, and the
//! others' distances from that in as many bits as the largest needs.

use serde::{Deserialize, Serialize};

use crate::DecodeError;

const BLOCK: usize = 16;
/// Past this many bits, a grid's codes are no shorter than an `f32`.
const GRID_BITS: i32 = 31;

#[derive(Serialize, Deserialize)]
pub struct Packed {
    scale: Scale,
    /// Each block's least code, and its bits for each distance.
    blocks: Vec<(i64, u8)>,
    bits: bytes::Bytes,
}

/// What a code stands for.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Scale {
    /// A multiple of this power of two.
    Grid(i8),
    Single,
    Double,
}

impl Packed {
    pub fn new(numbers: impl IntoIterator<Item = f64>) -> Self {
        // Adding zero turns −0 into 0.
        let numbers: Vec<f64> = numbers.into_iter().map(|x| x + 0.0).collect();
        let scale = Scale::of(&numbers);
        let codes: Vec<i64> = numbers.iter().map(|&x| scale.code(x)).collect();
        let (mut blocks, mut bits) = (Vec::new(), Vec::new());
        let (mut held, mut count) = (0_u128, 0);
        for block in codes.chunks(BLOCK) {
            let least = block.iter().copied().fold(i64::MAX, i64::min);
            let distances = block.iter().map(|code| code.abs_diff(least));
            let width = u64::BITS - distances.clone().fold(0, u64::max).leading_zeros();
            blocks.push((least, width as u8));
            for distance in distances {
                held |= u128::from(distance) << count;
                count += width;
                if count >= u64::BITS {
                    bits.extend((held as u64).to_le_bytes());
                    (held, count) = (held >> u64::BITS, count - u64::BITS);
                }
            }
        }
        bits.extend(&held.to_le_bytes()[..count.div_ceil(8) as usize]);
        Self {
            scale,
            blocks,
            bits: bits.into(),
        }
    }

    /// Fills every `stride`th place, from the first. There must be a number for each.
    pub fn unpack_into(&self, places: &mut [f64], stride: usize) -> Result<(), DecodeError> {
        match self.scale {
            Scale::Grid(exponent) => {
                let step = power_of_two(exponent.into());
                self.fill(places, stride, |code| code as f64 * step)
            }
            Scale::Single => self.fill(places, stride, |code| f32::from_bits(code as u32).into()),
            Scale::Double => self.fill(places, stride, |code| f64::from_bits(code as u64)),
        }
    }

    fn fill(
        &self,
        places: &mut [f64],
        stride: usize,
        number: impl Fn(i64) -> f64,
    ) -> Result<(), DecodeError> {
        const MISCOUNTED: DecodeError = DecodeError::Malformed("a list has the wrong length");
        let chunks = places.chunks_mut(BLOCK * stride);
        if chunks.len() != self.blocks.len() {
            return Err(MISCOUNTED);
        }
        let mut at = 0;
        for (places, &(least, width)) in chunks.zip(&self.blocks) {
            if u32::from(width) > u64::BITS {
                return Err(DecodeError::Malformed("a number has an unknown width"));
            }
            let mask = ((1_u128 << width) - 1) as u64;
            let mut index = 0;
            while let Some(place) = places.get_mut(index) {
                let distance = bits_from(&self.bits, at, width) & mask;
                *place = number(least.wrapping_add_unsigned(distance));
                (at, index) = (at + usize::from(width), index + stride);
            }
        }
        if at.div_ceil(8) == self.bits.len() {
            Ok(())
        } else {
            Err(MISCOUNTED)
        }
    }
}

/// At least `width` bits from this one on, with zeros past the end.
#[inline]
fn bits_from(bytes: &[u8], at: usize, width: u8) -> u64 {
    let (rest, skipped) = (bytes.get(at / 8..).unwrap_or_default(), at % 8);
    match rest.first_chunk() {
        Some(word) if width <= 56 => u64::from_le_bytes(*word) >> skipped,
        _ => {
            let needed = rest.iter().take((skipped + usize::from(width)).div_ceil(8));
            let word = needed.rfold(0, |word, &byte| word << 8 | u128::from(byte));
            (word >> skipped) as u64
        }
    }
}

impl Scale {
    fn of(numbers: &[f64]) -> Self {
        let places = numbers
            .iter()
            .filter(|x| **x != 0.0)
            .map(|x| bit_places(*x));
        let span = places.reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])]);
        let [lowest, highest] = span.unwrap_or_default();
        match i8::try_from(lowest) {
            Ok(exponent) if highest - lowest < GRID_BITS => Self::Grid(exponent),
            _ if numbers.iter().all(|&x| f64::from(x as f32) == x) => Self::Single,
            _ => Self::Double,
        }
    }

    fn code(self, number: f64) -> i64 {
        match self {
            Self::Grid(exponent) => (number * power_of_two(-i32::from(exponent))) as i64,
            Self::Single => (number as f32).to_bits().into(),
            Self::Double => number.to_bits() as i64,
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
        assert_eq!(Packed::new(numbers).bits.len(), 64 * 3 / 8);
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
            Packed::new(numbers.clone()).unpack_into(&mut places, 1).unwrap();
            prop_assert_eq!(places, numbers);
        }
    }
}
