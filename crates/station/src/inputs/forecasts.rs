//! `profiles.csv`. For each period the highest revision with such a row stands.
//!
//! The highest is part of the model. Lower ones have the rows that it has dropped, which the record
//! keeps with their figures, and any that lie past its end.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use documents::{Document, File, Id, Snapshot};
use grid::table::Cell;
use grid::{Forecast, PERIOD};
use jiff::Timestamp;

use super::figures::Figures;
use super::model::Reader;
use super::review_list::{ReviewList, Verdict};
use super::scales::Scales;
use super::{FORECAST, Inputs, succession, table};

/// The periods that are kept before a cycle's first.
pub const KEPT_BEFORE: i32 = 12;

/// A forecast of which some row stands.
#[derive(Clone)]
pub struct Issue {
    pub id: Id,
    pub rows: Arc<Forecast>,
    /// Those that it was written for, if that is known.
    pub figures: Option<Figures>,
    /// Whether they are the ones in force.
    pub is_for_model: bool,
}

impl Issue {
    pub fn periods(&self) -> Range<Timestamp> {
        periods(&self.rows)
    }
}

fn periods(forecast: &Forecast) -> Range<Timestamp> {
    forecast.start..forecast.start + PERIOD * forecast.periods as i32
}

/// Whether the `others` have all of these periods.
fn are_covered(own: Range<Timestamp>, others: &[Range<Timestamp>]) -> bool {
    let mut next = own.start;
    while let Some(other) = others.iter().find(|it| it.contains(&next)) {
        next = other.end;
    }
    next >= own.end
}

/// The accepted documents.
#[derive(Clone, Default)]
pub struct Forecasts(BTreeMap<Id, Arc<Forecast>>);

impl Forecasts {
    pub fn follow(&mut self, review_list: &ReviewList) {
        let mut known = std::mem::take(&mut self.0);
        for document in review_list.accepted(FORECAST) {
            let read = || {
                Forecast::parse(FORECAST, &document.bytes)
                    .ok()
                    .map(Arc::new)
            };
            let rows = known.remove(&document.id).or_else(read);
            self.0.extend(rows.map(|it| (document.id.clone(), it)));
        }
    }

    /// Judges those that are below the highest.
    pub fn judge_late(
        &mut self,
        review_list: &mut ReviewList,
        reader: Reader,
        set: &Snapshot<Inputs>,
    ) {
        let Some((files, previous)) = set.in_force() else {
            return;
        };
        for document in review_list.unjudged(FORECAST) {
            if !review_list.is_passed(document) {
                continue;
            }
            let mut late = files.clone();
            late.insert(FORECAST.into(), document.to_file());
            let below = self.0.range(..&document.id).next_back().map(|it| &**it.1);
            let judged = documents::parse(&reader, &late, set.in_force()).and_then(|inputs| {
                (review_list.arrivals).admit_late_forecast(&inputs, previous, below)?;
                succession::admit_periods(&inputs)?;
                document.check_lot(|it| super::fitting::is_made_up_for(review_list, it))?;
                Ok(inputs.area.forecast.clone())
            });
            let higher = Vec::from_iter(self.0.range(&document.id..).map(|it| periods(it.1)));
            let verdict = match judged {
                Err(cause) => Verdict::Refused(cause),
                Ok(rows) if are_covered(periods(&rows), &higher) => Verdict::Replaced,
                Ok(rows) => {
                    self.0.insert(document.id.clone(), rows.into());
                    Verdict::Accepted
                }
            };
            review_list.rule(document, verdict);
        }
    }

    /// Whether it came after a higher revision that it rolls on from, as when a feed has lost count.
    pub fn has_fallen(&self, document: &Document, highest: &Document) -> bool {
        let spans = [document, highest].map(|it| self.0.get(&it.id).map(|it| periods(it)));
        matches!(spans, [Some(own), Some(other)] if own.start >= other.start && own.end > other.end)
            && document.arrived > highest.arrived
    }

    /// In rising revision.
    pub fn issues(
        &self,
        review_list: &ReviewList,
        set: &Snapshot<Inputs>,
        scales: &mut Scales,
    ) -> Vec<Issue> {
        scales.follow(review_list, set);
        let cycle = review_list.arrivals.known.cycle;
        let from = cycle.map_or(Timestamp::MIN, |it| it.0 - PERIOD * KEPT_BEFORE);
        let (mut issues, mut higher) = (Vec::new(), Vec::new());
        for document in review_list.of(FORECAST).rev() {
            let Some(rows) = self.0.get(&document.id) else {
                continue;
            };
            let own = periods(rows);
            // One that an earlier release kept only to judge a model by has no date.
            let is_needed = !are_covered(own.start.max(from)..own.end, &higher)
                && document.arrived > UNIX_EPOCH;
            if issues.is_empty() || is_needed {
                let figures = scales.of(document, review_list, set);
                let present = set.value.as_ref().ok().map(|it| it.figures.digest);
                issues.push(Issue {
                    id: document.id.clone(),
                    rows: rows.clone(),
                    is_for_model: figures.as_ref().map(|it| it.digest) == present,
                    figures,
                });
                higher.push(own);
            }
        }
        issues.reverse();
        issues
    }
}

/// The highest forecast, with the rows that lower ones have past its end. `None` if they have none.
pub fn lengthened(issues: &[Issue], highest: &File) -> Option<File> {
    let (last, lower) = issues.split_last()?;
    let (start, mut columns) = last.rows.excerpt(last.periods())?;
    let mut end = last.periods().end;
    let has_row = |it: &&Issue, time| it.periods().contains(&time);
    while let Some(issue) = (lower.iter().rfind(|it| has_row(it, end))).filter(|it| it.is_for_model)
    {
        // A column that it lacks is dropped, and the whole is then invalid if a device needs that.
        columns.retain(|name, values| {
            let value = issue.rows.series(name, end, 1).ok().flatten();
            values.extend(value.iter().flat_map(|it| *it));
            value.is_some()
        });
        end += PERIOD;
    }
    let header = Vec::from_iter(["time"].into_iter().chain(columns.keys().map(|it| &**it)));
    let times = (0..)
        .map(|row| start + PERIOD * row)
        .take_while(|it| *it < end);
    let rows = times.enumerate().map(|(row, time)| {
        let values = columns.values().map(move |it| Cell::Number(it[row]));
        [Cell::Time(time)].into_iter().chain(values)
    });
    let keeps_load = last.rows.series("load", start, 1) == Ok(None)
        || columns.keys().any(|it| Forecast::key(it) == "load");
    (end > last.periods().end && keeps_load)
        .then(|| File::new(table(&header, rows).into(), highest.delivered))
}
