//! The miss that loads one branch most, to first order.
//!
//! A flow changes by `Σ aᵢ · mᵢ + g(D)`, where `aᵢ` is a bus's share, `mᵢ` its miss, and `D` the sum of the misses' P.
//! `g` is what generators' limits add, and is piecewise linear. On a piece with the slope `c`, each bus does worst by
//! going furthest along `aᵢ + c`. So the worst miss is that of some piece, or lies between two of those, at a kink.

use grid::Complex;

use super::{Stated, of_loads};
use crate::lanes::along;
use crate::outage::{Linear, Outage, Pair, Point, Trial, apply, apply_transposed};

/// `g` is taken to have so many pieces on each side of no miss.
const PIECES: usize = 6;
/// A flow that a miss can't turn far is searched along itself, and another in four directions. Each search is repeated this often.
const TURNS: usize = 2;

/// The misses that an outage leaves, and who takes them up.
pub struct Misses<'a> {
    point: &'a Point<'a>,
    stated: Stated,
    /// In order: a whole miss in MW, and what the generators at some buses then give.
    takes: Vec<(f64, Vec<(usize, f64)>)>,
}

pub struct Corner {
    /// The flow that it is expected to give.
    pub flow: Complex,
    /// By site.
    misses: Vec<Complex>,
}

impl<'a> Misses<'a> {
    pub fn new(point: &'a Point<'a>, stated: &Stated, outage: &Outage) -> Self {
        let stated = stated.on(|bus| !outage.loses(bus));
        let [least, most] = stated.range().map(|mw| mw / PIECES as f64);
        let down = (1..=PIECES).rev().map(|it| it as f64 * least);
        let mut totals = Vec::from_iter(down.chain((0..=PIECES).map(|it| it as f64 * most)));
        totals.dedup();
        let takes = totals.into_iter().map(|mw| (mw, point.takes(mw, outage)));
        Self {
            point,
            stated,
            takes: takes.collect(),
        }
    }

    pub fn takes(&self) -> &[(f64, Vec<(usize, f64)>)] {
        &self.takes
    }

    /// The outage's trial at a corner, unless that is only a bound.
    pub fn trial_at<'t>(&self, corner: &Corner, trial: &Trial<'t>) -> Option<Trial<'t>> {
        let buses = self.stated.sites.iter().map(|it| it.bus);
        let misses = buses.zip(corner.misses.iter().copied());
        (!corner.misses.is_empty()).then(|| self.point.with_more(trial, misses))
    }

    /// For the fuller end of a branch.
    pub fn worst(&self, linear: &Linear, place: usize) -> Corner {
        let flows = linear.flow(place);
        let end = usize::from(flows[1].norm_sqr() > flows[0].norm_sqr());
        let (flow, shares) = (flows[end], linear.shares(place, end));
        let moved = |(mw, takes): &(f64, Vec<(usize, f64)>)| {
            let each = takes.iter().map(|(bus, mw)| shares[*bus][0] * mw);
            (*mw, -each.sum::<Complex>())
        };
        let sites = &self.stated.sites;
        let branch = Branch {
            stated: &self.stated,
            flow,
            by_limits: self.takes.iter().map(moved).collect(),
            shares: sites.iter().map(|it| shares[it.bus]).collect(),
        };
        if !branch.shares.iter().flatten().all(|it| it.is_finite()) {
            // No generator responds, so any branch may take the whole.
            let whole: f64 = sites.iter().map(|it| it.size()).sum();
            let (flow, misses) = ((flow.norm() + whole).into(), Vec::new());
            return Corner { flow, misses };
        }
        let own = if flow == Complex::ZERO {
            Complex::ONE
        } else {
            flow
        };
        let mut best = branch.furthest(own);
        let sizes = sites.iter().zip(&branch.shares);
        let sizes = sizes.map(|(site, [p, q])| site.size() * (p.l1_norm() + q.l1_norm()));
        let may_turn = sizes.sum::<f64>() > flow.norm();
        let others = [-Complex::ONE, Complex::I, -Complex::I];
        for turn in others.into_iter().filter(|_| may_turn) {
            best = best.or_fuller(branch.furthest(own * turn));
        }
        for _ in 1..TURNS {
            let next = branch.furthest(best.flow);
            best = best.or_fuller(next);
        }
        best
    }
}

