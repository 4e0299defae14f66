//! Sixteen trials at a time, by chord steps on the intact grid's factor, in single precision.
//!
//! That is enough because the unknown `w` is each voltage's change, as a share of itself. The power
//! into an end then changes by `power · (|1 + w|² − 1) + across · (1 + w) · conj(w_far − w)`.

mod reading;
mod releases;
mod rough;
mod scan;
mod spread;

pub use scan::{High, Marks};
pub use spread::Doubt;

use grid::Complex;
use grid::lanes::{C32, C32s, F32, F32s};
use releases::Releases;
use rough::{Rough, apply, eliminate};

use super::correction::Correction;
use super::progress::Progress;
use super::{Point, Trial, newton};
use crate::lanes::*;

pub const TRIALS: usize = F32s::LANES;
/// The mismatch that may be left at a bus: as a share of its least rating, and at most, in MVA.
const TOLERANCE: [f64; 2] = [2e-4, 0.1];
/// Nor may it move any one generator by more MW than this.
const UNIT_TOLERANCE: f64 = 0.01;
/// Where little holds the voltages, a small mismatch moves them far. So they too must settle, to this share.
const VOLTAGE_TOLERANCE: f32 = 5e-4;
/// Single precision leaves this share of a bus's stiffness.
const ROUNDING: f64 = 2e-8;
const MOST_STEPS: usize = 24;
/// In tolerances.
const STRAYED: f32 = 4.0;
/// A trial is near collapse if some voltage falls to this share of itself.
const NEAR_COLLAPSE: f64 = 0.7;
/// A bus with no load also balances at no voltage, as if shorted. An answer under this share may be that one.
const SHORTED: f64 = 0.3;
/// A gradual trip takes a dozen power flows. In each period, a large grid's reactive study tries as many as have this many buses in all, or one.
const GRADUAL_BUSES: usize = 8000;

type Single = num_complex::Complex<f32>;

fn single(it: Complex) -> Single {
    Single::new(it.re as f32, it.im as f32)
}

fn read(lanes: &C32s, lane: usize) -> Complex {
    Complex::new(lanes.re.0[lane].into(), lanes.im.0[lane].into())
}

fn add(lanes: &mut C32s, lane: usize, value: Complex) {
    lanes.set_lane(lane, lanes.lane(lane) + single(value));
}

fn falls_under(changes: &[Complex], share: f64) -> bool {
    changes
        .iter()
        .any(|it| (1.0 + it).norm_sqr() < share.powi(2))
}

/// `|1 + w|² − 1`.
#[inline(always)]
fn growth<S: Simd>(w: C32<S>) -> F32<S> {
    w.re.mul_add(w.re + 2.0, w.im * w.im)
}

/// `(1 + w) · conj(w_far − w)` at both ends.
#[inline(always)]
fn swings<S: Simd>(first: C32<S>, second: C32<S>) -> [C32<S>; 2] {
    let apart = second - first;
    let swing = C32::new(first.re + 1.0, first.im).mul_conj(apart);
    [swing, C32::new(-(swing.re + apart.norm_sqr()), -swing.im)]
}

struct Link {
    /// The first is the later in the factor, and has this slot there.
    buses: [u32; 2],
    slot: u32,
    across: [Single; 2],
    power: [Single; 2],
}

struct Node {
    drawn: Single,
    weight: f32,
    /// The reciprocal of its tolerance, squared.
    sharpness: f32,
    /// Which of the sweep's masks says in which trials it has an equation for Q.
    mask: u32,
    /// Where the links begin and end whose second bus it is.
    links: [u32; 2],
}

impl Node {
    #[inline(always)]
    fn links(&self) -> std::ops::Range<usize> {
        self.links[0] as usize..self.links[1] as usize
    }
}

