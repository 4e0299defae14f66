//! Proves a period whose set has no inside, by an imaginary device at the interface.
//!
//! That *nudge* must cover what the exchange swings across the band, and what blends sag. Shrinking
//! the set cures the sag, so only a swing calls for more than the free nudge, and for a tolerance.

use certificate::polygon::length;
use certificate::{FREE_NUDGE_MVA, Frame, Role};
use grid::Complex;
use tracer::{Goal, Status, Task};

use crate::across::Across;
use crate::attempt::{Attempt, Drafts, Learn, Setback};
use crate::hub::{Hub, Hubs};
use crate::point::Scribe;
use crate::sketch::Sketch;
use crate::{Error, Run, retreat};

/// A set must be this wide on average, as a share of what its nudge has to spare. A narrower one has
/// lost most of its length too, and is hard on a solver.
pub const LEAST_WIDTH: f64 = 0.4;
/// With the free nudge, it must keep this share of its sketch's length.
const LEAST_LENGTH: f64 = 0.1;
/// Each rung keeps this share of the one above, but the last is the hub alone.
const RUNG: f32 = 0.75;
const LAST_RUNG: i32 = 20;
/// Once a tolerance is needed, it starts at this many times the swing, which leaves the set some length.
const ROOM_FOR_SWING: f64 = 3.0;
/// It then doubles rather than go below this rung.
const TOLERANT_RUNG: i32 = 6;
/// It doubles further while that buys this many times as much length, until the set has this share of its sketch's.
const WORTH_TOLERATING: f64 = 20.0;
const ENOUGH_LENGTH: f64 = 0.9;
/// Later hubs need more energy, so the first that leaves this share of the last one's room will do.
const MOST_OF_THE_ROOM: f64 = 0.6;
/// The shares of the largest nudge by which a lens is widened, in turn.
const WIDENINGS: [f64; 3] = [0.0, 0.4, 1.0];
/// A period starts with the last one's. Once in this many it starts with the one before that.
const EASING_STRIDE: usize = 3;
/// A precedent serves while the swing is within this factor of its own, and a set keeps this share of what it did.
const LIKE_SWING: f64 = 1.5;
const LIKE_LENGTH: f64 = 0.85;
/// The first nudge is this many times the error of a hub alone, which is known to this share of the largest nudge.
const ROOM_FOR_ERROR: f64 = 1.3;
const HUB_DOUBT: f64 = 0.1;
/// Keeps a nudge within its limit when it is rounded.
const ROUNDED: f64 = 0.999;

/// How a period with curves was nudged. Their proofs are slow, so the next period first tries the same.
#[derive(Clone, Copy)]
pub struct Precedent {
    nudge: f64,
    rung: i32,
    swing: f64,
    width: f64,
    /// The share of its sketch's length that it kept.
    kept: f64,
}

impl Precedent {
    pub fn has_tolerance(&self) -> bool {
        self.nudge > FREE_NUDGE_MVA
    }
}

pub struct Thin<'a> {
    run: &'a Run<'a>,
    frames: &'a [Frame],
    hubs: Hubs<'a>,
    /// Where the last thin period ended.
    rung: i32,
}

impl<'a> Thin<'a> {
    pub fn new(run: &'a Run<'a>, frames: &'a [Frame]) -> Self {
        let hubs = Hubs::new(run, frames);
        Self {
            run,
            frames,
            hubs,
            rung: 0,
        }
    }

    /// Adds both ends of its length at each ring's level. Probes are placed by the area that they hold,
    /// which says nothing in a thin set.
    fn with_ends(&self, scribe: &mut Scribe, traced: &Sketch) -> Result<Sketch, Error> {
        let (period, mut sketch) = (scribe.stage.period(), traced.clone());
        let axis = Complex::cis(retreat::span(traced).arg());
        let level = |ring: &Vec<usize>| {
            let uses = ring
                .iter()
                .map(|&it| traced.points[it].witness.role.energy_use());
            Role::Share(uses.fold(0.0, f64::max) as f32)
        };
        let roles = Vec::from_iter(traced.rings.iter().map(level));
        let powers = |&role| self.frames[period].powers(self.run.day, scribe.stage.figures(), role);
        let powers = Vec::from_iter(roles.iter().map(powers));
        let items = Vec::from_iter(0..2 * roles.len());
        let ends = Across::new(&self.run.model, &self.run.meter).trace(&items, |item| {
            let way = [axis, -axis][item % 2];
            Task {
                store_power: &powers[item / 2],
                ..Task::new(period, Goal::Support([way.re, way.im]))
            }
        })?;
        for (item, end) in ends.iter().enumerate() {
            if end.witness.status != Status::Infeasible {
                sketch
                    .points
                    .push(scribe.exact_point(roles[item / 2], &end.witness));
            }
        }
        Ok(sketch)
    }

