//! Branches as the search sees them.

use grid::{Branch, Complex, Network, narrow};
use num_complex::Complex32;

use super::chains::Span;

/// The share of a line's limit that may be given up to save judging its ends one by one.
const NEGLIGIBLE: f64 = 3e-4;
/// An end is off centre if its shunt takes more than this share of its limit.
const OFF_CENTRE: f64 = 0.25;
/// If it takes more than this, the end's near side closes in as the voltage rises.
const CLOSING_IN: f64 = 0.5;
/// The least share of a limit that serves as the scale of its flow.
const LEAST_SCALE: f64 = 0.1;

/// What a line's ends add to its site.
pub const END_SITES: [f32; 2] = [0.0, 0.5];

/// What joins two nodes of the core: a branch, or several in a row.
pub struct CoreLine {
    pub from: usize,
    pub to: usize,
    pub tap: Complex,
    pub impedance: Complex,
    /// The least rating of its branches.
    pub rating: f32,
    /// Its branches, from the `to` end back, and the nodes between them.
    pub lines: Vec<Line>,
    pub inside: Vec<usize>,
}

/// A series impedance with a current limit at each end.
#[derive(Clone, Copy)]
pub struct Line {
    pub branch: usize,
    /// The same, which `f32` holds exactly.
    pub site: f32,
    pub impedance: Complex32,
    /// Its ends, unless their currents are so alike that its rating will do for both.
    pub ends: Option<[LineEnd; 2]>,
    /// The series current that is sure to be within both limits. It may be infinite, or next to
    /// nothing if the line's own shunt fills a limit.
    pub sure: f32,
    /// The same, but never so small that it is a poor scale for the search.
    pub rating: f32,
    /// One over the square of the first.
    pub inverse_rating: f32,
}

#[derive(Clone, Copy)]
pub struct LineEnd {
    /// It carries the series flow plus this, times `w`.
    pub charging: Complex32,
    /// One over its squared limit. Zero means no limit.
    pub inverse_limit: f32,
    /// What its distance from its limit is multiplied by. The travel of a substation's taps is a huge
    /// disc far off centre, whose loading is always near 1. This gives it the scale of the flows that it admits.
    pub stretch: f32,
    /// It is judged at no lower `w` than this. The taps' discs are tightest at the top of the band, and one
    /// dispatch for the whole band is solved only at its bottom.
    pub least_voltage: f32,
}

impl Default for Line {
    fn default() -> Self {
        Self {
            branch: 0,
            site: 0.0,
            impedance: Complex32::ZERO,
            ends: None,
            sure: f32::INFINITY,
            rating: f32::INFINITY,
            inverse_rating: 0.0,
        }
    }
}

impl Line {
    /// `ratio` refers the branch's to bus. The series flow runs towards that bus if `forward`.
    /// `top` is that of the band.
    pub(super) fn new(index: usize, branch: &Branch, ratio: f64, forward: bool, top: f64) -> Self {
        let sign = if forward { 1.0 } else { -1.0 };
        let charging = [
            branch.shunts[0].conj() * (sign * ratio),
            branch.shunts[1].conj() * (-sign * ratio),
        ];
        let limits = [branch.limits[0] * branch.tap.norm(), branch.limits[1]]
            .map(|limit| limit * ratio.sqrt());
        let left = |end: usize, share: f64| {
            (limits[end] - 1.2 * charging[end].norm()).max(share * limits[end])
        };
        let at_least = |share: f64| left(0, share).min(left(1, share));
        let end = |end: usize| LineEnd {
            charging: narrow(charging[end]),
            inverse_limit: limits[end].powi(-2) as f32,
            stretch: match charging[end].norm() / limits[end] {
                taken if taken > OFF_CENTRE => (1.0 - taken).max(LEAST_SCALE).recip() as f32,
                _ => 1.0,
            },
            least_voltage: match charging[end].norm() > CLOSING_IN * limits[end] {
                true => (top * top) as f32,
                false => 0.0,
            },
        };
        let (sure, rating) = (at_least(1e-6), at_least(LEAST_SCALE));
        let are_alike = rating >= (1.0 - NEGLIGIBLE) * limits[0].min(limits[1]);
        Self {
            branch: index,
            site: index as f32,
            impedance: narrow(branch.impedance / ratio),
            ends: (!are_alike).then(|| [end(0), end(1)]),
            sure: sure as f32,
            rating: rating as f32,
            inverse_rating: sure.powi(-2) as f32,
        }
    }

    /// The stretch of the end with the lower limit, of which forecast error takes the larger share.
    pub fn stretch(&self) -> f32 {
        let lower = |[a, b]: [LineEnd; 2]| {
            if a.inverse_limit > b.inverse_limit {
                a
            } else {
                b
            }
        };
        self.ends.map_or(1.0, |ends| lower(ends).stretch)
    }

    /// Each end that is off centre, as its site and its stretch.
    pub(super) fn stretches(&self) -> impl Iterator<Item = (f32, f32)> {
        let ends = self.ends.iter().flatten().zip(END_SITES);
        (ends.map(|(end, site)| (self.site + site, end.stretch))).filter(|it| it.1 > 1.0)
    }
}

impl CoreLine {
    pub(super) fn new(network: &Network, span: &Span, node_of: &[usize], top: f64) -> Self {
        let branches = || span.branches.iter().map(|&index| &network.branches[index]);
        let line = |(&index, &bus): (&usize, &usize)| {
            let branch = &network.branches[index];
            Line::new(index, branch, 1.0, branch.from == bus, top)
        };
        let lines: Vec<Line> = span
            .branches
            .iter()
            .zip(&span.buses)
            .map(line)
            .rev()
            .collect();
        let inside = span.buses[1..lines.len()].iter().rev();
        Self {
            from: node_of[span.buses[0]],
            to: node_of[span.buses[lines.len()]],
            tap: branches().map(|branch| branch.tap).product(),
            impedance: branches().map(|branch| branch.impedance).sum(),
            rating: (lines.iter().map(|line| line.rating)).fold(f32::INFINITY, f32::min),
            inside: inside.map(|&bus| node_of[bus]).collect(),
            lines,
        }
    }
}