pub struct Sweep<'a> {
    point: &'a Point<'a>,
    factor: Rough,
    nodes: Vec<Node>,
    links: Vec<Link>,
    masks: Vec<F32s>,
    corrections: [Correction; TRIALS],
    releases: Option<Releases>,
    /// The buses that the corrections touch, with all above them in the elimination tree.
    path: Vec<usize>,
    is_on_path: Vec<bool>,
    w: Vec<C32s>,
    response: F32s,
    /// Room for a solve of the whole grid, which each leaves at zero, and for one along the path.
    x: Vec<C32s>,
    near: Vec<C32s>,
    slots: Vec<C32s>,
    progress: [Progress; TRIALS],
    pub is_solved: [bool; TRIALS],
    /// Whether it has no power flow, or is near that.
    pub is_hard: [bool; TRIALS],
    is_thorough: bool,
    /// How many more trips it may try in stages.
    gradual_tries: usize,
}

impl<'a> Sweep<'a> {
    pub fn new(point: &'a Point<'a>) -> Self {
        let (grid, powers) = (point.grid, &point.powers);
        let (factor, size) = (Rough::new(point), grid.pattern.size());
        let weights = point.units.iter().flatten().map(|it| it.weights[0]);
        let most = TOLERANCE[1].min(UNIT_TOLERANCE / weights.fold(0.0, f64::max));
        let mut links_end = 0;
        let node = |bus: usize| {
            let ends = point.topology.ends[bus].iter();
            let ratings = ends.filter_map(|it| grid.branches[it.0].rating);
            let tolerance = ratings.map(|it| TOLERANCE[0] * it).fold(most, f64::min);
            let (first, later) = (links_end, grid.branches[links_end..].iter());
            links_end += later.take_while(|it| it.buses[1] == bus).count();
            Node {
                drawn: single(powers.drawn[bus]),
                weight: point.equations.weights[bus] as f32,
                sharpness: tolerance.max(ROUNDING * powers.stiffness[bus]).powi(-2) as f32,
                mask: u32::from(!point.equations.is_held[bus]),
                links: [first, links_end].map(|it| it as u32),
            }
        };
        let links = grid.branches.iter().zip(&powers.ends);
        let links = links.map(|(branch, ends)| Link {
            buses: branch.buses.map(|bus| bus as u32),
            slot: factor.columns.get(branch.buses[0]).map_or(0, |it| it.slot),
            across: ends.map(|it| single(it.across)),
            power: ends.map(|it| single(it.power)),
        });
        Self {
            point,
            nodes: (0..=factor.root).map(node).collect(),
            links: links.collect(),
            slots: vec![C32s::ZERO; factor.slots],
            factor,
            releases: None,
            masks: vec![F32s::ZERO, F32s::splat(1.0)],
            corrections: Default::default(),
            path: Vec::new(),
            is_on_path: vec![false; size],
            w: vec![C32s::ZERO; size],
            response: F32s::ZERO,
            x: vec![C32s::ZERO; size],
            near: vec![C32s::ZERO; size],
            progress: [Progress::NONE; TRIALS],
            is_solved: [false; TRIALS],
            is_hard: [false; TRIALS],
            is_thorough: false,
            gradual_tries: 0,
        }
    }

    /// For what is published. It tries by currents and in stages too, before it says that it found no power flow.
    pub fn thorough(point: &'a Point<'a>) -> Self {
        Self {
            is_thorough: true,
            gradual_tries: match point.grid.is_large() {
                true => (GRADUAL_BUSES / point.grid.buses.len()).max(1),
                false => usize::MAX,
            },
            ..Self::new(point)
        }
    }

    /// For a caller that limits those itself.
    pub fn with_stages(mut self, has_stages: bool) -> Self {
        self.gradual_tries = if has_stages { usize::MAX } else { 0 };
        self
    }

    /// Solves up to sixteen. One that isn't solved then has no power flow.
    pub fn solve(&mut self, trials: &[Trial]) {
        self.solve_easy(trials);
        for (lane, trial) in trials.iter().enumerate() {
            self.is_hard[lane] = !self.is_solved[lane];
            if !self.is_solved[lane]
                && let Some((changes, response)) = self.by_newton(lane, trial)
            {
                self.is_hard[lane] = falls_under(&changes, NEAR_COLLAPSE);
                for (w, change) in self.w.iter_mut().zip(changes) {
                    w.set_lane(lane, single(change));
                }
                (self.response.0[lane], self.is_solved[lane]) = (response as f32, true);
            }
            self.is_solved[lane] &= self.point.can_give(trial, self.response(lane));
        }
    }

