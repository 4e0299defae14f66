//! Traces the poles: the dispatches in which every battery charges, or releases, its pattern.

use certificate::{Frame, Leeway, Role};
use grid::Day;
use tracer::{Goal, Margin, Task, Witness};

use crate::Error;
use crate::across::Across;

/// The shares of the stores' fastest rate to try, until the network carries one.
const SHARES: [f64; 3] = [1.0, 0.7, 0.3];
/// A pole is part of every cell, so it needs more room than a ring's witness.
const MARGIN: Margin = Margin {
    voltage: 0.015,
    current: 0.05,
};

/// A pole's role and dispatch, where the network can carry one.
pub type Pole = Option<(Role, Witness)>;

/// For each of `periods`, its charging and its releasing pole.
/// Plants give all that they can, so that cycling the stores curtails nothing needlessly.
pub fn trace(
    day: &Day,
    frames: &[Frame],
    periods: &[usize],
    across: &mut Across,
) -> Result<Vec<[Pole; 2]>, Error> {
    let leeway = |&period: &usize| frames[period].leeway(day, &day.period(period));
    let leeways: Vec<Leeway> = periods.iter().map(leeway).collect();
    let rates: Vec<[f64; 2]> = leeways.iter().map(Leeway::fastest_cycle).collect();
    let mut poles = vec![[None, None]; periods.len()];
    for (side, share) in [0, 1]
        .into_iter()
        .flat_map(|side| SHARES.map(|it| (side, it)))
    {
        let open: Vec<usize> = (0..periods.len())
            .filter(|&place| poles[place][side].is_none())
            .collect();
        let role = |place: usize| Role::Pole((share * rates[place][side]) as f32);
        let mut powers = vec![Vec::new(); periods.len()];
        for &place in &open {
            powers[place] = leeways[place].powers(role(place));
        }
        let found = across.trace(&open, |place| Task {
            store_power: &powers[place],
            one_dispatch: true,
            rough: true,
            hasty: true,
            margin: MARGIN,
            ..Task::new(periods[place], Goal::Support([-1.0, 0.0]))
        })?;
        for (place, found) in open.into_iter().zip(found) {
            poles[place][side] = (found.slack() > 0.0).then(|| (role(place), found.witness));
        }
    }
    Ok(poles)
}
