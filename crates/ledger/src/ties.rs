//! The rules for feeder sections that either of two neighbours can feed.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use summary::{FallbackReason, PERIOD};

use crate::area::Area;
use crate::checks::{MAX_TIES_PER_AREA, check_text};
use crate::orders::about_tie;
use crate::outcome::require;
use crate::record::Step;
use crate::{
    AddTie, Cycle, EventKind, Ledger, Outcome, Refusal, RemoveTie, Reply, Rule, Sighting, Spell,
    Standing, Switch, Tie, check_name,
};

/// How far ahead of the registry's clock a plant's may be, and still count as right.
pub(crate) const CLOCK_TOLERANCE: SignedDuration = SignedDuration::from_secs(5);
/// A switch that is dated further ahead may not have happened yet.
const MOST_AHEAD: SignedDuration = SignedDuration::from_mins(1);
/// After this many cycles with no result, an area's last outputs ended before any reading that counts.
const MOST_MISSED: u64 = 8;

impl Area {
    fn note_ties(&mut self, id: &str, step: &mut Step, change: String) {
        if self.last_version.is_some() {
            self.stale = Some(FallbackReason::TieSwitched);
        }
        self.revise_ties(id, step, change);
    }

    pub(crate) fn revise_ties(&mut self, id: &str, step: &mut Step, change: String) {
        self.ties_revision += 1;
        self.tell(id, step, EventKind::Switched, change);
    }
}

impl Ledger {
    pub(crate) fn order_tie(&mut self, add: AddTie, seen: u64, step: &mut Step) -> Outcome {
        let id = add.tie.clone();
        let reply = self.order(add, seen, step)?;
        if reply == Reply::Done && self.settings.live {
            self.ties_added.insert(id, step.at);
        }
        Ok(reply)
    }

    /// An untimely report moves no section without a dispute, and settles none. One that is dated well ahead
    /// may be a plan. One from before the tie was added contradicts that order, unless it may have crossed it.
    pub(crate) fn report_switch(
        &mut self,
        area: String,
        switch: Switch,
        came: Option<Timestamp>,
        step: &mut Step,
    ) -> Outcome {
        // A stamp that is still to come is from clocks that have since been put back.
        let added = self.ties_added.get(&switch.tie).map(|it| step.at.min(*it));
        // After a restore, the order is repeated later than the reports that it first preceded.
        let lost = came.filter(|it| self.may_have_lost_report(&switch.tie, &area, *it));
        let added = added.map(|it| lost.map_or(it, |came| it.min(came)));
        let is_untimely = |at: Timestamp| {
            at.duration_since(step.at) > MOST_AHEAD
                || added.is_some_and(|it| it.duration_since(at) > PERIOD)
        };
        let is_doubtful = self.settings.live
            && switch.at.is_some_and(is_untimely)
            && (self.tie(&switch.tie)).is_some_and(|it| it.disputed || it.feeder != switch.feeder);
        let id = switch.tie.clone();
        let reply = match came {
            Some(came) => self.switch_that_came(area, switch, came, step)?,
            None => self.switch(Some(area), switch, step)?,
        };
        if is_doubtful && reply == Reply::Done && !self.ties[&id].disputed {
            let tie = Tie {
                disputed: true,
                ..self.ties[&id].clone()
            };
            self.set_tie(id, tie, step)?;
        }
        Ok(reply)
    }

    pub(crate) fn add_tie(&mut self, add: AddTie, step: &mut Step) -> Outcome {
        let (id, feeder) = (add.tie.clone(), add.feeder.clone());
        let reply = self.join(add, step)?;
        let tie = &self.ties[&id];
        // Once it has switched, its first feeder no longer matters.
        require!(
            tie.feeder == feeder || tie.has_switched(),
            Ties,
            "tie {id} was added with {} as its feeder: to change that, `admin remove-tie` first",
            tie.feeder
        );
        if reply == Reply::Done {
            self.meet_section(&feeder, &id);
            self.doubt_tie(&id, step.at);
            // Above any that a removed tie of this name had, so its late switches are refused.
            let revision = self.last_order(&about_tie(&id));
            let now = self.cycle.as_ref().and_then(|it| self.now(it, step));
            let tie = self.ties.get_mut(&id).expect("it was just added");
            tie.revision = revision;
            if let Some(removed) = self.removed_ties.remove(&id) {
                tie.succeed(removed, now);
            }
        }
        Ok(reply)
    }