    /// From where the chord steps ended if they were getting near, and otherwise, or failing that, from the start.
    fn by_newton(&mut self, lane: usize, trial: &Trial) -> Option<(Vec<Complex>, f64)> {
        let from_there = self.progress[lane].has_neared().then(|| {
            newton::solve(
                self.point,
                trial,
                |bus| read(&self.w[bus], lane),
                self.response(lane),
            )
        });
        let afresh = || newton::solve(self.point, trial, |_| Complex::ZERO, 0.0);
        let found = from_there.flatten().or_else(afresh);
        match found
            .as_ref()
            .map_or(self.is_thorough, |it| falls_under(&it.0, SHORTED))
        {
            true => newton::solve_by_currents(self.point, trial).or_else(|| self.gradually(trial)),
            false => found,
        }
    }

    pub(super) fn gradually(&mut self, trial: &Trial) -> Option<(Vec<Complex>, f64)> {
        (trial.outage.lost.is_empty() && !trial.outage.branches.is_empty()).then_some(())?;
        self.gradual_tries = self.gradual_tries.checked_sub(1)?;
        newton::solve_gradually(self.point, trial)
    }

    /// Solves those that chord steps can, which are well short of collapse.
    pub fn solve_easy(&mut self, trials: &[Trial]) {
        self.begin(trials);
        let mut is_open: [_; TRIALS] =
            std::array::from_fn(|lane| trials.get(lane).is_some_and(|it| self.suits_chords(it)));
        self.progress = [Progress::NONE; TRIALS];
        self.is_solved = [false; TRIALS];
        for step in 0..MOST_STEPS {
            self.add_own_mismatches(trials, step == 0);
            let left = self.step(step == 0);
            for (lane, progress) in self.progress.iter_mut().enumerate() {
                let left = progress.follow(left[lane]);
                let was_going = is_open[lane] || self.is_solved[lane];
                // One that was solved goes on stepping with the others, and must not stray.
                self.is_solved[lane] =
                    is_open[lane] && left <= 1.0 || self.is_solved[lane] && left <= STRAYED;
                is_open[lane] =
                    was_going && !self.is_solved[lane] && progress.is_hopeful(MOST_STEPS - step);
            }
            if !is_open.contains(&true) {
                break;
            }
        }
        for &bus in trials.iter().flat_map(|it| &it.released) {
            self.nodes[bus].mask = 0;
        }
    }

    fn suits_chords(&self, trial: &Trial) -> bool {
        trial.weighting == 0 && !self.point.rests_on_converters()
    }

    /// With all above it in the elimination tree.
    fn add_to_path(&mut self, mut bus: usize) {
        while !std::mem::replace(&mut self.is_on_path[bus], true) {
            self.path.push(bus);
            bus = self.factor.parent(bus).unwrap_or(bus);
        }
    }

    fn begin(&mut self, trials: &[Trial]) {
        for bus in self.path.drain(..) {
            self.is_on_path[bus] = false;
        }
        self.masks.truncate(2);
        (self.corrections[trials.len()..].iter_mut()).for_each(Correction::clear);
        for (lane, trial) in trials.iter().enumerate() {
            let mut correction = std::mem::take(&mut self.corrections[lane]);
            correction.begin(self.point, trial, self.factor.root);
            for bus in correction.buses().chain(trial.drawn.iter().map(|it| it.0)) {
                self.add_to_path(bus);
            }
            self.corrections[lane] = correction;
            for &bus in &trial.released {
                let mask = &mut self.nodes[bus].mask;
                if *mask == 0 {
                    *mask = self.masks.len() as u32;
                    self.masks.push(F32s::ZERO);
                }
                self.masks[*mask as usize].0[lane] = 1.0;
            }
        }
        self.path.sort_unstable();
        let columns = self.corrections.iter().map(|it| it.own().len()).max();
        for column in 0..columns.unwrap_or(0) {
            self.clear_path();
            for (lane, correction) in self.corrections.iter().enumerate() {
                if let Some(&(bus, axis)) = correction.own().get(column) {
                    add(&mut self.near[bus], lane, axis);
                }
            }
            dispatch!(simd => {
                self.factor.forwards(simd, &self.path, &mut self.near);
                self.factor.backwards(simd, &self.path, &mut self.near);
            });
            for (lane, correction) in self.corrections.iter_mut().enumerate() {
                correction.set_column(column, |bus| read(&self.near[bus], lane));
            }
        }
        if self.corrections.iter().any(|it| it.shared().len() > 0) {
            self.set_shared_columns(columns.unwrap_or(0));
        }
        dispatch!(simd => for it in &mut self.corrections {
            it.invert(simd);
        });
    }

