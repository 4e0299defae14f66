//! The rules for a cycle's life: begin, delay, close, and publish or skip.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::{Basis, Digest, FallbackReason, MAX_PERIODS, PERIOD};

use crate::checks::check_text;
use crate::outcome::require;
use crate::record::Step;
use crate::{
    Begin, Close, Delay, EventKind, Frozen, FrozenArea, Ledger, Outcome, Particulars, Publish,
    Published, Record, Refusal, Reply, Rule, Skip, Standing,
};

/// A lost summary always has the cycle frozen again, as does an administrator's order. Each counts once,
/// so those come to an end. But a tie between two areas on fallback could switch for ever, so there
/// are only this many refreezes for that alone.
pub const MAX_REFREEZES: u32 = 2;
/// Nothing undoes an administrator's skip, so one may end only this far past the clock. Areas take a cycle
/// that is further off for a trial's.
const MOST_AHEAD: SignedDuration = SignedDuration::from_hours(24);
const MOST_AHEAD_IN_TRIAL: SignedDuration = SignedDuration::from_hours(24 * 3653);

/// Freezes again what has gone stale, and returns whether anything had.
pub(crate) type RefreezeRule = fn(&mut Ledger, &mut Step) -> bool;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cycle {
    /// From 1.
    pub number: u64,
    /// When its first period starts.
    pub start: Timestamp,
    pub periods: u32,
    pub opened_at: Timestamp,
    /// `None` while the gate is open.
    pub closed_at: Option<Timestamp>,
    /// How long its gate has been delayed.
    pub delay_s: u32,
    /// The size of every summary acknowledged for it.
    pub bytes_in: u64,
}

impl Cycle {
    /// The latest time that a reading or a switch may carry. Trials run ahead of the clock, and an
    /// exchange that has been down is behind it, so neither the cycle nor the clock will do alone.
    pub fn latest_time(&self, now: Timestamp) -> Timestamp {
        let after = |time: Timestamp, span| time.checked_add(span).unwrap_or(time);
        after(self.start, PERIOD).max(after(now, SignedDuration::from_mins(5)))
    }

    /// When it opened, by the clocks of the last gate if those have gone back since.
    pub fn stamped_at(&self, last: Option<&Ended>) -> Timestamp {
        let gate = last.and_then(|it| it.cycle.closed_at);
        gate.map_or(self.opened_at, |it| it.max(self.opened_at))
    }

    /// Nothing can have happened after it was reported. A cycle that starts far ahead is a trial's or
    /// has a long lead, and only a trial's dates are far ahead too.
    pub(crate) fn no_later_than(&self, dated: Timestamp, reported: Timestamp) -> Timestamp {
        match self.start > reported && dated.duration_since(reported) <= PERIOD {
            true => dated.min(reported),
            false => self.no_later_than_v4(dated, reported),
        }
    }

    pub(crate) fn no_later_than_v4(&self, dated: Timestamp, reported: Timestamp) -> Timestamp {
        match self.keeps_time(reported) {
            true => dated.min(reported),
            false => dated,
        }
    }

    /// Whether it is about the present, so that the plant's times can be compared with `now`.
    pub(crate) fn keeps_time(&self, now: Timestamp) -> bool {
        (-PERIOD..=PERIOD * 2).contains(&self.start.duration_since(now))
    }
}

/// A trial may be for another season's forecasts.
pub fn check_first_start(start: Timestamp, now: Timestamp) -> Result<(), Refusal> {
    require!(
        start.duration_since(now) < MOST_AHEAD_IN_TRIAL,
        Malformed,
        "there would be no schedule until {start}, and the first cycle must start within {} days",
        MOST_AHEAD_IN_TRIAL.as_hours() / 24
    );
    Ok(())
}

/// A cycle that is over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ended {
    pub cycle: Cycle,
    pub at: Timestamp,
    /// `None` if it was skipped.
    #[serde(with = "crate::published")]
    pub schedule: Option<Published>,
}

impl Ledger {
    /// The present cycle, if it is the one named.
    pub(crate) fn present(&self, number: u64) -> Result<&Cycle, Refusal> {
        let Some(cycle) = &self.cycle else {
            return Err(Rule::Cycle.refuse("the exchange has not begun"));
        };
        require!(
            cycle.number == number,
            Cycle,
            "the present cycle is {}, not {number}",
            cycle.number
        );
        Ok(cycle)
    }

    pub(crate) fn check_reached(
        &self,
        what: &str,
        time: Timestamp,
        step: &Step,
    ) -> Result<(), Refusal> {
        let latest = self.present(step.cycle)?.latest_time(step.at);
        require!(
            time <= latest,
            Limits,
            "{what} {time}, which is in the future"
        );
        Ok(())
    }

