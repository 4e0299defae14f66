//! Promise 2: a schedule names one acknowledged, unsuperseded version for each area, or its
//! fallback, and the setpoints under a named version lie in that version's set.

use crate::timeline::Timeline;
use crate::{CertifiedSet, Entry, Schedule};

/// The slack that `dispatch` accepts on each facet and link.
const TOLERANCE: f64 = 1e-6;

pub fn check(timeline: &Timeline) -> Vec<String> {
    let end = &timeline.record.end;
    let mut found = Vec::new();
    for schedule in &end.schedules {
        for area in end.versions.keys() {
            if !schedule.areas.contains_key(area) {
                found.push(format!("cycle {}: {area} is left out", schedule.cycle));
            }
        }
    }
    for (schedule, area, entry) in timeline.entries() {
        if let Some(fault) = misnamed(timeline, schedule, area, entry) {
            found.push(format!("cycle {}: {area}'s {fault}", schedule.cycle));
        }
    }
    found
}

fn misnamed<'a>(
    timeline: &Timeline<'a>,
    schedule: &'a Schedule,
    area: &'a str,
    entry: &Entry,
) -> Option<String> {
    let version = entry.version?;
    let published = timeline.publication(schedule);
    let named = timeline.named(area, entry);
    if named.is_none_or(|named| published.precedes(named.window)) {
        return Some(format!("version {version} is named, but was not saved"));
    }
    // A version can be saved only while its cycle is open, so one for this cycle came first.
    let higher = timeline.saved(area).find(|other| {
        other.version > version
            && (other.cycle <= schedule.cycle || other.window.precedes(published))
    })?;
    Some(format!(
        "version {version} is named, but version {} superseded it",
        higher.version
    ))
}

/// Names the first facet or link that the setpoints break.
pub fn outside(set: &CertifiedSet, setpoints: &[Vec<f64>]) -> Option<String> {
    let shape = set.periods.iter().map(|period| period.columns.len());
    if !shape.eq(setpoints.iter().map(Vec::len)) {
        return Some("lack one value for each period and column".into());
    }
    for (index, (period, point)) in set.periods.iter().zip(setpoints).enumerate() {
        for (number, facet) in period.facets.iter().enumerate() {
            let sum: f64 = facet.iter().zip(point).map(|(a, x)| a * x).sum();
            let excess = sum - facet.get(point.len()).unwrap_or(&f64::NAN);
            if breaks(excess) {
                return Some(format!(
                    "break facet {number} of period {index} by {excess:e}"
                ));
            }
        }
    }
    let value = |period: usize, column: usize| setpoints.get(period)?.get(column).copied();
    set.links.iter().enumerate().find_map(|(number, link)| {
        let terms = link.terms.iter();
        let sum: f64 = terms
            .map(|&(period, column, a)| a * value(period, column).unwrap_or(f64::NAN))
            .sum();
        let excess = sum - link.max;
        breaks(excess).then(|| format!("break link {number} by {excess:e}"))
    })
}

fn breaks(excess: f64) -> bool {
    excess.is_nan() || excess > TOLERANCE
}
