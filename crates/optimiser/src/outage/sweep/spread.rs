//! How far some powers that aren't known exactly may move each flow, sixteen at a time, to first order.

use grid::Complex;
use grid::lanes::{C32, C32s, F32, F32s};

use super::rough::apply;
use super::{Link, Sweep, TRIALS, add};
use crate::lanes::*;

/// A power within an ellipse, which has these half axes in MW and Mvar.
#[derive(Clone)]
pub struct Doubt {
    /// The buses at which it is drawn, each with its multiple.
    pub drawn: Vec<(usize, f64)>,
    pub size: Complex,
}

impl Doubt {
    pub(super) fn most(&self) -> f64 {
        self.size.re.max(self.size.im)
    }
}

/// The fall in a bus's angle, and in its voltage as a share of it, for each lane's most P and for its most Q.
pub type Falls = [C32s; 2];

/// One doubt for each lane that has any.
pub type Rank<'a> = [Option<&'a Doubt>; TRIALS];

impl Link {
    /// What enters its first end besides, for P and for Q. Takes both of its buses' falls.
    #[inline(always)]
    pub(super) fn rises<S: Simd>(&self, simd: S, first: &Falls, second: &Falls) -> [C32<S>; 2] {
        let (power, mut rises) = (self.power[0] * -2.0, [C32::zero(simd); 2]);
        for (axis, rise) in rises.iter_mut().enumerate() {
            let near = first[axis].load(simd);
            let apart = second[axis].load(simd) - near;
            let own = C32::new(near.im * power.re, near.im * power.im);
            *rise = C32::new(-apart.im, apart.re).mul_add(self.across[0], own);
        }
        rises
    }
}

/// The most MVA that those rises come to. With no generator that responds there are no shares, so any branch may take the `whole`.
#[inline(always)]
pub(super) fn most_of<S: Simd>([p, q]: [C32<S>; 2], whole: F32<S>) -> F32<S> {
    let turned = C32::new(-q.im, q.re);
    let most = ((p - turned).norm() + (p + turned).norm()) * 0.5;
    most.simd_lt(f32::INFINITY).select(most, whole)
}

pub(super) fn of_lanes(value: impl Fn(usize) -> f64) -> F32s {
    F32s(std::array::from_fn(|lane| value(lane) as f32))
}

impl Sweep<'_> {
    /// By branch of the intact grid, the most MVA that these doubts may add. They are dealt out to the lanes in turn.
    pub fn spread_intact(&mut self, doubts: &[Doubt]) -> Vec<F32s> {
        let mut sums = vec![F32s::ZERO; self.links.len()];
        for doubts in doubts.chunks(TRIALS) {
            self.begin(&[]);
            let seeds = self.seeds(&[], &[std::array::from_fn(|lane| doubts.get(lane))]);
            let whole = of_lanes(|lane| doubts.get(lane).map_or(0.0, Doubt::most));
            dispatch!(simd => self.descend(simd, &seeds, 1, #[inline(always)] |bus, own, slots| {
                let places = self.nodes[bus].links();
                for (link, sum) in self.links[places.clone()].iter().zip(&mut sums[places]) {
                    let rises = link.rises(simd, &slots[link.slot as usize], &slots[own]);
                    sum.accumulate(most_of(rises, whole.load(simd)));
                }
            }));
        }
        sums
    }

    /// Gives for each bus of the intact grid the share of its voltage that it loses for a MW, and for a Mvar, at each of up to sixteen buses.
    #[inline(always)]
    pub fn voltage_shares<S: Simd>(
        &mut self,
        simd: S,
        buses: impl Iterator<Item = usize>,
        mut each: impl FnMut(usize, F32<S>, F32<S>),
    ) {
        let doubts = Vec::from_iter(buses.map(|bus| Doubt {
            drawn: vec![(bus, 1.0)],
            size: Complex::new(1.0, 1.0),
        }));
        self.begin(&[]);
        let seeds = self.seeds(&[], &[std::array::from_fn(|lane| doubts.get(lane))]);
        self.descend(
            simd,
            &seeds,
            1,
            #[inline(always)]
            |bus, own, slots| {
                each(
                    bus,
                    slots[own][0].im.load(simd),
                    slots[own][1].im.load(simd),
                )
            },
        );
    }

    /// The forward half of finding some ranks' falls: by bus of the path, and then by rank. Takes each lane's released buses.
    pub(super) fn seeds(&mut self, released: &[&[usize]], ranks: &[Rank]) -> Vec<Falls> {
        for &(bus, _) in ranks.iter().flatten().flatten().flat_map(|it| &it.drawn) {
            self.add_to_path(bus);
        }
        self.path.sort_unstable();
        let mut seeds = vec![Falls::default(); self.path.len() * ranks.len()];
        for (rank, lanes) in ranks.iter().enumerate() {
            for (part, axis) in [Complex::ONE, Complex::I].into_iter().enumerate() {
                for (lane, doubt) in lanes.iter().enumerate() {
                    let Some(doubt) = doubt else { continue };
                    let released = released.get(lane).copied().unwrap_or_default();
                    for &(bus, multiple) in &doubt.drawn {
                        let is_held = self.point.equations.is_held[bus] && !released.contains(&bus);
                        if axis == Complex::ONE || !is_held {
                            let power = axis * along(doubt.size, axis) * multiple;
                            add(&mut self.x[bus], lane, power);
                        }
                    }
                }
                dispatch!(simd => self.factor.forwards(simd, &self.path, &mut self.x));
                if !released.is_empty() {
                    self.correct();
                }
                for (seeds, &bus) in seeds.chunks_exact_mut(ranks.len()).zip(&self.path) {
                    seeds[rank][part] = std::mem::take(&mut self.x[bus]);
                }
            }
        }
        seeds
    }

    /// The backward half. It visits each bus from the root down, with its slot, and with all slots' falls by rank.
    /// Those hold the buses that its links lead to.
    #[inline(always)]
    pub(super) fn descend<S: Simd>(
        &self,
        simd: S,
        seeds: &[Falls],
        ranks: usize,
        mut visit: impl FnMut(usize, usize, &[Falls]),
    ) {
        let (root, upper) = (self.factor.root, &self.factor.upper[..]);
        let mut slots = vec![Falls::default(); self.factor.slots * ranks];
        let mut responses = vec![[F32s::ZERO; 2]; ranks];
        let (slots, mut seeds) = (&mut slots[..], seeds);
        let columns = self.factor.columns.iter().zip(&self.is_on_path);
        for (bus, (column, &is_on_path)) in columns.enumerate().rev() {
            let (own, above) = (column.slot as usize, &upper[column.entries()]);
            for (rank, response) in responses.iter_mut().enumerate().take(ranks).rev() {
                let mut p = column.of_response(response[0].load(simd));
                let mut q = column.of_response(response[1].load(simd));
                if is_on_path && let Some(seed) = seeds.split_off_last() {
                    p = apply(&column.pivot, seed[0].load(simd), p);
                    q = apply(&column.pivot, seed[1].load(simd), q);
                }
                for (slot, entry) in above.iter().rev() {
                    let known = &slots[*slot as usize * ranks + rank];
                    p = apply(entry, known[0].load(simd), p);
                    q = apply(entry, known[1].load(simd), q);
                }
                if bus == root {
                    *response = [p.re.into(), q.re.into()];
                    (p.re, q.re) = (F32::splat(simd, 0.0), F32::splat(simd, 0.0));
                }
                let found = &mut slots[own * ranks + rank];
                found[0].store(p);
                found[1].store(q);
            }
            visit(bus, own, slots);
        }
    }
}
