//! One period, ready for its bounds.

use grid::Period;
use grid::cache::{ahead, prefetch};
use grid::lanes::dispatch;
use num_complex::Complex32;

use super::ceilings::{Ceiling, Flows};
use super::network::Lines;
use super::network::cycles::Loops;
use super::network::reach::Range;
use super::{Bounder, Curbed};

/// All that one period's bounds depend on.
pub struct Problem<'a> {
    pub lines: &'a Lines,
    pub band: [f64; 2],
    /// How far from an exchange the area may be, per unit.
    pub tolerance: f64,
    pub period: &'a Period,
    pub ranges: Vec<Range>,
    /// By bus, once the responses are [tied](Self::tie_responses): what its injection gains with w.
    pub slopes: Vec<Complex32>,
    /// For each bus of the trunk, the size of its own and its laterals' devices.
    pub sizes: Vec<f32>,
    pub flows: Flows,
    /// A ceiling of zero, which leaves the feed's losses out.
    pub feed: Ceiling,
    /// Those that follow the tree.
    pub loops: Loops<'a>,
}

impl Bounder<'_> {
    pub(super) fn problem<'a>(
        &'a self,
        period: &'a Period,
        curbed: &[Curbed],
        tolerance_mva: f64,
    ) -> Problem<'a> {
        let lines = &self.lines;
        // These are read in no order.
        prefetch(&period.p_min);
        prefetch(&period.p_max);
        prefetch(&period.fixed);
        prefetch(&lines.laterals.places);
        let during = |it: &Range| it.during(self.day, period);
        let mut ranges = Vec::from_iter(lines.ranges.iter().map(ahead).map(during));
        let flows = dispatch!(self.level, simd => lines.flows(simd, period, &ranges));
        // The flows set the first pass's prices, so with those unchanged a curb can only shrink its polygon.
        for store in curbed {
            ranges[lines.range_of_device[store.device]].curb(store.powers);
        }
        let mut sizes = vec![0.0; lines.buses.len()];
        for range in &ranges {
            sizes[lines.laterals.places[range.bus].root] += range.size;
        }
        Problem {
            lines,
            band: self.day.band,
            tolerance: tolerance_mva / self.day.network.base_mva,
            period,
            ranges,
            slopes: Vec::new(),
            sizes,
            feed: Ceiling {
                current: lines.feed.map_or(0.0, |feed| flows.ceilings[feed].current),
                ..Ceiling::default()
            },
            loops: Loops::new(lines, &flows.ceilings, false),
            flows,
        }
    }
}
