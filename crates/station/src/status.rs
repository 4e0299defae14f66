//! What an area says about itself, in `status.json` and through its API.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use agent::Saved;
use certificate::Failure;
use grid::Day;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

/// The fault that leaves the devices without orders.
pub const OUTPUTS: &str = "outputs";
/// The fault of an area that nothing can reach, since its machine's process has hung.
pub const MACHINE: &str = "machine";
/// The fault of the store that gets a copy of the archive.
pub const STORE: &str = "store";
/// Listed with the refused files while the registry refuses the newest reading.
pub const FALLBACK: &str = "fallback";
/// What an operator must change after an upgrade.
pub const UPGRADE: &str = "upgrade";
/// The files leave some limit open.
pub const GENEROUS: &str = ledger::AreaStatus::GENEROUS;
/// The plain outputs may break a limit within the band.
pub const UNSAFE_BAND: &str = "unsafe_band";
/// What the registry finds wrong with the plant. This warning and those below fail its health.
pub const PLANT: &str = "plant";
/// The meter is far from what the forecast would make.
pub const CONTRADICTED: &str = "meter";
pub const CUT_OFF: &str = "registry";
/// A sender's numbers have fallen, or it has used one twice.
pub const REVISIONS: &str = "revisions";
/// The two copies are not in step.
pub const STANDBY: &str = ledger::AreaStatus::STANDBY;
/// A second copy waits, and has no link to this one.
pub const TWIN: &str = ledger::AreaStatus::TWIN;
/// The faults of a sender or of the plant, which make neither copy less fit to run the area.
const OF_OTHERS: [&str; 3] = [REVISIONS, CONTRADICTED, PLANT];

/// By signal and name: whether it is on.
pub type PointStates = BTreeMap<String, BTreeMap<String, bool>>;

pub fn status_path(state: &Path) -> PathBuf {
    state.join("status.json")
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub format: u32,
    pub pid: u32,
    /// The incarnation that its outputs name, while it keeps them true.
    pub incarnation: Option<u64>,
    /// Why another copy of the area is the active one.
    pub waiting: Option<String>,
    /// The [`grid::AreaFiles::digest`] of the files that `saved` and `uncertified` answer.
    pub files: Option<Digest>,
    /// The highest revision that they answer of the model's files, the forecast, the lists and `charge.csv`.
    #[serde(default)]
    pub revisions: BTreeMap<String, String>,
    /// The last cycle whose outputs are all written.
    pub followed: Option<u64>,
    /// The last result that the registry has acknowledged.
    pub result: Option<Reported>,
    /// The version that the registry has acknowledged for the present input.
    pub saved: Option<Saved>,
    /// Why the present input has no summary.
    pub uncertified: Option<String>,
    /// Why each input file was refused, until a good one replaces it.
    pub refused: BTreeMap<String, String>,
    /// The states that gateways have brought, where they count.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub points: PointStates,
    /// What an operator should look into, by topic, though the area carries on.
    #[serde(default)]
    pub warnings: BTreeMap<String, String>,
    /// Set while the period being followed can't be carried, whether its schedule passed or failed.
    pub alarm: Option<Alarm>,
    /// The same for each later period that has orders.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_alarms: Vec<Alarm>,
    /// Why the outputs, the state or the archive can't be written.
    pub fault: Option<String>,
    /// The cause of each fault, by what can't be saved.
    #[serde(skip)]
    unsaved: BTreeMap<&'static str, String>,
    /// Whether `alarm` is its last word.
    #[serde(skip)]
    has_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reported {
    pub cycle: u64,
    pub verdict: ledger::Verdict,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    pub cycle: u64,
    /// The start of the first period that can't be carried.
    pub period: Timestamp,
    pub limit: String,
    pub shortfall_mw: f64,
}

impl Alarm {
    pub fn of(cycle: u64, day: &Day, failure: &Failure) -> Self {
        Self {
            cycle,
            period: day.time(failure.period),
            limit: failure.limit.clone(),
            shortfall_mw: failure.shortfall_mw,
        }
    }
}

impl fmt::Display for Alarm {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (period, shortfall) = (self.period, self.shortfall_mw);
        write!(out, "the outputs for {period} are withdrawn")?;
        if shortfall > 0.0 {
            write!(out, ", {shortfall:.3} MW short")?;
        }
        write!(out, ": {}", self.limit)
    }
}

impl Status {
    pub fn fresh() -> Self {
        Self {
            format: 1,
            pid: std::process::id(),
            ..Self::default()
        }
    }

