//! What the voltage limits elsewhere on a feeder say about each line's flow and voltage.
//!
//! A **corridor** is `low <= m · S + w_child <= high`. A bus's own limits are one, with m = 0. Across a line,
//!
//! ```text
//! m · S_parent + w_parent  =  (m - 2 z) · S + w_child  +  (|z|² - m · z) l  +  m · side
//! ```
//!
//! where `side` is all else that the parent gets. The last two terms have a known range, so a corridor
//! carries over in either direction, but not across a regulator. Each lane's starts at another distance along the feeder.

use std::array::from_fn;

use certificate::exact::along;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::Flows;
use crate::LANES;
use crate::bound::sum::taxicab;
use crate::network::{Bus, Line, Lines};

/// Each lane's corridor starts this much further along than the last's, in the lines' greatest drops of w.
const SPACING: f32 = 0.04;

#[derive(Clone, Copy, Debug, Default)]
pub struct Corridors {
    pub slope: C32s,
    pub low: F32s,
    pub high: F32s,
    /// How far the first lane's has come.
    pub distance: f32,
}

impl Corridors {
    fn of(bus: &Bus) -> Self {
        Self {
            low: F32s::splat(bus.squares[0]),
            high: F32s::splat(bus.squares[1]),
            ..Self::default()
        }
    }

    /// Some that have come a `distance` to a bus. The lanes that start further along take its own limits.
    #[inline(always)]
    fn at<S: Simd>(bus: &Bus, distance: f32, slope: C32<S>, [low, high]: [F32<S>; 2]) -> Self {
        let (simd, zero) = (low.simd, F32::splat(low.simd, 0.0));
        let is_begun = F32s(from_fn(|lane| lane as f32 * SPACING))
            .load(simd)
            .simd_lt(distance);
        Self {
            slope: C32::new(
                is_begun.select(slope.re, zero),
                is_begun.select(slope.im, zero),
            )
            .into(),
            low: is_begun.select(low, zero + bus.squares[0]).into(),
            high: is_begun.select(high, zero + bus.squares[1]).into(),
            distance,
        }
    }
}

impl Lines {
    /// For each hanging line of the trunk, the corridors from further out and those from further in.
    #[inline(always)]
    pub fn corridors<S: Simd>(&self, simd: S, flows: &Flows) -> Vec<[Corridors; 2]> {
        let lines = &self.lines[self.core_lines..self.trunk_lines];
        let mut found = Vec::from_iter(
            lines
                .iter()
                .map(|it| [Corridors::of(&self.buses[it.child]); 2]),
        );
        // A hanging line's place follows from its child's. Only such a parent has an S to pass on.
        let above = |line: &Line| self.in_trunk(line.parent).checked_sub(self.core_buses);
        let drop = |place: usize| {
            2.0 * lines[place].length * flows.ceilings[self.core_lines + place].current
        };
        for (place, line) in lines.iter().enumerate().rev().filter(|it| !it.1.is_held) {
            let own = found[place][0];
            let distance = own.distance + drop(place);
            if let Some(above) = above(line).filter(|&above| found[above][0].distance < distance) {
                let slope = own.slope.load(simd) + C32::splat(simd, line.impedance * 2.0);
                let [least, most] = self.rest(flows, self.core_lines + place, slope);
                let range = [own.low.load(simd) + least, own.high.load(simd) + most];
                found[above][0] = Corridors::at(&self.buses[line.parent], distance, slope, range);
            }
        }
        for (place, line) in lines.iter().enumerate().filter(|it| !it.1.is_held) {
            let own = match above(line) {
                Some(above) => found[above][1],
                None => Corridors::of(&self.buses[line.parent]),
            };
            let [least, most] = self.rest(flows, self.core_lines + place, own.slope.load(simd));
            let slope = own.slope.load(simd) - C32::splat(simd, line.impedance * 2.0);
            let range = [own.low.load(simd) - most, own.high.load(simd) - least];
            found[place][1] = Corridors::at(
                &self.buses[line.child],
                own.distance + drop(place),
                slope,
                range,
            );
        }
        found
    }

    /// The range of the last two terms for a line, given its parent's m. It allows for the rounding of that step.
    #[inline(always)]
    fn rest<S: Simd>(&self, flows: &Flows, index: usize, slope: C32<S>) -> [F32<S>; 2] {
        let (line, current) = (&self.lines[index], flows.ceilings[index].current);
        let (side, size) = self.beside(slope.re.simd, flows, index);
        let (mut least, mut most) = (along(slope, side.lane(0)), along(slope, side.lane(0)));
        for corner in 1..LANES {
            let reach = along(slope, side.lane(corner));
            (least, most) = (least.min(reach), most.max(reach));
        }
        let losses =
            (-along(slope, line.impedance) + line.impedance.norm_sqr()) * (current * current);
        let (power, widest) = (
            current * (line.voltages[0] + line.length * current),
            line.voltages[1] + line.length * current,
        );
        let padding = taxicab(slope) * (line.skew * power + 4.0 * line.rounding * (size + power))
            + line.rounding * widest * widest;
        [
            least + losses.min(0.0) - padding,
            most + losses.max(0.0) + padding,
        ]
    }
}