    pub(crate) fn cycle_mut(&mut self, number: u64) -> Result<&mut Cycle, Refusal> {
        self.present(number)?;
        Ok(self.cycle.as_mut().expect("it is present"))
    }

    /// The frozen state of the present cycle, if it is the one named and its gate has closed.
    pub fn frozen(&self, cycle: u64) -> Result<&Frozen, Refusal> {
        self.present(cycle)?;
        let open = || Rule::GateOpen.refuse(format_args!("the gate of cycle {cycle} is open"));
        self.frozen.as_ref().ok_or_else(open)
    }

    pub(crate) fn begin(&mut self, begin: Begin, step: &mut Step) -> Outcome {
        if let Some(cycle) = &self.cycle {
            let same_start = cycle.number > 1 || cycle.start == begin.start;
            require!(
                same_start && self.settings == begin.settings,
                Cycle,
                "the exchange has already begun, with another start or other settings"
            );
            return Ok(Reply::Repeat);
        }
        require!(
            (1..=MAX_PERIODS).contains(&(begin.settings.periods as usize)),
            Malformed,
            "a cycle needs 1 to {MAX_PERIODS} periods"
        );
        check_whole_second(begin.start)?;
        self.settings = begin.settings;
        self.open(1, begin.start, step);
        Ok(Reply::Done)
    }

    pub(crate) fn delay(&mut self, delay: Delay, step: &mut Step) -> Outcome {
        check_text(&delay.cause)?;
        let limit = self.settings.max_delay_s;
        let cycle = self.cycle_mut(delay.cycle)?;
        if (1..=cycle.delay_s).contains(&delay.seconds) {
            return Ok(Reply::Repeat);
        }
        require!(cycle.closed_at.is_none(), GateClosed, "the gate has closed");
        require!(
            (1..=limit).contains(&delay.seconds),
            Malformed,
            "a gate may be delayed by {limit} s at most"
        );
        cycle.delay_s = delay.seconds;
        let detail = format!("gate delayed by {} s: {}", delay.seconds, delay.cause);
        step.announce(EventKind::Delayed, detail);
        Ok(Reply::Done)
    }

    pub(crate) fn close_with_drifts(
        &mut self,
        (close, delay_s): (Close, u32),
        drift_mva: fn(&Self, &str) -> Option<f64>,
        step: &mut Step,
    ) -> Outcome {
        let reply = self.close(close, delay_s, step)?;
        if let Some(frozen) = self.frozen.take_if(|_| reply == Reply::Done) {
            let drifts = Vec::from_iter(frozen.areas.keys().map(|id| drift_mva(self, id)));
            self.frozen = Some(frozen.with_drifts(drifts));
        }
        Ok(reply)
    }

    pub(crate) fn close(&mut self, close: Close, delay_s: u32, step: &mut Step) -> Outcome {
        let cycle = self.cycle_mut(close.cycle)?;
        if cycle.closed_at.is_some() {
            return Ok(Reply::Repeat);
        }
        require!(
            cycle.delay_s <= delay_s,
            Overtaken,
            "the gate was delayed to {} s after this was sent: look, and close it again",
            cycle.delay_s
        );
        cycle.closed_at = Some(step.at);
        let cycle = cycle.clone();
        self.cycle_revision = step.announce(EventKind::Closed, "the gate closed".into());
        self.freeze_inputs();
        let members = self.areas.iter();
        let members = members.filter(|(_, area)| area.standing != Standing::Retired);
        let areas = self.freeze(members.map(|(id, _)| id), step);
        self.frozen = Some(Frozen {
            cycle,
            refreezes: 0,
            areas,
        });
        Ok(Reply::Done)
    }

