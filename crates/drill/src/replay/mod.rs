//! Checks what areas told their devices, against the input that the drill gave them.
//!
//! It runs only once faults have healed, so it is no part of any timing. Every version of an area's
//! outputs must be safe under some input that the area had after that cycle's gate. Those in force
//! must be safe under its newest input, or become so soon.

mod flow;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use grid::{Area, AreaFiles, Complex, PERIOD};
use jiff::Timestamp;
use ledger::Overview;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use summary::{Basis, Part, Summary};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::control::Control;
use crate::events::{Change, Node};
use crate::fleet::Fleet;
use crate::layout::OUTPUTS;
use crate::outputs::Outputs;
use crate::readback::{AREAS_AT_ONCE, payload};
use flow::Aim;

/// How long areas get to catch up with their input, once nothing is in their way.
const SETTLING: Duration = Duration::from_secs(30);
const LOOK_AGAIN: Duration = Duration::from_millis(100);

/// What was wrong in a live exchange, apart from the promises.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    /// How many versions of areas' outputs went through a power flow.
    pub outputs_replayed: usize,
    pub wrong_outputs: Vec<String>,
    /// Flawed meter readings that a right one didn't replace.
    pub stuck_readings: Vec<String>,
}

/// What has happened since the last check.
pub struct Replay {
    /// Each area's files, oldest first.
    inputs: Vec<Vec<Input>>,
    /// Each tie's feeder, and whether it has switched.
    feeders: Vec<(usize, bool)>,
    /// The areas that were given flawed readings.
    misled: BTreeSet<usize>,
    /// By the start of its cycle: when each gate was about to close, and then each area's setpoints.
    gates: BTreeMap<Timestamp, (u64, Vec<Vec<Aim>>)>,
    start: Timestamp,
    pub findings: Findings,
}

/// The files that stand in for an area's own.
#[derive(Clone, Default)]
struct Input {
    from_ns: u64,
    forecast: Option<PathBuf>,
    network: Option<PathBuf>,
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
    pub fn new(fleet: &Fleet, start: Timestamp) -> Self {
        Self {
            inputs: vec![vec![Input::default()]; fleet.areas.len()],
            feeders: fleet
                .ties
                .iter()
                .map(|tie| (tie.ends[0].area, false))
                .collect(),
            misled: BTreeSet::new(),
            gates: BTreeMap::new(),
            start,
            findings: Findings::default(),
        }
    }

    /// Call it just before the area gets the file.
    pub fn note_change(&mut self, area: usize, change: &Change) {
        let mut input = self.inputs[area].last().cloned().unwrap_or_default();
        input.from_ns = crate::unix_ns();
        match change {
            Change::Forecast(file) => input.forecast = Some(file.clone()),
            Change::Network(file) => input.network = Some(file.clone()),
            Change::Slowness(_) => return,
        }
        self.inputs[area].push(input);
    }

    pub fn note_switch(&mut self, tie: usize, feeder: usize) {
        self.feeders[tie] = (feeder, true);
    }

    pub fn note_flaw(&mut self, area: usize) {
        self.misled.insert(area);
    }

    pub fn note_gate(&mut self, cycle: u64) {
        let start = self.start + PERIOD * (cycle as i32 - 1);
        self.gates.insert(start, (crate::unix_ns(), Vec::new()));
    }

    /// Call it when every gate has its results, and no fault is in force.
    pub async fn check(&mut self, control: &Control) -> Result<()> {
        self.read_setpoints(control).await?;
        let (fleet, deadline) = (&control.host.layout.fleet, Instant::now() + SETTLING);
        let mut unsettled: Vec<_> = (0..fleet.areas.len()).collect();
        while !unsettled.is_empty() {
            let overview = control.client.overview().await?;
            let look = |&area: &usize| {
                let wrong = self.in_force(control, area, &overview).err();
                let stuck = self.metered(control, area, &overview).err();
                (wrong.is_some() || stuck.is_some()).then_some((area, wrong, stuck))
            };
            let found: Vec<_> = block_in_place(|| unsettled.par_iter().filter_map(look).collect());
            unsettled.clear();
            for (area, wrong, stuck) in found {
                let (id, findings) = (&fleet.areas[area].id, &mut self.findings);
                if Instant::now() < deadline {
                    unsettled.push(area);
                    continue;
                }
                findings
                    .wrong_outputs
                    .extend(wrong.map(|why| format!("{id}'s outputs in force: {why:#}")));
                findings
                    .stuck_readings
                    .extend(stuck.map(|why| format!("{id}: {why:#}")));
            }
            sleep(LOOK_AGAIN * u32::from(!unsettled.is_empty())).await;
        }
        let areas = (0..fleet.areas.len()).into_par_iter();
        let earlier = |area| self.every_version(control, area);
        for (replayed, wrong) in block_in_place(|| areas.map(earlier).collect::<Result<Vec<_>>>())?
        {
            self.findings.outputs_replayed += replayed;
            self.findings.wrong_outputs.extend(wrong);
        }
        self.feeders
            .iter_mut()
            .for_each(|(_, switched)| *switched = false);
        self.misled.clear();
        Ok(())
    }

