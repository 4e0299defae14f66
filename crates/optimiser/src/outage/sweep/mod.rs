//! Sixteen trials at a time, by chord steps on the intact grid's factor, in single precision.
//!
//! That is enough because the unknown `w` is each voltage's change, as a share of itself. The power
//! into an end then changes by `power · (|1 + w|² − 1) + across · (1 + w) · conj(w_far − w)`.

mod reading;
mod rough;
mod spread;

pub use spread::Doubt;

use grid::Complex;
use grid::lanes::{C32, C32s, F32, F32s};
use rough::Rough;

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
    buses: [u32; 2],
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
    /// Where the links end whose second bus it is.
    links_end: u32,
}

pub struct Sweep<'a> {
    point: &'a Point<'a>,
    factor: Rough<'a>,
    nodes: Vec<Node>,
    links: Vec<Link>,
    masks: Vec<F32s>,
    corrections: [Correction; TRIALS],
    /// The buses that the corrections touch, with all above them in the elimination tree.
    path: Vec<usize>,
    is_on_path: Vec<bool>,
    w: Vec<C32s>,
    response: F32s,
    /// Room for a solve of the whole grid, and for one along the path.
    x: Vec<C32s>,
    near: Vec<C32s>,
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
            let later = grid.branches[links_end..].iter();
            links_end += later.take_while(|it| it.buses[1] == bus).count();
            Node {
                drawn: single(powers.drawn[bus]),
                weight: point.equations.weights[bus] as f32,
                sharpness: tolerance.max(ROUNDING * powers.stiffness[bus]).powi(-2) as f32,
                mask: u32::from(!point.equations.is_held[bus]),
                links_end: links_end as u32,
            }
        };
        let links = grid.branches.iter().zip(&powers.ends);
        let links = links.map(|(branch, ends)| Link {
            buses: branch.buses.map(|bus| bus as u32),
            across: ends.map(|it| single(it.across)),
            power: ends.map(|it| single(it.power)),
        });
        Self {
            point,
            nodes: (0..=factor.root).map(node).collect(),
            factor,
            links: links.collect(),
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
            let left = dispatch!(simd => self.step(simd, step == 0));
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
        let pattern = self.factor.pattern;
        while !std::mem::replace(&mut self.is_on_path[bus], true) {
            self.path.push(bus);
            if bus != self.factor.root {
                bus = pattern.rows()[pattern.column(bus).start] as usize;
            }
        }
    }

    fn begin(&mut self, trials: &[Trial]) {
        for bus in self.path.drain(..) {
            self.is_on_path[bus] = false;
        }
        self.masks.truncate(2);
        self.corrections[trials.len()..].fill_with(Correction::default);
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
        let columns = self.corrections.iter().map(|it| it.equations.len()).max();
        for column in 0..columns.unwrap_or(0) {
            self.clear_path();
            for (lane, correction) in self.corrections.iter().enumerate() {
                if let Some(&(bus, axis)) = correction.equations.get(column) {
                    add(&mut self.near[bus], lane, axis);
                }
            }
            dispatch!(simd => {
                for &bus in &self.path {
                    self.factor.forwards(bus, self.near[bus].load(simd), &mut self.near);
                }
                for &bus in self.path.iter().rev() {
                    let found = self.factor.backwards(bus, self.near[bus].load(simd), &self.near);
                    self.near[bus].store(found);
                }
            });
            for (lane, correction) in self.corrections.iter_mut().enumerate() {
                correction.set_column(column, |bus| read(&self.near[bus], lane));
            }
        }
        self.corrections.iter_mut().for_each(Correction::invert);
    }

    fn clear_path(&mut self) {
        for &bus in &self.path {
            self.near[bus] = C32s::ZERO;
        }
    }

    /// Sets `x` to what each trial's mismatches have that the intact grid's don't.
    fn add_own_mismatches(&mut self, trials: &[Trial], is_first: bool) {
        dispatch!(_ => self.x.fill(C32s::ZERO));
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
    #[inline(always)]
    fn step<S: Simd>(&mut self, simd: S, is_first: bool) -> [f32; TRIALS] {
        let mut worst = F32::splat(simd, 0.0);
        if is_first {
            for &bus in &self.path {
                let (node, mut sum) = (&self.nodes[bus], self.x[bus].load(simd));
                sum.im *= self.masks[node.mask as usize].load(simd);
                worst = worst.max(sum.norm_sqr() * node.sharpness);
                self.x[bus].store(sum);
                self.factor.forwards(bus, sum, &mut self.x);
            }
        } else {
            worst = self.gather_mismatches(simd);
        }
        // All of a trial's numbers meet at the root, so any that isn't one shows there.
        let spoilt = self.x[self.factor.root].re.load(simd) * 0.0;
        self.correct(simd);
        let fall = self.advance(simd, is_first) * VOLTAGE_TOLERANCE.recip();
        (worst.sqrt().max(fall) + spoilt).to_array()
    }

    /// Each bus's mismatch is whole once its own links are in, so the forward solve goes with it.
    #[inline(always)]
    fn gather_mismatches<S: Simd>(&mut self, simd: S) -> F32<S> {
        let (mut worst, mut first) = (F32::splat(simd, 0.0), 0);
        let (response, x, all) = (self.response.load(simd), &mut self.x[..], &self.w[..]);
        for (bus, node) in self.nodes.iter().enumerate() {
            let (w, mut sum) = (all[bus].load(simd), x[bus].load(simd));
            let grown = growth(w);
            sum.re = grown.mul_add(node.drawn.re, response.mul_add(-node.weight, sum.re));
            sum.im = grown.mul_add(node.drawn.im, sum.im);
            for link in &self.links[first..node.links_end as usize] {
                let far = link.buses[0] as usize;
                let [there, here] = swings(all[far].load(simd), w);
                let far = &mut x[far];
                far.store(there.mul_add(link.across[0], far.load(simd)));
                sum = here.mul_add(link.across[1], sum);
            }
            first = node.links_end as usize;
            sum.im *= self.masks[node.mask as usize].load(simd);
            worst = worst.max(sum.norm_sqr() * node.sharpness);
            x[bus].store(sum);
            self.factor.forwards(bus, sum, x);
        }
        worst
    }

    #[inline(always)]
    fn correct<S: Simd>(&mut self, simd: S) {
        for &bus in self.path.iter().rev() {
            let found = self
                .factor
                .backwards(bus, self.x[bus].load(simd), &self.near);
            self.near[bus].store(found);
        }
        let mut entries = Vec::with_capacity(4 * TRIALS);
        for (lane, correction) in self.corrections.iter_mut().enumerate() {
            let found = correction.of(|bus| read(&self.near[bus], lane));
            entries.extend(found.map(|(bus, value)| (bus, lane, value)));
        }
        self.clear_path();
        for (bus, lane, value) in entries {
            add(&mut self.near[bus], lane, -value);
        }
        for &bus in &self.path {
            let change = self.near[bus].load(simd);
            self.factor.forwards(bus, change, &mut self.near);
            self.x[bus].accumulate(change);
        }
    }

    /// Returns the largest change in a voltage.
    #[inline(always)]
    fn advance<S: Simd>(&mut self, simd: S, is_first: bool) -> F32<S> {
        let mut largest = F32::splat(simd, 0.0);
        let (root, x) = (self.factor.root, &mut self.x[..]);
        for (bus, w) in self.w[..=root].iter_mut().enumerate().rev() {
            let mut found = self.factor.backwards(bus, x[bus].load(simd), x);
            x[bus].store(found);
            if bus == root {
                self.response.accumulate(-found.re);
                found.re = F32::splat(simd, 0.0);
            }
            // `1 + w` is multiplied by `(1 − fall) · exp(−i · turn)`, which is `1 + change`.
            // Cayley's form turns by a little less, but unlike a series it keeps a held voltage's size.
            let (turn, fall) = (found.re, found.im);
            let sine = turn / (turn * turn).mul_add(-0.25, -1.0);
            let cosine = sine * turn * 0.5;
            largest = largest.max(fall.abs());
            let size = -fall + 1.0;
            let change = C32::new(size.mul_sub(cosine, fall), size * sine);
            if is_first {
                w.store(change);
            } else {
                let old = w.load(simd);
                w.store(old + change + old * change);
            }
        }
        largest
    }
}
