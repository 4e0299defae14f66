//! What the stores do while they have no outputs. Batteries idle, and chargers keep to their plan if they can.

use grid::{Area, Device, Kind, PERIOD, PERIOD_HOURS, Profile};
use jiff::{SignedDuration, Timestamp};

use super::charge::LONGEST_PROJECTION;
use super::course::Course;
use super::gain::{self, Gain, Gains};
use super::guard::Job;
use super::recall::check_row_for;
use super::{Station, lock};
use crate::agent::Setting;

/// After a longer stop, a charger must be read.
const LONGEST_STOP: SignedDuration = SignedDuration::from_hours(7 * 24);

impl Station {
    /// What a whole period of that does, by its start.
    pub(super) fn unordered(&self) -> impl Fn(Timestamp) -> Gains + use<> {
        let inputs = self.inbox.snapshot().value.clone().ok();
        let model = inputs.map(|it| (self.recall(&it), it));
        let booked_until = lock(&self.followed).booked_until;
        move |start| {
            let Some((area, inputs)) = &model else {
                return Gains::new();
            };
            let mut gains = match check_row_for(area, start, may_be_clipped)
                .ok()
                .and_then(|()| area.clipped_chargers(start).ok())
            {
                Some(clipped) => gain::exact(clipped),
                None if booked_until.is_some_and(|it| it < start + PERIOD) => at_worst(area),
                None => Gains::new(),
            };
            gains.retain(|id, _| !inputs.outages.contains(id));
            gains
        }
    }

    /// Books the periods that no orders came for, from the oldest course's to the open cycle's. Those
    /// that a reading can be from are looked at again, since their forecast may change.
    pub(super) fn book_unordered(&self, courses: &[Course], open: Option<&Setting>) {
        let inputs = self.inbox.snapshot().value.clone();
        let (Some(open), Ok(inputs)) = (open.filter(|it| it.is_live), inputs) else {
            return;
        };
        // What is booked can't be taken back, so a jump of the clock waits until it is confirmed.
        let steady = self.clock.without_jump();
        let (unordered, now) = (self.unordered(), steady.unwrap_or_else(|| self.now()));
        let behind = now.duration_since(open.start).div_duration_f64(PERIOD);
        let behind = behind.floor() as i32;
        let forecast = &self.recall(&inputs).forecast;
        let has_row = forecast.rows(open.start + PERIOD * behind, 1).is_ok();
        let (mut followed, mut is_changed) = (lock(&self.followed), false);
        let oldest = courses.first().map_or(now, |it| now.min(it.orders.start));
        let recent = now - LONGEST_PROJECTION;
        let mut since = oldest.max(followed.booked_until.map_or(recent, |it| it.min(recent)));
        if since < now - LONGEST_STOP {
            (since, is_changed) = (recent, true);
            followed.known_since = followed.known_since.max(Some(recent));
        }
        let periods = (i32::MIN..=behind.max(-1)).rev();
        let starts = periods.map(|period| open.start + PERIOD * period);
        for start in starts.take_while(|start| *start + PERIOD > since) {
            let has_period = followed.has_period(start);
            // Orders that came late book their period only from then on.
            let is_ordered =
                courses.iter().any(|it| it.orders.start == start) && (has_period || start >= now);
            if !is_ordered && !followed.standing.contains_key(&start) {
                let from = if has_period { now } else { since };
                is_changed |= followed.book(start, from, &unordered(start));
            }
        }
        if is_changed && steady.is_none() {
            followed.rely_on(&self.clock);
        }
        if has_row || followed.booked_until.is_some() {
            is_changed |= followed.booked_until.replace(now).is_none();
        }
        if is_changed {
            followed.forget_before(since.max(recent));
            self.ask(Job::Book);
            self.input_changed();
        }
    }
}

fn may_be_clipped(device: &Device) -> bool {
    device.kind == Kind::Charger && device.limit_profile != Profile::Constant
}

/// With no forecast for a period, a charger's limit may have kept it from anything up to its rating.
fn at_worst(area: &Area) -> Gains {
    let limited = area.devices.iter().filter(|it| may_be_clipped(it));
    let gain = |spread| Gain { mwh: 0.0, spread };
    (limited.map(|it| (it.id.clone(), gain([-it.p_min * PERIOD_HOURS, 0.0])))).collect()
}
