//! One area's latest readings, and the means that they make.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::MAX_READINGS;
use super::misses::Verdicts;
use super::rows::{Mean, Rows, before, join, mean, period_of};

const MOST_KEPT: usize = 2 * MAX_READINGS;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Meter {
    /// The last period that had a reading under log version 6. Only sums are known of it and of
    /// those before, so they keep that version's rule.
    pub last_summed: Option<Timestamp>,
    /// When the first readings came under a later version, and who then ran the area.
    pub upgraded: Option<(Timestamp, String)>,
    /// When each buyer was enrolled.
    pub sales: Vec<Timestamp>,
    /// Of a retired area, the last date that can bear on a period in which it was scheduled.
    pub owed_until: Option<Timestamp>,
    /// The highest [`super::Rank::Timed`] so far.
    pub last_accepted: Timestamp,
    pub rows: Rows,
    /// Only the archive has all the readings from before this.
    pub whole_from: Option<Timestamp>,
    /// By start, the means of periods that are still running, or that no cycle covers yet.
    pub unfiled: BTreeMap<Timestamp, Option<Mean>>,
    pub verdicts: Verdicts,
}

impl Meter {
    /// Drops the readings after `date`, and returns their dates.
    pub fn withdraw_after(&mut self, date: Timestamp, any_start: Timestamp) -> Vec<Timestamp> {
        let wrong = self.rows.keys().rev().take_while(|at| **at > date);
        let wrong = Vec::from_iter(wrong.copied());
        self.change(&wrong, any_start, |rows| {
            wrong.iter().for_each(|at| _ = rows.remove(at));
        });
        wrong
    }

    /// Returns those that may be news.
    pub fn add(&mut self, mut new: Rows, any_start: Timestamp) -> Rows {
        let dates = Vec::from_iter(new.keys().copied());
        self.change(&dates, any_start, |rows| {
            new.retain(|at, row| join(rows, *at, *row));
        });
        new
    }

    /// Notes each mean that an edit at these dates changes, or may.
    fn change(&mut self, dates: &[Timestamp], any_start: Timestamp, edit: impl FnOnce(&mut Rows)) {
        let own = BTreeSet::from_iter(dates.iter().filter_map(|at| period_of(*at, any_start)));
        let touched = (own.iter()).flat_map(|start| [2, 1, 0, -1].map(|it| before(*start, it)));
        let known = BTreeMap::from_iter(touched.map(|start| (start, mean(&self.rows, start))));
        edit(&mut self.rows);
        for (start, known) in known {
            let made = (Some(start) >= self.whole_from).then(|| mean(&self.rows, start));
            if made != Some(known) {
                self.unfiled.insert(start, made);
            }
        }
    }

    pub fn forget_before(&mut self, start: Timestamp) {
        // The reading before a period says whether the one after it may close it.
        let old = self.rows.range(..=start).count().saturating_sub(1);
        let dropped = old.max(self.rows.len().saturating_sub(MOST_KEPT));
        if let Some(&first) = self.rows.keys().nth(dropped).filter(|_| dropped > 0) {
            self.rows = self.rows.split_off(&first);
            self.whole_from = self.whole_from.max(Some(first));
        }
    }
}
