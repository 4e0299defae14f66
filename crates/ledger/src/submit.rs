//! The rules for saving a summary, and what keeps one area's summaries from harming the others.

use planted::Bug;
use summary::FallbackReason;

use crate::area::advance;
use crate::outcome::require;
use crate::record::Step;
use crate::terms::SupplyRule;
use crate::{
    EventKind, Ledger, Limits, Outcome, Record, Refusal, Reply, Rule, Stamp, Submit, Terms, Version,
};

/// How much one area may save in one cycle: an ordinary update every two seconds.
pub const MAX_BYTES_PER_CYCLE: u64 = 64_000_000;
/// The highest that JSON readers hold exactly.
pub(crate) const MAX_VERSION: u64 = 1 << 53;
/// Past this, a version may rise only by a step, so there is always room for the next.
const FREE_VERSIONS: u64 = MAX_VERSION / 2;
const VERSION_STEP: u64 = 1000;

impl Ledger {
    /// Refuses a submit that is beyond its area's enrolment, before anyone stores it. Otherwise it
    /// gives the limits for [`crate::check_summary`].
    pub fn vet(&self, submit: &Submit) -> Result<Limits, Refusal> {
        self.vet_by(submit, Terms::check_supply)
    }

    /// Refuses a plan that no summary of this area could have.
    pub fn vet_plan(
        &self,
        area: &str,
        mut plan: impl Iterator<Item = [f64; 2]>,
    ) -> Result<(), Refusal> {
        let limits = self.area(area)?.terms.limits();
        plan.try_for_each(|it| crate::bounds::check_plan(it, &limits))
    }

    fn vet_by(&self, submit: &Submit, supply_rule: SupplyRule) -> Result<Limits, Refusal> {
        let area = self.area(&submit.stamp.area)?;
        let version = &submit.version;
        if area.last_version.as_ref() == Some(version) {
            return Ok(Limits::either_way(f64::INFINITY));
        }
        require!(
            submit.names_proof || !area.needs_proof,
            Limits,
            "the summary names no proof, so it is uncertified"
        );
        version.terms.check_prices(area.enrolled())?;
        supply_rule(&version.terms, area.enrolled())?;
        require!(
            area.bytes_in + version.bytes <= MAX_BYTES_PER_CYCLE,
            Limits,
            "an area may save {} MB of summaries in one cycle",
            MAX_BYTES_PER_CYCLE / 1_000_000
        );
        Ok(area.terms.limits())
    }

    pub(crate) fn submit(
        &mut self,
        submit: Submit,
        checked: Option<Limits>,
        supply_rule: SupplyRule,
        step: &mut Step,
    ) -> Outcome {
        let (id, version) = (submit.stamp.area.clone(), &submit.version);
        let last = self.caller(&id)?.last_version.as_ref();
        let last = last.map_or(0, |last| last.number);
        let most = (last.max(FREE_VERSIONS).saturating_add(VERSION_STEP)).min(MAX_VERSION);
        let vetted = version.terms.check_plausible().and_then(|()| {
            require!(
                version.number <= most,
                Limits,
                "version {} is too high: the most is now {most}",
                version.number
            );
            self.vet_by(&submit, supply_rule).map(drop)
        });
        let terms = version.terms.clone();
        let bytes = version.bytes;
        if self.writer(&submit.stamp).is_ok() && version.ties == self.feeders(&id) {
            self.confirm_ties(&id, true, step);
        }
        let reply = self.save(submit.stamp, submit.version, vetted, step)?;
        if reply == Reply::Done {
            self.set_silent(&id, false, step)?;
            let area = self.area_mut(&id)?;
            let supply_voltage_pu = supply_rule(&terms, area.enrolled())?;
            area.take_terms(Terms {
                supply_voltage_pu,
                ..terms
            });
            area.needs_proof |= submit.names_proof;
            area.bytes_in += bytes;
            area.refused_summary = None;
            // It ends as it would have if it had come just before the enrolment that overtook it.
            if checked.is_some_and(|checked| !area.terms.limits().cover(&checked)) {
                area.stale = Some(FallbackReason::Withdrawn);
                let detail = "its limits were narrowed while its summary was being saved";
                area.tell(&id, step, EventKind::Withdrew, detail.into());
            }
        }
        Ok(reply)
    }

    pub(crate) fn reject(&mut self, stamp: Stamp, cause: String, step: &mut Step) -> Outcome {
        let area = self.writer(&stamp)?;
        if advance(&mut area.summary_counter, &stamp)? {
            self.object(&stamp.area, &cause, step)?;
        }
        Err(Rule::Limits.refuse(cause))
    }

    /// Only a new cause wakes the area, so one that retries on every change can't spin.
    fn object(&mut self, id: &str, cause: &str, step: &mut Step) -> Result<(), Refusal> {
        let area = self.area_mut(id)?;
        area.stale = area.stale.map(|_| FallbackReason::Uncertified);
        let detail = format!("its summary was refused: {cause}");
        if area.refused_summary.replace(detail.clone()).as_ref() != Some(&detail) {
            area.tell(id, step, EventKind::Refused, detail);
        }
        Ok(())
    }

    /// Leaves the area's terms to the caller.
    pub(crate) fn save(
        &mut self,
        stamp: Stamp,
        version: Version,
        vetted: Result<(), Refusal>,
        step: &mut Step,
    ) -> Outcome {
        let id = &stamp.area;
        if self.caller(id)?.last_version.as_ref() == Some(&version) {
            return Ok(Reply::Repeat);
        }
        let admitted = self.admit(id, &version);
        let area = self.writer(&stamp)?;
        // A refused submit uses up its counter too, so a delayed copy can't succeed later.
        let fresh = advance(&mut area.summary_counter, &stamp)?;
        if let Err(refusal) = vetted {
            if fresh {
                self.object(id, &refusal.detail, step)?;
            }
            return Err(refusal);
        }
        if let (true, Err(refusal)) = (fresh, &admitted) {
            // Waking the area here would let one that retries on every change spin.
            let detail = format!("version {} was refused: {refusal}", version.number);
            step.tell(id, EventKind::Refused, detail);
        }
        admitted?;
        require!(fresh, Overtaken, "write {} was refused", stamp.counter);

        let detail = format!("saved version {} ({})", version.number, version.quality);
        area.stale = None;
        area.last_version = Some(version.clone());
        area.tell(id, step, EventKind::Submitted, detail);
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
        (self.tie_doubts(id).next()).map_or(Ok(()), |it| Err(Rule::Ties.refuse(it)))
    }
}
