//! The rule that makes a period's mean from meter readings.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use crate::Revision;

/// How long after a period's end its mean may be dated, as by a job that stamps its own time.
const GRACE: SignedDuration = SignedDuration::from_mins(1);

/// How far into its period a [mark](is_mark) is dated.
const MARK: SignedDuration = SignedDuration::from_nanos(1);

/// How far into a period the rows are dated that may [restate](restated) it.
const RESTATING: [SignedDuration; 3] = [MARK, SignedDuration::from_secs(1), PERIOD];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeterReading {
    pub at: Timestamp,
    pub exchange: [f64; 2],
    pub rank: Rank,
}

impl MeterReading {
    pub fn new(at: Timestamp, exchange: [f64; 2]) -> Self {
        Self {
            at,
            exchange,
            rank: Rank::Unranked,
        }
    }
}

/// Of the readings with one date, the highest stands.
///
/// The first two are stored just as log version 7 stored an optional time, so its rows keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    /// It replaces no other. In a call with a stamp, it takes the time of that call.
    Unranked,
    /// A gateway's sample has its own date. Before there were revisions, a row had the time when it was accepted.
    Timed(Timestamp),
    /// That of its document.
    Numbered(Revision),
}

impl Rank {
    /// Revision 0 is no sender's number, and says nothing of its file's age. So that only fills gaps.
    #[must_use]
    pub fn in_effect(self) -> Self {
        match self {
            Self::Numbered(Revision::FIRST) => Self::Unranked,
            _ => self,
        }
    }

    pub fn revision(self) -> Option<Revision> {
        match self {
            Self::Numbered(revision) => Some(revision),
            _ => None,
        }
    }

    pub fn time(self) -> Option<Timestamp> {
        match self {
            Self::Timed(time) => Some(time),
            _ => None,
        }
    }

    fn is_ranked(self) -> bool {
        self != Self::Unranked
    }
}

/// The start of a reading's period, given any other's. Meters date a mean by its end, so a reading
/// on a boundary belongs to the period that ends there.
pub fn period_of(at: Timestamp, any_start: Timestamp) -> Option<Timestamp> {
    let just_before = at.as_nanosecond() - 1;
    let into = (just_before - any_start.as_nanosecond()).rem_euclid(PERIOD.as_nanos());
    Timestamp::from_nanosecond(just_before - into).ok()
}

