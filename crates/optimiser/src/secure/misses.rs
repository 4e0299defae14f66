//! Corrects the room that a large grid's guards keep for the areas' misses, while the solve can still use that.
//!
//! A guard's own estimate rests on shares of the idle grid, which fall short on a heavy line. So each that is near
//! its limit has its worst miss put through a power flow, as the [audit](crate::audit) of the schedule will.

use std::collections::BTreeMap;

use super::check::Checked;
use super::guard::{Guard, Subject};
use super::watch::{Learnt, News};
use crate::audit::room_after_trips;
use crate::outage::{Point, Sweep};
use crate::transmission::SECURE;

/// A guard is near from this share of its limit, with its room.
const NEAR: f64 = 0.97;
/// Room that is less than the need is corrected to the first multiple of it, and so is any that passes the second.
const KEPT: [f64; 2] = [1.05, 1.2];

pub fn correct_room(
    learnt: &mut Learnt,
    (point, sweep): (&Point, &mut Sweep),
    found: &Checked,
    news: &mut News,
) {
    let margins = &learnt.margins;
    let pair = |it: &Guard| match it.key {
        (contingency, Subject::Flow(place, _)) => Some((contingency, place)),
        _ => None,
    };
    let near = learnt.fitted.values().filter_map(|it| {
        let pair = pair(it).filter(|pair| margins.is_kept(pair.1) && it.share(point) <= SECURE)?;
        (it.within(margins, point).share(point) > NEAR).then_some(pair)
    });
    let near = BTreeMap::from_iter(near.map(|(contingency, place)| {
        let ends =
            (0..2).filter_map(|end| learnt.fitted.get(&(contingency, Subject::Flow(place, end))));
        // One that the check didn't know of has just been fitted.
        let flows =
            ends.map(|it| (found.values.get(&it.key).copied()).unwrap_or_else(|| it.fit.at(point)));
        (
            (contingency, place),
            flows.map(|it| it.norm()).fold(0.0, f64::max),
        )
    }));
    for ((contingency, place), need) in room_after_trips(point, sweep, margins.stated(), near) {
        for end in 0..2 {
            let key = (contingency, Subject::Flow(place, end));
            let Some(guard) = learnt.fitted.get_mut(&key) else {
                continue;
            };
            let (before, [wanted, most]) = (guard.within(margins, point), KEPT.map(|it| it * need));
            // Once the solve is restless, only what is unsafe is corrected.
            if before.margin >= need && (guard.least_room <= most || learnt.is_restless) {
                continue;
            }
            guard.least_room = wanted;
            let excess = |it: &Guard| it.excess(it.fit.at(point)).max(0.0);
            let after = guard.within(margins, point);
            news.is_changed |= excess(&after) > excess(&before);
            if before.margin < need && after.share(point) > SECURE {
                news.surprise += excess(&after) - excess(&before);
            }
        }
    }
}
