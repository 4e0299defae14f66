//! An area's state, and the rules for its small writes: start, withdraw, alarm and report.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use planted::Bug;
use serde::{Deserialize, Serialize};
use summary::{Basis, FallbackReason, Quality};

use crate::checks::check_exchange;
use crate::outcome::require;
use crate::owed::Owed;
use crate::record::Step;
use crate::{
    Enrol, EventKind, Fallback, Ledger, Outcome, Record, Refusal, Reply, Report, Rule, SetAlarms,
    Stamp, Standing, Start, Terms, Verdict, Version, Withdraw,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Area {
    pub operator: String,
    pub standing: Standing,
    /// Those of its last summary or enrolment, with the limits that it is held to.
    pub terms: Terms,
    /// What its terms may not go beyond. `None` if the log is too old to say.
    pub enrolled: Option<Terms>,
    /// False only until an area from before summaries named their proofs first names one.
    pub needs_proof: bool,
    pub fallback: Fallback,
    /// The ties that join it, so that no rule has to search them all.
    pub ties: BTreeSet<String>,
    /// Counts the times that one of them was added, switched or removed.
    pub ties_revision: u64,
    pub incarnation: u64,
    pub start_token: u64,
    /// The highest counters applied. Declarations are ordered apart from withdrawals and submits,
    /// so that a meter reading can't cancel a slow upload that it overtakes.
    pub summary_counter: u64,
    pub fallback_counter: u64,
    pub alarm_counter: u64,
    pub last_version: Option<Version>,
    /// Why `last_version` can't be used. `None` while it is current.
    pub stale: Option<FallbackReason>,
    /// The size of its summaries in the present cycle.
    pub bytes_in: u64,
    pub alarms: BTreeMap<String, String>,
    /// Why its latest summary, or its latest fallback, was beyond its enrolment.
    pub refused_summary: Option<String>,
    pub refused_fallback: Option<String>,
    pub owed: Owed,
    /// The result for the latest cycle that has one.
    pub last_report: Option<Report>,
    /// The revision and time of its last event.
    pub revision: u64,
    pub changed_at: Timestamp,
    /// Since when it has had no current full summary. No rule reads it.
    pub waiting_since: Option<Timestamp>,
}

impl Area {
    pub fn new(enrol: Enrol) -> Self {
        Self {
            operator: enrol.operator,
            standing: Standing::Active,
            terms: enrol.terms,
            enrolled: None,
            needs_proof: false,
            fallback: enrol.fallback,
            ties: BTreeSet::new(),
            ties_revision: 0,
            incarnation: 0,
            start_token: 0,
            summary_counter: 0,
            fallback_counter: 0,
            alarm_counter: 0,
            last_version: None,
            stale: Some(FallbackReason::Missing),
            bytes_in: 0,
            alarms: BTreeMap::new(),
            refused_summary: None,
            refused_fallback: None,
            owed: Owed::default(),
            last_report: None,
            revision: 0,
            changed_at: Timestamp::UNIX_EPOCH,
            waiting_since: None,
        }
    }

    /// What a gate would freeze now, unless the area is silent.
    pub fn basis(&self) -> Basis {
        match (self.standing, self.stale, &self.last_version) {
            (Standing::Held, ..) => Basis::Fallback(FallbackReason::Manual),
            (Standing::Revoked | Standing::Retired, ..) => Basis::Fallback(FallbackReason::Revoked),
            (Standing::Active, None, Some(version)) => Basis::Summary {
                version: version.number,
                digest: version.digest,
                quality: version.quality,
            },
            (Standing::Active, stale, _) => {
                Basis::Fallback(stale.unwrap_or(FallbackReason::Missing))
            }
        }
    }

    /// Puts an event on the area's timeline, which also wakes its watchers.
    pub fn tell(&mut self, id: &str, step: &mut Step, kind: EventKind, detail: String) {
        self.revision = step.tell(id, kind, detail);
        self.changed_at = step.at;
        self.note_wait(step.at);
    }

    pub fn note_wait(&mut self, now: Timestamp) {
        let is_full = |last: &Version| last.quality == Quality::Full && self.stale.is_none();
        let waits = !self.last_version.as_ref().is_some_and(is_full);
        self.waiting_since = waits.then(|| self.waiting_since.unwrap_or(now));
    }

    pub fn enrolled(&self) -> &Terms {
        self.enrolled.as_ref().unwrap_or(&self.terms)
    }

    pub fn take_terms(&mut self, terms: Terms) {
        let limits = Some(self.enrolled().limits());
        self.enrolled = Some(self.enrolled().clone());
        self.terms = Terms { limits, ..terms };
    }

    /// Only a new cause wakes the area.
    pub fn refuse_fallback(&mut self, id: &str, refusal: &Refusal, step: &mut Step) {
        let detail = format!("its fallback was refused: {refusal}");
        if self.refused_fallback.replace(detail.clone()).as_ref() != Some(&detail) {
            self.tell(id, step, EventKind::Refused, detail);
        }
    }

    fn check_incarnation(&self, incarnation: u64) -> Result<(), Refusal> {
        require!(
            incarnation == self.incarnation && incarnation > 0,
            Incarnation,
            "this process is incarnation {incarnation}, and the area is now at {}",
            self.incarnation
        );
        Ok(())
    }

    /// A view can be held up for any time, so only log order can say that its ties still stand.
    pub fn check_ties(&self, revision: u64) -> Result<(), Refusal> {
        require!(
            revision == self.ties_revision,
            Ties,
            "it assumes revision {revision} of the area's ties, which are now at {}",
            self.ties_revision
        );
        Ok(())
    }
}

/// Raises `highest` to the stamp's counter. Returns false for a repeat.
pub(crate) fn advance(highest: &mut u64, stamp: &Stamp) -> Result<bool, Refusal> {
    require!(
        stamp.counter >= *highest && stamp.counter > 0,
        Overtaken,
        "write {} arrived after write {highest}",
        stamp.counter
    );
    Ok(std::mem::replace(highest, stamp.counter) < stamp.counter)
}

fn not_enrolled(id: &str) -> Refusal {
    Rule::NotEnrolled.refuse(format_args!("area {id} is not enrolled"))
}

impl Ledger {
    pub(crate) fn area(&self, id: &str) -> Result<&Area, Refusal> {
        self.areas.get(id).ok_or_else(|| not_enrolled(id))
    }

    pub(crate) fn area_mut(&mut self, id: &str) -> Result<&mut Area, Refusal> {
        self.areas.get_mut(id).ok_or_else(|| not_enrolled(id))
    }

    pub(crate) fn caller(&mut self, id: &str) -> Result<&mut Area, Refusal> {
        let area = self.area_mut(id)?;
        require!(
            area.standing.may_call(),
            Revoked,
            "area {id} is revoked or retired"
        );
        Ok(area)
    }

    pub(crate) fn writer(&mut self, stamp: &Stamp) -> Result<&mut Area, Refusal> {
        let area = self.caller(&stamp.area)?;
        area.check_incarnation(stamp.incarnation)?;
        Ok(area)
    }

    pub(crate) fn start(&mut self, start: Start, keeps_summary: bool, step: &mut Step) -> Outcome {
        let area = self.caller(&start.area)?;
        let next = start.previous.saturating_add(1);
        if (next, start.token) == (area.incarnation, area.start_token) {
            return Ok(Reply::Repeat);
        }
        require!(
            start.previous == area.incarnation,
            Incarnation,
            "the area is at incarnation {}, not {}",
            area.incarnation,
            start.previous
        );
        (area.incarnation, area.start_token) = (next, start.token);
        (
            area.summary_counter,
            area.fallback_counter,
            area.alarm_counter,
        ) = (0, 0, 0);
        if Bug::ResultForgotten.is_planted() {
            area.owed = Owed::default();
        }
        // Its input may have changed while it was down.
        if area.last_version.is_some() && !keeps_summary {
            area.stale = Some(FallbackReason::Restarted);
        }
        let detail = format!("started as incarnation {next}");
        area.tell(&start.area, step, EventKind::Started, detail);
        self.presences.remove(&start.area);
        Ok(Reply::Done)
    }

    pub(crate) fn withdraw(&mut self, withdraw: Withdraw, step: &mut Step) -> Outcome {
        let area = self.writer(&withdraw.stamp)?;
        if !advance(&mut area.summary_counter, &withdraw.stamp)? {
            return Ok(Reply::Repeat);
        }
        let (reason, what) = match withdraw.uncertified {
            true => (FallbackReason::Uncertified, "has no summary"),
            false => (FallbackReason::Withdrawn, "withdrew its summary"),
        };
        let gives_up = withdraw.uncertified && area.stale != Some(reason);
        if !Bug::WithdrawalIgnored.is_planted() {
            area.stale = Some(reason);
        }
        let detail = format!("{what}: {}", withdraw.cause);
        area.tell(&withdraw.stamp.area, step, EventKind::Withdrew, detail);
        // A copy that can't vouch for its ties isn't silent. Once only, or two neighbours would wake each other for ever.
        if gives_up {
            self.warn_neighbours_that(&withdraw.stamp.area, what, step);
        }
        Ok(Reply::Done)
    }

    pub(crate) fn set_alarms(&mut self, set: SetAlarms, step: &mut Step) -> Outcome {
        let area = self.writer(&set.stamp)?;
        if !advance(&mut area.alarm_counter, &set.stamp)? {
            return Ok(Reply::Repeat);
        }
        let old = std::mem::replace(&mut area.alarms, set.alarms.clone());
        let cleared = old.keys().filter(|&topic| !set.alarms.contains_key(topic));
        let cleared = cleared.map(|topic| format!("cleared its alarm on {topic}"));
        let raised = (set.alarms.iter()).filter(|&(topic, text)| old.get(topic) != Some(text));
        for detail in cleared.chain(raised.map(|(_, text)| format!("raised an alarm: {text}"))) {
            area.tell(&set.stamp.area, step, EventKind::Alarm, detail);
        }
        Ok(Reply::Done)
    }

    /// That a schedule couldn't be verified is true under any ties, so a neighbour's switches can't
    /// keep it from being said.
    pub(crate) fn report(&mut self, report: Report, step: &mut Step) -> Outcome {
        let (id, area) = (&report.area, self.area(&report.area)?);
        let is_verified = report.verification.verdict != Verdict::Unverifiable;
        let needs_ties = is_verified || !area.owed.has(report.cycle);
        let assumed = (report.incarnation, report.ties_revision);
        if is_verified
            && assumed == (area.incarnation, area.ties_revision)
            && area.standing.may_call()
        {
            self.confirm_ties(id, false, step);
            if let Some(wait) = (self.ties_of(id)).find_map(|it| self.wait_for_neighbour(id, it.0))
            {
                return Err(Rule::Ties.refuse(wait));
            }
        }
        self.take_report(report, needs_ties, step)
    }

    /// The first result stands. Reports carry no counter, since their order doesn't matter.
    pub(crate) fn take_report(
        &mut self,
        report: Report,
        needs_ties: bool,
        step: &mut Step,
    ) -> Outcome {
        let verification = &report.verification;
        verification.nearest_safe.map_or(Ok(()), check_exchange)?;
        let area = self.caller(&report.area)?;
        area.check_incarnation(report.incarnation)?;
        // For a repeat too, since its answer lets the area follow what it has verified.
        if needs_ties {
            area.check_ties(report.ties_revision)?;
        }
        if !area.owed.remove(report.cycle) {
            return Ok(Reply::Repeat);
        }
        let mut detail = format!("cycle {}: {}", report.cycle, verification.verdict);
        if !verification.detail.is_empty() {
            detail = format!("{detail}: {}", verification.detail);
        }
        area.tell(&report.area, step, EventKind::Reported, detail);
        if area.last_report.as_ref().map(|last| last.cycle) < Some(report.cycle) {
            area.last_report = Some(report.clone());
        }
        step.records.push(Record::Report(report));
        Ok(Reply::Done)
    }
}
