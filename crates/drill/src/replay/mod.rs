//! Checks what areas told their devices, and what bad input did, against what the drill gave them.
//!
//! It runs only once faults have healed, so it is no part of any timing.

mod afterwards;
mod flow;
mod harm;
mod outputs;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use grid::{Complex, PERIOD};
use jiff::Timestamp;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use summary::{Basis, Part, Summary};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::control::Control;
use crate::events::{Change, Switch};
use crate::fleet::Fleet;
use crate::readback::{AREAS_AT_ONCE, payload};
use flow::Wanted;
use outputs::Input;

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
    /// Harm to another area, or that right input didn't undo.
    pub harm_from_bad_input: Vec<String>,
    /// Deliveries to a scheduler that were undone, or that a schedule left out.
    pub wrong_inputs: Vec<String>,
    /// Timely gates whose results were late.
    pub late_gates: Vec<String>,
}

/// What has happened since the last check.
pub struct Replay {
    /// Each area's files, oldest first.
    inputs: Vec<Vec<Input>>,
    /// Each tie's feeder, and whether it has switched.
    feeders: Vec<(usize, bool)>,
    /// The areas that were given bad input.
    misled: BTreeSet<usize>,
    /// By the start of their cycles.
    gates: BTreeMap<Timestamp, Gate>,
    start: Timestamp,
    pub findings: Findings,
}

struct Gate {
    closing_ns: u64,
    /// If it waited for every area but those that had bad input, these are they.
    excused: Option<BTreeSet<usize>>,
    /// Each tie's true feeder.
    feeders: Vec<usize>,
    /// Each area's setpoints, once they have been read.
    aims: Vec<Vec<Wanted>>,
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

    /// The area gets the file no earlier than `from_ns`.
    pub fn note_change(&mut self, area: usize, change: &Change, from_ns: u64) {
        let mut input = self.inputs[area].last().cloned().unwrap_or_default();
        input.from_ns = from_ns;
        match change {
            Change::Forecast(file) => input.forecast = Some(file.clone()),
            Change::Network(file) => input.network = Some(file.clone()),
            Change::Slowness(_) => return,
        }
        self.inputs[area].push(input);
    }

    pub fn note_switch(&mut self, fleet: &Fleet, switch: Switch) {
        let (feeder, switched) = &mut self.feeders[switch.tie];
        *switched = true;
        if !switch.is_late_news() {
            *feeder = switch.feeder;
        }
        if switch.report.is_some() {
            self.misled
                .extend(fleet.ties[switch.tie].ends.iter().map(|end| end.area));
        }
    }

    pub fn note_bad_input(&mut self, area: usize) {
        self.misled.insert(area);
    }

    pub fn misled(&self) -> BTreeSet<usize> {
        self.misled.clone()
    }

    /// The gate closes no earlier than `closing_ns`.
    pub fn note_gate(&mut self, cycle: u64, excused: Option<BTreeSet<usize>>, closing_ns: u64) {
        let gate = Gate {
            closing_ns,
            excused,
            feeders: self.feeders.iter().map(|(feeder, _)| *feeder).collect(),
            aims: Vec::new(),
        };
        self.gates
            .insert(self.start + PERIOD * (cycle as i32 - 1), gate);
    }

    /// Call it when every gate has its results, and no fault is in force.
    pub async fn check(&mut self, control: &Control) -> Result<()> {
        self.read_setpoints(control, |_| true).await?;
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
                    .harm_from_bad_input
                    .extend(stuck.map(|why| format!("{id}: {why:#}")));
            }
            sleep(LOOK_AGAIN * u32::from(!unsettled.is_empty())).await;
        }
        let areas = (0..fleet.areas.len()).into_par_iter();
        let earlier = |area| {
            let (versions, overruns) = control.plant.take_record(area);
            self.every_version(fleet, area, &versions, overruns)
        };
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

    async fn read_setpoints(
        &mut self,
        control: &Control,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let aims_of = async |(area, part): (usize, &Part)| {
            if !is_wanted(area) {
                return Ok(Vec::new());
            }
            let bytes = match part.basis {
                Basis::Summary { digest, .. } => payload(&control.client, digest).await?,
                Basis::Fallback(_) => None,
            };
            let summary = bytes
                .map(|bytes| Summary::decode(bytes.as_ref()))
                .transpose()?;
            let periods = summary.map(|it| it.periods).unwrap_or_default();
            let aim = |(index, point): (usize, &Vec<f64>)| Wanted {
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
        let gates = (1..).zip(self.gates.values_mut());
        for (cycle, gate) in gates.filter(|(_, gate)| gate.aims.is_empty()) {
            // The promises' checker reports a schedule that is lost.
            if let Ok(schedule) = control.client.schedule(cycle).await {
                let parts = stream::iter(schedule.parts()).enumerate().map(&aims_of);
                gate.aims = parts.buffered(AREAS_AT_ONCE).try_collect().await?;
                let harm = gate.harm(&control.host.layout.fleet, &schedule);
                self.findings.harm_from_bad_input.extend(harm);
            }
        }
        Ok(())
    }
}
