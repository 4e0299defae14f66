//! Reactive power that follows a device's own active power: a Q(P) curve, or a fixed power factor.
//!
//! `docs/internals/curves.md` shows how proofs cover it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::limits;

/// A point that is this near the line between its neighbours, as a share of their Q, is no knee.
const STRAIGHT: f64 = 1e-8;
/// A fixed power factor holds up to this power.
const FAR_MW: f64 = 1e6;
const VOLTAGE_FORM: &str =
    "must be points with a voltage from 0 to 2 pu and then MW or Mvar, such as 1.03:0 1.07:-0.6";
const FORMS: &str = "must be points in MW and Mvar such as 0:0 1:0 2:-0.6, \
                     or a power factor such as 0.95 absorbing or 0.95 giving";

/// The Q that is given for each P that is given: straight between its points, and flat beyond them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Curve {
    /// At least one, with rising P.
    points: Vec<[f64; 2]>,
}

/// What a curve sets, and by what. A curve of the voltage has that in place of P.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Law {
    QOfP,
    QOfU,
    POfU,
}

impl Law {
    pub const ALL: [Self; 3] = [Self::QOfP, Self::QOfU, Self::POfU];

    /// Its column in `devices.csv`.
    pub fn column(self) -> &'static str {
        ["q_of_p", "q_of_u", "p_of_u"][self as usize]
    }

    /// The factors that give its curve's powers a `sign`.
    pub fn signed(self, sign: f64) -> [f64; 2] {
        [if self == Self::QOfP { sign } else { 1.0 }, sign]
    }
}

/// From the nearer end, since the other may be too far away to leave any precision.
fn between(a: [f64; 2], b: [f64; 2], p: f64) -> f64 {
    let near = if p - a[0] <= b[0] - p { a } else { b };
    near[1] + slope(a, b) * (p - near[0])
}

fn slope(a: [f64; 2], b: [f64; 2]) -> f64 {
    (b[1] - a[1]) / (b[0] - a[0])
}

impl Curve {
    /// In Mvar for each MW. The rounding of a dispatched P moves Q by this many times as much.
    pub const STEEPEST: f64 = 10.0;

