//! What a summary's outer bound is worked out from. The `bounder` crate does that, and no safety rests on it.

mod stores;

use grid::{Complex, Limit, Period};
use num_complex::Complex32;
use serde::{Deserialize, Serialize};

use crate::Facet;
use crate::halves::{halved, whole};
use crate::physics::disc::abs;
use crate::polygon::Polygon;
pub use stores::{CHARGE_NOISE, Curbed, bounds_cover, coarse_room_of, curbed, noise_of};

/// The `energy_use` that one period can usually have.
const USUAL_USE: f64 = 0.9;

/// Bounds all that one day's area could carry.
pub trait Bounds: Send + Sync {
    /// Facets `[a, b, c]`, which mean `a P + b Q <= c` in MVA. An exchange counts as carried if the
    /// area comes within `tolerance_mva` of it. The effort goes where they reach furthest beyond what is [`offered`].
    fn bound(
        &self,
        period: &Period,
        curbed: &[Curbed],
        guide: (&[Hinted], &Polygon),
        tolerance_mva: f64,
    ) -> Vec<[f64; 3]>;
}

/// About the range in MVA that a period's `error_mva` is measured from.
pub fn offered(facets: impl Iterator<Item = Facet>) -> Polygon {
    let sides = facets.filter(|it| it.normal != Complex::ZERO);
    Polygon::within(sides.map(|it| it.side(USUAL_USE)))
}

/// For a checker that publishes nothing.
pub(crate) struct Unbounded;

impl Bounds for Unbounded {
    fn bound(&self, _: &Period, _: &[Curbed], _: (&[Hinted], &Polygon), _: f64) -> Vec<[f64; 3]> {
        Vec::new()
    }
}

/// What a search for the boundary learnt at one point. A wrong hint only loosens the bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hint {
    /// The direction in (P, Q) along which the point is farthest.
    pub direction: [f32; 2],
    /// 0 for the low end of the band, and 1 for the high.
    pub end: usize,
    /// What that reach gains for one unit more of each binding limit: a squared voltage, or
    /// the square of a current's share of its rating.
    pub prices: Vec<(Limit, f32)>,
}

/// A hint, with every flexible device's output at its point.
pub type Hinted<'a> = (&'a Hint, &'a [Complex32]);

/// A hint as the evidence has it. Each limit is a step from the last, and each price has 16 bits.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredHint([f32; 2], usize, Vec<(usize, [u8; 2])>);

impl StoredHint {
    pub fn new(hint: &Hint) -> Self {
        let coded = |&(limit, price): &(Limit, f32)| {
            let code = match limit {
                Limit::LowVoltage(bus) => 3 * bus,
                Limit::HighVoltage(bus) => 3 * bus + 1,
                Limit::Current(branch) => 3 * branch + 2,
            };
            (code as u64) << 16 | u64::from(u16::from_le_bytes(halved(price)))
        };
        let (mut sorted, mut last) = (Vec::from_iter(hint.prices.iter().map(coded)), 0);
        sorted.sort_unstable();
        let step = |&coded: &u64| {
            let code = (coded >> 16) as usize;
            (
                code - std::mem::replace(&mut last, code),
                (coded as u16).to_le_bytes(),
            )
        };
        let prices = sorted.iter().map(step).collect();
        Self(hint.direction, hint.end, prices)
    }

    pub fn read(self) -> Hint {
        let (Self(direction, end, prices), mut code) = (self, 0_usize);
        let price = |(step, price)| {
            code = code.wrapping_add(step);
            let at = code / 3;
            let limits = [
                Limit::LowVoltage(at),
                Limit::HighVoltage(at),
                Limit::Current(at),
            ];
            (limits[code % 3], whole(price))
        };
        let prices = prices.into_iter().map(price).collect();
        Hint {
            direction,
            end,
            prices,
        }
    }
}

impl Hint {
    /// Its direction, with length 1.
    pub fn unit(&self) -> Complex {
        let direction = Complex::new(self.direction[0].into(), self.direction[1].into());
        direction / abs(direction)
    }
}
