//! Finds the loadings that pass their marks after the solved trials, with what the trials' doubts may add.
//!
//! Nearly all are far from that, which a bound shows with no square root. With `ρ = |1 + w|` at a branch's second bus and
//! `d = |w_far − w|`, neither end takes more than `power · (ρ + d)² + across · (ρ + d) · d`. A doubt adds at most
//! `(across + 2 power) · |falls_far − falls| + 2 power · |fall in voltage|`.

use grid::Complex;
use grid::lanes::{C32, F32, F32s};

use super::spread::{Falls, Rank, most_of, of_lanes};
use super::{Doubt, Link, Sweep, TRIALS, growth, swings};
use crate::lanes::*;
use crate::outage::Trial;

/// A large group's smaller doubts count in full on every branch, since each takes two solves.
const MOST_DOUBTS: usize = 12;
/// The bound is made linear for `ρ` and `d` up to these, and isn't used beyond them.
const MOST_SIZE: f32 = 1.1;
const MOST_APART: f32 = 0.2;
/// It leaves this share of a mark for rounding.
const ROUNDING: f32 = 1e-4;

/// For each of some readers, by branch, the MVA from which it wants to hear of a loading.
pub struct Marks {
    readers: Vec<Vec<f32>>,
    bounds: Vec<Bound>,
}

/// Of a link.
struct Bound {
    far: u32,
    slot: u32,
    /// From the larger of its ends' powers, up to the lowest mark.
    room: f32,
    power: f32,
    /// How far apart its buses may move for each MVA of room.
    slack: f32,
}

/// A loading that its spread may take above its mark. Both are in MVA.
#[derive(Clone, Copy, Debug)]
pub struct High {
    pub lane: usize,
    pub place: usize,
    pub mva: f32,
    pub spread: f32,
}

/// One reader's doubts.
struct Sizes {
    in_full: F32s,
    /// By rank: its P and its Q as shares of those that the falls are for, and the larger in MVA.
    ranks: Vec<[F32s; 3]>,
}

