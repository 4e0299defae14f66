//! What a tie's points say of its feeder.
//!
//! Only a closing is reported, since an open breaker doesn't show that the neighbour's is closed. While
//! the registry has another feeder than the points allow, the area's input isn't trusted.
//!
//! A point that is still on after a switch to the neighbour disputes the tie, so that the neighbour holds too. Both
//! breakers may be closed for a transfer, or the section may have come back unseen. The side that opens settles that.

use agent::Setting;
use jiff::{SignedDuration, Timestamp};
use ledger::Tie;

use super::State;
use crate::inputs::{Switch, TIE_SWITCHES};
use crate::telecontrol::{Point, PointId, PointKind, PointState, Points, Switchgear};

/// How long both breakers may be closed before the neighbour is told.
const TRANSFER: SignedDuration = SignedDuration::from_secs(10);
/// A point disputes a switch by a report that is dated just this much before it. Either side knows it by that.
const JUST: SignedDuration = SignedDuration::from_millis(1);

/// The area whose point has disputed the tie, if that is why it is disputed.
pub(super) fn objector(tie: &Tie) -> Option<&String> {
    let mut reports = tie.reports.iter().filter(|_| tie.disputed);
    let own = reports.find(|(area, it)| it.feeder == **area && it.at + JUST == tie.switched_at);
    own.map(|it| it.0)
}

impl State {
    fn own_id(&self) -> Option<&String> {
        Some(&self.revision.value.as_ref().ok()?.area.settings.id)
    }

