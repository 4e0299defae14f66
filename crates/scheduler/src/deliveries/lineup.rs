//! The forecasts that still count: each has a row from the present cycle on that no higher one has.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use documents::Revision;
use grid::PERIOD;
use jiff::Timestamp;
use ledger::MAX_LATE;
use serde::{Deserialize, Serialize};

use crate::inputs::Found;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineup(pub BTreeMap<Revision, Rows>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    pub bytes: Bytes,
    pub span: Range<Timestamp>,
}

impl From<Found> for Rows {
    fn from(
        Found {
            bytes, forecast, ..
        }: Found,
    ) -> Self {
        let span = forecast.start..forecast.start + PERIOD * forecast.periods as i32;
        Self { bytes, span }
    }
}

impl Lineup {
    /// Whether a forecast of this revision would count, or does.
    pub fn needs(&self, revision: Revision, rows: &Rows, start: Timestamp) -> bool {
        let own = &rows.span;
        let higher = self.0.range(revision..).filter(|it| *it.0 > revision);
        let mut higher = Vec::from_iter(higher.map(|it| &it.1.span));
        higher.retain(|it| it.start.duration_since(own.start).as_nanos() % PERIOD.as_nanos() == 0);
        higher.sort_by_key(|it| it.start);
        let mut lacking = own.start.max(start);
        for span in higher {
            if span.contains(&lacking) {
                lacking = span.end;
            }
        }
        lacking < own.end
    }

    pub fn has_room_for(&self, revision: Revision) -> bool {
        self.0.range(revision..).count() < MAX_LATE
    }

    /// Drops those that don't count, and the lowest if there are too many.
    pub fn prune(&mut self, start: Timestamp) {
        for (revision, rows) in std::mem::take(&mut self.0).into_iter().rev() {
            if self.has_room_for(revision) && self.needs(revision, &rows, start) {
                self.0.insert(revision, rows);
            }
        }
    }
}

#[test]
fn a_forecast_stays_only_while_one_of_its_rows_counts() {
    let time = |period: i32| Timestamp::UNIX_EPOCH + PERIOD * period;
    let kept = |spans: &[Range<i32>], start| {
        let rows = spans.iter().map(|it| Rows {
            bytes: Bytes::new(),
            span: time(it.start)..time(it.end),
        });
        let mut lineup = Lineup((1..).map(Revision::numbered).zip(rows).collect());
        lineup.prune(time(start));
        Vec::from_iter(lineup.0.into_keys().map(|it| it.number))
    };
    assert_eq!(kept(&[0..4, 0..4, 1..5], 0), [2, 3]);
    assert_eq!(kept(&[0..4, 0..4, 1..5], 1), [3]);
    assert_eq!(kept(&[0..9, 0..4, 5..9], 0), [1, 2, 3]);
    assert_eq!(kept(&[0..9, 4..9, 0..4], 0), [2, 3]);
    let rolling = Vec::from_iter((0..1000).map(|it| it..it + 96));
    assert_eq!(kept(&rolling, 0).len(), MAX_LATE);
    assert_eq!(kept(&rolling, 998), [999, 1000]);
}