    /// It undoes the adding. A section that has moved since a reading is in no other figure, so
    /// its tie stays until the next.
    pub(crate) fn remove_tie(&mut self, remove: RemoveTie, step: &mut Step) -> Outcome {
        let RemoveTie { tie: id, note } = remove;
        check_name(&id).and(check_text(&note))?;
        let Some(tie) = self.ties.get(&id).cloned() else {
            let was_known = self.last_order(&about_tie(&id)) > 0;
            require!(was_known, NotEnrolled, "there is no tie {id}");
            return Ok(Reply::Repeat);
        };
        let ends = [&tie.feeder, &tie.neighbour];
        for area in ends {
            let is_retired = self.areas[area].standing == Standing::Retired;
            require!(
                is_retired || !tie.has_switched() || self.section_gained(area, &id).is_none(),
                Ties,
                "the fallback of {area} counts on tie {id}: remove it after that area's next reading"
            );
        }
        self.ties.remove(&id);
        self.ties_added.remove(&id);
        self.settle_tie(&id, None);
        for name in ends {
            self.forget_section(name, &id);
            let area = self.area_mut(name)?;
            area.ties.remove(&id);
            area.note_ties(name, step, format!("tie {id} was removed: {note}"));
        }
        if tie.switched_at != Timestamp::UNIX_EPOCH {
            let spells = Vec::new();
            self.removed_ties.insert(id, Tie { spells, ..tie });
        }
        Ok(Reply::Done)
    }

    /// A study of some past day has no present. A live exchange that has been down does.
    fn now(&self, cycle: &Cycle, step: &Step) -> Option<Timestamp> {
        (cycle.keeps_time(step.at) || self.settings.live || cycle.start > step.at)
            .then_some(step.at)
    }

    pub(crate) fn join(&mut self, add: AddTie, step: &mut Step) -> Outcome {
        let AddTie {
            tie: id,
            feeder,
            neighbour,
        } = add;
        check_name(&id)?;
        require!(feeder != neighbour, Malformed, "tie {id} needs two areas");
        if let Some(tie) = self.ties.get(&id) {
            require!(
                tie.joins(&feeder) && tie.joins(&neighbour),
                Ties,
                "tie {id} already joins other areas"
            );
            return Ok(Reply::Repeat);
        }
        for area in [&feeder, &neighbour] {
            require!(
                self.area_mut(area)?.standing != Standing::Retired,
                NotEnrolled,
                "area {area} is retired"
            );
            require!(
                self.ties_of(area).count() < MAX_TIES_PER_AREA,
                Malformed,
                "area {area} already has {MAX_TIES_PER_AREA} ties"
            );
        }
        let tie = Tie::new(feeder, neighbour);
        self.set_tie(id, tie, step)
    }

