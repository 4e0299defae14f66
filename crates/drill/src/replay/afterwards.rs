//! The replay on a machine that didn't play the gates. It works out what happened when from the
//! fleet's events and the registry, and finds the outputs on its own disk.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use protocol::Span;
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::Replay;
use crate::control::Control;
use crate::events::Action;
use crate::files;
use crate::layout::{Layout, TOLD};
use crate::plant::Told;

impl Replay {
    pub async fn check_afterwards(&mut self, control: &Control, began: Timestamp) -> Result<()> {
        let (layout, ns) = (&control.host.layout, |at: Timestamp| {
            at.as_nanosecond() as u64
        });
        let fleet = &layout.fleet;
        for event in &fleet.events {
            match &event.action {
                Action::Change { area, change } => {
                    self.note_change(*area, change, ns(began + event.at))
                }
                Action::Switch(switch) => self.note_switch(fleet, *switch),
                _ => {}
            }
        }
        for ended in control.client.cycles(Span::ALL).await? {
            let closed_at = ended.cycle.closed_at.unwrap_or(ended.at);
            self.note_gate(ended.cycle.number, None, ns(closed_at));
        }
        let areas = (0..fleet.areas.len()).map(|area| (area, kept(layout, area)));
        let here = BTreeMap::from_iter(areas.filter(|(_, versions)| !versions.is_empty()));
        self.read_setpoints(control, |area| here.contains_key(&area))
            .await?;
        ensure!(
            self.gates.values().all(|it| !it.aims.is_empty()),
            "a cycle's schedule can't be read"
        );
        let replay = |(&area, told): (_, &Vec<_>)| self.every_version(fleet, area, told, vec![]);
        let found: Result<Vec<_>> = block_in_place(|| here.par_iter().map(replay).collect());
        for (replayed, wrong) in found? {
            self.findings.outputs_replayed += replayed;
            self.findings.wrong_outputs.extend(wrong);
        }
        Ok(())
    }
}

/// Each is named for when it was seen.
fn kept(layout: &Layout, area: usize) -> Vec<Told> {
    let copies = layout.fleet.copies(area);
    let files = copies.flat_map(|it| files::list(&layout.folder(it).join(TOLD)));
    let told = files.filter_map(|copy| {
        let seen_ns = copy.file_stem()?.to_str()?.parse().ok()?;
        Some(Told { seen_ns, copy })
    });
    told.collect()
}
