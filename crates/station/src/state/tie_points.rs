//! What a tie's points say of its feeder.
//!
//! Only a closing is reported, since an open breaker doesn't show that the neighbour's is closed. While
//! the registry has another feeder than the points allow, the area's input isn't trusted.

use agent::Setting;

use super::State;
use crate::inputs::{Switch, TIE_SWITCHES};
use crate::telecontrol::{PointKind, PointState};

impl State {
    fn own_id(&self) -> Option<&String> {
        Some(&self.revision.value.as_ref().ok()?.area.settings.id)
    }

    /// It is on if all of its points are. With whether a gateway vouches for them all.
    pub(super) fn tie_state(&self, name: &str, setting: &Setting) -> Option<(PointState, bool)> {
        let tie = setting.ties.get(name)?;
        let row = Some(tie.feeder == *self.own_id()?);
        let points = self.record.points.states.iter().filter(|(id, point)| {
            // A switch's own date counts where it has one, since it may reach the registry late.
            let gives_way = match setting.is_live {
                true => !self.is_vouched_for(id) && point.state.confirmed < tie.switched_at,
                false => self.gives_way(id, point, row),
            };
            (id.kind, &*id.name) == (PointKind::Tie, name) && !gives_way
        });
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

    /// How the points contradict the feeders in `setting`, if they do.
    pub(super) fn contradiction(&self, setting: &Setting) -> Option<String> {
        setting.ties.iter().find_map(|(name, tie)| {
            let (own, (state, _)) = (self.own_id()?, self.tie_state(name, setting)?);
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