    /// Takes the most rows that a correction has of its own.
    fn set_shared_columns(&mut self, rows: usize) {
        for row in 0..rows {
            self.clear_path();
            for (lane, correction) in self.corrections.iter().enumerate() {
                (correction.row(row)).for_each(|(bus, it)| add(&mut self.near[bus], lane, it));
            }
            dispatch!(simd => self.factor.solve_transposed(simd, &self.path, &mut self.near));
            for (lane, correction) in self.corrections.iter_mut().enumerate() {
                correction.set_row(row, |bus| read(&self.near[bus], lane));
            }
        }
        let releases =
            (self.releases).get_or_insert_with(|| Releases::new(self.point, self.factor.root));
        for correction in &mut self.corrections {
            releases.share_with(correction, &self.factor, &mut self.near);
        }
    }

    fn clear_path(&mut self) {
        dispatch!(_ => for &bus in &self.path {
            self.near[bus] = C32s::ZERO;
        });
    }

    /// Sets `x` to what each trial's mismatches have that the intact grid's don't.
    fn add_own_mismatches(&mut self, trials: &[Trial], is_first: bool) {
        if is_first {
            self.response = F32s::ZERO;
        }
        for (lane, trial) in trials.iter().enumerate() {
            for (place, end, bus) in self.point.opened(trial.outage) {
                let flow = match is_first {
                    true => self.point.flow(place),
                    false => self.flow(lane, place),
                };
                add(&mut self.x[bus], lane, -flow[end]);
            }
            for &(bus, power) in &trial.drawn {
                add(&mut self.x[bus], lane, power);
            }
            for &(bus, weight) in &trial.unweighted {
                let missing = weight * self.response(lane);
                add(&mut self.x[bus], lane, missing.into());
            }
        }
    }

    /// Returns the mismatches that it set out from, in tolerances.
    fn step(&mut self, is_first: bool) -> [f32; TRIALS] {
        let squares = match is_first {
            true => dispatch!(simd => self.take_first_mismatches(simd).to_array()),
            false => dispatch!(simd => self.gather_mismatches(simd).to_array()),
        };
        // All of a trial's numbers meet at the root, so any that isn't one shows there.
        let spoilt = self.x[self.factor.root].re.0.map(|it| it * 0.0);
        self.correct();
        let falls = match is_first {
            true => dispatch!(simd => self.advance(simd, true).to_array()),
            false => dispatch!(simd => self.advance(simd, false).to_array()),
        };
        std::array::from_fn(|lane| {
            squares[lane].sqrt().max(falls[lane] / VOLTAGE_TOLERANCE) + spoilt[lane]
        })
    }

    /// Those are all on the path.
    #[inline(always)]
    fn take_first_mismatches<S: Simd>(&mut self, simd: S) -> F32<S> {
        let mut worst = F32::splat(simd, 0.0);
        for &bus in &self.path {
            let (node, mut sum) = (&self.nodes[bus], self.x[bus].load(simd));
            sum.im *= self.masks[node.mask as usize].load(simd);
            worst = worst.max(sum.norm_sqr() * node.sharpness);
            self.x[bus].store(sum);
            let entries = self.factor.columns[bus].entries();
            eliminate(&self.factor.lower[entries], sum, &mut self.x);
        }
        worst
    }

