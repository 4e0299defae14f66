//! What each bus gives by its voltage, and each plant by its Q(P) curve. Each upper bound is convex, and each lower one concave.

use grid::{Complex, Curve, Day, Period};

use super::hinges::Hinge;
use super::{Power, Tree};
use crate::numbers::{Interval, max, min};
use crate::{Cause, Lines};

/// One period's responses, in terms of W. Lists are by bus.
pub struct Laws {
    /// The loads, with each response's constant.
    pub fixed: Vec<Power>,
    /// What shunts and loads give for each unit of W.
    pub by_square: Vec<Power>,
    /// For each response: its bus, and what it gives for each unit of the true voltage.
    pub by_voltage: Vec<(usize, Complex)>,
    pub ramps: Vec<Ramp>,
}

pub struct Ramp {
    pub bus: usize,
    /// Its place among the lines.
    pub place: usize,
    /// The W at its foot, and how far its top is from there.
    pub foot: Interval,
    pub width: Interval,
    /// The most by which the share that it has climbed is ahead of that of W.
    pub lead: Interval,
    /// How far its Q falls in all. That is h, and the rest of its height joins s.
    pub fall: Option<Interval>,
    pub rest: Option<Power>,
    /// The true voltages at its foot and its top.
    pub ends: [f64; 2],
    /// The magnitudes of its P's slope against the true voltage, of a rising Q's, and of a falling Q's.
    pub slopes: [f64; 3],
}

impl Laws {
    pub fn new(tree: &Tree, period: &Period) -> Self {
        let mut laws = Self {
            fixed: period.fixed.iter().map(|&it| Power::of(it)).collect(),
            by_square: tree.shunts.clone(),
            by_voltage: Vec::new(),
            ramps: Vec::new(),
        };
        laws.fixed.resize(tree.len(), Power::ZERO);
        let mut places = 0..;
        for it in &period.responses {
            let (bus, scale) = (it.bus, tree.scales[it.bus]);
            laws.fixed[bus] +=
                Power::of(it.base) + Power::of(-it.per_voltage) + Power::of(-it.per_square);
            laws.by_square[bus] += Power::of(it.per_square) * (Interval::of(1.0) / scale);
            laws.by_voltage.push((bus, it.per_voltage));
            for (ramp, place) in it.ramps.iter().zip(&mut places) {
                let ([foot, top], slope) = (ramp.ends, ramp.slope);
                let (length, sum) = (Interval::of(top) - foot, Interval::of(top) + foot);
                let rest = Complex::new(slope.re, max(slope.im, 0.0));
                laws.ramps.extend((foot < top).then(|| Ramp {
                    bus,
                    place,
                    foot: Interval::of(foot).squared() * scale,
                    width: length * sum * scale,
                    lead: length / (sum * 4.0),
                    fall: (slope.im < 0.0).then(|| length * -slope.im),
                    rest: (rest != Complex::ZERO).then(|| Power::of(rest) * length),
                    ends: ramp.ends,
                    slopes: [rest.re.abs(), rest.im, max(-slope.im, 0.0)],
                }));
            }
        }
        laws
    }

    /// The range of each bus's s that follows its voltage.
    pub fn add_following(&self, tree: &Tree, lines: &Lines, w: &[Interval], s: &mut [Power]) {
        for ((s, &by_square), &w) in s.iter_mut().zip(&self.by_square).zip(w) {
            *s += by_square * w;
        }
        for (&(bus, slope), &touch) in self.by_voltage.iter().zip(&lines.touches) {
            if slope != Complex::ZERO {
                let square = w[bus] / tree.scales[bus];
                let tangent = (square + Interval::of(touch).squared()) / (2.0 * touch);
                s[bus] += Power::of(slope) * Interval::new(square.sqrt().low, tangent.high);
            }
        }
        for ramp in &self.ramps {
            if let Some(rest) = ramp.rest {
                s[ramp.bus] += rest * ramp.climbed(w[ramp.bus], lines.ramps[ramp.place]);
            }
        }
    }