impl Corner {
    fn or_fuller(self, other: Self) -> Self {
        match other.flow.norm_sqr() > self.flow.norm_sqr() {
            true => other,
            false => self,
        }
    }
}

struct Branch<'a> {
    stated: &'a Stated,
    flow: Complex,
    /// By site.
    shares: Vec<Pair>,
    /// `D` and `g(D)` at the pieces' ends.
    by_limits: Vec<(f64, Complex)>,
}

impl Branch<'_> {
    fn g(&self, mw: f64) -> Complex {
        let mut pieces = self.by_limits.array_windows();
        match pieces
            .clone()
            .find(|[_, it]| mw <= it.0)
            .or(pieces.next_back())
        {
            Some([a, b]) => a.1 + (b.1 - a.1) * ((mw - a.0) / (b.0 - a.0)),
            None => Complex::ZERO,
        }
    }

    /// The miss that takes the flow furthest this way.
    fn furthest(&self, way: Complex) -> Corner {
        let (sites, way) = (&self.stated.sites, way / way.norm().max(1e-100));
        let ways = Vec::from_iter(self.shares.iter().map(|it| apply_transposed(it, way)));
        let pieces = self.by_limits.array_windows();
        let slopes = pieces.map(|[a, b]| along(b.1 - a.1, way) / (b.0 - a.0));
        let mut slopes = Vec::from_iter(slopes.chain([0.0]));
        slopes.sort_by(f64::total_cmp);
        slopes.dedup_by(|a, b| (*a - *b).abs() < 1e-4);
        let misses = |slope: f64| {
            let share = self.share_of_loads(&ways, slope);
            let each = sites.iter().zip(&ways);
            Vec::from_iter(each.map(|(site, way)| site.furthest(way + slope, share)))
        };
        let misses = Vec::from_iter(slopes.into_iter().map(misses));
        let sums = Vec::from_iter(misses.iter().map(|misses| {
            let each = misses.iter().zip(&self.shares);
            each.fold((0.0, self.flow), |(mw, flow), (miss, shares)| {
                (mw + miss.re, flow + apply(shares, *miss))
            })
        }));
        // Each is a blend of two neighbours' misses, with the second's share.
        let own = (0..sums.len()).map(|at| ([at, at], 0.0));
        let kinks = (1..sums.len()).flat_map(|at| {
            let (low, high) = (sums[at - 1].0, sums[at].0);
            let within = (self.by_limits.iter()).filter(move |it| low < it.0 && it.0 < high);
            within.map(move |it| ([at - 1, at], (it.0 - low) / (high - low)))
        });
        let flows = own.chain(kinks).map(|(pair, share): ([usize; 2], f64)| {
            let [a, b] = pair.map(|at| sums[at]);
            let flow = a.1 + (b.1 - a.1) * share + self.g(a.0 + (b.0 - a.0) * share);
            (flow, pair, share)
        });
        let best = flows.max_by(|a, b| along(a.0, way).total_cmp(&along(b.0, way)));
        let (flow, [first, second], share) = best.expect("there is a slope");
        let each = misses[first].iter().zip(&misses[second]);
        Corner {
            flow,
            misses: each.map(|(a, b)| a + (b - a) * share).collect(),
        }
    }

    fn share_of_loads(&self, ways: &[Complex], slope: f64) -> f64 {
        if !self.stated.are_loads_independent {
            return 1.0;
        }
        let (mut sum, mut squares) = (f64::MIN_POSITIVE, 0.0);
        for (site, way) in self.stated.sites.iter().zip(ways) {
            let square = (way + slope).norm_sqr();
            sum += site.loads * square.sqrt();
            squares += site.squares * square;
        }
        of_loads(sum, squares, true) / sum
    }
}
