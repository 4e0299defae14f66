//! The rules for who takes part, and the limits on what anyone may write.

use summary::FallbackReason;

use crate::area::Area;
use crate::outcome::require;
use crate::record::Step;
use crate::{
    Enrol, EventKind, Fallback, Ledger, Outcome, Refusal, Reply, Revoke, SetStanding, Standing,
    Terms,
};

const MAX_NAME_BYTES: usize = 255;
pub const MAX_TEXT_BYTES: usize = 1000;
pub(crate) const MAX_TIES_PER_AREA: usize = 256;
/// Far past any real exchange or price, and small enough that no sum overflows.
const MAX_MAGNITUDE: f64 = 1e9;

impl Ledger {
    pub(crate) fn enrol(&mut self, enrol: Enrol, step: &mut Step) -> Outcome {
        require!(self.cycle.is_some(), Cycle, "the exchange has not begun");
        check_name(&enrol.area)?;
        check_name(&enrol.operator)?;
        enrol.terms.check(self.settings.live)?;
        enrol.fallback.check()?;
        let id = enrol.area.clone();
        let detail = format!("enrolled under operator {}", enrol.operator);
        let area = match self.areas.get_mut(&id) {
            Some(area) if (&area.operator, &area.terms) == (&enrol.operator, &enrol.terms) => {
                return Ok(Reply::Repeat);
            }
            Some(area) => {
                (area.operator, area.terms) = (enrol.operator, enrol.terms);
                area
            }
            None => self.areas.entry(id.clone()).or_insert(Area::new(enrol)),
        };
        area.tell(&id, step, EventKind::Enrolled, detail);
        Ok(Reply::Done)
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
        area.standing = change.standing;
        if !change.standing.may_call() {
            // Whoever held its key may have written the summary, so reinstating doesn't revive it.
            area.stale = Some(FallbackReason::Revoked);
        }
        let detail = format!("{} by an administrator: {}", change.standing, change.note);
        area.tell(id, step, EventKind::Standing, detail);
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

/// The rule for the names of areas, operators, ties and identities.
pub fn check_name(name: &str) -> Result<(), Refusal> {
    require!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
        Malformed,
        "a name needs 1 to {MAX_NAME_BYTES} bytes and no control characters, unlike {:?}",
        &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
    );
    Ok(())
}

pub(crate) fn check_text(text: &str) -> Result<(), Refusal> {
    require!(
        text.len() <= MAX_TEXT_BYTES,
        Malformed,
        "a text has {} bytes, and the limit is {MAX_TEXT_BYTES}",
        text.len()
    );
    Ok(())
}

pub(crate) fn check_exchange(exchange: [f64; 2]) -> Result<(), Refusal> {
    require!(
        exchange.iter().all(|x| x.abs() <= MAX_MAGNITUDE),
        Malformed,
        "{exchange:?} is not an exchange in MW and Mvar"
    );
    Ok(())
}

impl Fallback {
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        require!(
            self.sections.len() <= MAX_TIES_PER_AREA,
            Malformed,
            "a fallback may have {MAX_TIES_PER_AREA} tie sections at most"
        );
        for (tie, load) in &self.sections {
            check_name(tie)?;
            check_exchange(*load)?;
        }
        check_exchange(self.base)
    }
}

impl Terms {
    pub(crate) fn check(&self, live: bool) -> Result<(), Refusal> {
        require!(
            (0.0..=MAX_MAGNITUDE).contains(&self.price_per_mwh),
            Malformed,
            "price_per_mwh must be from 0 to {MAX_MAGNITUDE}"
        );
        let ranges = [self.supply_voltage_pu, self.interface_voltage_pu];
        for [low, high] in ranges.into_iter().flatten() {
            require!(
                0.0 < low && low <= high && high <= MAX_MAGNITUDE,
                Malformed,
                "[{low}, {high}] is not a voltage range"
            );
        }
        let mut errors = self.forecast_error.iter().flat_map(|e| [e.load, e.solar]);
        require!(
            errors.all(|error| (0.0..=MAX_MAGNITUDE).contains(&error)),
            Malformed,
            "a forecast error must be a fraction of 0 or more"
        );
        require!(
            !live || self.interface_voltage_pu.is_some(),
            Malformed,
            "a live exchange needs the area to state interface_voltage_pu"
        );
        require!(
            !live || self.forecast_error.is_some(),
            Malformed,
            "a live exchange needs the area to state its forecast error"
        );
        Ok(())
    }
}