    /// For each bus, the range of h by the lines, and its plain one. The first box is the same for all points, so it needs no lines.
    pub fn curves(&self, lines: &Lines, w: &[Interval], is_first: bool) -> Vec<[Interval; 2]> {
        let mut found = vec![[Interval::ZERO; 2]; w.len()];
        for (ramp, fall) in self.falling() {
            let own = match is_first {
                true => Interval::new(0.0, 1.0),
                false => ramp.climbed(w[ramp.bus], lines.ramps[ramp.place]),
            };
            let plain = match ramp.ends[0] > 1.0 {
                true => Interval::new(0.0, own.high),
                false => Interval::new(own.low, 1.0),
            };
            let [a, b] = found[ramp.bus];
            found[ramp.bus] = [a - fall * own, b - fall * plain];
        }
        found
    }

    /// h⁺(u⁻ + y), and then -h⁻(u⁺ - y).
    pub fn hinges(&self, lines: &Lines, u: &[Interval]) -> [Vec<Hinge>; 2] {
        let each = self.falling().map(|(ramp, fall)| {
            let (bus, [a, b]) = (ramp.bus, lines.ramps[ramp.place]);
            let t = (u[bus] - ramp.foot) / ramp.width;
            let [left, right] = lined(Interval::new(t.low, (t + ramp.lead).high), [a, b]);
            let hinge = |floor, offset: Interval, share: f64| Hinge {
                bus,
                floor,
                offset: (fall * offset).high,
                slope: fall * share / ramp.width,
            };
            (hinge(-fall.low, -left + 1.0, a), hinge(0.0, right, b))
        });
        <(Vec<_>, Vec<_>)>::from_iter(each).into()
    }

    fn falling(&self) -> impl Iterator<Item = (&Ramp, Interval)> {
        self.ramps.iter().filter_map(|it| Some((it, it.fall?)))
    }
}

impl Ramp {
    fn climbed(&self, w: Interval, shares: [f64; 2]) -> Interval {
        let t = (w - self.foot) / self.width;
        climbed(Interval::new(t.low, (t + self.lead).high), shares)
    }
}

/// a t at the least t, and 1 - b(1 - t) at the greatest.
fn lined(t: Interval, [a, b]: [f64; 2]) -> [Interval; 2] {
    [
        Interval::of(t.low) * a,
        (Interval::of(t.high) - 1.0) * b + 1.0,
    ]
}

/// The range of t clipped to 0 and 1.
fn climbed(t: Interval, shares: [f64; 2]) -> Interval {
    let [left, right] = lined(t, shares);
    Interval::new(min(left.low, 1.0), max(right.high, 0.0))
}

/// The range of a curve's Q, with one pair of shares for each two of its points.
pub fn on_curve(curve: &Curve, p: Interval, shares: &[[f64; 2]]) -> Interval {
    let points = curve.points();
    let ramps = points.windows(2).zip(shares).map(|(ends, &shares)| {
        let t = (p - ends[0][0]) / (Interval::of(ends[1][0]) - ends[0][0]);
        (Interval::of(ends[1][1]) - ends[0][1]) * climbed(t, shares)
    });
    ramps.sum::<Interval>() + points[0][1]
}

/// Any lines that have these lengths and ranges are sound.
pub fn check((day, tree): (&Day, &Tree), period: &Period, lines: &Lines) -> Result<(), Cause> {
    let curves = day.devices.iter().filter_map(|it| it.curve.as_deref());
    let places = tree.len() + 1 - tree.busbars.len();
    let shares = [
        (&lines.credits, places),
        (
            &lines.ramps,
            period.responses.iter().map(|it| it.ramps.len()).sum(),
        ),
        (&lines.curves, curves.map(|it| it.points().len() - 1).sum()),
    ];
    let are_shares = |(list, length): &(&Vec<[f64; 2]>, usize)| {
        list.len() == *length && list.iter().flatten().all(|it| (0.0..=1.0).contains(it))
    };
    let fits = shares.iter().all(are_shares)
        && lines.tangents.len() == places
        && lines.touches.len() == period.responses.len()
        && lines.touches.iter().all(|&it| it > 0.0);
    fits.then_some(())
        .ok_or(Cause::Malformed("its lines don't fit its network"))
}
