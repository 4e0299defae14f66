//! Proves a saved summary again from its evidence.

use std::panic::resume_unwind;
use std::thread::{available_parallelism, scope};

use grid::Day;
use summary::Summary;

use crate::evidence::Page;
use crate::physics::Prover;
use crate::spool::Blob;
use crate::{Certified, Checker, Draft, Evidence, Facet, ProvenPeriod, Rejected};

/// Each thread needs a prover's working space. With more, reading the files takes most of the time.
const MOST_THREADS: usize = 8;

/// Proves a summary again, trusting nothing in it or in its evidence.
pub fn check(day: &Day, summary: Summary, evidence: Evidence) -> Result<Certified, Rejected> {
    summary.validate()?;
    if [summary.periods.len(), evidence.pages.len()] != [day.periods; 2] {
        return Err(Rejected::Differs("it covers other periods"));
    }
    let checker = Checker::new(day)?;
    let threads = available_parallelism().map_or(1, |cores| cores.get().min(MOST_THREADS));
    let claims: Vec<_> = summary
        .periods
        .iter()
        .zip(&evidence.pages)
        .enumerate()
        .collect();
    let prove_all = |claims: &[(usize, (&summary::Period, &Blob))]| {
        let mut prover = Prover::new(checker.model());
        let prove =
            |&(index, (claimed, page)): &_| prove(day, &checker, &mut prover, index, claimed, page);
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
    let certified = checker.certify(summary.quality, &periods)?;
    let proven = &certified.summary;
    if proven.links != summary.links {
        Err(Rejected::Differs(
            "its links are not those that the stores need",
        ))
    } else if *proven != summary {
        Err(Rejected::Differs(
            "its area, band, times, plan, column limits or error bounds differ",
        ))
    } else if (certified.evidence.summary, &certified.evidence.devices)
        != (evidence.summary, &evidence.devices)
    {
        Err(Rejected::Differs(
            "the evidence names another summary or other devices",
        ))
    } else {
        Ok(certified)
    }
}

fn prove(
    day: &Day,
    checker: &Checker,
    prover: &mut Prover,
    index: usize,
    claimed: &summary::Period,
    page: &Blob,
) -> Result<ProvenPeriod, Rejected> {
    let page = Page::load(page).ok_or(Rejected::Unreadable("it is damaged"))?;
    let draft = Draft {
        witnesses: page
            .witnesses
            .unpack(day.devices.len())
            .witnesses()
            .unwrap_or_default(),
        triangles: page.sheet.triangles.clone(),
        poles: page.sheet.poles.clone(),
        hints: page.hints,
    };
    let proven = checker.stage(index, &page.frame).prove(prover, draft)?;
    if *proven.sheet() != page.sheet {
        let cause = "its witnesses no longer have the power flows on record, so the area's files or the evidence have changed";
        return Err(Rejected::period(index, cause));
    }
    let facets = claimed.facets.iter().filter_map(Facet::from_row).collect();
    checker.bound(proven, facets)
}
