//! `report.json`, worked out from the history and from what was read back.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use promises::{Entry, Folder, Record, Schedule, Verdict, Violation};
use serde::{Deserialize, Serialize};

use crate::replay::Findings;
use crate::takeovers::Takeover;
use crate::timing::{Timing, time_cycles};
use crate::{files, layout};

/// What the report needs beyond the history and `final.json`: `notes.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Notes {
    pub format: u32,
    /// When the drill's clock started.
    pub began: Timestamp,
    /// For each schedule.
    pub totals: Vec<Totals>,
    /// Setpoints outside their sets, which only exported summaries could show again.
    pub outside: Vec<Violation>,
    pub roles: BTreeMap<String, Role>,
    pub stalled: Option<String>,
    #[serde(flatten)]
    pub findings: Findings,
}

impl Notes {
    pub const FILE: &str = "notes.json";
    /// The version of a drill's whole folder.
    pub const FORMAT: u32 = 1;

    pub fn read(folder: &Folder) -> Result<Self> {
        let file = folder.0.join(Self::FILE);
        let notes: Self =
            serde_json::from_slice(&grid::read_file(&file)?).with_context(files::name(&file))?;
        ensure!(
            notes.format == Self::FORMAT,
            "{} needs a newer flexgate",
            file.display()
        );
        Ok(notes)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// How many of the eight promises have evidence against them.
    pub promises_broken: usize,
    pub violations: Vec<String>,
    #[serde(flatten)]
    pub findings: Findings,
    /// Each schedule that passes a limit of the transmission grid.
    pub grid_violations: Vec<String>,
    /// Why the events could not be played to their end, if so.
    pub stalled: Option<String>,
    pub cycles: Vec<Cycle>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub takeovers: Vec<Takeover>,
    /// By role. Empty unless this drill ran the processes itself.
    pub roles: BTreeMap<String, Role>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Cycle {
    pub cycle: u64,
    pub schedule_id: String,
    pub areas: usize,
    pub on_fallback: usize,
    pub verification_failed: usize,
    pub cannot_hold: usize,
    pub unverifiable: usize,
    #[serde(flatten)]
    pub timing: Timing,
    #[serde(flatten)]
    pub totals: Totals,
}

/// What the registry knows of a cycle, and the history doesn't.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub coarse: usize,
    pub bytes_in: u64,
    #[serde(flatten)]
    pub costs: summary::Costs,
    #[serde(default)]
    pub alarms: Vec<String>,
}

/// What the processes of one role used.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Role {
    pub processes: usize,
    /// Of the largest process.
    pub peak_memory_mb: f64,
    /// The sum of every process's peak, which counts the shared program in each.
    pub total_memory_mb: f64,
    pub cpu_s: f64,
    /// How often a process exited with no fault to make it.
    pub crashes: usize,
}

impl Report {
    pub fn new(folder: &Folder, record: &Record, notes: Notes, violations: &[Violation]) -> Self {
        let broken: BTreeSet<_> = violations.iter().map(|found| found.promise).collect();
        let written = |area: &str| {
            let text = std::fs::read_to_string(layout::output_times(folder, area));
            text.unwrap_or_default()
                .lines()
                .flat_map(str::parse)
                .collect()
        };
        let timings = time_cycles(record, notes.began.as_nanosecond() as u64, written);
        let cycles = record.end.schedules.iter().zip(timings).zip(notes.totals);
        let cycles: Vec<_> = cycles
            .map(|((schedule, timing), totals)| Cycle::new(schedule, timing, totals))
            .collect();
        Self {
            promises_broken: broken.len(),
            violations: violations.iter().map(Violation::to_string).collect(),
            findings: notes.findings,
            grid_violations: cycles.iter().filter_map(Cycle::grid_violation).collect(),
            cycles,
            takeovers: Takeover::all(folder, record, notes.began.as_nanosecond() as u64),
            stalled: notes.stalled,
            roles: notes.roles,
        }
    }

    pub fn save(&self, folder: &Folder) -> Result<()> {
        let json = serde_json::to_string_pretty(self)? + "\n";
        files::replace(&folder.0.join("report.json"), json)
    }

    /// Fails if a promise was broken, an area misled its devices, bad input did harm, a timely
    /// gate was late, or the drill stalled. A grid's violation may be unavoidable, so it is only shown.
    pub fn verdict(&self) -> Result<()> {
        if let Some(cause) = &self.stalled {
            bail!("the drill stalled: {cause}");
        }
        let found = &self.findings;
        let causes = [
            (self.promises_broken, "a promise was broken"),
            (found.wrong_outputs.len(), "an area's outputs were wrong"),
            (found.harm_from_bad_input.len(), "bad input did harm"),
            (found.wrong_inputs.len(), "a scheduler had the wrong inputs"),
            (found.late_gates.len(), "a timely gate was late"),
        ];
        let causes = Vec::from_iter(causes.iter().filter(|it| it.0 > 0).map(|it| it.1));
        ensure!(causes.is_empty(), "{}", causes.join(", and "));
        Ok(())
    }
}

