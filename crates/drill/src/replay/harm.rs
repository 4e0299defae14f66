//! Bad input may harm only the area that was given it, and only until right input comes.

use anyhow::{Result, ensure};
use ledger::Overview;
use summary::Schedule;

use super::{Gate, Replay};
use crate::control::Control;
use crate::fleet::Fleet;

impl Gate {
    /// What bad input did to the schedule of a gate that waited for every other area.
    pub(super) fn harm(&self, fleet: &Fleet, schedule: &Schedule) -> Vec<String> {
        let Some(excused) = &self.excused else {
            return Vec::new();
        };
        let harm = schedule
            .parts()
            .iter()
            .enumerate()
            .filter_map(|(area, part)| {
                let what = match part.basis.reason() {
                    Some(_) if excused.contains(&area) => return None,
                    Some(reason) => format!("had no bad input, but is on fallback: {reason}"),
                    None => fleet.ends_of(area).find_map(|(tie, _)| {
                        let (id, feeder) =
                            (&fleet.ties[tie].id, &fleet.areas[self.feeders[tie]].id);
                        (part.ties.get(id) != Some(feeder))
                            .then(|| format!("is certified as if {feeder} didn't feed {id}"))
                    })?,
                };
                Some(format!(
                    "cycle {}: {} {what}",
                    schedule.header().cycle,
                    part.area
                ))
            });
        harm.collect()
    }
}

impl Replay {
    /// Fails if a misled area's fallback isn't its meter's last reading.
    pub(super) fn metered(
        &self,
        control: &Control,
        area: usize,
        overview: &Overview,
    ) -> Result<()> {
        let Some(seen) = control
            .plant
            .seen(area)
            .filter(|_| self.misled.contains(&area))
        else {
            return Ok(());
        };
        let (read, declared) = (seen.borrow().metered_at, overview.areas[area].metered_at);
        ensure!(
            declared == read,
            "its meter was last read at {read}, but its fallback is of {declared}"
        );
        Ok(())
    }
}
