//! Large documents that can wait: readings, and forecasts that have been refused before.
//!
//! A review leaves them resting, so that an outage is never behind their parsing. A copy of the judge
//! goes through them on the side, and the judge then adopts what that has found.

use std::collections::BTreeSet;

use documents::{Document, Id};

use super::review_list::{ReviewList, Verdict};
use super::{CHARGE, FORECAST, METER, OUTAGES, SWITCHING, is_noted};

/// It takes some tens of milliseconds to parse this much.
const HEAVY_BYTES: usize = 1 << 20;

/// `on_trial` are those whose senders wait for this very review.
pub fn resting(review_list: &ReviewList, on_trial: &[Document]) -> BTreeSet<Id> {
    let is_model = |file: &&&str| is_noted(file) && ![FORECAST, SWITCHING, OUTAGES].contains(file);
    let models = review_list.by_file.keys().filter(is_model);
    // A refused forecast may be the one that a new model needs.
    let has_new_model =
        (models.flat_map(|it| review_list.open(it))).any(|it| review_list.verdict(it).is_none());
    let is_refused = |it: &&Document| matches!(review_list.verdict(it), Some(Verdict::Refused(_)));
    let forecasts = review_list.open(FORECAST).into_iter();
    let forecasts = forecasts.filter(|it| !has_new_model && is_refused(it));
    let readings = [METER, CHARGE]
        .into_iter()
        .flat_map(|it| review_list.open(it));
    let all = (forecasts.chain(readings)).filter(|it| it.bytes.len() > HEAVY_BYTES);
    let all = all.filter(|it| on_trial.iter().all(|sent| sent.id != it.id));
    all.map(|it| it.id.clone()).collect()
}