pub(super) fn before(time: Timestamp, periods: i32) -> Timestamp {
    time.checked_sub(PERIOD * periods).unwrap_or(time)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Row {
    /// `None` stands for a wild one, which no meter of that connection can have shown.
    pub figure: Option<[f64; 2]>,
    pub rank: Rank,
    /// How often the area had been sold.
    pub tenure: u32,
}

pub(super) type Rows = BTreeMap<Timestamp, Row>;

/// Returns whether that changes anything.
pub(super) fn join(rows: &mut Rows, at: Timestamp, row: Row) -> bool {
    let replaces = |it: &Row| *it != row && row.rank.is_ranked() && row.rank >= it.rank;
    let is_news = rows.get(&at).is_none_or(replaces);
    rows.extend(is_news.then_some((at, row)));
    is_news
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mean {
    Unread,
    /// A wild figure stands for some of the period.
    Wild,
    Of([f64; 2]),
}

/// Each reading stands for the time since the one before. So the first one after the period closes
/// it, if that comes within about a period. Otherwise its last one stands for the rest.
pub(super) fn mean(rows: &Rows, start: Timestamp) -> Mean {
    let end = before(start, -1);
    let restated = restated(rows, start);
    let counts = |&(at, row): &(&Timestamp, &Row)| {
        !(is_sample(*at) && row.rank < restated || is_mark(*at) || is_overwritten(rows, *at, row))
    };
    let Some((&last, last_row)) = rows.range(..=end).rfind(counts) else {
        return Mean::Unread;
    };
    let closes = |&(at, row): &(&Timestamp, &Row)| {
        at.duration_since(last) <= PERIOD + GRACE
            && (last > start || at.duration_since(end) <= GRACE)
            && row.tenure == last_row.tenure
    };
    let next = rows.range((Excluded(end), Unbounded)).find(counts);
    let closing = next.filter(|it| last < end && closes(it));
    // All that it has may be the mean of the period before.
    if closing.is_none() && last.duration_since(start) <= GRACE {
        return Mean::Unread;
    }
    let own = rows.range((Excluded(start), Included(end))).filter(counts);
    integral(
        start,
        own.chain([(&end, closing.map_or(last_row, |it| it.1))]),
    )
}

/// The mean of a period that log version 6 summed, by that version's rule, if readings have come
/// `since` and are all of its own. Those behind the sum are unknown, so a part can't be joined with them.
pub(super) fn sum_again(rows: &Rows, start: Timestamp, since: Timestamp) -> Option<[f64; 2]> {
    let end = before(start, -1);
    let own = rows.range((Excluded(start), Included(end)));
    let own = Vec::from_iter(own.filter(|it| !is_mark(*it.0)));
    let (first, last) = (own.first()?, own.last()?);
    let steps = own.windows(2).map(|it| it[1].0.duration_since(*it[0].0));
    let edge = (first.0.duration_since(start)).max(end.duration_since(*last.0));
    let is_even = |(least, most): (SignedDuration, SignedDuration)| {
        edge <= least && most < least * 3 / 2 && most <= PERIOD / 3
    };
    let is_whole = restated(rows, start).is_ranked()
        || (steps.clone().min().zip(steps.max())).is_some_and(is_even);
    let is_news = own.iter().any(|it| it.1.rank > Rank::Timed(since));
    match integral(start, own.iter().copied().chain([(&end, last.1)])) {
        Mean::Of(mean) if is_whole && is_news => Some(mean),
        _ => None,
    }
}

/// The lower rank of the readings at a period's first instant, or second, and at its end.
/// Together they replace the samples below that, since nobody can name a gateway's dates. One at
/// its very start won't do: that ends the period before.
fn restated(rows: &Rows, start: Timestamp) -> Rank {
    let dates = RESTATING.map(|it| start.checked_add(it).ok());
    let [mark, first, last] = dates.map(|at| rank_of(at.and_then(|it| rows.get(&it))));
    mark.max(first).min(last)
}

fn rank_of(row: Option<&Row>) -> Rank {
    row.map_or(Rank::Unranked, |it| it.rank)
}

fn is_sample(at: Timestamp) -> bool {
    at.subsec_nanosecond() != 0 && !is_mark(at)
}

/// A file's own rows that the one at this date could replace, unless they are sent along with it.
pub fn samples_under(
    file: &BTreeMap<Timestamp, [f64; 2]>,
    at: Timestamp,
) -> impl Iterator<Item = Timestamp> {
    let start = period_of(at, Timestamp::UNIX_EPOCH);
    let start = start.filter(|it| RESTATING.contains(&at.duration_since(*it)));
    let own = start
        .into_iter()
        .flat_map(|it| file.range(it..before(it, -1)));
    own.map(|it| *it.0).filter(|it| is_sample(*it))
}

/// Whether a row says only that its period was sent whole.
pub(super) fn is_mark(at: Timestamp) -> bool {
    period_of(at, Timestamp::UNIX_EPOCH).is_some_and(|it| at.duration_since(it) == MARK)
}

/// Adds a mark for each period of which one file has both ends. Its rows may part on their way.
pub fn mark_whole_periods(file: &mut BTreeMap<Timestamp, [f64; 2]>) {
    let marks = file.iter().filter_map(|(&end, &exchange)| {
        let start = period_of(end, Timestamp::UNIX_EPOCH)?;
        let is_whole = end.duration_since(start) == PERIOD && file.contains_key(&start);
        is_whole.then(|| (start + MARK, exchange))
    });
    file.extend(Vec::from_iter(marks));
}

/// Each row stands until its date.
fn integral<'a>(
    start: Timestamp,
    mut spans: impl Iterator<Item = (&'a Timestamp, &'a Row)>,
) -> Mean {
    let sum = spans.try_fold((start, [0.0; 2]), |(since, sum), (&until, row)| {
        let share = until.duration_since(since).div_duration_f64(PERIOD);
        let figure = row.figure?;
        Some((until, [0, 1].map(|axis| sum[axis] + share * figure[axis])))
    });
    sum.map_or(Mean::Wild, |it| Mean::Of(it.1))
}

/// Whether a wild reading's time has since been delivered anew, with other dates. Nobody may know
/// the very date of a gateway's sample.
fn is_overwritten(rows: &Rows, at: Timestamp, row: &Row) -> bool {
    if row.figure.is_some() {
        return false;
    }
    let is_reading = |it: &(&Timestamp, &Row)| !is_mark(*it.0);
    let sides = [
        rows.range(..at).rfind(is_reading),
        rows.range((Excluded(at), Unbounded)).find(is_reading),
    ];
    let [earlier, later] = sides.map(|it| rank_of(it.map(|it| it.1)));
    row.rank < earlier && earlier <= later
}