    /// Uses the free nudge if any part of the set will hold with it.
    pub fn prove(
        &mut self,
        drafts: &mut Drafts,
        scribe: &mut Scribe,
        traced: &Sketch,
    ) -> Result<Attempt, Error> {
        let traced = &self.with_ends(scribe, traced)?;
        let hubs = self.hubs.find(scribe, |period| drafts.price(period))?;
        let steadiest = &hubs[hubs.len() - 1];
        let swing = length(steadiest.swing);
        let most = ROUNDED * self.run.checker.most_nudge_mva();
        let mut nudge = ROUNDED * FREE_NUDGE_MVA;
        let enough = ENOUGH_LENGTH * length(retreat::span(traced));
        let worth = |length: f64, nudge: f64| length - WORTH_TOLERATING * nudge;
        // Then only the proof's own error calls for a tolerance, and shrinking the set cures the sag as ever.
        let is_steady = ROOM_FOR_SWING * swing < FREE_NUDGE_MVA;
        let hub_for = |nudge: f64| {
            let is_enough =
                |hub: &&Hub| nudge - length(hub.swing) > MOST_OF_THE_ROOM * (nudge - swing);
            hubs.iter().find(is_enough).unwrap_or(steadiest)
        };
        let span = length(retreat::span(traced));
        let is_like = |it: &Precedent| {
            let swings = [it.swing, swing].map(|it| it.max(FREE_NUDGE_MVA / ROOM_FOR_SWING));
            swings[0].max(swings[1]) < LIKE_SWING * swings[0].min(swings[1]) && it.rung < LAST_RUNG
        };
        if let Some(last) = drafts.lessons.nudge.filter(is_like) {
            let sketch = nudged(scribe, traced, hub_for(last.nudge), last.nudge, last.rung);
            if let Ok(mut attempt) = drafts.attempt(scribe, &sketch, &mut |_, _| ())
                && attempt.width
                    > LIKE_LENGTH * last.width.min(LEAST_WIDTH * (last.nudge - swing).max(0.0))
                && attempt.length > LIKE_LENGTH * last.kept * span
            {
                attempt.is_nudged = true;
                return Ok(attempt);
            }
        }
        let mut best: Option<(f64, i32, f64, Attempt)> = None;
        // The largest set that was too narrow for its nudge. It is still better than a refusal.
        let mut narrow: Option<(i32, f64, Attempt)> = None;
        // Curves can add more to a proof's own error than the hub swings. The hub alone shows how much, and no smaller nudge will do.
        let is_slow = scribe.stage.figures().has_ramps();
        if is_slow && swing < most {
            let alone = nudged(scribe, traced, steadiest, most, LAST_RUNG);
            let attempt = drafts.attempt(scribe, &alone, &mut |_, _| ()).ok();
            let error = attempt
                .as_ref()
                .map_or(most, |it| most - it.length / 2.0 - HUB_DOUBT * most);
            if error > nudge {
                nudge = (ROOM_FOR_ERROR * error).min(most);
                best = attempt.map(|it| (f64::MIN, LAST_RUNG, most, it));
            }
        }
        loop {
            let hub = hub_for(nudge);
            let lowest = match nudge < FREE_NUDGE_MVA || nudge >= most {
                // The traced rings may hold the exchange better than any hub, by using more energy.
                _ if nudge <= swing => 0,
                true => LAST_RUNG,
                false if is_steady => LAST_RUNG,
                false => TOLERANT_RUNG,
            };
            let on_rung = |rung| {
                self.run.meter.pulse()?;
                let sketch = nudged(scribe, traced, hub, nudge, rung);
                let least_width = LEAST_WIDTH * (nudge - length(hub.swing));
                // The walls of a set that sags too far cross, and leave a stump that is wide enough.
                let least_length = match nudge < FREE_NUDGE_MVA || is_steady {
                    true => LEAST_LENGTH * length(retreat::span(&sketch)),
                    false => 0.0,
                };
                let is_fair = |it: &Attempt| it.width > least_width && it.length > least_length;
                Ok(match drafts.attempt(scribe, &sketch, &mut |_, _| ()) {
                    Ok(attempt) if is_fair(&attempt) || rung == LAST_RUNG => Some(attempt),
                    Ok(attempt) => {
                        let is_better = narrow.as_ref().is_none_or(|it| attempt.area > it.2.area);
                        if is_better && attempt.width > LEAST_WIDTH * FREE_NUDGE_MVA {
                            narrow = Some((rung, nudge, attempt));
                        }
                        None
                    }
                    Err(Setback::Rejected(cause))
                        if rung == LAST_RUNG
                            && nudge >= most
                            && best.is_none()
                            && narrow.is_none() =>
                    {
                        return Err(cause.into());
                    }
                    _ => None,
                })
            };
            if let Some((rung, attempt)) = climb([self.rung, lowest], is_slow, on_rung)?
                && best
                    .as_ref()
                    .is_none_or(|it| worth(attempt.length, nudge) > it.0)
            {
                best = Some((worth(attempt.length, nudge), rung, nudge, attempt));
            }
            if nudge >= most && best.is_none() {
                best = narrow
                    .take()
                    .map(|(rung, nudge, it)| (f64::MIN, rung, nudge, it));
            }
            let next = (2.0 * nudge).max(ROOM_FOR_SWING * swing).min(most);
            // Only a swing may buy length with a tolerance: rounding alone must keep its own small.
            let is_last = nudge >= most || nudge < FREE_NUDGE_MVA || is_steady;
            if let Some((_, rung, nudge, mut attempt)) =
                best.take_if(|it| it.2 <= nudge && (is_last || it.0 >= worth(enough, next)))
            {
                (self.rung, attempt.is_nudged) = (rung, true);
                let kept = attempt.length / span;
                drafts.lessons.nudge = (scribe.stage.figures().has_ramps()).then_some(Precedent {
                    nudge,
                    rung,
                    swing,
                    width: attempt.width,
                    kept,
                });
                return Ok(attempt);
            }
            if nudge >= most {
                let period = scribe.stage.period();
                return Err(Error::too_rigid(self.run.day, period, swing, most));
            }
            nudge = next;
        }
    }
}

