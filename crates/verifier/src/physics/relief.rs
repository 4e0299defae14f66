//! A shortfall below a rated branch lowers its voltage only as far as it moves its flow. Here it counts from the greatest surplus.
//!
//! A sweep adds that shortfall unchanged to the F of each branch on the way up, until the first mesh. So its part can be
//! taken out of the deviation, and put back as one share of the whole, in both the flow and the voltage.

use super::{Blends, ByTerm};
use crate::network::{Part, RatedFlow, Rating};
use crate::numbers::{Disc, Interval, Region, max, min, up};

/// The share of each shortfall that is taken out. What is left covers the sweep's rounding.
const TAKEN: f64 = 1.0 - 1e-6;

impl Blends<'_> {
    /// A rating's deviations `y` with none of that shortfall, and with all of it. The limit is convex, so it holds
    /// under any error if it does under both. `None` in a mesh, or where responses change what a shortfall does.
    pub fn outcomes(
        &self,
        rating: &Rating,
        y: &ByTerm<(Region, Interval)>,
    ) -> Option<[ByTerm<(Region, Interval)>; 2]> {
        let RatedFlow::Branch(alpha) = rating.flow else {
            return None;
        };
        (!self.day.responds()).then_some(())?;
        let (below, impedance) = self.tree_round(rating.frame);
        let mut outcomes = [y.clone(), y.clone()];
        for (&k, &[_, (flow, y_w)]) in &y.errors {
            let (lacks, twists) = (self.lacks(k), &self.network.twists);
            let (mut whole, mut aside) = (Disc::ZERO, 0.0);
            for &bus in &below {
                let lack = Interval::of(TAKEN * (lacks[bus].high - lacks[bus].low));
                whole += -twists[bus] * lack;
                // The buses needn't lack the same share, and their twists differ a little.
                aside = up(aside + ((twists[bus] - twists[rating.frame]) * lack).size());
            }
            let (half, step) = (
                alpha * whole * Interval::of(0.5),
                (impedance * whole).re() * 2.0,
            );
            let rest = Interval::new(
                (y_w - min(step.high, 0.0)).low,
                (y_w - max(step.low, 0.0)).high,
            ) + Interval::within(up(2.0 * impedance.size() * aside));
            for (outcome, (moved, y_w)) in outcomes
                .iter_mut()
                .zip([(-half, rest), (half, rest + step)])
            {
                let flow = without(flow, half).widened(up(alpha.size() * aside)) + moved.into();
                outcome.errors.get_mut(&k)?[1] = (flow, y_w);
            }
        }
        Some(outcomes)
    }

    /// The buses whose flows reach a bus's branch through branches alone, and the sum of z from there up to the first mesh or regulator.
    fn tree_round(&self, frame: usize) -> (Vec<usize>, Disc) {
        let branches = self.network.parts.iter().filter_map(|part| match *part {
            Part::Branch { bus, parent, z, .. } => Some((bus, parent, z.disc)),
            Part::Mesh(_) => None,
        });
        let mut is_below = vec![false; self.network.len()];
        for (bus, parent, _) in branches.clone() {
            is_below[bus] = bus == frame || is_below[parent];
        }
        let (mut next, mut impedance) = (frame, Disc::ZERO);
        for (bus, parent, z) in branches.rev() {
            if bus == next && self.network.held[bus].is_none() {
                (next, impedance) = (parent, impedance + z);
            }
        }
        let below = (0..is_below.len()).filter(|&bus| is_below[bus]);
        (below.collect(), impedance)
    }
}

/// What is left of a sum of regions without one part, which held the segment from `-half` to `half` round its centre.
fn without(sum: Region, half: Disc) -> Region {
    let less = |width: f64, part: f64| (Interval::of(width) - TAKEN * part + half.radius).high;
    let ([re, im], own) = (sum.half_widths, half.centre);
    Region {
        centre: sum.centre,
        radius: less(sum.radius, own.norm()),
        half_widths: [less(re, own.re.abs()), less(im, own.im.abs())],
    }
}
