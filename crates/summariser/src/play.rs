//! The last resort for a day that no one baseline carries at both ends of the band.
//!
//! The stores rest, and each gets some *play*: energy that it may move either way in every period.
//! That is booked as spent whatever they do, so it leaves them little else to offer.

use std::sync::Arc;

use certificate::physics::Prover;
use certificate::{Checker, Frame, Headroom, Role, fit_stores};
use grid::{Day, Kind, Store};
use tracer::{Goal, Task};

use crate::across::{Across, Traced};
use crate::centres::{LEAST_SLACK, roomiest};
use crate::classes::Fleet;
use crate::{Error, allowances, baseline, reserves};

/// The share of a store's headroom that becomes play.
const SHARE: f64 = 0.8;

/// `None` if there is no band to follow, or no store to follow it.
pub fn frames(day: &Day) -> Option<Vec<Frame>> {
    if day.band[0] == day.band[1] || day.stores.is_empty() {
        return None;
    }
    let at_rest = |store: &Store, period: usize| match day.devices[store.device].kind {
        Kind::Battery => 0.0,
        _ => store.plan[period],
    };
    let at_rest = |period| day.stores.iter().map(|it| at_rest(it, period)).collect();
    let mut outputs: Vec<Vec<f64>> = (0..day.periods).map(at_rest).collect();
    fit_stores(day, &mut outputs, |_| 1.0);
    let Headroom(sides) = Headroom::new(day, &Vec::from_iter(outputs.iter().map(|it| &it[..])));
    let play = |store: usize| {
        let figures = sides.iter().flat_map(|side| side.iter().zip(1..));
        let shares = figures.map(|(figures, periods)| figures[store] / f64::from(periods));
        allowances::shorten(SHARE * shares.fold(f64::MAX, f64::min))
    };
    let play = (0..day.stores.len()).map(play).collect();
    Some(allowances::frames(day, &Fleet::default(), outputs, &play))
}

/// Each period's centre, with outputs of its own at each end of the band. `None` unless all are proved.
pub fn centres(
    checker: &Checker,
    across: &mut Across,
    frames: &[Frame],
) -> Result<Option<Vec<Arc<Traced>>>, Error> {
    let (day, periods) = (checker.day(), Vec::from_iter(0..frames.len()));
    let powers =
        |&period: &usize| frames[period].powers(day, &day.period(period), Role::Share(0.0));
    let powers = Vec::from_iter(periods.iter().map(powers));
    let centres = roomiest(checker, across, &periods, &baseline::AIMS, |period| Task {
        store_power: &powers[period],
        ..Task::new(period, Goal::Centre)
    })?;
    let prover = &mut Prover::new(checker.model());
    let are_proved = centres.iter().enumerate().all(|(period, centre)| {
        centre.slack() >= LEAST_SLACK && reserves::is_proved(checker, prover, period, centre)
    });
    Ok(are_proved.then(|| centres.into_iter().map(Arc::new).collect()))
}
