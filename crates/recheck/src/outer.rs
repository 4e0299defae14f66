//! Judges a stored summary's `outer` and `error_mva`.
//!
//! The evidence has only hints for them, since all their prices would triple its size. A later search
//! may find other prices from those. So a claim that isn't confirmed needn't be false, and the verdict
//! says how near it came.

use std::fmt;
use std::sync::OnceLock;

use bounder::Bounder;
use certificate::outer::{CHARGE_NOISE, Curbed, curbed};
use certificate::{Evidence, Hints, Record, Rejected};
use grid::{Complex, Day};
use rayon::prelude::*;
use summary::polygon::{Polygon, dot};
use summary::{Facets, Summary};

/// Processors round the bounds differently, by less than this.
const SLACK_MVA: f64 = 1e-4;
/// Summing a bound in another order moves it by a fifth of this share of its size.
const SLACK_SHARE: f64 = 1e-5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outer {
    Confirmed,
    /// With this much more on each facet of `outer` and on `error_mva`, they would be confirmed. It
    /// names the period that needs most.
    Within {
        mva: f64,
        period: usize,
    },
    /// No bound was found to compare them with.
    Unknown,
}

impl fmt::Display for Outer {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "outer and error_mva ")?;
        match self {
            Self::Confirmed => write!(out, "are confirmed"),
            Self::Within { mva, period } => write!(
                out,
                "are confirmed only to within {mva:.4} MVA, in period {period}"
            ),
            Self::Unknown => write!(out, "are not confirmed"),
        }
    }
}

/// Fails only if the evidence doesn't fit the day or the summary.
pub fn check_outer(day: &Day, summary: &Summary, evidence: &Evidence) -> Result<Outer, Rejected> {
    let record = Record::new(day, summary, evidence)?;
    let day = record.day();
    let (Ok(hasty), Ok(usual), Some(errors)) =
        (Bounder::hasty(day), Bounder::new(day), record.errors_mva())
    else {
        return Ok(Outer::Unknown);
    };
    let bounders = Bounders {
        day,
        uncut: &day.uncut(),
        hasty,
        usual,
        patient: OnceLock::new(),
        in_full: OnceLock::new(),
        curbed: [CHARGE_NOISE, 0.0].map(|noise| curbed(day, noise)),
    };
    let lack = |(index, claimed): (usize, &summary::Period)| {
        let of_facets = bounders.lack(index, &record.hints(index)?, &sides(&claimed.outer));
        let of_error = Some(errors[index] - claimed.error_mva).filter(|&it| it > SLACK_MVA);
        Ok(of_facets.max(of_error.unwrap_or(0.0)))
    };
    let lacks: Result<Vec<f64>, Rejected> =
        summary.periods.par_iter().enumerate().map(lack).collect();
    let worst = (lacks?.into_iter().enumerate()).max_by(|a, b| a.1.total_cmp(&b.1));
    Ok(match worst {
        Some((period, mva)) if mva > 0.0 => Outer::Within { mva, period },
        _ => Outer::Confirmed,
    })
}

/// A unit normal, and a bound along it in MVA.
type Side = (Complex, f64);

fn sides(claimed: &Facets) -> Vec<Side> {
    let side = |(row, bound): (&[f64], f64)| {
        let normal = Complex::new(row[0], row[1]);
        (normal / normal.norm(), bound / normal.norm())
    };
    claimed.iter().map(side).collect()
}

/// The normals of the `claimed` sides that cut more than their slack off a hull, with how much they cut.
fn disputed(claimed: &[Side], Polygon(hull): &Polygon) -> Vec<(Complex, f64)> {
    let slack = SLACK_MVA + SLACK_SHARE * hull.iter().map(|it| it.norm()).fold(0.0, f64::max);
    let cut = |&(normal, bound): &Side| {
        let cuts = hull.iter().map(|&it| dot(normal, it) - bound);
        let cuts = cuts.map(|it| if it.is_nan() { f64::INFINITY } else { it });
        (normal, cuts.fold(0.0, f64::max))
    };
    claimed.iter().map(cut).filter(|it| it.1 > slack).collect()
}

/// A polygon that holds every exchange, and is as tight as it can be along some unit normals.
type Way<'a> = &'a dyn Fn(&[Complex]) -> Option<Polygon>;

/// Every way to bound a day.
struct Bounders<'a> {
    day: &'a Day,
    uncut: &'a Day,
    hasty: Bounder<'a>,
    usual: Bounder<'a>,
    patient: OnceLock<Option<Bounder<'a>>>,
    in_full: OnceLock<Option<Bounder<'a>>>,
    /// As a summary is made, and for exactly the charges that were read.
    curbed: [Vec<Vec<Curbed>>; 2],
}

impl Bounders<'_> {
    /// How far the worst of the `claimed` sides is from being confirmed. Each way's polygon holds every
    /// exchange, so their common part does.
    fn lack(&self, index: usize, hints: &Hints, claimed: &[Side]) -> f64 {
        let (day, tolerance, offered) = (self.day, hints.tolerance_mva, &hints.offered);
        let period = &self.uncut.period(index);
        let hints = &Vec::from_iter(hints.found.iter().map(|it| (&it.0, &it.1[..])));
        let [noisy, exact] = self.curbed.each_ref().map(|it| &it[index]);
        let patient = || {
            self.patient
                .get_or_init(|| Bounder::patient(day).ok())
                .as_ref()
        };
        let in_full = || {
            self.in_full
                .get_or_init(|| Bounder::in_full(day).ok())
                .as_ref()
        };
        let aimed = |bounder: &Bounder, curbed: &[Curbed], aims: &[Complex]| {
            bounder
                .enclose(period, curbed, (hints, offered), tolerance, aims)
                .1
        };
        let ways: [Way; 4] = [
            &|_| Some(aimed(&self.usual, noisy, &[])),
            &|_| Some(aimed(patient()?, noisy, &[])),
            &|aims| Some(aimed(patient()?, exact, aims)),
            &|aims| Some(aimed(in_full()?, exact, aims)),
        ];
        let mut hull = aimed(&self.hasty, noisy, &[]);
        for way in ways {
            let aims = Vec::from_iter(disputed(claimed, &hull).into_iter().map(|it| it.0));
            if aims.is_empty() {
                break;
            }
            hull = hull.cut(way(&aims).iter().flat_map(edges));
        }
        disputed(claimed, &hull)
            .into_iter()
            .map(|it| it.1)
            .fold(0.0, f64::max)
    }
}

/// Sides that hold a polygon: one along each of its edges, however short.
fn edges(Polygon(corners): &Polygon) -> impl Iterator<Item = Side> {
    let pairs = corners.iter().zip(corners.iter().cycle().skip(1));
    pairs.filter(|it| it.0 != it.1).map(|(from, to)| {
        let normal = (from - to) * Complex::I / (to - from).norm();
        (
            normal,
            corners
                .iter()
                .map(|&it| dot(normal, it))
                .fold(f64::MIN, f64::max),
        )
    })
}

#[test]
fn a_facet_may_cut_off_its_slack_and_no_more_however_it_is_scaled() {
    let hull = Polygon(vec![Complex::new(100.0, 0.0), Complex::new(90.0, 5.0)]);
    for scale in [1e-6, 1.0, 1e6] {
        let may_cut = |mva: f64| {
            let facet = Facets::from_values(2, vec![scale, 0.0, scale * (100.0 - mva)]);
            disputed(&sides(&facet), &hull).is_empty()
        };
        assert!(may_cut(1.09e-3) && !may_cut(1.11e-3) && !may_cut(f64::NAN));
    }
}
