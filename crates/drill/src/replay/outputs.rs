//! Every version of an area's outputs must be safe under some input that the area had after that
//! cycle's gate. Those in force must be safe under its newest input.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use grid::{Area, AreaFiles};
use ledger::Overview;

use super::{Gate, Replay, flow};
use crate::control::Control;
use crate::fleet::Fleet;
use crate::layout::OUTPUTS;
use crate::outputs::Outputs;
use crate::plant::Told;

/// The files that stand in for an area's own.
#[derive(Clone, Default)]
pub struct Input {
    pub from_ns: u64,
    pub forecast: Option<PathBuf>,
    pub network: Option<PathBuf>,
}

impl Input {
    fn read(&self, folder: &Path) -> grid::Result<Area> {
        let mut files = AreaFiles::read(folder)?;
        for (bytes, file) in [
            (&mut files.profiles, &self.forecast),
            (&mut files.network, &self.network),
        ] {
            if let Some(file) = file {
                *bytes = grid::read_file(file)?;
            }
        }
        Area::parse(&files)
    }
}

impl Replay {
    pub(super) fn in_force(
        &self,
        control: &Control,
        area: usize,
        overview: &Overview,
    ) -> Result<()> {
        let (layout, open) = (&control.host.layout, &overview.cycle);
        let passed = control
            .plant
            .seen(area)
            .map(|seen| seen.borrow().written_until);
        ensure!(
            passed >= Some(open.start),
            "there are none for cycle {}",
            open.number - 1
        );
        let inputs = &self.inputs[area];
        let (newest, last_gate_ns) = (
            &inputs[inputs.len() - 1],
            self.gates.values().last().map(|it| it.closing_ns),
        );
        let switched = layout
            .fleet
            .ends_of(area)
            .any(|(tie, _)| self.feeders[tie].1);
        // The whole day is hundreds of times the work, and goes wrong when it is not aimed again.
        let has_changed = switched || Some(newest.from_ns) > last_gate_ns;
        let folder = layout.folder(control.plant.followed(area)).join(OUTPUTS);
        let now = Outputs::read(&folder.join("now.csv"))?;
        self.carry(&layout.fleet, area, newest, [false, true], &now)?;
        if !has_changed {
            return Ok(());
        }
        // `devices.csv` has only the plain columns, and `now.csv` is its first period.
        let mut day = Outputs::read(&folder.join("devices.csv"))?;
        if let ([first, _, ..], [now]) = (&mut day[..], &now[..])
            && first.by_id == now.plain
        {
            *first = now.clone();
        }
        if day.len() > 1 {
            self.carry(&layout.fleet, area, newest, [false; 2], &day)?;
        }
        Ok(())
    }

    /// Returns how many versions had outputs, and what was `wrong` with them or before.
    pub(super) fn every_version(
        &self,
        fleet: &Fleet,
        area: usize,
        versions: &[Told],
        mut wrong: Vec<String>,
    ) -> Result<(usize, Vec<String>)> {
        let mut replayed = 0;
        for told in versions {
            let outputs = Outputs::read(&told.copy)?;
            let gate_ns = outputs
                .first()
                .and_then(|it| self.gates.get(&it.time))
                .map_or(0, |it| it.closing_ns);
            let inputs = &self.inputs[area];
            let until = |ns| inputs.partition_point(|input| input.from_ns <= ns);
            let had = inputs[until(gate_ns.min(told.seen_ns)) - 1..until(told.seen_ns)]
                .iter()
                .rev();
            let tried = had.map(|input| self.carry(fleet, area, input, [true; 2], &outputs));
            replayed += outputs.len();
            match any_of(tried) {
                Ok(()) => crate::files::remove(&told.copy)?,
                Err(why) => wrong.push(format!("{why:#}: see {}", told.copy.display())),
            }
        }
        let id = &fleet.areas[area].id;
        Ok((
            replayed,
            wrong
                .iter()
                .map(|why| format!("{id}'s outputs {why}"))
                .collect(),
        ))
    }

    /// With `any_feeder`, a tie that has switched may have either.
    fn carry(
        &self,
        fleet: &Fleet,
        area: usize,
        input: &Input,
        [any_feeder, is_followed]: [bool; 2],
        periods: &[Outputs],
    ) -> Result<()> {
        let Some(first) = periods.first() else {
            return Ok(());
        };
        let Some(Gate { aims, .. }) = self.gates.get(&first.time) else {
            anyhow::bail!("at {}: no cycle began then", first.time);
        };
        let Some(aims) = aims.get(area) else {
            return Ok(());
        };
        let mut choices = vec![BTreeMap::new()];
        for (tie, branch) in fleet.ends_of(area) {
            let (feeder, switched) = self.feeders[tie];
            let others = if any_feeder && switched {
                choices.clone()
            } else {
                Vec::new()
            };
            let count = choices.len();
            choices.extend(others);
            for (place, choice) in choices.iter_mut().enumerate() {
                choice.insert(branch, (feeder == area) == (place < count));
            }
        }
        let model = input.read(&fleet.areas[area].folder)?;
        any_of(choices.into_iter().map(|branches| {
            flow::carry(&model, branches.clone(), periods, aims)?;
            // Only `now.csv` has what the ends of the band need.
            match is_followed {
                true => flow::keep_band(&model, branches, first),
                false => Ok(()),
            }
        }))
    }
}

/// The first success, or else the first failure.
fn any_of(mut tries: impl Iterator<Item = Result<()>>) -> Result<()> {
    let first = tries.next().unwrap_or(Ok(()));
    first.or_else(|error| tries.find(Result::is_ok).unwrap_or(Err(error)))
}