    fn freeze<'a>(
        &self,
        ids: impl Iterator<Item = &'a String>,
        step: &mut Step,
    ) -> BTreeMap<String, FrozenArea> {
        ids.map(|id| {
            let frozen = FrozenArea {
                basis: self.basis(id),
                fallback: self.fallback_exchange(id),
                ties: self.feeders(id),
                terms: self.areas[id].terms.clone(),
                drift_mva: None,
            };
            if let Basis::Fallback(reason) = frozen.basis {
                let detail = format!("on fallback, because {reason}");
                step.tell(id, EventKind::FellBack, detail);
            }
            (id.clone(), frozen)
        })
        .collect()
    }

    pub(crate) fn refreeze(&mut self, step: &mut Step) -> bool {
        let mut frozen = self.frozen.iter().flat_map(|it| &it.areas);
        let is_major = self.is_overruled()
            || frozen.any(|(id, then)| then.basis.version().is_some() && self.is_stale(id, then));
        let is_allowed = is_major || self.minor_refreezes < MAX_REFREEZES;
        let is_refrozen = is_allowed && self.freeze_stale(true, step);
        self.minor_refreezes += u32::from(is_refrozen && !is_major);
        is_refrozen
    }

    /// Freezes again the areas that have gone stale since the gate, and returns whether there were
    /// any. Doing so only when a schedule arrives spends one refreeze on a whole solve's changes.
    pub(crate) fn freeze_stale(&mut self, is_forced: bool, step: &mut Step) -> bool {
        let is_allowed = |it: &mut Frozen| is_forced || it.refreezes < MAX_REFREEZES;
        let Some(mut frozen) = self.frozen.take_if(is_allowed) else {
            return false;
        };
        let members = frozen.areas.len();
        if is_forced {
            (frozen.areas).retain(|id, _| self.areas[id].standing != Standing::Retired);
        }
        let stale = frozen
            .areas
            .iter()
            .filter(|&(id, then)| self.is_stale(id, then));
        let stale = self.freeze(stale.map(|(id, _)| id), step);
        let count = stale.len() + members - frozen.areas.len();
        if count > 0 {
            for (id, now) in stale {
                let drift_mva = frozen.areas[&id].drift_mva;
                frozen.areas.insert(id, FrozenArea { drift_mva, ..now });
            }
            frozen.refreezes += 1;
            let detail = format!("frozen again: {count} areas went stale after the gate");
            step.announce(EventKind::Refrozen, detail);
        }
        self.frozen = Some(frozen);
        self.overruled.clear();
        count > 0
    }

    /// A reading from after the gate waits for the next, but an administrator's figures don't.
    fn is_stale(&self, id: &str, then: &FrozenArea) -> bool {
        let now = &self.areas[id];
        let is_lost = then.basis.version().is_some() && then.basis != self.basis(id);
        let is_amended = self.overruled.get(id) == Some(&true)
            && (then.fallback != self.fallback_exchange(id) || then.terms != now.terms);
        is_lost || is_amended || then.ties != self.feeders(id)
    }

    /// Whether an administrator has undone any of the frozen state.
    pub(crate) fn is_overruled(&self) -> bool {
        let mut frozen = self.frozen.iter().flat_map(|it| &it.areas);
        frozen.any(|(id, then)| {
            self.areas[id].standing == Standing::Retired
                || self.overruled.contains_key(id) && self.is_stale(id, then)
        })
    }

    pub(crate) fn publish(
        &mut self,
        (publish, pieces): (Publish, Vec<Digest>),
        particulars: Particulars,
        refreeze: RefreezeRule,
        step: &mut Step,
    ) -> Outcome {
        if let (Some(deadline), Ok(_)) = (particulars.deadline, self.frozen(publish.cycle)) {
            require!(
                step.at <= deadline,
                Schedule,
                "the schedule came after its deadline, {deadline:.0}"
            );
        }
        self.take_schedule((publish, pieces), particulars, refreeze, step)
    }

    pub(crate) fn take_schedule(
        &mut self,
        (publish, pieces): (Publish, Vec<Digest>),
        particulars: Particulars,
        refreeze: RefreezeRule,
        step: &mut Step,
    ) -> Outcome {
        let last = self.last_ended.as_ref().and_then(|e| e.schedule.as_ref());
        if last.is_some_and(|last| last.id == publish.schedule_id) {
            return Ok(Reply::Repeat);
        }
        let frozen = self.frozen(publish.cycle)?;
        frozen.check_refreezes(publish.refreezes)?;
        frozen.check_versions(&publish.versions)?;
        let next = next_start(&frozen.cycle, 1)?;
        require!(
            !refreeze(self, step),
            Refrozen,
            "summaries went stale after the gate, so the cycle has been frozen again"
        );
        if let Some(used) = particulars.inputs {
            self.check_inputs(used, step)?;
        }

        let frozen = self.frozen.take().expect("the gate has closed");
        for (id, version) in &publish.versions {
            self.area_mut(id)?.owed.push(publish.cycle);
            if version.is_none() && frozen.areas[id].basis.version().is_some() {
                let detail = format!("on fallback, because {}", FallbackReason::Unusable);
                step.tell(id, EventKind::FellBack, detail);
            }
        }
        let schedule = Published {
            id: publish.schedule_id,
            payload: publish.payload,
            pieces,
            scheduler: publish.scheduler,
            areas: publish.versions.len() as u32,
            on_fallback: publish.versions.values().filter(|v| v.is_none()).count() as u32,
            inputs: particulars.inputs,
            alarms: particulars.alarms,
        };
        let (id, cycle) = (schedule.id, frozen.cycle.clone());
        let detail = format!("{} published schedule {id}", schedule.scheduler);
        step.announce(EventKind::Published, detail);
        for alarm in &schedule.alarms {
            step.announce(EventKind::Alarm, alarm.clone());
        }
        self.book(&frozen, &particulars.targets, next, step);
        step.records.push(frozen.into());
        self.end(cycle, Some(schedule), next, step)
    }

    pub(crate) fn check_advance(&self, skip: &Skip, step: &Step) -> Result<(), Refusal> {
        // Any other is a repeat, or is refused for its cycle.
        let Ok(cycle) = self.present(skip.cycle) else {
            return Ok(());
        };
        let next = next_start(cycle, skip.advance)?;
        let most = match self.settings.live {
            true => MOST_AHEAD,
            false => MOST_AHEAD_IN_TRIAL,
        };
        require!(
            next.duration_since(cycle.start.max(step.at)) < most,
            Malformed,
            "advancing {} periods would leave no schedule until {next}, and a skip must end within {} hours",
            skip.advance,
            most.as_hours()
        );
        Ok(())
    }

    pub(crate) fn skip(&mut self, skip: Skip, step: &mut Step) -> Outcome {
        let advance = skip.advance;
        let reply = self.take_skip(skip, step)?;
        let skipped = &self.last_ended.as_ref().expect("it has ended").cycle;
        let next = self.present(skipped.number + 1)?.start;
        require!(
            next >= next_start(skipped, advance)?,
            Cycle,
            "cycle {} was skipped already, by fewer periods: the next starts at {next}",
            skipped.number
        );
        Ok(reply)
    }

    pub(crate) fn take_skip(&mut self, skip: Skip, step: &mut Step) -> Outcome {
        check_text(&skip.cause)?;
        let skipped = |last: &Ended| last.cycle.number == skip.cycle && last.schedule.is_none();
        if self.last_ended.as_ref().is_some_and(skipped) {
            return Ok(Reply::Repeat);
        }
        let cycle = self.frozen(skip.cycle)?.cycle.clone();
        let next = next_start(&cycle, skip.advance)?;
        let detail = format!("skipped, so every area holds: {}", skip.cause);
        step.announce(EventKind::Skipped, detail);
        let frozen = self.frozen.take().expect("the gate has closed");
        self.book(&frozen, &[], next, step);
        self.end(cycle, None, next, step)
    }

    pub(crate) fn end(
        &mut self,
        cycle: Cycle,
        schedule: Option<Published>,
        next: Timestamp,
        step: &mut Step,
    ) -> Outcome {
        for area in self.areas.values_mut() {
            // An area that gave a reason of its own keeps it, until it saves a summary.
            area.stale.get_or_insert(FallbackReason::OtherCycle);
            area.bytes_in = 0;
            area.note_wait(step.at);
        }
        self.overruled.clear();
        (self.minor_refreezes, self.lulls) = Default::default();
        let number = cycle.number + 1;
        let ended = Ended {
            cycle,
            at: step.at,
            schedule,
        };
        step.records.push(Record::Ended(ended.clone()));
        self.last_ended = Some(ended);
        self.open(number, next, step);
        Ok(Reply::Done)
    }

    fn open(&mut self, number: u64, start: Timestamp, step: &mut Step) {
        self.cycle = Some(Cycle {
            number,
            start,
            periods: self.settings.periods,
            opened_at: step.at,
            closed_at: None,
            delay_s: 0,
            bytes_in: 0,
        });
        step.cycle = number;
        let detail = format!("cycle {number} opened, for the periods from {start}");
        self.cycle_revision = step.announce(EventKind::Opened, detail);
    }
}

pub(crate) fn check_whole_second(start: Timestamp) -> Result<(), Refusal> {
    require!(
        start.subsec_nanosecond() == 0,
        Malformed,
        "a cycle must start on a whole second"
    );
    Ok(())
}

fn next_start(cycle: &Cycle, advance: u32) -> Result<Timestamp, Refusal> {
    let later = i32::try_from(advance).ok().filter(|&periods| periods > 0);
    let start = later.and_then(|periods| cycle.start.checked_add(PERIOD * periods).ok());
    start.ok_or_else(|| Rule::Malformed.refuse(format_args!("can't advance {advance} periods")))
}
