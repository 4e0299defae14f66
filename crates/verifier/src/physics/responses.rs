//! Injections that follow their voltage. `docs/internals/responses.md` derives each bound.
//!
//! A response is h = c v² + g(v), where g is straight between its *knees*. Powers here are two intervals, of P and of Q.

use grid::{Complex, Response};

use super::Blends;
use super::couplings::{Parts, parts, region};
use super::gains::Ranges;
use super::state::State;
use super::terms::Term;
use super::tube::Tube;
use crate::network::Network;
use crate::numbers::{Disc, Interval, Region, max, min};

/// The flow that a response adds where its bus has this ω.
pub fn flow(network: &Network, response: &Response, square: impl Into<Interval>) -> Disc {
    let square = network.scales[response.bus] * square;
    let v = square.sqrt();
    let power = by_part(|part| {
        let smooth =
            (v - 1.0) * part(response.per_voltage) + (square - 1.0) * part(response.per_square);
        ramped(response, v, part) + smooth + part(response.base)
    });
    twisted(network, response.bus, power).disc()
}

impl Blends<'_> {
    /// By bus, the change in its response's flow over that in its ω, between a state within one tube round a blend and a state within another.
    pub(super) fn response_slopes(
        &self,
        ranges: &[Ranges],
        tubes: [&Tube; 2],
    ) -> Vec<Option<Parts>> {
        let mut found = vec![None; ranges.len()];
        for response in &self.period.responses {
            let bus = response.bus;
            let squares = ranges[bus].w + tubes[0].0[bus].w.hull(tubes[1].0[bus].w);
            let v = self.voltages(bus, squares);
            let slope = |part| slopes(response, v, part) / (v * 2.0) + part(response.per_square);
            let power = by_part(|part| slope(part) * self.network.scales[bus]);
            found[bus] = Some(parts(twisted(self.network, bus, power)));
        }
        found
    }

    /// Adds to an edge's terms what the responses give at a blend's ω, less the blend of what they give in its witnesses.
    pub(super) fn add_gaps(
        &self,
        witnesses: [&[State; 2]; 2],
        ranges: &[Ranges],
        terms: &mut [Term; 2],
    ) {
        for response in &self.period.responses {
            let [[a, b], [c, d]] = witnesses.map(|it| self.across_band(response.bus, it));
            let length = max((a - c).size(), (b - d).size());
            let all = self.voltages(response.bus, ranges[response.bus].w);
            let gap = gap(response, [a.hull(b), c.hull(d)], all, length);
            for term in &mut *terms {
                term.flows[response.bus] += twisted(self.network, response.bus, gap);
            }
        }
    }

    /// The same for a vertex, between the ends of the band.
    pub(super) fn add_own_gaps(&self, ends: &[State; 2], ranges: &[Ranges], term: &mut Term) {
        for response in &self.period.responses {
            let [low, high] = self.across_band(response.bus, ends);
            let all = self.voltages(response.bus, ranges[response.bus].w);
            let gap = gap(response, [low, high], all, (high - low).size());
            term.flows[response.bus] +=
                twisted(self.network, response.bus, gap.map(|it| it * 0.25));
        }
    }

    /// Holds any blend's gaps as a whole.
    pub(super) fn whole_gaps(&self, ranges: &[Ranges]) -> Term {
        let mut term = Term::none(ranges.len());
        for response in &self.period.responses {
            let v = self.voltages(response.bus, ranges[response.bus].w);
            let variance = Interval::new(0.0, (v - v.low).high).squared() * 0.25;
            let gap = by_part(|part| {
                let at = |v: f64| ramped(response, v.into(), part);
                // Any slope is sound.
                let chord = (at(v.high).low - at(v.low).low) / max(v.high - v.low, 1e-9);
                let off = knees(response, v)
                    .chain([v.high])
                    .map(|v| at(v) - Interval::of(v) * chord);
                let off = off.fold(at(v.low) - Interval::of(v.low) * chord, Interval::hull);
                Interval::within((off - off.low).high)
                    + slopes(response, v, part) * variance / (v * 2.0)
            });
            term.flows[response.bus] = twisted(self.network, response.bus, gap);
        }
        term
    }

    fn across_band(&self, bus: usize, ends: &[State; 2]) -> [Interval; 2] {
        (ends.each_ref()).map(|it| self.voltages(bus, it.squares[bus].into()))
    }

    fn voltages(&self, bus: usize, squares: Interval) -> Interval {
        (squares * self.network.scales[bus]).sqrt()
    }
}

/// For a term whose two voltages lie within `a` and `b`, at most `length` apart, in blends whose voltages all lie within `all`.
fn gap(response: &Response, [a, b]: [Interval; 2], all: Interval, length: f64) -> Parts {
    let length = Interval::new(0.0, length);
    // The `depth` is the least by which one of them lies on the ramp's side of the knee.
    let straddled = |knee: f64, depth: Interval, width: Interval| match a.hull(b) {
        own if own.low < knee && knee < own.high => length * width / max(depth.low, width.low),
        _ => Interval::ZERO,
    };
    let bent = |[foot, top]: [f64; 2]| {
        let (width, higher) = (Interval::of(top) - foot, Interval::of(max(a.low, b.low)));
        straddled(top, Interval::of(top) - min(a.high, b.high), width)
            - straddled(foot, higher - foot, width)
    };
    by_part(|part| {
        let ramps = response.ramps.iter().filter(|it| it.ends[0] < it.ends[1]);
        let knees = ramps.map(|it| bent(it.ends) * part(it.slope));
        knees.sum::<Interval>() + slopes(response, all, part) * length.squared() / (all * 2.0)
    })
}

/// The range of g's slope over some voltages.
fn slopes(response: &Response, v: Interval, part: fn(Complex) -> f64) -> Interval {
    let above = |v: f64| {
        let acting = (response.ramps.iter()).filter(|it| it.ends[0] <= v && v < it.ends[1]);
        acting.fold(Interval::of(part(response.per_voltage)), |sum, it| {
            sum + part(it.slope)
        })
    };
    knees(response, v)
        .map(above)
        .fold(above(v.low), Interval::hull)
}

fn knees(response: &Response, within: Interval) -> impl Iterator<Item = f64> {
    let knees = response.ramps.iter().flat_map(|it| it.ends);
    knees.filter(move |&it| within.low < it && it < within.high)
}

/// What its ramps come to.
fn ramped(response: &Response, v: Interval, part: fn(Complex) -> f64) -> Interval {
    let ramps = response.ramps.iter().map(|ramp| {
        let within = |v| min(max(v, ramp.ends[0]), ramp.ends[1]);
        (Interval::new(within(v.low), within(v.high)) - ramp.ends[0]) * part(ramp.slope)
    });
    ramps.sum()
}

fn by_part(of: impl Fn(fn(Complex) -> f64) -> Interval) -> Parts {
    [of(|it| it.re), of(|it| it.im)]
}

/// A bus's power as a flow.
fn twisted(network: &Network, bus: usize, [p, q]: Parts) -> Region {
    region([p, -q]).times(network.twists[bus])
}
