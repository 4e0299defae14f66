//! Switches that areas report again, after the log has lost them.
//!
//! They come in the order in which the areas start, and so can contradict their dates though they
//! first came in order. Each area knows when it first had its own. Where those times agree with the
//! dates, the lost log had no dispute, so this one gets none.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::record::Step;
use crate::ties::CLOCK_TOLERANCE;
use crate::{Ledger, Outcome, Reply, Sighting, Switch, Tie};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Repeated {
    by: String,
    at: Timestamp,
    came: Timestamp,
}

impl Repeated {
    /// Whether this is the tie's last switch, and both its date and its arrival are after these.
    fn follows(&self, tie: &Tie, at: Timestamp, came: Timestamp) -> bool {
        let is_last =
            !tie.disputed && tie.switched_at == self.at && tie.has_reported_last(&self.by);
        // A fast clock could make late news look new.
        let is_fast = self.at.duration_since(self.came) > CLOCK_TOLERANCE;
        // An area may know only when a later file repeated it, so its date bounds its arrival too.
        let came_first = came < self.came && came.duration_since(self.at) <= CLOCK_TOLERANCE;
        is_last && !is_fast && at < self.at && came_first
    }
}

impl Ledger {
    pub(crate) fn switch_that_came(
        &mut self,
        area: String,
        switch: Switch,
        came: Timestamp,
        step: &mut Step,
    ) -> Outcome {
        let id = switch.tie.clone();
        let Some(at) = switch
            .at
            .filter(|_| self.may_have_lost_report(&id, &area, came))
        else {
            return self.switch(Some(area), switch, step);
        };
        let is_overtaken =
            (self.ties.get(&id).zip(self.repeated_switches.get(&id))).is_some_and(|(tie, last)| {
                let is_news =
                    tie.joins(&area) && tie.reports.get(&area).is_none_or(|it| it.at < at);
                is_news
                    && last.by != area
                    && tie.feeder != switch.feeder
                    && last.follows(tie, at, came)
            });
        if is_overtaken {
            return self.file_overtaken(&area, switch, at, step);
        }
        let reply = self.switch(Some(area.clone()), switch, step)?;
        if reply == Reply::Done {
            self.repeated_switches
                .insert(id, Repeated { by: area, at, came });
        }
        Ok(reply)
    }

    /// It changes no feeder, but says who fed the tie at a reading from before the last switch.
    fn file_overtaken(
        &mut self,
        area: &str,
        switch: Switch,
        at: Timestamp,
        step: &mut Step,
    ) -> Outcome {
        let Some(mut tie) = self.tie_to_switch(&switch)? else {
            return Ok(Reply::Repeat);
        };
        self.pin_reading(&tie.feeder);
        self.pin_reading(&tie.neighbour);
        let feeder = switch.feeder;
        tie.file_as_past(area, Sighting { feeder, at });
        self.keeping_readings(&switch.tie, &mut tie, Tie::forget_old_spells);
        self.set_tie(switch.tie, tie, step)
    }
}