    /// Each bus's mismatch is whole once its own links are in, so the forward solve goes with it.
    #[inline(always)]
    fn gather_mismatches<S: Simd>(&mut self, simd: S) -> F32<S> {
        let (mut worst, response) = (F32::splat(simd, 0.0), self.response.load(simd));
        let (x, all) = (&mut self.x[..self.w.len()], &self.w[..]);
        let (links, lower, masks) = (&self.links[..], &self.factor.lower[..], &self.masks[..]);
        let buses = self.nodes.iter().zip(&self.factor.columns).zip(all);
        for (bus, ((node, column), w)) in buses.enumerate() {
            let (w, grown) = (w.load(simd), growth(w.load(simd)));
            let own = grown.mul_add(node.drawn.re, response * -node.weight);
            let mut sum = C32::new(own, grown * node.drawn.im);
            for link in &links[node.links()] {
                let far = link.buses[0] as usize;
                let [there, here] = swings(all[far].load(simd), w);
                let far = &mut x[far];
                far.store(there.mul_add(link.across[0], far.load(simd)));
                sum = here.mul_add(link.across[1], sum);
            }
            // What the buses below have added comes last, so that the rest need not wait for it.
            sum += x[bus].load(simd);
            sum.im *= masks[node.mask as usize].load(simd);
            worst = worst.max(sum.norm_sqr() * node.sharpness);
            x[bus].store(sum);
            eliminate(&lower[column.entries()], sum, x);
        }
        worst
    }

    /// Turns the forward half of a solve on the intact grid into that of each trial's own.
    fn correct(&mut self) {
        dispatch!(simd => {
            for &bus in &self.path {
                self.near[bus] = self.x[bus];
            }
            self.factor.backwards(simd, &self.path, &mut self.near);
            for (lane, correction) in self.corrections.iter_mut().enumerate() {
                correction.solve(simd, |bus| read(&self.near[bus], lane));
            }
        });
        self.clear_path();
        for (lane, correction) in self.corrections.iter().enumerate() {
            (correction.solved()).for_each(|(bus, value)| add(&mut self.near[bus], lane, -value));
        }
        dispatch!(simd => {
            self.factor.forwards(simd, &self.path, &mut self.near);
            for &bus in &self.path {
                self.x[bus].accumulate(self.near[bus].load(simd));
            }
        });
    }

    /// Returns the largest change in a voltage.
    #[inline(always)]
    fn advance<S: Simd>(&mut self, simd: S, is_first: bool) -> F32<S> {
        let (mut largest, mut response) = (F32::splat(simd, 0.0), F32::splat(simd, 0.0));
        let (root, upper, slots) = (
            self.factor.root,
            &self.factor.upper[..],
            &mut self.slots[..],
        );
        let values = self.x.iter_mut().zip(&mut self.w).zip(&self.is_on_path);
        let buses = self.factor.columns.iter().zip(values);
        for (bus, (column, ((x, w), &is_on_path))) in buses.enumerate().rev() {
            let mut found = column.of_response(response);
            if !is_first || is_on_path {
                found = apply(&column.pivot, x.load(simd), found);
                x.store(C32::zero(simd));
            }
            // The nearest row's value is the last to be known.
            for (slot, entry) in upper[column.entries()].iter().rev() {
                found = apply(entry, slots[*slot as usize].load(simd), found);
            }
            if bus == root {
                response = std::mem::replace(&mut found.re, response);
            }
            slots[column.slot as usize].store(found);
            // `1 + w` is multiplied by `(1 − fall) · exp(−i · turn)`, which is `1 + change`.
            // Cayley's form turns by a little less, but unlike a series it keeps a held voltage's size.
            let (turn, fall) = (found.re, found.im);
            let sine = fall.mul_sub(turn, turn) / (turn * turn).mul_add(0.25, 1.0);
            let change = C32::new((turn * 0.5).mul_sub(sine, fall), sine);
            largest = largest.max(fall.abs());
            if is_first {
                w.store(change);
            } else {
                let old = w.load(simd);
                let sum = old + change;
                w.store(C32::new(
                    old.re
                        .mul_add(change.re, (-old.im).mul_add(change.im, sum.re)),
                    old.re.mul_add(change.im, old.im.mul_add(change.re, sum.im)),
                ));
            }
        }
        self.response.accumulate(-response);
        largest
    }
}
