//! What is given: one point's injections and sources, at one end of a slice of the band.

use super::laws::on_curve;
use super::{Boxes, Power};
use crate::Lines;
use crate::numbers::{Interval, max, min};

/// Lists are by bus.
pub struct Given {
    pub powers: Vec<Power>,
    /// Of the discs round them. It is empty if there are none.
    pub radii: Vec<f64>,
    /// The W of every busbar.
    pub top: Interval,
    /// Whether a held bus is anywhere in its dead band, and not in the middle.
    pub has_play: bool,
}

impl Boxes<'_> {
    /// With no error.
    pub(super) fn given(&self, point: usize, (slice, end): Place, lines: &Lines) -> Given {
        let (mut powers, mut shares) = (self.laws.fixed.clone(), &lines.curves[..]);
        for (place, device) in self.day.devices.iter().enumerate() {
            let mut output = self.output(point, slice[end], place);
            if let Some(curve) = &device.curve {
                let own;
                (own, shares) = shares.split_at(curve.points().len() - 1);
                if device.curve_during(self.period.p_max[place]).is_some() {
                    output.q = on_curve(curve, output.p, own);
                }
            }
            powers[device.bus] += output;
        }
        // The voltage is interpolated, and not its square.
        let [low, high] = self.day.band;
        let voltages = slice.map(|t| (Interval::of(high) - low) * t + low);
        let sag = ((voltages[1] - voltages[0]).squared() * 0.25).high;
        Given {
            powers,
            radii: Vec::new(),
            top: voltages[end].squared() - Interval::new(0.0, sag),
            has_play: false,
        }
    }

    /// With every stated error and dead band.
    pub(super) fn doubted(
        &self,
        point: usize,
        place @ (slice, end): Place,
        lines: &Lines,
    ) -> Given {
        let mut given = self.given(point, place, lines);
        for (power, error) in given.powers.iter_mut().zip(self.errors(point, slice[end])) {
            *power += error;
        }
        (given.radii, given.has_play) = (self.radii(), true);
        given
    }

    /// By bus, what forecast error may add besides its disc. What a plant may lack is convex in what it is asked.
    pub(super) fn errors(&self, point: usize, t: Interval) -> Vec<Power> {
        let asked = |device| self.output(point, t, device).p.high;
        let lacks = self.day.shortfall_within(self.index, asked).into_iter();
        let own = |list: &[f64], bus: usize| list.get(bus).copied().unwrap_or(0.0);
        Vec::from_iter(lacks.enumerate().map(|(bus, lack)| {
            let q = own(&self.period.one_way_q, bus);
            Power {
                p: Interval::new(-lack, own(&self.period.surplus, bus)),
                q: Interval::new(min(q, 0.0), max(q, 0.0)),
            }
        }))
    }

    pub(super) fn radii(&self) -> Vec<f64> {
        let mut radii = self.period.uncertainty.clone();
        for (radius, q) in radii.iter_mut().zip(&self.period.one_way_q) {
            *radius = max((Interval::of(*radius) - q.abs()).high, 0.0);
        }
        radii
    }

    /// At the share t of the way up the band.
    fn output(&self, point: usize, t: Interval, device: usize) -> Power {
        let mut sum = Power::ZERO;
        for (&k, &weight) in &self.weights[point] {
            let [low, high] = [0, 1].map(|end| Power::of(self.witnesses[k].outputs[end][device]));
            sum += (low + (high + -low) * t) * Interval::of(weight);
        }
        sum
    }
}

/// The shares of the way up the band at which a slice starts and ends, and which of those is meant.
pub type Place = ([Interval; 2], usize);

/// Both ends of one of so many equal slices.
pub fn places(slice: usize, count: usize) -> [Place; 2] {
    let shares = [slice, slice + 1].map(|it| Interval::of(it as f64) / count as f64);
    [(shares, 0), (shares, 1)]
}