    /// Those of its points that no later switch has replaced.
    fn tie_points<'a>(
        &'a self,
        name: &'a str,
        setting: &'a Setting,
    ) -> impl Iterator<Item = (&'a PointId, &'a Point)> {
        let tie = setting.ties.get(name).zip(self.own_id());
        self.record.points.states.iter().filter(move |(id, point)| {
            // A switch's own date counts where it has one, since it may reach the registry late.
            let gives_way = |(tie, own): (&Tie, _)| match setting.is_live {
                true => !self.is_vouched_for(id) && point.state.confirmed < tie.switched_at,
                false => self.gives_way(id, point, Some(&tie.feeder == own)),
            };
            (id.kind, &*id.name) == (PointKind::Tie, name) && !tie.is_none_or(gives_way)
        })
    }

    /// It is on if all of its points are. With whether a gateway vouches for them all.
    pub(super) fn tie_state(&self, name: &str, setting: &Setting) -> Option<(PointState, bool)> {
        let points = self.tie_points(name, setting);
        let states = points.map(|(id, point)| (point.state, self.is_vouched_for(id)));
        states.reduce(|one, other| {
            let state = PointState {
                is_on: one.0.is_on && other.0.is_on,
                since: one.0.since.max(other.0.since),
                confirmed: one.0.confirmed.min(other.0.confirmed),
            };
            (state, one.1 && other.1)
        })
    }

    fn own_switch(&self, tie: &str, at: Timestamp) -> Option<Switch> {
        Some(Switch {
            tie: tie.into(),
            at,
            feeder: self.own_id()?.clone(),
            is_receipt: false,
        })
    }

    /// A new point that is found on soon after a switch may have yet to open, so that is no closing.
    pub(super) fn undate_first_looks(&self, told: &Switchgear, points: &mut Points) {
        let Some(setting) = self.heard.as_ref().filter(|it| it.is_live) else {
            return;
        };
        let first_looks = told.points.iter().filter(|it| {
            it.id.kind == PointKind::Tie
                && !it.has_moved
                && !self.record.points.states.contains_key(&it.id)
        });
        for id in first_looks.map(|it| &it.id) {
            if let Some((tie, point)) = setting.ties.get(&id.name).zip(points.states.get_mut(id))
                && !tie.reports.is_empty()
                && point.state.since < tie.switched_at + grid::PERIOD
            {
                point.state.since = point.state.since.min(tie.switched_at);
            }
        }
    }

    /// A closing that was seen is reported whatever the registry said last, which may be old news.
    pub(super) fn take_tie_move(&mut self, name: &str, was_known: bool) {
        let switch = self.heard.as_ref().and_then(|setting| {
            let (state, _) = self.tie_state(name, setting)?;
            let queued = self.record.switches.iter().rfind(|it| it.tie == name);
            let feeder = queued.map_or(&setting.ties[name].feeder, |it| &it.feeder);
            // A trial's time is its cycle's.
            let at = match setting.is_live {
                true => state.since,
                false => setting.start,
            };
            let is_later = !setting.is_live || at > setting.ties[name].switched_at;
            let is_news =
                |it: &Switch| state.is_on && (was_known || it.feeder != *feeder && is_later);
            self.own_switch(name, at).filter(is_news)
        });
        self.queue_switches(switch);
    }

    pub(super) fn claim_ties(&mut self) {
        let settled = |it: &&Setting| it.is_live && !self.awaits_switch(it);
        let Some(setting) = self.heard.as_ref().filter(settled) else {
            return;
        };
        let claims = setting.ties.iter().filter_map(|(name, tie)| {
            let (state, is_vouched_for) = self.tie_state(name, setting)?;
            // A restored registry may lack a closing that was seen before the point turned invalid.
            let is_lost = state.is_on && state.since > tie.switched_at && !tie.disputed;
            let (feeder, at) = self
                .claim(tie, state)
                .filter(|_| is_vouched_for || is_lost)?;
            Some(Switch {
                feeder: feeder.clone(),
                ..self.own_switch(name, at)?
            })
        });
        let claims = Vec::from_iter(claims);
        let own = self.own_id().cloned();
        let openings = claims.iter().filter(|it| Some(&it.feeder) != own.as_ref());
        (self.switching.openings).extend(openings.map(|it| (it.tie.clone(), it.clone())));
        self.queue_switches(claims);
    }

    /// What a valid point has to report. A state that is only repeated keeps its date, so neighbours can't trade
    /// a section for ever.
    fn claim<'a>(&'a self, tie: &'a Tie, state: PointState) -> Option<(&'a String, Timestamp)> {
        let (own, last) = (self.own_id()?, tie.switched_at);
        let other = [&tie.feeder, &tie.neighbour]
            .into_iter()
            .find(|it| *it != own)?;
        let (is_later, has_stayed) = (state.since > last, state.confirmed > last);
        match (state.is_on, tie.disputed, objector(tie)) {
            // Each side has said that it is closed, and this one no longer is.
            (false, _, Some(_)) => Some((other, state.since.max(last + JUST))),
            (false, _, None) => None,
            (true, false, _) if tie.feeder == *own => None,
            (true, true, None) => has_stayed.then_some((own, state.confirmed)),
            // Its opening was missed.
            (true, ..) if is_later => Some((own, state.since)),
            (true, true, Some(_)) => None,
            (true, false, _) => {
                (has_stayed && self.time() > last + TRANSFER).then(|| (own, last - JUST))
            }
        }
    }

    /// When a source last showed a closing that is being reported. No document says when that came.
    pub(super) fn last_shown(&self, switch: &Switch) -> Option<Timestamp> {
        let setting = self.heard.as_ref().filter(|it| it.is_live)?;
        let is_own = |id: &PointId| (id.kind, &id.name) == (PointKind::Tie, &switch.tie);
        let points = self.record.points.states.iter().filter(|it| is_own(it.0));
        let shown = points.map(|(_, it)| it.state.is_on.then_some(it.state.confirmed));
        let is_closing =
            setting.ties.contains_key(&switch.tie) && switch.feeder == *self.own_id()?;
        shown.min()?.filter(|it| is_closing && *it >= switch.at)
    }

    /// How the points contradict the feeders in `setting`, or why they leave one unknown.
    pub(super) fn contradiction(&self, setting: &Setting) -> Option<String> {
        setting.ties.iter().find_map(|(name, tie)| {
            let (own, (state, _)) = (self.own_id()?, self.tie_state(name, setting)?);
            let mut points = self.tie_points(name, setting);
            if let Some((id, _)) = points.find(|it| self.has_lapsed(it.0, it.1)) {
                return Some(self.lapse_of(id, TIE_SWITCHES));
            }
            let word = if state.is_on { "on" } else { "off" };
            (state.is_on != (tie.feeder == *own)).then(|| {
                format!(
                    "the point of tie {name} is {word}, but the registry has {} as its feeder. If {} \
                     feeds it, deliver that in {TIE_SWITCHES}",
                    tie.feeder, tie.neighbour
                )
            })
        })
    }
}
