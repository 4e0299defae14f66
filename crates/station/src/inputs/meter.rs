//! `meter.csv`. For each date the highest revision with such a row stands, which the meter's log sees to.
//!
//! The fallback needs only the latest of those rows, and so only one document.

use std::collections::BTreeMap;
use std::sync::Arc;

use agent::MeterRows;
use documents::{Document, Id, Revision};

use super::review_list::{ReviewList, Verdict, revision};
use super::{Inputs, METER, keyed};

pub const COLUMNS: [&str; 3] = ["time", "p_mw", "q_mvar"];

/// It needs no other file, so the meter counts even while they are bad.
pub fn parse(bytes: &[u8]) -> grid::Result<MeterRows> {
    keyed((METER, bytes), &COLUMNS, |row| {
        let exchange = [row.number("p_mw")?, row.number("q_mvar")?];
        Ok((row.time("time")?, exchange))
    })
}

/// The accepted documents.
#[derive(Clone, Default)]
pub struct Meter {
    pub rows: BTreeMap<Id, Arc<MeterRows>>,
}

impl Meter {
    /// `is_replaced` says whether higher revisions have had all of those dates.
    pub fn update(
        &mut self,
        review_list: &mut ReviewList,
        inputs: Option<&Inputs>,
        is_replaced: &dyn Fn(Revision, &MeterRows) -> bool,
    ) {
        let mut known = std::mem::take(&mut self.rows);
        for document in review_list.accepted(METER) {
            let read = || parse(&document.bytes).unwrap_or_default().into();
            let rows = known.remove(&document.id).unwrap_or_else(read);
            self.rows.insert(document.id.clone(), rows);
        }
        for document in review_list.unjudged(METER) {
            let is_first = revision(document) == Revision::FIRST;
            let admit = |rows| match is_first && review_list.arrivals.known.cycle.is_none() {
                // An area may start before its meter does. The rows are judged again before one is declared.
                true => review_list
                    .arrivals
                    .admit_size(&rows, inputs)
                    .map(|()| rows),
                false => review_list
                    .arrivals
                    .admit_meter(&rows, inputs)
                    .map(|()| rows),
            };
            // The gateway of 0.5.0 marked its files by such a column.
            let checked = review_list.check_spare(document, &COLUMNS).or_else(|it| {
                (revision(document) <= Revision::FIRST.amended())
                    .then_some(())
                    .ok_or(it)
            });
            let rows = (checked.and_then(|()| parse(&document.bytes))).map_err(|it| it.to_string());
            let verdict = match rows.and_then(admit) {
                Err(cause) => Verdict::Refused(cause),
                Ok(rows) if !is_first && is_replaced(revision(document), &rows) => {
                    Verdict::Replaced
                }
                Ok(rows) => {
                    self.rows.insert(document.id.clone(), rows.into());
                    Verdict::Accepted
                }
            };
            review_list.rule(document, verdict);
        }
    }

    /// The one with the latest reading that is not in the future. Where cycles are ahead of the clock a
    /// reading may be too, but it must not hide the present one of a higher revision.
    pub fn latest<'a>(
        &self,
        review_list: &ReviewList<'a>,
        inputs: Option<&Inputs>,
    ) -> Option<&'a Document> {
        let (arrivals, mut has_present, mut latest) = (review_list.arrivals, false, None);
        for document in review_list.of(METER).rev() {
            let Some(rows) = self.rows.get(&document.id) else {
                continue;
            };
            let date = arrivals.last_date(rows, inputs);
            let is_ahead = date.is_some_and(|it| arrivals.is_future(it));
            if latest.is_none_or(|(best, _)| date > best) && !(is_ahead && has_present) {
                latest = Some((date, document));
            }
            has_present |= !is_ahead && date.is_some_and(|it| arrivals.is_present(it));
        }
        latest.map(|it| it.1)
    }
}
