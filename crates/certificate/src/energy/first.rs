//! Summaries with the first release's columns, which are one class and two poles in other units.

use grid::Day;
use summary::{Facets, Summary};

use super::accounts::sizes;
use super::links::{POLE_SCALE, push_limits};
use super::{Classes, Headroom, Layout};
use crate::Frame;

const COLUMNS: [&str; 5] = ["energy_use", "charge", "release", "banked", "filled"];
const LAYOUT: Layout = Layout {
    poles: 2,
    classes: 1,
};
/// The rows that ended each period's facets.
const LIMITS: [[f64; 8]; 6] = [
    [0.0, 0.0, 1.0, 1.0, 1.0, 0.0, 0.0, 1.0],
    [0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 1.0, 1.0],
    [0.0, 0.0, 0.0, 0.0, 0.0, 0.0, -1.0, 4.0],
    [0.0, 0.0, 0.0, 0.0, 0.0, -1.0, 0.0, 0.0],
    [0.0, 0.0, 0.0, -POLE_SCALE, 0.0, 0.0, 0.0, 0.0],
    [0.0, 0.0, 0.0, 0.0, -POLE_SCALE, 0.0, 0.0, 0.0],
];

/// A summary in today's columns whose set holds this one's, or `None` if it has other columns.
///
/// `banked` counted patterns. `1 - filled` counted the room of the store that had least for its pattern.
pub fn upgraded(day: &Day, frames: &[&Frame], first: &Summary) -> Option<Summary> {
    let [pattern] = &frames[0].patterns[..] else {
        return None;
    };
    let mut summary = first.clone();
    for period in &mut summary.periods {
        let facets = period.facets.values().strip_suffix(LIMITS.as_flattened());
        let facets = facets.filter(|_| period.columns[2..] == COLUMNS)?;
        period.facets = Facets::from_values(LAYOUT.width(), facets.to_vec());
        push_limits(&mut period.facets, LAYOUT);
        period.columns = LAYOUT.names();
    }
    let baselines: Vec<&[f64]> = frames.iter().map(|frame| &*frame.baseline).collect();
    let mut headroom = Headroom::new(day, &baselines);
    headroom.make_lasting();
    let rooms = headroom.0[1][0].iter().zip(pattern);
    let rooms = rooms
        .filter(|it| *it.1 > 0.0)
        .map(|(room, &own)| room / f64::from(own));
    let size = sizes(day, &Classes::new(&frames[0].patterns))[0];
    let units = [size, size * rooms.fold(f64::MAX, f64::min) * (1.0 - 1e-6)];
    for (link, side) in (summary.links.iter_mut().skip(2)).zip([0, 1].into_iter().cycle()) {
        for (_, column, coefficient) in &mut link.terms {
            if *column != LAYOUT.balance(0, side) {
                *coefficient *= units[side];
            } else if side == 1 {
                (link.max, *coefficient) = (link.max - *coefficient, -*coefficient);
            }
        }
        link.max *= units[side];
    }
    units.iter().all(|unit| *unit > 0.0).then_some(summary)
}
