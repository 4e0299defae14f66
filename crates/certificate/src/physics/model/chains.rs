//! Lays out one lateral for its sweeps.
//!
//! A *chain* is a run of rows, each the parent of the next, so a sweep carries its sum in registers.
//! A *segment* is a run of a chain's rows that have the same devices below them, and alike cables.
//! Their u move together, so the terms need only each segment's mean. Any such runs are sound.

use std::ops::Range;

use grid::{Complex, narrow, widen};
use num_complex::Complex32;

use super::laterals::Estimate;
use super::layout::Layout;
use super::row::{Branch, Row, Slots};

/// In a segment, each row's r/|z| and x/|z| are within this share of the whole segment's.
pub const UNLIKENESS: f32 = 1.0 / 1024.0;

#[derive(Clone, Debug, Default)]
pub struct Lateral {
    /// The trunk's row that it hangs from, and that row's place among the feeds.
    pub parent: usize,
    pub feed: usize,
    /// Its places among all laterals' rows, and among the sites.
    pub rows: Range<usize>,
    pub sites: Range<usize>,
    /// The greatest sum of |z| down to any of its buses.
    pub depth: f32,
    /// Below the cosine between any two of its z.
    pub alignment: f32,
    /// The most of |z| / (r + x).
    pub slant: f32,
    /// The sum of z* times the square of each row's [`Line::profile`].
    pub impedance: Complex32,
    /// For each segment that has devices: r, x, and the most that any w rises if each l falls by 1.
    pub segments: Vec<[f32; 3]>,
}

impl Lateral {
    /// Whether it has no device. Such laterals are the model's last.
    #[inline(always)]
    pub fn is_idle(&self) -> bool {
        self.segments.is_empty()
    }
}

/// What the sweeps need of a lateral's row. Its rows count from 1, and 0 is its parent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Line {
    pub bus: u32,
    pub site: u32,
    pub branch: Branch,
    pub size: f32,
    pub limits: [f32; 2],
    /// Its [`Row`]'s, and a bound on its r.
    pub slack: f32,
    pub screen: [f32; 2],
    pub resistance: f32,
    /// The most that any w in the lateral rises if its l falls by 1.
    pub rise: f32,
    /// The size of the devices below it, scaled so that the sum of |z| times its square is 1.
    pub profile: f32,
    /// Its segment's sum of |z|, and its own share of that. Both are 0 with no devices below.
    pub length: f32,
    pub share: f32,
    pub parent: u8,
    /// The slot that has the sum of the chains that hang from it.
    pub from: u8,
    /// If it is the top of a chain: the slot that takes what it passes on, and the one to add to that.
    pub outlet: Option<[u8; 2]>,
    /// Whether it is the top of a segment that has devices.
    pub is_top: bool,
}

/// A lateral that has no place in the model yet. `of_buses` has every bus's row.
pub fn lay_out(
    buses: &[usize],
    (layout, estimates): (&Layout, &[Estimate]),
    of_buses: &[Row],
) -> (Lateral, Vec<Line>) {
    let (mut lines, mut depths) = (Vec::new(), vec![0.0]);
    for (index, &bus) in buses.iter().enumerate() {
        let parent = buses[..index]
            .iter()
            .rposition(|&it| it == layout.parents[bus]);
        let (row, parent) = (&of_buses[bus], parent.map_or(0, |it| it + 1));
        depths.push(depths[parent] + row.z.size);
        lines.push(Line {
            bus: row.bus,
            branch: row.branch(),
            size: row.z.size,
            limits: row.limits,
            slack: row.slack,
            screen: row.screen,
            resistance: row.z.parts[0],
            rise: row.z.size * (depths[index + 1] + depths[parent]),
            parent: parent as u8,
            ..Line::default()
        });
    }
    let mut slots = Slots::new(1 + lines.len());
    for (index, line) in lines.iter_mut().enumerate().rev() {
        line.from = slots.read(1 + index) as u8;
        if usize::from(line.parent) != index {
            let outlet = slots.add_to(line.parent.into());
            line.outlet = Some([outlet.onto as u8, outlet.joins as u8]);
        }
    }

    let by_angle =
        |one: &Complex32, other: &Complex32| (one.im - one.re).total_cmp(&(other.im - other.re));
    let units = lines.iter().map(Line::unit);
    let flattest = units.clone().min_by(by_angle).unwrap_or_default();
    let steepest = units.max_by(by_angle).unwrap_or_default();
    let depth = depths.into_iter().fold(0.0, f32::max);
    let lateral = Lateral {
        depth,
        alignment: (flattest * steepest.conj()).re - 1e-3,
        slant: 1.001 / flattest.l1_norm().min(steepest.l1_norm()),
        impedance: profile(&mut lines, estimates),
        segments: segments(&mut lines, estimates, depth),
        ..Lateral::default()
    };
    (lateral, lines)
}

impl Line {
    #[inline(always)]
    pub fn z(&self) -> Complex32 {
        -self.branch.passed.conj()
    }

    fn unit(&self) -> Complex32 {
        self.z() / self.size
    }
}

/// Gives the lines their profiles. Returns [`Lateral::impedance`].
fn profile(lines: &mut [Line], estimates: &[Estimate]) -> Complex32 {
    let size = |line: &Line| estimates[line.bus as usize].size;
    let total: f64 = (lines.iter().map(|it| f64::from(it.size) * size(it).powi(2))).sum();
    let mut impedance = Complex::ZERO;
    for line in lines.iter_mut().filter(|_| total.is_normal()) {
        line.profile = (size(line) / total.sqrt()) as f32;
        impedance += widen(line.z()).conj() * f64::from(line.profile).powi(2);
    }
    narrow(impedance)
}

/// Gives the lines their segments. Returns [`Lateral::segments`], in the order of a sweep up.
fn segments(mut lines: &mut [Line], estimates: &[Estimate], depth: f32) -> Vec<[f32; 3]> {
    let (devices, mut found) = (|it: &Line| estimates[it.bus as usize].devices, Vec::new());
    while let Some(&top) = lines.first() {
        let is_near = |own: f32, top: f32| (own - top).abs() <= UNLIKENESS / 3.0 * top;
        let joins = |line: &&Line| {
            let (own, unit) = (line.unit(), top.unit());
            let is_alike = is_near(own.re, unit.re) && is_near(own.im, unit.im);
            line.outlet.is_none() && devices(line) == devices(&top) && is_alike
        };
        let segment;
        (segment, lines) = lines.split_at_mut(1 + lines[1..].iter().take_while(joins).count());
        if devices(&top) > 0 {
            found.push(weigh(segment, depth));
        }
    }
    found.reverse();
    found
}

fn weigh(segment: &mut [Line], depth: f32) -> [f32; 3] {
    let sum = |of: &dyn Fn(&Line) -> f64| segment.iter().map(of).sum::<f64>();
    let (length, rise) = (sum(&|it| it.size.into()), sum(&|it| it.rise.into()));
    // The third weight is not in proportion to |z|, and pays for its variance.
    let spread = sum(&|it| {
        f64::from(it.size) * (f64::from(it.rise) / f64::from(it.size) - rise / length).powi(2)
    });
    let weights = [
        sum(&|it| it.z().re.into()),
        sum(&|it| it.z().im.into()),
        rise + spread / f64::from(2.0 * depth),
    ];
    for line in &mut *segment {
        (line.length, line.share) = (length as f32, (f64::from(line.size) / length) as f32);
    }
    segment[0].is_top = true;
    weights.map(|it| it as f32)
}
