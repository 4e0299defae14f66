//! The cycles in which each area has versions or results, so that a search skips all the others.
//!
//! It may name too many, and is on no page, so replicas need not agree on it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ledger::{Ledger, Record, Shelf};
use serde::{Deserialize, Serialize};

/// Past this, the shortest gap is forgotten. So the index doesn't grow with history.
const MOST_RUNS: usize = 16;

/// Ascending, with gaps between them.
type Runs = Vec<RangeInclusive<u64>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Index(BTreeMap<Shelf, BTreeMap<String, Runs>>);

impl Index {
    /// For an archive from before there was one.
    pub fn assumed(ledger: &Ledger) -> Self {
        let mut index = Self::default();
        for it in ledger
            .overview(|_| true)
            .into_iter()
            .flat_map(|it| it.areas)
        {
            // An enrolment can make the ledger forget a last version, so any that has started may have one.
            let present = ledger
                .cycle()
                .filter(|_| it.incarnation > 0)
                .map(|it| it.number);
            let lasts = [
                (
                    Shelf::Versions,
                    it.last_version.map(|it| it.cycle).or(present),
                ),
                (Shelf::Reports, it.last_report.map(|it| it.cycle)),
            ];
            for (shelf, last) in lasts {
                index
                    .runs(shelf, &it.area)
                    .extend(last.map(|last| 0..=last));
            }
        }
        index
    }

    pub fn add(&mut self, record: &Record) {
        let area = match record {
            Record::Version { area, .. } => area,
            Record::Report(report) => &report.area,
            _ => return,
        };
        let (runs, cycle) = (self.runs(record.shelf(), area), record.cycle());
        let place = runs.partition_point(|run| *run.end() < cycle);
        if runs.get(place).is_some_and(|run| run.contains(&cycle)) {
            return;
        }
        runs.insert(place, cycle..=cycle);
        while let Some((step, at)) = (1..runs.len())
            .map(|at| (runs[at].start() - runs[at - 1].end(), at))
            .min()
            && (step == 1 || runs.len() > MOST_RUNS)
        {
            let later = runs.remove(at);
            runs[at - 1] = *runs[at - 1].start()..=*later.end();
        }
    }

    /// The cycles in which any of these areas may have versions or results, as the shelf says.
    pub fn cycles_of(&self, shelf: Shelf, areas: &[String]) -> Vec<RangeInclusive<u64>> {
        let runs = areas
            .iter()
            .filter_map(|area| self.0.get(&shelf)?.get(area));
        let mut runs = Vec::from_iter(runs.flatten().cloned());
        runs.sort_by_key(|run| *run.start());
        runs.dedup_by(|later, run| {
            let overlaps = later.start() <= run.end();
            if overlaps {
                *run = *run.start()..=*run.end().max(later.end());
            }
            overlaps
        });
        runs
    }

    fn runs(&mut self, shelf: Shelf, area: &str) -> &mut Runs {
        self.0
            .entry(shelf)
            .or_default()
            .entry(area.into())
            .or_default()
    }
}