    async fn read_setpoints(&mut self, control: &Control) -> Result<()> {
        let aims_of = async |part: &Part| {
            let bytes = match part.basis {
                Basis::Summary { digest, .. } => payload(&control.client, digest).await?,
                Basis::Fallback(_) => None,
            };
            let summary = bytes
                .map(|bytes| Summary::decode(bytes.as_ref()))
                .transpose()?;
            let periods = summary.map(|it| it.periods).unwrap_or_default();
            let aim = |(index, point): (usize, &Vec<f64>)| Aim {
                exchange: Complex::new(point[0], point[1]),
                tolerance_mva: periods
                    .get(index)
                    .and_then(|it| it.tolerance_mva)
                    .unwrap_or(0.0),
            };
            anyhow::Ok(
                part.setpoints
                    .iter()
                    .enumerate()
                    .map(aim)
                    .collect::<Vec<_>>(),
            )
        };
        for (cycle, (_, aims)) in (1..)
            .zip(self.gates.values_mut())
            .filter(|it| it.1.1.is_empty())
        {
            // The promises' checker reports a schedule that is lost.
            if let Ok(schedule) = control.client.schedule(cycle).await {
                let parts = stream::iter(schedule.parts()).map(&aims_of);
                *aims = parts.buffered(AREAS_AT_ONCE).try_collect().await?;
            }
        }
        Ok(())
    }

    fn metered(&self, control: &Control, area: usize, overview: &Overview) -> Result<()> {
        let Some(seen) = control
            .plant
            .seen(area)
            .filter(|_| self.misled.contains(&area))
        else {
            return Ok(());
        };
        let (read, declared) = (seen.borrow().metered_at, overview.areas[area].metered_at);
        // A reading from before a switch isn't declared.
        let is_passed_over = declared < read && read <= control.plant.switched_at();
        ensure!(
            declared == read || is_passed_over,
            "its meter was last read at {read}, but its fallback is of {declared}"
        );
        Ok(())
    }

    fn in_force(&self, control: &Control, area: usize, overview: &Overview) -> Result<()> {
        let (layout, open) = (&control.host.layout, &overview.cycle);
        let passed = control.plant.seen(area).map(|seen| seen.borrow().time);
        ensure!(
            passed >= Some(open.start),
            "there are none for cycle {}",
            open.number - 1
        );
        let inputs = &self.inputs[area];
        let (newest, last_gate_ns) = (
            &inputs[inputs.len() - 1],
            self.gates.values().last().map(|it| it.0),
        );
        let switched = layout
            .fleet
            .ends_of(area)
            .any(|(tie, _)| self.feeders[tie].1);
        // The whole day is hundreds of times the work, and goes wrong when it is not aimed again.
        let has_changed = switched || Some(newest.from_ns) > last_gate_ns;
        let folder = layout.folder(Node::Area(area)).join(OUTPUTS);
        for name in ["now.csv"]
            .into_iter()
            .chain(has_changed.then_some("devices.csv"))
        {
            self.carry(
                &layout.fleet,
                area,
                newest,
                false,
                &Outputs::read(&folder.join(name))?,
            )?;
        }
        Ok(())
    }

    /// Returns how many versions had outputs, and what was wrong with them.
    fn every_version(&self, control: &Control, area: usize) -> Result<(usize, Vec<String>)> {
        let fleet = &control.host.layout.fleet;
        let (versions, mut wrong) = control.plant.take_record(area);
        let mut replayed = 0;
        for told in versions {
            let outputs = Outputs::read(&told.copy)?;
            let gate_ns = outputs
                .first()
                .and_then(|it| self.gates.get(&it.time))
                .map_or(0, |it| it.0);
            let inputs = &self.inputs[area];
            let until = |ns| inputs.partition_point(|input| input.from_ns <= ns);
            let had = inputs[until(gate_ns.min(told.seen_ns)) - 1..until(told.seen_ns)]
                .iter()
                .rev();
            let tried = had.map(|input| self.carry(fleet, area, input, true, &outputs));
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
        any_feeder: bool,
        periods: &[Outputs],
    ) -> Result<()> {
        let Some(first) = periods.first() else {
            return Ok(());
        };
        let Some((_, aims)) = self.gates.get(&first.time) else {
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
        any_of(
            choices
                .into_iter()
                .map(|branches| flow::carry(&model, branches, periods, aims)),
        )
    }
}

/// The first success, or else the first failure.
fn any_of(mut tries: impl Iterator<Item = Result<()>>) -> Result<()> {
    let first = tries.next().unwrap_or(Ok(()));
    first.or_else(|error| tries.find(Result::is_ok).unwrap_or(Err(error)))
}