/// Proves a sketch as it stands. But the sides of a lens are nudged apart, if keeping them from crossing needs too much energy.
/// Shrinking it would not help, since its swing is everywhere about the same.
pub fn widened(
    drafts: &mut Drafts,
    scribe: &mut Scribe,
    sketch: &Sketch,
    learn: Learn,
) -> Result<Attempt, Setback> {
    if !sketch.is_lens() {
        return drafts.attempt(scribe, sketch, learn);
    }
    let most = ROUNDED * drafts.run.checker.most_nudge_mva();
    let eases = scribe.stage.period().is_multiple_of(EASING_STRIDE);
    let mut outcome = Err(Setback::Thin);
    let first = drafts
        .lessons
        .widening
        .saturating_sub(eases.into())
        .min(WIDENINGS.len() - 1);
    for (place, share) in WIDENINGS.into_iter().enumerate().skip(first) {
        let mut wider = sketch.clone();
        for point in wider.points.iter_mut().filter(|_| place > 0) {
            point.witness.nudge[1] = (share * most).copysign(point.aside) as f32;
        }
        outcome = drafts.attempt(scribe, &wider, learn);
        match &mut outcome {
            Ok(attempt) => (attempt.is_nudged, drafts.lessons.widening) = (place > 0, place),
            Err(Setback::Rejected(_)) => {}
            Err(_) => {
                drafts.lessons.widening = place + 1;
                continue;
            }
        }
        break;
    }
    outcome
}

/// Climbs from `start` to the rung, down to `lowest`, with the best set. Area alone would favour
/// short ones, so the merit is the area times the length. Where each proof `is_slow`, its steps down double until it has a set.
fn climb(
    [start, lowest]: [i32; 2],
    is_slow: bool,
    mut on_rung: impl FnMut(i32) -> Result<Option<Attempt>, Error>,
) -> Result<Option<(i32, Attempt)>, Error> {
    let merit = |attempt: &Attempt| attempt.area * attempt.area / attempt.width;
    let start = start.min(lowest);
    let mut best: Option<(i32, Attempt)> = None;
    for rung in (0..=start).rev().chain(start + 1..=lowest) {
        // Upwards it stops at the first that gains nothing, and downwards once it has any.
        let is_near = match &best {
            Some((best, _)) => (rung - best).abs() == 1,
            None if is_slow && (start + 1..lowest).contains(&rung) => {
                (rung - start).count_ones() == 1
            }
            None => rung >= start - 1,
        };
        if is_near
            && let Some(attempt) = on_rung(rung)?
            && best
                .as_ref()
                .is_none_or(|it| merit(&attempt) > merit(&it.1))
        {
            best = Some((rung, attempt));
        }
    }
    Ok(best)
}

/// The traced sketch, shrunk to a rung and nudged by `mva`.
fn nudged(scribe: &mut Scribe, traced: &Sketch, hub: &Hub, mva: f64, rung: i32) -> Sketch {
    // What is left of a swing runs across the set.
    let axis = match rung == LAST_RUNG {
        true => Complex::cis(hub.swing.arg()) * Complex::I,
        false => Complex::cis(retreat::span(traced).arg()),
    };
    let mut sketch = traced.clone();
    if rung == LAST_RUNG {
        sketch.rings.truncate(1);
        retreat::draw_in(&mut sketch, scribe, &hub.point, 0.0);
    } else if rung > 0 {
        retreat::draw_in(&mut sketch, scribe, &hub.point, RUNG.powi(rung));
    }
    retreat::nudged(&sketch, axis, mva, rung == 0)
}