    pub(crate) fn switch(
        &mut self,
        by: Option<String>,
        switch: Switch,
        step: &mut Step,
    ) -> Outcome {
        let dated = by.as_deref().zip(switch.at);
        if dated.is_some_and(|(area, at)| self.take_known(area, &switch, at, step)) {
            return Ok(Reply::Repeat);
        }
        let Some(tie) = self.tie_to_switch(&switch)? else {
            return Ok(Reply::Repeat);
        };
        let (id, feeder, was_disputed) = (&switch.tie, &switch.feeder, tie.disputed);
        let doubt = dated.and_then(|(area, at)| tie.doubt(area, feeder, at));
        let mut tie = tie.with_spells();
        let at = self.judge(&mut tie, by.as_deref(), &switch, Cycle::no_later_than, step)?;
        tie.disputed = doubt.unwrap_or(tie.disputed);
        let cycle = self.present(step.cycle)?;
        let at = at.map(|at| cycle.no_later_than(at, step.at));
        let (keeps_time, now) = (cycle.keeps_time(step.at), self.now(cycle, step));
        // Without a time an administrator speaks for the present, so older news and readings no longer count.
        if let (None, Some(at)) = (&by, at.or(now)) {
            tie.switched_at = at;
        }
        self.settle_tie(id, at);
        self.pin_reading(&tie.feeder);
        self.pin_reading(&tie.neighbour);
        match (by, at) {
            (Some(area), Some(at)) => tie.file(&area, &tie.reports[&area].clone(), at),
            (None, Some(at)) => tie.begin(Spell::new(feeder, Some(at))),
            (_, None) if *feeder == tie.feeder => {}
            // It corrects the last switch, and is no new one.
            (None, None) if was_disputed => tie.begin(Spell::new(feeder, tie.last_began())),
            (by, None) => {
                // A trial's dates may be ahead of the clock, but it follows all that is known.
                let read = [&tie.feeder, &tie.neighbour].map(|area| self.read_at(area));
                let since = match (keeps_time, by) {
                    (true, _) => now,
                    (false, None) => read
                        .into_iter()
                        .chain([now, tie.last_began()])
                        .max()
                        .flatten(),
                    (false, Some(_)) => None,
                };
                self.keeping_readings(id, &mut tie, |tie| tie.begin(Spell::new(feeder, since)))
            }
        }
        self.keeping_readings(id, &mut tie, Tie::forget_old_spells);
        self.set_tie(switch.tie, tie, step)
    }

    /// Whether the switch is known. It still counts as the area's last word, though no summary goes stale.
    fn take_known(&mut self, id: &str, switch: &Switch, at: Timestamp, step: &mut Step) -> bool {
        let (name, feeder) = (&switch.tie, switch.feeder.clone());
        let (Some(tie), Some(area)) = (self.ties.get_mut(name), self.areas.get_mut(id)) else {
            return false;
        };
        if tie.has_report(id, &feeder, Some(at)) {
            return true;
        }
        let is_known = tie.joins(id) && tie.knows(id, &feeder, at);
        if is_known {
            let detail = format!("reported a known switch of tie {name}, to {feeder} at {at}");
            tie.reports.insert(id.to_owned(), Sighting { feeder, at });
            area.tell(id, step, EventKind::Upkeep, detail);
        }
        is_known
    }

    /// Where a report's time contradicts the order of the log, either a clock is wrong or the news
    /// is late, and nothing can tell which. So the tie is then disputed. Returns when it switched.
    pub(crate) fn judge(
        &self,
        tie: &mut Tie,
        by: Option<&str>,
        switch: &Switch,
        no_later_than: fn(&Cycle, Timestamp, Timestamp) -> Timestamp,
        step: &Step,
    ) -> Result<Option<Timestamp>, Refusal> {
        let cycle = self.present(step.cycle)?;
        let early = format!("tie {} can't have switched at", switch.tie);
        let (Some(dated), Some(area)) = (switch.at, by) else {
            require!(
                by.is_none() || !self.settings.live,
                Malformed,
                "a live exchange needs the time of each switch"
            );
            (switch.at).map_or(Ok(()), |at| self.check_reached(&early, at, step))?;
            let unstuck = tie.switched_at.min(cycle.start).min(step.at);
            (tie.switched_at, tie.disputed) = (switch.at.unwrap_or(unstuck), false);
            return Ok(switch.at);
        };
        self.check_reached(&early, dated, step)?;
        let at = no_later_than(cycle, dated, step.at);
        let moves = switch.feeder != tie.feeder;
        let is_fast = dated.duration_since(at) > CLOCK_TOLERANCE;
        // A fast clock could make late news look newer than what the neighbour has just reported.
        let follows_neighbour = tie.reports.iter().any(|(other, last)| {
            other != area && last.feeder == tie.feeder && at.duration_since(last.at) < PERIOD
        });
        tie.disputed = match tie.disputed {
            true => at <= tie.switched_at,
            false => moves && at < tie.switched_at,
        } || (moves && is_fast && follows_neighbour);
        tie.switched_at = tie.switched_at.max(at);
        let feeder = switch.feeder.clone();
        (tie.reports).insert(area.to_owned(), Sighting { feeder, at: dated });
        Ok(Some(at))
    }

