//! Going back to periods that a wrong clock, or a mistyped date, has passed over.
//!
//! A cycle's start never changes. The open cycle ends with no periods, and the next starts earlier.

use std::collections::BTreeSet;
use std::ops::Range;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use crate::checks::check_text;
use crate::gate::check_whole_second;
use crate::outcome::require;
use crate::record::Step;
use crate::{Close, EventKind, Ledger, Outcome, Refusal, Reply, Rule, Skip};

const GAPS_KEPT: usize = 16;
/// How long after the time that is asked for a gap may begin. The leap has used up a period or two.
const GAP_WITHIN: SignedDuration = SignedDuration::from_hours(1);

/// Ends an open cycle with no schedule, and opens the next for another time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Redate {
    pub cycle: u64,
    /// Once a gate has closed, it stands for the first period from then on that a scheduler passed over.
    pub start: Timestamp,
    pub cause: String,
}

/// An administrator's word that the clocks, which went back during this cycle, had been ahead.
///
/// To every process, that looks the same as clocks that were right and are now behind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConfirmLeap {
    pub cycle: u64,
    pub note: String,
}

/// A cycle's number and its start.
pub type Opening = (u64, Timestamp);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Calendar {
    /// The periods that schedulers have passed over, oldest first.
    gaps: Vec<Range<Timestamp>>,
    /// Each cycle that was given up, and the next one's start.
    pub turns: Vec<(Opening, Timestamp)>,
}

impl Calendar {
    fn close_gaps_from(&mut self, start: Timestamp) {
        self.gaps
            .iter_mut()
            .for_each(|it| it.end = it.end.min(start));
        self.gaps.retain(|it| !it.is_empty());
    }
}

impl Ledger {
    /// Whether any cycle has come as far as its gate.
    pub fn has_had_a_gate(&self) -> bool {
        let ended = self.last_ended.as_ref().map_or(0, |it| it.cycle.number);
        self.frozen.is_some() || ended > self.calendar.turns.len() as u64
    }

    /// The stretches of ended cycles that have accounts, oldest first. Within each, starts only rise.
    pub fn stretches(&self) -> Vec<Range<Opening>> {
        let Some(present) = self.cycle.as_ref().map(|it| (it.number, it.start)) else {
            return Vec::new();
        };
        let (mut first, mut all) = (self.accounts_since().unwrap_or(present), Vec::new());
        for &(given_up, next) in &self.calendar.turns {
            if given_up.0 >= first.0 {
                all.extend(Some(first..given_up).filter(|it| !it.is_empty()));
                first = (given_up.0 + 1, next);
            }
        }
        all.push(first..present);
        all
    }

    /// A scheduler's skip. It rests on the clock, unlike an administrator's, so it can be undone.
    pub(crate) fn catch_up(&mut self, skip: Skip, step: &mut Step) -> Outcome {
        self.check_advance(&skip, step)?;
        let reply = self.skip(skip, step)?;
        if let (Reply::Done, Some(last), Some(next)) = (&reply, &self.last_ended, &self.cycle) {
            let (gap, gaps) = (
                last.cycle.start + PERIOD..next.start,
                &mut self.calendar.gaps,
            );
            gaps.extend(Some(gap).filter(|it| !it.is_empty()));
            gaps.drain(..gaps.len().saturating_sub(GAPS_KEPT));
        }
        Ok(reply)
    }

    pub fn confirmed_leaps(&self) -> &BTreeSet<u64> {
        &self.confirmed_leaps
    }

    /// The leap's cycles are then void, from the time that [`crate::Leap::void_from`] gave.
    pub(crate) fn confirm_leap(
        &mut self,
        order: ConfirmLeap,
        put_right: Option<Timestamp>,
        step: &mut Step,
    ) -> Outcome {
        let number = order.cycle;
        let has_gone_back = put_right.is_some() && number <= step.cycle;
        let reply = self.reopen_leap(order, has_gone_back, step)?;
        if let Some(at) = put_right {
            self.clocks_put_right.entry(number).or_insert(at);
        }
        Ok(reply)
    }