impl Cycle {
    fn new(schedule: &Schedule, timing: Timing, totals: Totals) -> Self {
        let entries = schedule.areas.values();
        let (named, fallbacks): (Vec<_>, Vec<_>) = entries.partition(|e| e.version.is_some());
        let count = |entries: &[&Entry], verdict| {
            let results = entries.iter().map(|entry| entry.result);
            results.filter(|result| *result == Some(verdict)).count()
        };
        Self {
            cycle: schedule.cycle,
            schedule_id: schedule.id.clone(),
            areas: schedule.areas.len(),
            on_fallback: fallbacks.len(),
            verification_failed: count(&named, Verdict::Failed),
            cannot_hold: count(&fallbacks, Verdict::Failed),
            unverifiable: count(&named, Verdict::Unverifiable)
                + count(&fallbacks, Verdict::Unverifiable),
            timing,
            totals,
        }
    }

    fn grid_violation(&self) -> Option<String> {
        let alarms = self.totals.alarms.join("; it ");
        (!alarms.is_empty()).then(|| format!("cycle {}: its schedule {alarms}", self.cycle))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const VIOLATIONS_SHOWN: usize = 20;
        for cycle in &self.cycles {
            writeln!(f, "{cycle}")?;
        }
        self.takeovers
            .iter()
            .try_for_each(|it| writeln!(f, "{it}"))?;
        for (name, role) in &self.roles {
            write!(
                f,
                "{:>4} × {name:<9}  peak memory {:>6.1} MB, CPU {:>6.1} s in all",
                role.processes, role.peak_memory_mb, role.cpu_s
            )?;
            match role.crashes {
                0 => writeln!(f)?,
                crashes => writeln!(f, ", {crashes} unexplained exits")?,
            }
        }
        writeln!(f)?;
        let Findings {
            outputs_replayed,
            wrong_outputs,
            harm_from_bad_input,
            wrong_inputs,
            late_gates,
        } = &self.findings;
        for found in [
            &self.violations,
            wrong_outputs,
            harm_from_bad_input,
            wrong_inputs,
            late_gates,
            &self.grid_violations,
        ] {
            (found.iter().take(VIOLATIONS_SHOWN)).try_for_each(|line| writeln!(f, "{line}"))?;
        }
        if *outputs_replayed > 0 {
            let wrong = wrong_outputs.len();
            writeln!(
                f,
                "Device outputs: {outputs_replayed} sets replayed, and {wrong} faults found."
            )?;
        }
        match self.promises_broken {
            0 => write!(f, "All eight promises held."),
            broken => write!(f, "Promises broken: {broken} of 8."),
        }?;
        match (self.grid_violations.len(), self.cycles.len()) {
            (0, _) => Ok(()),
            (count, all) => write!(
                f,
                " Schedules that violate the grid's limits: {count} of {all}."
            ),
        }
    }
}

impl fmt::Display for Cycle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (timing, costs) = (&self.timing, &self.totals.costs);
        writeln!(
            f,
            "Cycle {}: schedule {:.12} for {} areas, in {:.2} s",
            self.cycle, self.schedule_id, self.areas, timing.cycle_s
        )?;
        writeln!(
            f,
            "  summaries  {} full, {} coarse, {} on fallback; {:.2} MB saved",
            self.areas - self.on_fallback - self.totals.coarse,
            self.totals.coarse,
            self.on_fallback,
            self.totals.bytes_in as f64 / 1e6
        )?;
        let saved = &timing.update_to_saved_s;
        writeln!(
            f,
            "  timing     saved {:.2} s after an update (slowest {:.2} s); \
             published {:.2} s and verified {:.2} s after the gate",
            saved.p50, saved.max, timing.gate_to_published_s, timing.gate_to_verified_s
        )?;
        writeln!(
            f,
            "  results    {} failed verification, {} can't hold their fallback, {} unverifiable",
            self.verification_failed, self.cannot_hold, self.unverifiable
        )?;
        writeln!(
            f,
            "  cost       {:.0}, against {:.0} on plan and a bound of {:.0}; overload {:.1} MVA",
            costs.cost, costs.cost_on_plan, costs.cost_lower_bound, costs.overload_mw
        )
    }
}
