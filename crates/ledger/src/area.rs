//! The rules for what an area writes: start, declare, withdraw, submit and report.

use std::collections::BTreeSet;

use jiff::Timestamp;
use planted::Bug;
use serde::{Deserialize, Serialize};
use summary::{Basis, FallbackReason};

use crate::enrolment::{check_exchange, check_text};
use crate::outcome::require;
use crate::owed::Owed;
use crate::record::Step;
use crate::{
    Declare, Enrol, EventKind, Fallback, Ledger, Outcome, Record, Refusal, Reply, Report, Rule,
    Stamp, Standing, Start, Submit, Terms, Version, Withdraw,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Area {
    pub operator: String,
    pub standing: Standing,
    pub terms: Terms,
    pub fallback: Fallback,
    /// The ties that join it, so that no rule has to search them all.
    pub ties: BTreeSet<String>,
    /// Counts the times that one of them was added or switched.
    pub ties_revision: u64,
    pub incarnation: u64,
    start_token: u64,
    /// The highest counters applied. Declarations are ordered apart from withdrawals and submits,
    /// so that a meter reading can't cancel a slow upload that it overtakes.
    summary_counter: u64,
    fallback_counter: u64,
    pub last_version: Option<Version>,
    /// Why `last_version` can't be used. `None` while it is current.
    pub stale: Option<FallbackReason>,
    pub owed: Owed,
    /// The result for the latest cycle that has one.
    pub last_report: Option<Report>,
    /// The revision and time of its last event.
    pub revision: u64,
    pub changed_at: Timestamp,
}

impl Area {
    pub fn new(enrol: Enrol) -> Self {
        Self {
            operator: enrol.operator,
            standing: Standing::Active,
            terms: enrol.terms,
            fallback: enrol.fallback,
            ties: BTreeSet::new(),
            ties_revision: 0,
            incarnation: 0,
            start_token: 0,
            summary_counter: 0,
            fallback_counter: 0,
            last_version: None,
            stale: Some(FallbackReason::Missing),
            owed: Owed::default(),
            last_report: None,
            revision: 0,
            changed_at: Timestamp::UNIX_EPOCH,
        }
    }

    /// What a gate would freeze now.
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
    fn check_ties(&self, revision: u64) -> Result<(), Refusal> {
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
fn advance(highest: &mut u64, stamp: &Stamp) -> Result<bool, Refusal> {
    require!(
        stamp.counter >= *highest && stamp.counter > 0,
        Overtaken,
        "write {} arrived after write {highest}",
        stamp.counter
    );
    Ok(std::mem::replace(highest, stamp.counter) < stamp.counter)
}

impl Ledger {
    pub(crate) fn area_mut(&mut self, id: &str) -> Result<&mut Area, Refusal> {
        let unknown = || Rule::NotEnrolled.refuse(format_args!("area {id} is not enrolled"));
        self.areas.get_mut(id).ok_or_else(unknown)
    }

    fn caller(&mut self, id: &str) -> Result<&mut Area, Refusal> {
        let area = self.area_mut(id)?;
        require!(
            area.standing.may_call(),
            Revoked,
            "area {id} is revoked or retired"
        );
        Ok(area)
    }

    fn writer(&mut self, stamp: &Stamp) -> Result<&mut Area, Refusal> {
        let area = self.caller(&stamp.area)?;
        area.check_incarnation(stamp.incarnation)?;
        Ok(area)
    }

    pub(crate) fn start(&mut self, start: Start, step: &mut Step) -> Outcome {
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
        (area.summary_counter, area.fallback_counter) = (0, 0);
        if Bug::ResultForgotten.is_planted() {
            area.owed = Owed::default();
        }
        // Its input may have changed while it was down.
        if area.last_version.is_some() {
            area.stale = Some(FallbackReason::Restarted);
        }
        let detail = format!("started as incarnation {next}");
        area.tell(&start.area, step, EventKind::Started, detail);
        Ok(Reply::Done)
    }

    pub(crate) fn declare(&mut self, declare: Declare, step: &mut Step) -> Outcome {
        let (stamp, fallback) = (declare.stamp, declare.fallback);
        fallback.check()?;
        let area = self.writer(&stamp)?;
        area.check_ties(declare.ties_revision)?;
        if !advance(&mut area.fallback_counter, &stamp)? {
            return Ok(Reply::Repeat);
        }
        let [p, q] = fallback.base;
        let detail = format!(
            "declared a base of {p:.3} MW and {q:.3} Mvar, metered at {}",
            fallback.metered_at
        );
        area.fallback = fallback;
        area.tell(&stamp.area, step, EventKind::Declared, detail);
        Ok(Reply::Done)
    }

    pub(crate) fn withdraw(&mut self, withdraw: Withdraw, step: &mut Step) -> Outcome {
        check_text(&withdraw.cause)?;
        let area = self.writer(&withdraw.stamp)?;
        if !advance(&mut area.summary_counter, &withdraw.stamp)? {
            return Ok(Reply::Repeat);
        }
        let (reason, what) = match withdraw.uncertified {
            true => (FallbackReason::Uncertified, "has no summary"),
            false => (FallbackReason::Withdrawn, "withdrew its summary"),
        };
        if !Bug::WithdrawalIgnored.is_planted() {
            area.stale = Some(reason);
        }
        let detail = format!("{what}: {}", withdraw.cause);
        area.tell(&withdraw.stamp.area, step, EventKind::Withdrew, detail);
        Ok(Reply::Done)
    }

    pub(crate) fn submit(&mut self, submit: Submit, step: &mut Step) -> Outcome {
        let Submit { stamp, version } = submit;
        let id = &stamp.area;
        if self.caller(id)?.last_version.as_ref() == Some(&version) {
            return Ok(Reply::Repeat);
        }
        let admitted = self.admit(id, &version);
        let area = self.writer(&stamp)?;
        // A refused submit uses up its counter too, so a delayed copy can't succeed later.
        let fresh = advance(&mut area.summary_counter, &stamp)?;
        if let (true, Err(refusal)) = (fresh, &admitted) {
            // Waking the area here would let one that retries on every change spin.
            let detail = format!("version {} was refused: {refusal}", version.number);
            step.tell(id, EventKind::Refused, detail);
        }
        admitted?;
        require!(fresh, Overtaken, "write {} was refused", stamp.counter);

        let detail = format!("saved version {} ({})", version.number, version.quality);
        area.tell(id, step, EventKind::Submitted, detail);
        area.stale = None;
        area.terms = version.terms.clone();
        area.last_version = Some(version.clone());
        self.cycle_mut(version.cycle)?.bytes_in += version.bytes;
        let area = stamp.area;
        step.records.push(Record::Version { area, version });
        Ok(Reply::Done)
    }

    fn admit(&self, id: &str, version: &Version) -> Result<(), Refusal> {
        version.terms.check(self.settings.live)?;
        let last = self.areas[id].last_version.as_ref();
        let last = last.map_or(0, |last| last.number);
        require!(
            version.number > last && version.number < u64::MAX,
            Version,
            "version {} does not follow version {last}",
            version.number
        );
        let cycle = self.present(version.cycle)?;
        require!(
            cycle.closed_at.is_none(),
            GateClosed,
            "the gate of cycle {} has closed",
            cycle.number
        );
        require!(
            (version.start, version.periods) == (cycle.start, cycle.periods),
            Cycle,
            "cycle {} has {} periods from {}, and the summary has {} from {}",
            cycle.number,
            cycle.periods,
            cycle.start,
            version.periods,
            version.start
        );
        let feeders = self.feeders(id);
        require!(
            version.ties == feeders || Bug::TiesUnchecked.is_planted(),
            Ties,
            "the summary assumes other ties than the registry's, which are {feeders:?}"
        );
        Ok(())
    }

    /// The first result stands. Reports carry no counter, since their order doesn't matter.
    pub(crate) fn report(&mut self, report: Report, step: &mut Step) -> Outcome {
        let verification = &report.verification;
        check_text(&verification.detail)?;
        verification.nearest_safe.map_or(Ok(()), check_exchange)?;
        let area = self.caller(&report.area)?;
        area.check_incarnation(report.incarnation)?;
        // For a repeat too, since its answer lets the area follow what it has verified.
        area.check_ties(report.ties_revision)?;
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
