//! Step 5: the states round a blend among which its solution lies. Any widths are sound, if they then hold.

use super::sweep::Deviation;
use crate::network::Network;
use crate::numbers::{Interval, max, min, up};

/// A tube is wider by this than it need be, for what only rounding moves.
const LEAST: f64 = 1e-10;

/// By bus.
#[derive(Clone, Default)]
pub struct Tube(pub Vec<Width>);

#[derive(Clone, Copy, Debug, Default)]
pub struct Width {
    /// Holds y_w, and 0.
    pub w: Interval,
    /// The most of its row's |y_F|, and in a mesh of its |y_i|.
    pub f: f64,
    pub i: f64,
}

impl Tube {
    /// The blend alone.
    pub fn none(buses: usize) -> Self {
        Self(vec![Width::default(); buses])
    }

    /// A bus's widths, with its row's w in place of its own.
    pub fn of_row(&self, network: &Network, bus: usize) -> Width {
        Width {
            w: self.0[network.frames[bus]].w,
            ..self.0[bus]
        }
    }

    /// Widens it to hold any share of a deviation.
    pub fn include(&mut self, y: &Deviation) {
        for (bus, Width { w, f, i }) in self.0.iter_mut().enumerate() {
            (*w, *f, *i) = (
                w.hull(y.w[bus]),
                max(*f, y.f[bus].size()),
                max(*i, y.i[bus]),
            );
        }
    }

    /// Adds another, times a weight.
    pub fn plus(mut self, weight: f64, other: &Self) -> Self {
        for (Width { w, f, i }, other) in self.0.iter_mut().zip(&other.0) {
            (*w, *f, *i) = (
                *w + other.w * weight,
                up(*f + other.f * weight),
                up(*i + other.i * weight),
            );
        }
        self
    }

    pub fn meet(mut self, other: &Self) -> Self {
        for (Width { w, f, i }, other) in self.0.iter_mut().zip(&other.0) {
            (*w, *f, *i) = (w.meet(other.w), min(*f, other.f), min(*i, other.i));
        }
        self
    }

    /// Whether another is strictly inside it.
    pub fn holds(&self, other: &Self) -> bool {
        (self.0.iter().zip(&other.0)).all(|(own, it)| {
            own.w.low < it.w.low && it.w.high < own.w.high && it.f < own.f && it.i < own.i
        })
    }

    /// Wider by a share, since a wider tube has greater gains.
    pub fn grown(mut self, share: f64) -> Self {
        let growth = 1.0 + share;
        for Width { w, f, i } in &mut self.0 {
            // A squared voltage that only rose may fall a little under greater gains.
            *w = *w * growth + Interval::within(0.5 * share * w.size() + LEAST);
            (*f, *i) = (*f * growth + LEAST, *i * growth + LEAST);
        }
        self
    }
}