    /// Not synced: it describes a running process, so it means nothing after a crash.
    pub fn write(&self, state: &Path) -> std::io::Result<()> {
        let path = status_path(state);
        let draft = path.with_extension("draft");
        std::fs::write(&draft, serde_json::to_vec_pretty(self)?)?;
        std::fs::rename(draft, path)
    }

    /// Why the devices may not be following the schedule that passed.
    pub fn danger(&self) -> Option<String> {
        let alarms = self
            .alarm
            .iter()
            .chain(&self.later_alarms)
            .map(Alarm::to_string);
        let alarm = alarms
            .take(2)
            .reduce(|first, next| format!("{first}; and {next}"));
        self.unsaved.get(OUTPUTS).cloned().or(alarm)
    }

    /// What the registry is told, by topic. It knows of its own refusals.
    pub fn alarms(&self) -> BTreeMap<String, String> {
        let files = self.refused.iter().filter(|(file, _)| *file != FALLBACK);
        let refused = files.map(|(file, why)| (file.clone(), format!("{file} was refused: {why}")));
        let danger = self.danger().map(|text| (OUTPUTS.into(), text));
        let warning = |topic: &str| Some((topic.into(), self.warnings.get(topic)?.clone()));
        let kept = danger
            .into_iter()
            .chain(
                [
                    CONTRADICTED,
                    UNSAFE_BAND,
                    REVISIONS,
                    STANDBY,
                    TWIN,
                    GENEROUS,
                ]
                .into_iter()
                .filter_map(warning),
            )
            .chain(refused)
            .take(ledger::MAX_ALARMS);
        protocol::Session::as_saved(kept.collect())
    }

    pub fn set_alarms(&mut self, alarms: &[Alarm]) {
        if self.has_stopped {
            return;
        }
        let is_known =
            |it: &&Alarm| self.alarm.as_ref() == Some(it) || self.later_alarms.contains(it);
        (alarms.iter().filter(|it| !is_known(it))).for_each(|it| tracing::error!("{it}"));
        let mut alarms = alarms.iter().cloned();
        (self.alarm, self.later_alarms) = (alarms.next(), alarms.collect());
    }

    pub fn stop(&mut self, alarm: Alarm) {
        self.set_alarms(&[alarm]);
        self.has_stopped = true;
    }

    /// Sets or clears one warning. Returns whether that is news.
    pub fn warn(&mut self, topic: &str, text: Option<String>) -> bool {
        let before = self.warnings.remove(topic);
        if let Some(text) = text.as_ref().filter(|_| text != before) {
            tracing::warn!("{text}");
        }
        self.warnings
            .extend(text.clone().map(|it| (topic.into(), it)));
        text != before
    }

    /// Sets or clears one fault. Returns whether that is news.
    pub fn set_unsaved(&mut self, what: &'static str, cause: Option<String>) -> bool {
        let before = self.unsaved.remove(what);
        if let (None, Some(cause)) = (&before, &cause) {
            tracing::error!("{cause}");
        }
        self.unsaved.extend(cause.clone().map(|it| (what, it)));
        let first = self.unsaved.get(OUTPUTS).or(self.unsaved.values().next());
        self.fault = first.cloned();
        before != cause
    }

    /// Why its own disks can't be written. Both copies of an area have one store.
    pub fn disk_fault(&self) -> Option<String> {
        let own = self.unsaved.iter().find(|it| *it.0 != STORE);
        own.map(|it| it.1.clone())
    }

    pub fn cannot_save(&self, what: &str) -> bool {
        self.unsaved.contains_key(what)
    }

    /// The most pressing thing that needs an operator, if any does.
    pub fn trouble(&self) -> Option<String> {
        let of_others = OF_OTHERS.into_iter().find_map(|it| self.warnings.get(it));
        self.own_trouble().or(of_others.cloned())
    }

    /// The same, of what another copy might be free of.
    pub fn own_trouble(&self) -> Option<String> {
        let waiting = (self.files.is_none() && self.waiting.is_none())
            .then(|| "it has not reached the registry".into());
        let refused = self.refused.values().next().cloned();
        self.danger()
            .or(self.fault.clone())
            .or(self.uncertified.clone())
            .or(refused)
            // Files that lack a limit are for the exchange to judge, and may stay so for good.
            .or((self.alarms().into_iter())
                .find_map(|it| (it.0 != GENEROUS && !OF_OTHERS.contains(&&*it.0)).then_some(it.1)))
            .or(waiting)
            .or(self.warnings.get(CUT_OFF).cloned())
    }
}
