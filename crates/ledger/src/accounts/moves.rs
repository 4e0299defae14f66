//! A section that a tie moves after the gate shows at the meter, though no device has done anything. So it moves
//! the plan too, and only what the devices add to that is paid.

use std::collections::BTreeMap;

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

/// By cycle, tie and area, the section's load in that cycle's first period. Later figures are of later periods.
pub(crate) type GateSections = BTreeMap<u64, BTreeMap<(String, String), Section>>;

/// For older cycles, only the sections that have moved are kept. A week of all would be most of a large ledger.
const CYCLES_KEPT_WHOLE: u64 = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Section {
    load: [f64; 2],
    has_moved: bool,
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
    pub(crate) fn keep_gate_sections(&mut self) {
        let Some(cycle) = self.frozen.as_ref().map(|it| it.cycle.number) else {
            return;
        };
        let ends = (self.ties.iter().filter(|_| self.settings.live))
            .flat_map(|(id, tie)| [(id, &tie.feeder), (id, &tie.neighbour)]);
        let loads = ends.filter_map(|(id, area)| {
            let (load, has_moved) = (self.section_load(area, id)?, false);
            Some(((id.clone(), area.clone()), Section { load, has_moved }))
        });
        let loads = loads.collect();
        self.gate_sections.entry(cycle).or_insert(loads);
        let oldest = cycle.saturating_sub(self.accounts.starts.len() as u64);
        self.gate_sections.retain(|&of, sections| {
            sections.retain(|_, it| it.has_moved || of + CYCLES_KEPT_WHOLE > cycle);
            of >= oldest && (of == cycle || !sections.is_empty())
        });
    }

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
            for (cycle, &start) in ended {
                let shares = tie
                    .share_fed(area, start)
                    .zip(before.share_fed(area, start));
                let Some(share) = shares.map(|it| it.0 - it.1).filter(|it| it.abs() > 1e-9) else {
                    continue;
                };
                // One that the gate didn't know is kept too, so that a move and its undoing cancel.
                let sections = self.gate_sections.entry(cycle).or_default();
                let (key, has_moved) = ((id.clone(), area.clone()), true);
                let load = sections.get(&key).map_or(load, |it| it.load);
                sections.insert(key, Section { load, has_moved });
                step.records.push(Record::Moved(Moved {
                    cycle,
                    area: area.clone(),
                    exchange: load.map(|it| it * share),
                }));
            }
        }
        Ok(reply)
    }
}