    /// The periods that were scheduled too early then count as passed over, so a scheduler goes back to them.
    pub(crate) fn reopen_leap(
        &mut self,
        order: ConfirmLeap,
        has_gone_back: bool,
        step: &mut Step,
    ) -> Outcome {
        let number = order.cycle;
        if self.confirmed_leaps.contains(&number) {
            return Ok(Reply::Repeat);
        }
        let open = self.present(number).ok();
        let open = open.filter(|it| has_gone_back || it.opened_at > step.at);
        let was_given_up = (self.calendar.turns.iter()).any(|(given_up, _)| given_up.0 == number);
        require!(
            open.is_some() || was_given_up || has_gone_back,
            Cycle,
            "cycle {number} is neither open with the clocks behind its opening, nor one that the exchange went back from"
        );
        if let Some(cycle) = open {
            let ahead = cycle.start.duration_since(step.at).as_secs() / PERIOD.as_secs();
            let gap = cycle.start - PERIOD * ahead.max(0) as i32..cycle.start;
            self.calendar.close_gaps_from(gap.start);
            self.calendar
                .gaps
                .extend(Some(gap).filter(|it| !it.is_empty()));
        }
        self.confirmed_leaps.insert(number);
        let detail = format!(
            "the clocks were ahead until cycle {number}, and are right now: {}",
            order.note
        );
        step.announce(EventKind::Upkeep, detail);
        Ok(Reply::Done)
    }

    /// When the next cycle would start, or `None` for a repeat.
    pub fn check_redate(
        &self,
        order: &Redate,
        now: Timestamp,
    ) -> Result<Option<Timestamp>, Refusal> {
        check_text(&order.cause)?;
        check_whole_second(order.start)?;
        let is_near = |start: Timestamp| {
            (SignedDuration::ZERO..=GAP_WITHIN).contains(&start.duration_since(order.start))
        };
        let Calendar { gaps, turns } = &self.calendar;
        if (turns.last()).is_some_and(|&((cycle, _), next)| cycle == order.cycle && is_near(next)) {
            return Ok(None);
        }
        let cycle = self.present(order.cycle)?;
        require!(cycle.closed_at.is_none(), GateClosed, "the gate has closed");
        if !self.has_had_a_gate() {
            return Ok(Some(order.start));
        }
        require!(
            cycle.start.duration_since(order.start).as_secs() % PERIOD.as_secs() == 0,
            Malformed,
            "no period starts at {}",
            order.start
        );
        let gap = gaps.iter().find(|it| order.start < it.end);
        let Some(start) = gap
            .map(|it| it.start.max(order.start))
            .filter(|it| is_near(*it))
        else {
            let advice = match cycle.stamped_at(self.last_ended()) > now {
                true => {
                    ". If the clocks are wrong now, put them right. If they were ahead before, run `flexgate admin confirm-leap`"
                }
                false => "",
            };
            let cause = format_args!(
                "no scheduler passed over the period of {}{advice}",
                order.start
            );
            return Err(Rule::Cycle.refuse(cause));
        };
        require!(start > now, Cycle, "the period of {start} has begun");
        // Clocks that have fallen behind look just like ones that were ahead, but the meters have their own.
        let areas = self.overview(|_| true).into_iter().flat_map(|it| it.areas);
        let read = areas.filter(|it| it.standing.may_call() && self.has_reading(&it.area));
        let (past, ahead): (Vec<_>, Vec<_>) = read.partition(|it| it.metered_at > start);
        require!(
            past.len() <= ahead.len(),
            Limits,
            "most areas have meter readings from after {start}, so that period has passed"
        );
        Ok(Some(start))
    }

    /// Every known switch has happened by now. With its date from the leap, it would outrank the next.
    fn redate_ties(&mut self, step: &Step) {
        // The next may be dated in whole seconds.
        let by = step.at - jiff::SignedDuration::from_secs(1);
        let ahead = (self.ties.clone().into_iter()).filter(|it| it.1.switched_at > step.at);
        for (id, mut tie) in ahead {
            self.pin_reading(&tie.feeder);
            self.pin_reading(&tie.neighbour);
            self.keeping_readings(&id, &mut tie, |tie| tie.date_no_later_than(by));
            self.ties.insert(id, tie);
        }
    }

    pub(crate) fn redate(&mut self, order: Redate, step: &mut Step) -> Outcome {
        let Some(next) = self.check_redate(&order, step.at)? else {
            return Ok(Reply::Repeat);
        };
        if self.has_had_a_gate() {
            self.redate_ties(step);
        }
        self.close(Close { cycle: order.cycle }, u32::MAX, step)?;
        let frozen = self.frozen.take().expect("the gate has closed");
        let detail = format!("skipped, to go on from {next}: {}", order.cause);
        step.announce(EventKind::Skipped, detail);
        self.book(&frozen, &[], next.min(frozen.cycle.start), step);
        self.accounts.reopen_from(next);
        self.meters.reopen_from(next);
        self.calendar
            .turns
            .push(((order.cycle, frozen.cycle.start), next));
        self.calendar.close_gaps_from(next);
        self.end(frozen.cycle, None, next, step)
    }
}
