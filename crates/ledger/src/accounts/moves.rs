//! A section that a tie moves after the gate shows at the meter, though no device has done anything. So it moves
//! the plan too, and only what the devices add to that is paid.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use crate::record::Step;
use crate::{Ledger, Outcome, Record, Tie};

/// What one report of a switch adds to an area's plan, in a period that had been scheduled by then.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moved {
    pub cycle: u64,
    pub area: String,
    pub exchange: [f64; 2],
}

impl Tie {
    /// For how much of the period that starts then `area` fed it. `None` if that may have been forgotten.
    fn share_fed(&self, area: &str, start: Timestamp) -> Option<f64> {
        let spells = self.known_spells();
        (spells[0].since <= Some(start)).then_some(())?;
        let dates = spells.iter().flat_map(|it| [it.since, it.dated]).flatten();
        let end = start + PERIOD;
        let mut edges = Vec::from_iter(dates.map(|it| it.clamp(start, end)).chain([start, end]));
        edges.sort();
        edges.dedup();
        let fed = (edges.windows(2)).filter(|it| self.feeder_when(area, it[1], it[1]) == area);
        Some(
            fed.map(|it| it[1].duration_since(it[0]).div_duration_f64(PERIOD))
                .sum(),
        )
    }
}

impl Ledger {
    /// Makes a `switch` of that tie, and books what it changes in the periods of cycles that have ended.
    pub(crate) fn booking_moves(
        &mut self,
        id: String,
        step: &mut Step,
        switch: impl FnOnce(&mut Self, &mut Step) -> Outcome,
    ) -> Outcome {
        let before = self.ties.get(&id).filter(|_| self.settings.live).cloned();
        let reply = switch(self, step)?;
        let Some((before, tie)) = before.zip(self.ties.get(&id)) else {
            return Ok(reply);
        };
        for area in [&tie.feeder, &tie.neighbour] {
            let Some(load) = self.section_load(area, &id) else {
                continue;
            };
            let ended = (1..step.cycle).rev().zip(self.accounts.starts.iter().rev());
            let moves = ended.filter_map(|(cycle, &start)| {
                let share = tie.share_fed(area, start)? - before.share_fed(area, start)?;
                (share.abs() > 1e-9).then(|| Moved {
                    cycle,
                    area: area.clone(),
                    exchange: load.map(|it| it * share),
                })
            });
            step.records.extend(moves.map(Record::Moved));
        }
        Ok(reply)
    }
}