impl Sweep<'_> {
    pub fn marks(&self, readers: Vec<Vec<f32>>) -> Marks {
        let bounds = self.links.iter().enumerate().map(|(place, link)| {
            let mark = readers.iter().map(|it| it[place]).fold(f32::MAX, f32::min);
            let [power, across] = [link.power, link.across]
                .map(|[first, second]| first.norm_sqr().max(second.norm_sqr()).sqrt());
            let most = MOST_SIZE + MOST_APART;
            Bound {
                far: link.buses[0],
                slot: link.slot,
                room: mark - ROUNDING * mark.abs() - power,
                power,
                slack: (most * across + (MOST_SIZE + most) * power + 1e-6).recip(),
            }
        });
        let bounds = bounds.collect();
        Marks { readers, bounds }
    }

    /// For each reader, in order of branch and lane. Call it with the trials that were last solved.
    ///
    /// `doubts` are by reader and by trial. A reader may have none. The others' differ only in their sizes.
    pub fn scan(
        &mut self,
        trials: &[Trial],
        marks: &Marks,
        doubts: Vec<Vec<Vec<Doubt>>>,
    ) -> Vec<Vec<High>> {
        let (widest, sizes) = self.ranked(trials, doubts);
        let ranks = (0..widest.iter().map(Vec::len).max().unwrap_or(0))
            .map(|rank| std::array::from_fn(|lane| widest.get(lane)?.get(rank)));
        let ranks: Vec<Rank> = ranks.collect();
        let released = Vec::from_iter(trials.iter().map(|it| &it.released[..]));
        let seeds = self.seeds(&released, &ranks);
        let mut found = vec![Vec::new(); marks.readers.len()];
        let given = (trials, marks, &sizes[..]);
        // The usual number gets code of its own.
        match ranks.len() {
            1 => dispatch!(simd => self.scan_all(simd, given, (&seeds, 1), &mut found)),
            ranks => dispatch!(simd => self.scan_all(simd, given, (&seeds, ranks), &mut found)),
        }
        found.iter_mut().for_each(|it| it.reverse());
        found
    }

    /// By lane, the doubts that are solved for, each as wide as any reader has it. Also each reader's share of those.
    fn ranked(
        &self,
        trials: &[Trial],
        mut doubts: Vec<Vec<Vec<Doubt>>>,
    ) -> (Vec<Vec<Doubt>>, Vec<Sizes>) {
        let mut in_full = vec![F32s::ZERO; doubts.len()];
        for (lanes, in_full) in doubts.iter_mut().zip(&mut in_full) {
            for (lane, own) in lanes.iter_mut().enumerate() {
                // The intact grid's factor says nothing of a trial that only Newton's method solves.
                let is_far = self.is_hard[lane] || !self.suits_chords(&trials[lane]);
                let kept = if is_far { 0 } else { MOST_DOUBTS };
                if own.len() > kept {
                    let mut order = Vec::from_iter(own.iter_mut());
                    order.sort_by(|a, b| b.most().total_cmp(&a.most()));
                    for it in &mut order[kept..] {
                        in_full.0[lane] += it.most() as f32;
                        it.size = Complex::ZERO;
                    }
                }
            }
        }
        let size = |lanes: &[Vec<Doubt>], lane: usize, at: usize| {
            lanes.get(lane).map_or(Complex::ZERO, |it| it[at].size)
        };
        let any = doubts.iter().find(|it| !it.is_empty());
        let each = any.into_iter().flatten().enumerate().map(|(lane, own)| {
            let widened = own.iter().enumerate().map(|(at, it)| {
                let sizes = doubts.iter().map(|lanes| size(lanes, lane, at));
                let wider = |a: Complex, b: Complex| Complex::new(a.re.max(b.re), a.im.max(b.im));
                let (drawn, size) = (it.drawn.clone(), sizes.fold(Complex::ZERO, wider));
                (at, Doubt { drawn, size })
            });
            widened.filter(|it| it.1.most() > 0.0).unzip()
        });
        let (places, widest): (Vec<Vec<_>>, Vec<Vec<_>>) = each.unzip();
        let sizes = doubts.iter().zip(in_full).map(|(lanes, in_full)| {
            let ranks = (0..places.iter().map(Vec::len).max().unwrap_or(0)).map(|rank| {
                let both: [_; TRIALS] = std::array::from_fn(|lane| {
                    let at = places.get(lane).and_then(|it| it.get(rank));
                    at.map_or_else(Default::default, |&at| {
                        (size(lanes, lane, at), widest[lane][rank].size)
                    })
                });
                let share = |own: f64, all: f64| if own > 0.0 { own / all } else { 0.0 };
                [
                    of_lanes(|lane| share(both[lane].0.re, both[lane].1.re)),
                    of_lanes(|lane| share(both[lane].0.im, both[lane].1.im)),
                    of_lanes(|lane| both[lane].0.re.max(both[lane].0.im)),
                ]
            });
            let ranks = ranks.collect();
            Sizes { in_full, ranks }
        });
        let sizes = sizes.collect();
        (widest, sizes)
    }

    /// Leaves each reader's from the last.
    #[inline(always)]
    fn scan_all<S: Simd>(
        &self,
        simd: S,
        (trials, marks, sizes): (&[Trial], &Marks, &[Sizes]),
        (seeds, ranks): (&[Falls], usize),
        found: &mut [Vec<High>],
    ) {
        let (all, nodes, bounds) = (&self.w[..], &self.nodes[..], &marks.bounds[..]);
        let mut in_full = F32::splat(simd, 0.0);
        for it in sizes {
            in_full = in_full.max(it.in_full.load(simd));
        }
        let is_unsolved = of_lanes(|lane| f64::from(!self.is_solved[lane]));
        let is_unsolved = is_unsolved.load(simd).simd_gt(0.0);
        self.descend(
            simd,
            seeds,
            ranks,
            #[inline(always)]
            |bus, own, slots| {
                let (w, own) = (all[bus].load(simd), &slots[own * ranks..][..ranks]);
                let mut grown = growth(w);
                let is_near = grown.simd_le(MOST_SIZE * MOST_SIZE - 1.0);
                for [p, q] in own {
                    grown = (p.im.load(simd).abs() + q.im.load(simd).abs()).mul_add(2.0, grown);
                }
                let grown = is_near.select(grown, F32::splat(simd, f32::MAX));
                let places = nodes[bus].links();
                for (bound, place) in bounds[places.clone()].iter().zip(places).rev() {
                    let far = &slots[bound.slot as usize * ranks..][..ranks];
                    let mut apart = (all[bound.far as usize].load(simd) - w).norm_sqr();
                    for (far, own) in far.iter().zip(own) {
                        apart += (far[0].load(simd) - own[0].load(simd)).norm_sqr()
                            + (far[1].load(simd) - own[1].load(simd)).norm_sqr();
                    }
                    let room = grown.mul_add(-bound.power, -in_full + bound.room);
                    let most = (room * bound.slack).min(MOST_APART);
                    // The square of a sum of n terms is at most n times the sum of their squares.
                    let is_within = (apart * (ranks + 1) as f32).simd_le(most * most.abs());
                    if !(is_within | is_unsolved).all_true() {
                        self.scan_one(simd, place, (trials, marks, sizes), [far, own], found);
                    }
                }
            },
        );
    }

    /// Takes the falls of the branch's two buses.
    #[inline(always)]
    fn scan_one<S: Simd>(
        &self,
        simd: S,
        place: usize,
        (trials, marks, sizes): (&[Trial], &Marks, &[Sizes]),
        [first, second]: [&[Falls]; 2],
        found: &mut [Vec<High>],
    ) {
        let link = &self.links[place];
        let loadings = self.loadings(simd, link);
        for (reader, (marks, found)) in marks.readers.iter().zip(found).enumerate() {
            let mut spreads = F32::splat(simd, 0.0);
            if let Some(sizes) = sizes.get(reader) {
                spreads = sizes.in_full.load(simd);
                for (rank, [of_p, of_q, whole]) in sizes.ranks.iter().enumerate() {
                    let [p, q] = link.rises(simd, &first[rank], &second[rank]);
                    let rises = [p * of_p.load(simd), q * of_q.load(simd)];
                    spreads += most_of(rises, whole.load(simd));
                }
            }
            if loadings.simd_gt(-spreads + marks[place]).any_true() {
                let lanes = [loadings.to_array(), spreads.to_array()];
                self.note(trials, (place, marks[place]), lanes, found);
            }
        }
    }

    /// At its fuller end.
    #[inline(always)]
    fn loadings<S: Simd>(&self, simd: S, link: &Link) -> F32<S> {
        let first = self.w[link.buses[0] as usize].load(simd);
        let second = self.w[link.buses[1] as usize].load(simd);
        let (swings, mut most) = (swings(first, second), F32::splat(simd, 0.0));
        for (end, w) in [first, second].into_iter().enumerate() {
            let (square, power) = (growth(w) + 1.0, link.power[end]);
            let own = C32::new(square * power.re, square * power.im);
            most = most.max(swings[end].mul_add(link.across[end], own).norm_sqr());
        }
        most.sqrt()
    }

    #[inline(never)]
    fn note(
        &self,
        trials: &[Trial],
        (place, mark): (usize, f32),
        [loadings, spreads]: [[f32; TRIALS]; 2],
        found: &mut Vec<High>,
    ) {
        let bus = self.links[place].buses[0] as usize;
        for (lane, Trial { outage, .. }) in trials.iter().enumerate().rev() {
            let (mva, spread) = (loadings[lane], spreads[lane]);
            let is_high = self.is_solved[lane] && mva > mark - spread;
            let is_closed =
                || self.point.topology.is_closed[place] && !outage.branches.contains(&place);
            if is_high && is_closed() && !outage.loses(bus) {
                found.push(High {
                    lane,
                    place,
                    mva,
                    spread,
                });
            }
        }
    }
}