    pub fn new(points: Vec<[f64; 2]>) -> Result<Self, &'static str> {
        let stated = Self { points };
        stated.check()?;
        let mut points: Vec<[f64; 2]> = Vec::new();
        for next in stated.points {
            if let [.., before, last] = points[..]
                && (between(before, next, last[0]) - last[1]).abs()
                    <= STRAIGHT * before[1].abs().max(next[1].abs())
            {
                points.pop();
            }
            points.push(next);
        }
        Ok(Self { points })
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        let is_number = |it: &f64| it.abs() <= limits::MAGNITUDE.powi(2);
        if self.points.is_empty() || !self.points.iter().flatten().all(is_number) {
            return Err("must have points, and only numbers in them");
        }
        let rises = |it: &[[f64; 2]]| it[0][0] < it[1][0] && slope(it[0], it[1]).is_finite();
        match self.points.windows(2).all(rises) {
            true => Ok(()),
            false => Err("must have a first figure that rises from each point to the next"),
        }
    }

    /// The same with P and Q in other units or signs. The first factor isn't 0.
    pub(crate) fn scaled(&self, [of_p, of_q]: [f64; 2]) -> Self {
        let mut points = Vec::from_iter(self.points.iter().map(|[p, q]| [p * of_p, q * of_q]));
        if of_p < 0.0 {
            points.reverse();
        }
        Self { points }
    }

    /// The same curve, with a further point at `p` if it slopes there.
    pub(crate) fn split_at(&mut self, p: f64) {
        let next = self.points.partition_point(|it| it[0] < p);
        if let Some(&[a, b]) = self.points.get(next.wrapping_sub(1)..next + 1)
            && p < b[0]
            && a[1] != b[1]
        {
            self.points.insert(next, [p, between(a, b, p)]);
        }
    }

    pub fn at(&self, p: f64) -> f64 {
        match self.points.partition_point(|it| it[0] < p) {
            0 => self.points[0][1],
            all if all == self.points.len() => self.points[all - 1][1],
            next => between(self.points[next - 1], self.points[next], p),
        }
    }

    /// Each P and its Q, with rising P. There is at least one.
    pub fn points(&self) -> &[[f64; 2]] {
        &self.points
    }

    /// The P of each point at which it bends, in order.
    pub fn knees(&self) -> impl DoubleEndedIterator<Item = f64> {
        self.points.iter().map(|it| it[0])
    }

    /// The least and most of Q less `slope` times P, over a range of P.
    pub fn span(&self, [least, most]: [f64; 2], slope: f64) -> [f64; 2] {
        let inside = self.knees().filter(|&it| least < it && it < most);
        let values = inside.chain([least, most]).map(|p| self.at(p) - slope * p);
        values.fold([f64::MAX, f64::MIN], |[low, high], it| {
            [low.min(it), high.max(it)]
        })
    }

    /// How far Q may fall and rise, if P goes from `p` to anywhere in a range.
    pub(crate) fn swing(&self, p: f64, range: [f64; 2]) -> [f64; 2] {
        let ([low, high], q) = (self.span(range, 0.0), self.at(p));
        [q - low, high - q]
    }

    /// At least how far it strays from the straight line between two of its P.
    pub fn bend(&self, a: f64, b: f64) -> f64 {
        if a == b {
            return 0.0;
        }
        let chord = slope([a, self.at(a)], [b, self.at(b)]);
        let [low, high] = self.span([a.min(b), a.max(b)], chord);
        high - low
    }

    /// Its greatest slope either way.
    pub(crate) fn steepness(&self) -> f64 {
        let slopes = self.points.windows(2).map(|it| slope(it[0], it[1]).abs());
        slopes.fold(0.0, f64::max)
    }

    pub(crate) fn rises(&self) -> bool {
        self.points.windows(2).any(|it| it[1][1] > it[0][1])
    }

    /// The ends and the slope of each part within a range that isn't flat.
    pub(crate) fn ramps(&self, [least, most]: [f64; 2]) -> impl Iterator<Item = ([f64; 2], f64)> {
        let parts = self.points.windows(2);
        let parts = parts.map(move |it| {
            (
                [it[0][0].max(least), it[1][0].min(most)],
                slope(it[0], it[1]),
            )
        });
        parts.filter(|&([low, high], slope)| low < high && slope != 0.0)
    }

    /// How many points lie below `p`. Evidence has that in single precision, and must give the same.
    fn below(&self, p: f64) -> usize {
        self.points.partition_point(|it| (it[0] as f32) < p as f32)
    }

    /// Its slope just below `p`.
    pub fn slope_below(&self, p: f64) -> f64 {
        match self.below(p) {
            next if next == 0 || next == self.points.len() => 0.0,
            next => slope(self.points[next - 1], self.points[next]),
        }
    }

    /// The least P from which it runs straight up to `most`. Each P from there on gives the same.
    pub(crate) fn straight_from(&self, most: f64) -> f64 {
        match self.below(most) {
            0 => f64::NEG_INFINITY,
            next => f64::from((self.points[next - 1][0] as f32).next_up()).min(most),
        }
    }

    /// How far P can go from 0 towards `end` before the apparent power passes a `rating`.
    pub(crate) fn within_rating(&self, end: f64, rating: f64) -> f64 {
        let fits = |p: f64| p * p + self.at(p) * self.at(p) <= rating * rating;
        let inside = self.knees().filter(|it| (0.0..1.0).contains(&(it / end)));
        let beyond = inside.chain([end]).filter(|&it| !fits(it));
        let Some(mut beyond) = beyond.min_by(|a, b| a.abs().total_cmp(&b.abs())) else {
            return end;
        };
        // A disc is convex, so the curve leaves it just once before that.
        let mut within = 0.0_f64;
        for _ in 0..f64::MANTISSA_DIGITS {
            let middle = within.midpoint(beyond);
            *(if fits(middle) {
                &mut within
            } else {
                &mut beyond
            }) = middle;
        }
        within
    }

    /// Reads a cell whose points count power as given, if `sign` is 1, or else as drawn.
    pub(crate) fn parse(text: &str, law: Law, sign: f64) -> Result<Self, &'static str> {
        let number = |it: &str| {
            let number = f64::from_str(&it.replace(',', ".").replace('−', "-")).ok();
            number.filter(|it| it.abs() <= limits::MAGNITUDE)
        };
        let text = text.to_lowercase();
        let words = Vec::from_iter(text.split_whitespace());
        if let [factor, way @ ("absorbing" | "giving")] = words[..]
            && law == Law::QOfP
        {
            let factor = (number(factor).filter(|it| (0.1..=1.0).contains(it)))
                .ok_or("must have a power factor from 0.1 to 1")?;
            let ratio = (1.0 - factor * factor).sqrt() / factor;
            let q = FAR_MW * if way == "giving" { ratio } else { -ratio };
            return Self::new(vec![[-FAR_MW, q], [0.0; 2], [FAR_MW, q]]);
        }
        let point = |word: &&str| {
            let (p, q) = word.trim_end_matches([',', ';']).split_once(':')?;
            Some([number(p)?, number(q)?])
        };
        let points: Option<Vec<_>> = words.iter().map(point).collect();
        // One alone may be a spreadsheet's time of day.
        let points = points.filter(|it| it.len() > 1);
        let points = match law {
            Law::QOfP => points.ok_or(FORMS)?,
            _ => points
                .filter(|all| all.iter().all(|it| (0.0..=2.0).contains(&it[0])))
                .ok_or(VOLTAGE_FORM)?,
        };
        Ok(Self::new(points)?.scaled(law.signed(sign)))
    }
}

/// As `devices.csv` has it.
impl fmt::Display for Curve {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut points = self.points.clone();
        if let [[p, q]] = points[..] {
            points.push([p + 0.125, q]);
        }
        let words = points
            .iter()
            .map(|[p, q]| format!("{}:{}", p + 0.0, q + 0.0));
        out.write_str(&Vec::from_iter(words).join(" "))
    }
}
