//! How far some powers that aren't known exactly may move each flow, sixteen at a time, to first order.

use grid::Complex;
use grid::lanes::{C32, C32s, F32, F32s};

use super::{Link, Sweep, TRIALS, add};
use crate::lanes::*;
use crate::outage::Trial;

/// A large group's smaller doubts count in full on every branch, since each takes two solves.
const MOST_DOUBTS: usize = 12;

/// A power within an ellipse, which has these half axes in MW and Mvar.
pub struct Doubt {
    /// The buses at which it is drawn, each with its multiple.
    pub drawn: Vec<(usize, f64)>,
    pub size: Complex,
}

impl Doubt {
    fn most(&self) -> f64 {
        self.size.re.max(self.size.im)
    }
}

impl Link {
    /// What enters its first end besides, once each bus's angle and voltage have fallen by so much.
    #[inline(always)]
    fn rise<S: Simd>(&self, simd: S, falls: &[C32s]) -> C32<S> {
        let near = falls[self.buses[0] as usize].load(simd);
        let apart = falls[self.buses[1] as usize].load(simd) - near;
        let power = self.power[0] * -2.0;
        let own = C32::new(near.im * power.re, near.im * power.im);
        C32::new(-apart.im, apart.re).mul_add(self.across[0], own)
    }
}

impl Sweep<'_> {
    /// By branch, the most MVA that each trial's doubts may add. Call it with the trials that were last solved.
    pub fn spread(&mut self, trials: &[Trial], mut doubts: Vec<Vec<Doubt>>) -> Vec<F32s> {
        let mut in_full = F32s::ZERO;
        for (lane, doubts) in doubts.iter_mut().enumerate() {
            doubts.retain(|it| it.most() > 0.0);
            doubts.sort_by(|a, b| b.most().total_cmp(&a.most()));
            // The intact grid's factor says nothing of a trial that only Newton's method solves.
            let is_far = self.is_hard[lane] || !self.suits_chords(&trials[lane]);
            let rest = doubts.split_off(if is_far {
                0
            } else {
                doubts.len().min(MOST_DOUBTS)
            });
            in_full.0[lane] = rest.iter().map(Doubt::most).sum::<f64>() as f32;
        }
        let mut sums = vec![in_full; self.links.len()];
        for rank in 0..doubts.iter().map(Vec::len).max().unwrap_or(0) {
            let lanes = Vec::from_iter(doubts.iter().map(|it| it.get(rank)));
            self.add_spread(trials, &lanes, &mut sums);
        }
        sums
    }

    /// The same on the intact grid, with these doubts dealt out to the lanes in turn.
    pub fn spread_intact(&mut self, doubts: &[Doubt]) -> Vec<F32s> {
        let mut sums = vec![F32s::ZERO; self.links.len()];
        for doubts in doubts.chunks(TRIALS) {
            self.begin(&[]);
            self.add_spread(&[], &Vec::from_iter(doubts.iter().map(Some)), &mut sums);
        }
        sums
    }

    /// By bus of the intact grid, the share of its voltage that it loses for a MW, and for a Mvar, at each of up to sixteen buses.
    pub fn voltage_shares(&mut self, buses: impl Iterator<Item = usize>) -> [Vec<F32s>; 2] {
        let doubts = Vec::from_iter(buses.map(|bus| Doubt {
            drawn: vec![(bus, 1.0)],
            size: Complex::new(1.0, 1.0),
        }));
        self.begin(&[]);
        let falls = self.falls(&[], &Vec::from_iter(doubts.iter().map(Some)));
        falls.map(|it| it.iter().map(|it| it.im).collect())
    }

    fn add_spread(&mut self, trials: &[Trial], lanes: &[Option<&Doubt>], sums: &mut [F32s]) {
        let [of_p, of_q] = self.falls(trials, lanes);
        // With no generator that responds there are no shares, so any branch may take the whole.
        let (mut whole, mut is_void) = (F32s::ZERO, F32s::ZERO);
        for (lane, doubt) in lanes.iter().enumerate() {
            whole.0[lane] = doubt.map_or(0.0, |it| it.most() as f32);
            is_void.0[lane] = f32::from(doubt.is_none());
        }
        is_void.0[lanes.len()..].fill(1.0);
        dispatch!(simd => {
            let (whole, is_void) = (whole.load(simd), is_void.load(simd).simd_gt(0.0));
            for (link, sum) in self.links.iter().zip(&mut *sums) {
                let (p, q) = (link.rise(simd, &of_p), link.rise(simd, &of_q));
                let turned = C32::new(-q.im, q.re);
                let most = ((p - turned).norm() + (p + turned).norm()) * 0.5;
                let most = most.simd_lt(f32::INFINITY).select(most, whole);
                sum.accumulate(is_void.select(F32::splat(simd, 0.0), most));
            }
        });
    }

    /// The fall in each bus's angle, and in its voltage as a share of it, for each lane's most P and for its most Q.
    fn falls(&mut self, trials: &[Trial], lanes: &[Option<&Doubt>]) -> [Vec<C32s>; 2] {
        for &(bus, _) in lanes.iter().flatten().flat_map(|it| &it.drawn) {
            self.add_to_path(bus);
        }
        self.path.sort_unstable();
        [Complex::ONE, Complex::I].map(|axis| {
            self.x.fill(C32s::ZERO);
            for (lane, doubt) in lanes.iter().enumerate() {
                let Some(doubt) = doubt else { continue };
                let released = trials.get(lane).map_or(&[][..], |it| &it.released);
                for &(bus, multiple) in &doubt.drawn {
                    let is_held = self.point.equations.is_held[bus] && !released.contains(&bus);
                    if axis == Complex::ONE || !is_held {
                        let power = axis * along(doubt.size, axis) * multiple;
                        add(&mut self.x[bus], lane, power);
                    }
                }
            }
            let root = self.factor.root;
            dispatch!(simd => {
                for &bus in &self.path {
                    self.factor.forwards(bus, self.x[bus].load(simd), &mut self.x);
                }
                self.correct(simd);
                for bus in (0..=root).rev() {
                    let found = self.factor.backwards(bus, self.x[bus].load(simd), &self.x);
                    self.x[bus].store(found);
                }
            });
            self.x[root].re = F32s::ZERO;
            self.x.clone()
        })
    }
}
