//! `meter.csv`. For each date the highest revision with such a row stands, which the meter's log sees to.
//!
//! The fallback needs only the latest of those rows, and so only one document.

use std::collections::BTreeMap;
use std::sync::Arc;

use agent::MeterRows;
use documents::{Document, Id, Revision};

use super::docket::{Docket, Verdict, revision};
use super::{Inputs, METER, check_spare, keyed};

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
        docket: &mut Docket,
        inputs: Option<&Inputs>,
        is_replaced: &dyn Fn(Revision, &MeterRows) -> bool,
    ) {
        let mut known = std::mem::take(&mut self.rows);
        for document in docket.accepted(METER) {
            let read = || parse(&document.bytes).unwrap_or_default().into();
            let rows = known.remove(&document.id).unwrap_or_else(read);
            self.rows.insert(document.id.clone(), rows);
        }
        for document in docket.unjudged(METER) {
            let is_first = revision(document) == Revision::FIRST;
            let admit = |rows| match is_first && docket.arrivals.known.cycle.is_none() {
                // An area may start before its meter does. The rows are judged again before one is declared.
                true => docket.arrivals.admit_size(&rows, inputs).map(|()| rows),
                false => docket.arrivals.admit_meter(&rows, inputs).map(|()| rows),
            };
            // The gateway of 0.5.0 marked its files by such a column.
            let checked = check_spare(document, &COLUMNS).or_else(|it| {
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
            docket.rule(document, verdict);
        }
    }

    /// The one with the latest reading that is not in the future. Where cycles are ahead of the clock a
    /// reading may be too, but it must not hide the present one of a higher revision.
    pub fn latest<'a>(&self, docket: &Docket<'a>, inputs: Option<&Inputs>) -> Option<&'a Document> {
        let (arrivals, mut has_present, mut latest) = (docket.arrivals, false, None);
        for document in docket.of(METER).rev() {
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
