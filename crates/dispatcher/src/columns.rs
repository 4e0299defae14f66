//! Finds values for a summary's further columns, given only a series of exchanges.

use certificate::{POLES, USE};
use linear::Rows;
use summary::Summary;

/// Among equally near series, prefer the one that moves the stores least.
const THRIFT: f64 = 1e-6;
/// Before that, prefer the one that leaves them most energy, so that no plant is curtailed in their place.
const PER_MWH_LEFT: f64 = 1e-4;
/// Those preferences may move an exchange this much further than it must, in MVA.
const LEEWAY: f64 = 1e-7;

/// The series of setpoints in the set whose exchanges are nearest to `exchanges`.
/// `None` if the search fails.
pub fn complete(summary: &Summary, exchanges: &[[f64; 2]]) -> Option<Vec<Vec<f64>>> {
    let has_poles = summary.periods[0].columns.len() > POLES;
    let simple = (!has_poles).then(|| least_use(summary, exchanges));
    (simple.filter(|it| summary.contains(it).is_ok())).or_else(|| nearest(summary, exchanges))
}

/// Each period at its least energy use.
fn least_use(summary: &Summary, exchanges: &[[f64; 2]]) -> Vec<Vec<f64>> {
    let setpoint = |(period, &[p, q]): (&summary::Period, &[f64; 2])| {
        let floors = period.facets.iter().filter(|(row, _)| row[USE] < 0.0);
        let needs = floors.map(|(row, bound)| (bound - row[0] * p - row[1] * q) / row[USE]);
        vec![p, q, needs.fold(0.0, f64::max)]
    };
    summary
        .periods
        .iter()
        .zip(exchanges)
        .map(setpoint)
        .collect()
}

/// Two linear programs in the changes to P and Q, the further columns, and the largest change. The
/// first finds how near a series can be, and the second the best of those that are as near.
fn nearest(summary: &Summary, exchanges: &[[f64; 2]]) -> Option<Vec<Vec<f64>>> {
    let width = summary.periods[0].columns.len();
    let largest = width * exchanges.len();
    let rows = constraints(summary, exchanges);
    // One objective would move a series that is inside, wherever a kVA buys enough stored energy.
    let distance = Vec::from_iter((0..=largest).map(|place| f64::from(place == largest)));
    let near = rows.minimise(&distance, 1e-8)?;
    let names = &summary.periods[0].columns;
    let cost = |place: usize| match &names[place % width] {
        name if name.ends_with("stored_mwh") && place + width >= largest => -PER_MWH_LEFT,
        name if name.ends_with("_mwh") || place % width < USE => 0.0,
        _ => THRIFT,
    };
    let mut as_near = rows;
    as_near.push([(largest, 1.0)], near[largest].max(0.0) + LEEWAY);
    let costs = Vec::from_iter((0..largest).map(cost).chain([1.0]));
    let setpoints = |solution: Vec<f64>| {
        let setpoint = |(changes, [p, q]): (&[f64], &[f64; 2])| {
            [&[p + changes[0], q + changes[1]], &changes[USE..]].concat()
        };
        Vec::from_iter(solution.chunks_exact(width).zip(exchanges).map(setpoint))
    };
    // The second program has next to no inside, so its solver may stop short.
    let is_feasible = |it: &Vec<f64>| as_near.breach(it) <= as_near.breach(&near).max(LEEWAY);
    let preferred = as_near.minimise(&costs, 1e-7).filter(is_feasible);
    Some(setpoints(preferred.unwrap_or(near)))
}

fn constraints(summary: &Summary, exchanges: &[[f64; 2]]) -> Rows {
    let width = summary.periods[0].columns.len();
    let largest = width * exchanges.len();
    let mut rows = Rows::default();
    for (index, (period, [p, q])) in summary.periods.iter().zip(exchanges).enumerate() {
        let first = width * index;
        for (row, bound) in period.facets.iter() {
            rows.push(
                (first..).zip(row.iter().copied()),
                bound - row[0] * p - row[1] * q,
            );
        }
        for (column, sign) in [(0, 1.0), (0, -1.0), (1, 1.0), (1, -1.0)] {
            rows.push([(first + column, sign), (largest, -1.0)], 0.0);
        }
    }
    for link in &summary.links {
        let terms = link
            .terms
            .iter()
            .map(|&(period, column, weight)| (width * period + column, weight));
        rows.push(terms, link.max);
    }
    rows
}
