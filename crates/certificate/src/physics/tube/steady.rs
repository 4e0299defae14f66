//! What moves a flow by the same amount in every blend: rounding, and forecast error.

use grid::Period;
use num_complex::Complex32;

use super::gain::Bounds;
use crate::physics::lanes::{UNIT, greater};
use crate::physics::model::Model;
use crate::physics::states::Witnesses;

/// All that the tube is fitted round.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub model: &'a Model<'a>,
    pub period: &'a Period,
    pub witnesses: &'a Witnesses,
}

/// Forecast error adds from -`shortfall` to `surplus` to a flow's real part, and up to `radius` in any direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Doubt {
    pub shortfall: f32,
    pub surplus: f32,
    pub radius: f32,
}

/// What it does to a dispatch whose plants keep within their firm power, and to any dispatch.
pub type Doubts = [Doubt; 2];
pub const WHOLE: usize = 1;

impl Doubt {
    #[inline(always)]
    pub fn most(self) -> f32 {
        greater(self.shortfall, self.surplus) + self.radius
    }

    /// The length of its segment.
    #[inline(always)]
    pub fn span(self) -> f32 {
        self.shortfall + self.surplus
    }
}

impl Scene<'_> {
    pub fn has_doubt(self) -> bool {
        let it = self.period;
        !(it.uncertainty.is_empty() && it.shortfall.is_empty() && it.surplus.is_empty())
    }

    /// How far a bus's injection may be off by rounding and its leak.
    #[inline(always)]
    pub fn noise(self, bus: usize) -> f32 {
        self.witnesses.injections.rounding[bus]
    }

    /// The same for all that a branch's row adds, given its |z|, its slack and its bus's own.
    #[inline(always)]
    pub fn row_noise(self, [size, slack]: [f32; 2], bounds: Bounds, own: f32) -> f32 {
        let (flow, lost) = (bounds.most_flow(), size * bounds.loss());
        let rounded = slack * (flow + lost) + 8.0 * UNIT as f32 * lost;
        (own + rounded) * self.model.round_up()
    }

    #[inline(always)]
    pub fn doubts(self, bus: usize) -> Doubts {
        if !self.has_doubt() {
            return Doubts::default();
        }
        let (period, twist) = (self.period, self.model.sources[bus].twist);
        let at = |list: &[f64]| Some(list.get(bus)?.abs() as f32 * self.model.round_up());
        let loads = at(&period.uncertainty).unwrap_or(0.0) * twist.size;
        let whole = at(&period.shortfall).unwrap_or(0.0);
        let firm = at(&period.firm_shortfall).map_or(whole, |it| it.min(whole));
        let surplus = at(&period.surplus).unwrap_or(0.0);
        // The twist turns the segment a little, and the sweeps round it.
        let turned = (twist.value - Complex32::ONE).l1_norm() + 2.0 * self.model.rounding;
        [firm, whole].map(|shortfall| Doubt {
            shortfall,
            surplus,
            radius: loads + (shortfall + surplus) * turned,
        })
    }
}