    /// `None` for a repeat.
    pub(crate) fn tie_to_switch(&self, switch: &Switch) -> Result<Option<Tie>, Refusal> {
        let id = &switch.tie;
        let Some(tie) = self.ties.get(id) else {
            return Err(Rule::NotEnrolled.refuse(format_args!("there is no tie {id}")));
        };
        let revision = switch.revision.saturating_add(1);
        if (revision, switch.token, &switch.feeder) == (tie.revision, tie.token, &tie.feeder) {
            return Ok(None);
        }
        require!(
            switch.revision == tie.revision,
            Ties,
            "tie {id} is at revision {}, not {}",
            tie.revision,
            switch.revision
        );
        require!(
            tie.joins(&switch.feeder) && self.areas[&switch.feeder].standing != Standing::Retired,
            Malformed,
            "area {} can't feed tie {id}",
            switch.feeder
        );
        Ok(Some(Tie {
            revision,
            token: switch.token,
            ..tie.clone()
        }))
    }

    /// Both summaries go stale in the same step as the tie changes, so no gate sees a mix.
    pub(crate) fn set_tie(&mut self, id: String, tie: Tie, step: &mut Step) -> Outcome {
        for name in [&tie.feeder, &tie.neighbour] {
            let area = self.area_mut(name)?;
            area.ties.insert(id.clone());
            let detail = match tie.disputed {
                true => tie.dispute(&id),
                false => format!("tie {id} is now fed by {}", tie.feeder),
            };
            area.note_ties(name, step, detail);
        }
        self.ties.insert(id, tie);
        Ok(Reply::Done)
    }

    pub(crate) fn ties_of(&self, area: &str) -> impl Iterator<Item = (&String, &Tie)> {
        let ids = self.areas.get(area).into_iter().flat_map(|area| &area.ties);
        ids.map(|id| (id, &self.ties[id]))
    }

    /// As in [`crate::AreaView::unheeded`]. Only a period with a result can have outputs.
    pub(crate) fn unheeded(&self, area: &str) -> BTreeMap<String, Timestamp> {
        let fed = self.ties_of(area);
        let fed = fed.filter(|(_, tie)| tie.feeder == area && tie.has_switched());
        let ends = fed.filter_map(|(id, tie)| {
            let (other, cycle) = (&self.areas[&tie.neighbour], self.cycle.as_ref()?);
            let has_saved = other.stale != Some(FallbackReason::TieSwitched)
                && (other.last_version.iter()).any(|it| it.ties.get(id) == Some(&tie.feeder));
            let has_heard = has_saved || tie.has_reported_last(&tie.neighbour);
            let missed = (cycle.number).saturating_sub(other.last_report.as_ref()?.cycle + 1);
            if has_heard || missed > MOST_MISSED {
                return None;
            }
            let end = cycle.start.checked_sub(PERIOD * missed as i32).ok()?;
            Some((id.clone(), end))
        });
        ends.collect()
    }

    /// The feeding area of each of an area's ties.
    pub(crate) fn feeders(&self, area: &str) -> BTreeMap<String, String> {
        let feeder = |(id, tie): (&String, &Tie)| (id.clone(), tie.feeder.clone());
        self.ties_of(area).map(feeder).collect()
    }
}
