//! Traces the poles: the dispatches in which every battery charges, or releases, its pattern.

use certificate::{Frame, Role};
use grid::Day;
use tracer::{Goal, Margin, Task};

use crate::Error;
use crate::across::Across;
use crate::allowances::fastest_cycle;
use crate::sketch::Point;

/// The shares of the stores' fastest rate to try, until the network carries one.
const SHARES: [f64; 3] = [1.0, 0.7, 0.3];
/// A pole is part of every cell, so it needs more room than a ring's witness.
const MARGIN: Margin = Margin {
    voltage: 0.03,
    current: 0.05,
};

/// For each of `periods`, its charging and its releasing pole, where the network can carry one.
/// Plants give all that they can, so that cycling the stores curtails nothing needlessly.
pub fn trace(
    day: &Day,
    frames: &[Frame],
    periods: &[usize],
    across: &mut Across,
) -> Result<Vec<[Option<Point>; 2]>, Error> {
    let charging = trace_side(day, frames, periods, across, 0)?;
    let releasing = trace_side(day, frames, periods, across, 1)?;
    Ok(charging
        .into_iter()
        .zip(releasing)
        .map(<[_; 2]>::from)
        .collect())
}

fn trace_side(
    day: &Day,
    frames: &[Frame],
    periods: &[usize],
    across: &mut Across,
    side: usize,
) -> Result<Vec<Option<Point>>, Error> {
    let mut poles = vec![None; day.periods];
    for share in SHARES {
        let open: Vec<usize> = periods
            .iter()
            .copied()
            .filter(|&period| poles[period].is_none())
            .collect();
        let mut held = vec![(Role::Pole(0.0), Vec::new()); day.periods];
        for &period in &open {
            let (figures, frame) = (day.period(period), &frames[period]);
            let role = Role::Pole((share * fastest_cycle(day, &figures, frame)[side]) as f32);
            held[period] = (role, frame.powers(day, &figures, role));
        }
        let found = across.trace(&open, |period| Task {
            store_power: &held[period].1,
            one_dispatch: true,
            rough: true,
            margin: MARGIN,
            ..Task::new(period, Goal::Support([-1.0, 0.0]))
        })?;
        for (period, found) in open
            .into_iter()
            .zip(found)
            .filter(|(_, found)| found.slack() > 0.0)
        {
            poles[period] = Some(Point::new(day, held[period].0, found.witness));
        }
    }
    Ok(periods.iter().map(|&period| poles[period].take()).collect())
}
