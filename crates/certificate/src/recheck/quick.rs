//! Has the fast prover find a stored proof again. Its failure says nothing against the summary.

use rayon::prelude::*;

use super::record::{Record, Sheet};
use crate::checker::rows;
use crate::energy::Accounts;
use crate::outer::Unbounded;
use crate::physics::Prover;
use crate::{Checker, ProvenTriangulation};

/// Each thread needs a prover's working space. With more, reading the files takes most of the time.
const MOST_THREADS: usize = 8;

/// The periods of which it can't prove the set, and the `miss`.
pub struct Doubted {
    pub sets: Vec<usize>,
    pub misses: Vec<usize>,
}

/// `None` if it can't prove the links either.
pub fn doubted(record: &Record, advance: &(dyn Fn() + Sync)) -> Option<Doubted> {
    let (day, evidence) = (record.day(), record.evidence);
    let accounts = Accounts::read(&record.summary)?;
    let mut checker = Checker::new(day, Unbounded).ok()?;
    (0..day.periods).for_each(|period| checker.hold_firm(period, evidence.is_firm(period)));
    let quick = Quick {
        record,
        accounts: &accounts,
        checker: &checker,
    };
    let prove_all = |periods: &[usize]| {
        let mut prover = Prover::new(checker.model());
        let prove = |&period: &usize| {
            let sheet = record.sheet(period).ok()?;
            let leeway = record.frames[period].leeway(day, &sheet.figures);
            let proven = (quick.prove(&mut prover, period, &sheet)).inspect(|_| advance());
            let miss = record.summary.periods[period].miss;
            Some((
                proven.map(|it| miss.is_none_or(|miss| it.keeps_within(day, miss))),
                sheet.draft.gains(&leeway, &sheet.triangulation),
            ))
        };
        periods.iter().map(prove).collect::<Option<Vec<_>>>()
    };
    let periods = Vec::from_iter(0..day.periods);
    let each = (day.periods).div_ceil(rayon::current_num_threads().min(MOST_THREADS));
    let found: Option<Vec<_>> = periods.par_chunks(each).map(prove_all).collect();
    let found = found?.concat();
    let gains = Vec::from_iter(found.iter().map(|it| &it.1[..]));
    (accounts.verify(day, &Vec::from_iter(&record.frames), &gains)).ok()?;
    let those =
        |is: fn(Option<bool>) -> bool| (0..day.periods).filter(|&it| is(found[it].0)).collect();
    Some(Doubted {
        sets: those(|it| it.is_none()),
        misses: those(|it| it != Some(true)),
    })
}

struct Quick<'a> {
    record: &'a Record<'a>,
    accounts: &'a Accounts,
    checker: &'a Checker<'a>,
}

impl Quick<'_> {
    /// Proves a period's set, with its witnesses pulled as they are on record.
    fn prove(
        &self,
        prover: &mut Prover,
        period: usize,
        sheet: &Sheet,
    ) -> Option<ProvenTriangulation> {
        let stored = &sheet.triangulation;
        let (claimed, layout) = (&self.record.summary.periods[period], self.accounts.layout());
        let facets = self.record.facets(period, sheet);
        let is_as_published =
            (&claimed.columns, &claimed.facets) == (&layout.names(), &rows(&facets, layout));
        is_as_published.then_some(())?;
        let mut stage = self.checker.stage(period, &self.record.frames[period]);
        let draft = || sheet.draft.clone();
        // The prover that made a triangulation finds the same one. Another must prove its pulls afresh.
        let proven = stage
            .prove(prover, draft())
            .ok()
            .filter(|it| it.triangulation().is_same(stored))
            .or_else(|| {
                let pulls = Vec::from_iter(stored.corners.iter().map(|it| it.pull));
                let afresh = stage.prove_by(draft(), |figures, outputs, cells| {
                    prover.confirm(figures, outputs, cells, &pulls)
                });
                afresh.ok().filter(|it| agrees(it, sheet))
            })?;
        (claimed.tolerance_mva == proven.tolerance_mva()).then_some(())?;
        proven.triangulation().supports_stored(&facets).ok()?;
        self.checker
            .keeps_exchange(&proven, &facets)
            .then_some(proven)
    }
}

/// Whether the corners on record can be true of the witnesses that were proved.
fn agrees(proven: &ProvenTriangulation, sheet: &Sheet) -> bool {
    sheet.draft.used().all(|slot| {
        let [stored, fresh] =
            [&sheet.triangulation, proven.triangulation()].map(|it| it.corners[slot]);
        let is_near = |end: usize| {
            (stored.exchange[end] - fresh.exchange[end]).norm() <= stored.error + fresh.error
        };
        stored.pull == fresh.pull && is_near(0) && is_near(1)
    })
}
