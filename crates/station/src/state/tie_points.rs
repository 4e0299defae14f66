//! What a tie's points say of its feeder.
//!
//! Only a closing is reported, since an open breaker doesn't show that the neighbour's is closed. While
//! the registry has another feeder than the points allow, the area's input isn't trusted.

use agent::Setting;
use ledger::Tie;

use super::State;
use crate::inputs::{Switch, TIE_SWITCHES};
use crate::telecontrol::{Point, PointId, PointKind, PointState};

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

    fn own_switch(&self, tie: &str, at: jiff::Timestamp) -> Option<Switch> {
        Some(Switch {
            tie: tie.into(),
            at,
            feeder: self.own_id()?.clone(),
            is_receipt: false,
        })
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
            let is_news = |it: &Switch| state.is_on && (was_known || it.feeder != *feeder);
            self.own_switch(name, at).filter(is_news)
        });
        self.queue_switches(switch);
    }

    /// Reports a closing whose opening was missed, and settles a dispute. A state that is only repeated
    /// keeps its date, so neighbours can't trade a section for ever.
    pub(super) fn claim_ties(&mut self) {
        let settled = |it: &&Setting| it.is_live && !self.awaits_switch(it);
        let Some(setting) = self.heard.as_ref().filter(settled) else {
            return;
        };
        let claims = setting.ties.iter().filter_map(|(name, tie)| {
            let (state, is_vouched_for) = self.tie_state(name, setting)?;
            let at = match tie.disputed {
                true => state.confirmed,
                false => state.since,
            };
            let is_news = state.is_on && is_vouched_for && at > tie.switched_at;
            (self.own_switch(name, at))
                .filter(|it| is_news && (tie.disputed || it.feeder != tie.feeder))
        });
        self.queue_switches(Vec::from_iter(claims));
    }

    /// When a source last showed a closing that is being reported. No document says when that came.
    pub(super) fn last_shown(&self, switch: &Switch) -> Option<jiff::Timestamp> {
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
