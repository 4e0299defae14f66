//! The rules for who takes part.

use summary::FallbackReason;

use crate::area::Area;
use crate::checks::{check_name, check_text};
use crate::outcome::require;
use crate::record::Step;
use crate::submit::MAX_VERSION;
use crate::{
    Enrol, EventKind, Ledger, Limits, Outcome, Refusal, Reply, Revoke, SetStanding, Standing,
};

impl Ledger {
    /// Puts the area's own reading in an application that is older. Whoever held a revoked area's
    /// key may have dated that ahead, so there it counts from when it came.
    pub(crate) fn sparing_reading(&self, mut enrol: Enrol) -> Result<Enrol, Refusal> {
        let limits = self.check_application(&enrol)?;
        if let Some(area) = self.areas.get(&enrol.area)
            && (area.standing != Standing::Revoked
                || self.read_at(&enrol.area) > Some(enrol.fallback.metered_at))
            && self.has_reading(&enrol.area)
            && area.fallback.metered_at > enrol.fallback.metered_at
            && area.fallback.check_within(&limits).is_ok()
        {
            enrol.fallback = area.fallback.clone();
        }
        Ok(enrol)
    }

    pub(crate) fn enrol(&mut self, enrol: Enrol, step: &mut Step) -> Outcome {
        let limits = self.check_application(&enrol)?;
        let id = enrol.area.clone();
        let new = || Area::new(enrol.clone());
        let area = self.areas.entry(id.clone()).or_insert_with(new);
        let before = area.clone();
        // A running area's fallback is newer than any application's.
        if area.standing != Standing::Active || area.fallback.check_within(&limits).is_err() {
            area.fallback = enrol.fallback;
        }
        // No rule lets a version get there now, and none could follow it.
        area.last_version.take_if(|last| last.number > MAX_VERSION);
        if area.last_version.is_none() && before.last_version.is_some() {
            area.stale = Some(FallbackReason::Missing);
        }
        if area.enrolled.as_ref() != Some(&enrol.terms) {
            area.enrolled = Some(enrol.terms.clone());
            area.take_terms(enrol.terms);
        }
        (area.operator, area.needs_proof) = (enrol.operator, true);
        if *area == before {
            return Ok(Reply::Repeat);
        }
        (area.refused_summary, area.refused_fallback) = (None, None);
        let detail = format!("enrolled under operator {}, for {limits}", area.operator);
        area.tell(&id, step, EventKind::Enrolled, detail);
        if area.operator != before.operator {
            self.note_sale(&id, step);
        }
        Ok(Reply::Done)
    }

    fn check_application(&self, enrol: &Enrol) -> Result<Limits, Refusal> {
        self.check_enrolment(enrol)?;
        enrol.terms.check_plausible()?;
        let limits = enrol.terms.limits();
        enrol.fallback.check_within(&limits)?;
        Ok(limits)
    }

    pub(crate) fn check_enrolment(&self, enrol: &Enrol) -> Result<(), Refusal> {
        require!(self.cycle.is_some(), Cycle, "the exchange has not begun");
        check_name(&enrol.area)?;
        check_name(&enrol.operator)?;
        enrol.terms.check(self.settings.live)?;
        enrol.fallback.check()
    }

    pub(crate) fn set_standing(&mut self, change: SetStanding, step: &mut Step) -> Outcome {
        let id = &change.area;
        check_text(&change.note)?;
        require!(
            change.standing != Standing::Retired || !self.feeders(id).values().any(|f| f == id),
            Ties,
            "area {id} still feeds a tie section, whose load would drop out of schedules"
        );
        let area = self.area_mut(id)?;
        if area.standing == change.standing {
            return Ok(Reply::Repeat);
        }
        let was = std::mem::replace(&mut area.standing, change.standing);
        if !change.standing.may_call() {
            // Whoever held its key may have written the summary, so reinstating doesn't revive it.
            area.stale = Some(FallbackReason::Revoked);
        }
        let detail = format!("{} by an administrator: {}", change.standing, change.note);
        area.tell(id, step, EventKind::Standing, detail);
        self.keyless.remove(id);
        self.note_leaving(id, was.may_call() && change.standing == Standing::Retired);
        Ok(Reply::Done)
    }

    pub(crate) fn revoke(&mut self, revoke: Revoke, step: &mut Step) -> Outcome {
        check_name(&revoke.serial)?;
        check_text(&revoke.note)?;
        revoke.notice.as_deref().map_or(Ok(()), check_text)?;
        let earlier = self.revoked.get(&revoke.serial);
        if earlier.is_some_and(|earlier| earlier.notice.is_some() || revoke.notice.is_none()) {
            return Ok(Reply::Repeat);
        }
        // The cycle's start must agree too, so one replica's wrong clock can't lift a revocation.
        let start = self.cycle.as_ref().map(|cycle| cycle.start);
        let now = start.min(Some(step.at));
        self.revoked.retain(|_, it| Some(it.expires) >= now);
        let detail = format!("certificate {} revoked: {}", revoke.serial, revoke.note);
        self.revoked.insert(revoke.serial.clone(), revoke);
        step.announce(EventKind::Revoked, detail);
        Ok(Reply::Done)
    }
}
