//! Proves a saved summary again from its evidence.
//!
//! Another release or processor may have made it, so its claims need only follow from a fresh proof.

use std::panic::resume_unwind;
use std::thread::{available_parallelism, scope};

use grid::Day;
use summary::{Encoded, Summary};

use crate::energy::{Accounts, upgraded};
use crate::evidence::Page;
use crate::physics::Prover;
use crate::polygon::length;
use crate::{
    Certified, Checker, Corner, Draft, Evidence, Facet, ProvenPeriod, Rejected, Triangulation,
};

/// Each thread needs a prover's working space. With more, reading the files takes most of the time.
const MOST_THREADS: usize = 8;
/// Processors round the plan and the outer bound differently, by less than this. Neither bears on safety.
const SLACK_MVA: f64 = 1e-4;
/// The outer bounds of evidence 4 were summed in another order, which moves them by a fifth of this share of their size.
const FOURTH_SLACK: f64 = 1e-5;
const CHANGED: &str = "its witnesses no longer have the power flows on record, so the area's files or the evidence have changed";

/// Proves a summary again, trusting nothing in it or in its evidence.
pub fn check(day: &Day, summary: Summary, evidence: Evidence) -> Result<Certified, Rejected> {
    summary.validate()?;
    if [summary.periods.len(), evidence.pages.len()] != [day.periods; 2] {
        return Err(Rejected::Differs("it covers other periods"));
    }
    let held_firm = evidence.is_held_firm().then(|| day.held_firm());
    let day = held_firm.as_ref().unwrap_or(day);
    let mut checker = Checker::of_edition(day, evidence.edition())?;
    (0..day.periods).for_each(|period| checker.hold_firm(period, evidence.is_firm(period)));
    let slack = if held_firm.is_some() {
        FOURTH_SLACK
    } else {
        0.0
    };
    let threads = available_parallelism().map_or(1, |cores| cores.get().min(MOST_THREADS));
    let claims: Vec<_> = summary.periods.iter().enumerate().collect();
    let prove_all = |claims: &[(usize, &summary::Period)]| {
        let mut prover = Prover::new(checker.model());
        let prove = |&(index, claimed): &_| {
            let page = (evidence.page(index, true)).ok_or(Rejected::Unreadable("it is damaged"))?;
            prove(day, &checker, &mut prover, index, (claimed, slack), page)
        };
        claims.iter().map(prove).collect::<Result<Vec<_>, _>>()
    };
    let runs: Result<Vec<_>, _> = scope(|scope| {
        let runs = claims.chunks(day.periods.div_ceil(threads));
        let runs: Vec<_> = runs.map(|run| scope.spawn(|| prove_all(run))).collect();
        let runs = runs.into_iter().map(|run| run.join());
        runs.map(|run| run.unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    });
    let periods: Vec<ProvenPeriod> = runs?.into_iter().flatten().collect();
    let frames: Vec<_> = periods.iter().map(ProvenPeriod::frame).collect();
    let upgraded = upgraded(day, &frames, &summary);
    let claimed = upgraded.as_ref().unwrap_or(&summary);
    let links = Accounts::read(claimed)
        .ok_or(Rejected::Differs("its links or columns are not flexgate's"))?;
    let proven = checker.certify_with(summary.quality, &periods, Some(links))?;
    compare(claimed, proven.summary)?;
    let encoded = Encoded::new(&summary);
    if (evidence.summary, &evidence.devices) != (encoded.digest(), &proven.evidence.devices) {
        return Err(Rejected::Differs(
            "the evidence names another summary or other devices",
        ));
    }
    Ok(Certified {
        summary,
        encoded,
        evidence,
    })
}

/// Whether a summary claims no more than the one that was proved from its facets and outer bounds.
fn compare(claimed: &Summary, mut proven: Summary) -> Result<(), Rejected> {
    for (proven, claimed) in proven.periods.iter_mut().zip(&claimed.periods) {
        let is_near = |(one, other): (&f64, &f64)| (one - other).abs() <= SLACK_MVA;
        if proven.plan.iter().zip(&claimed.plan).all(is_near) {
            proven.plan = claimed.plan;
        }
        if proven.error_mva <= claimed.error_mva + SLACK_MVA {
            proven.error_mva = claimed.error_mva;
        }
    }
    (proven == *claimed).then_some(()).ok_or(Rejected::Differs(
        "its area, band, times, plan, column limits or error bounds differ",
    ))
}

fn prove(
    day: &Day,
    checker: &Checker,
    prover: &mut Prover,
    index: usize,
    (claimed, slack): (&summary::Period, f64),
    page: Page,
) -> Result<ProvenPeriod, Rejected> {
    let draft = Draft {
        witnesses: page
            .witnesses
            .unpack(day.devices.len())
            .witnesses()
            .unwrap_or_default(),
        triangles: page.triangulation.triangles.clone(),
        poles: page.triangulation.poles.clone(),
        hints: page.hints,
    };
    let mut stage = checker.stage(index, &page.frame);
    let powers = stage.proved_powers();
    let may_err = day.forecast_error.solar > 0.0;
    let of_earlier_releases = &powers[..if may_err { day.devices.len() } else { 0 }];
    if page.proved_powers != powers && page.proved_powers != of_earlier_releases {
        return Err(Rejected::period(index, CHANGED));
    }
    // The release that made a triangulation finds the same one. Another must prove its pulls afresh.
    let proven = match stage.prove(prover, draft.clone()) {
        Ok(proven) if proven.triangulation().is_same(&page.triangulation) => proven,
        _ => {
            let pulls = Vec::from_iter(page.triangulation.corners.iter().map(|it| it.pull));
            stage.prove_with(prover, draft, Some(&pulls))?
        }
    };
    if !agree(&page.triangulation, proven.triangulation()) {
        return Err(Rejected::period(index, CHANGED));
    }
    let facets = (claimed.facets.iter())
        .filter_map(|row| Facet::from_row(row, page.triangulation.poles.len()))
        .collect();
    let proven = checker.bound(proven, facets)?;
    (checker.with_outer(index, proven, &claimed.outer, (SLACK_MVA, slack)))
        .ok_or(Rejected::Differs("its outer bound leaves too much out"))
}

/// Whether two triangulations can both be true of the same pulled witnesses.
fn agree(stored: &Triangulation, fresh: &Triangulation) -> bool {
    let corners_agree = |(one, other): (&Corner, &Corner)| {
        let gap = |end: usize| length(one.exchange[end] - other.exchange[end]);
        (one.pull, one.share) == (other.pull, other.share)
            && [0, 1]
                .map(gap)
                .iter()
                .all(|&gap| gap <= one.error + other.error)
    };
    let sizes = |it: &Triangulation| (it.corners.len(), it.cells().count(), it.to_poles.len());
    sizes(stored) == sizes(fresh) && stored.corners.iter().zip(&fresh.corners).all(corners_agree)
}
