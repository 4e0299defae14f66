//! Passes the switches in `ties.csv` on to the registry.
//!
//! A switch is an event, so it waits in a saved queue, whatever file comes after it. The registry
//! knows a report that it has had before, so the file does no harm where it can't be moved.
//! Elsewhere it is renamed and still watched, so a writer that has it open loses nothing.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::{self, File};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use disk::{Disk, Format};
use jiff::Timestamp;
use protocol::{Client, Error};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::inputs::{Inputs, SAVED_SWITCHES, TIE_SWITCHES};
use super::upkeep::TICK;
use super::{Station, lock};
use crate::agent::Setting;

/// How long the file is left for a writer that adds a row at a time.
const STANDING: Duration = Duration::from_secs(2);
/// How many of one tie's switches can wait. The last ones say who feeds it.
const MOST_WAITING: usize = 8;

const FILE: &str = "switches";
const FORMAT: Format = Format {
    name: "switches",
    version: 1,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Switch {
    pub tie: String,
    pub at: Timestamp,
    pub feeder: String,
}

/// A switch and its place in the order of arrival. With coarse dates, two switches can look the same.
#[derive(Clone)]
struct Arrival {
    serial: u64,
    switch: Switch,
    is_receipt: bool,
}

/// The serials below it are for the switches that were waiting at the start.
static NEXT_SERIAL: AtomicU64 = AtomicU64::new(1 << 32);

/// What the files have said.
pub struct Delivered {
    /// Each tie's last few.
    recent: Vec<Arrival>,
    /// What `ties.csv` says now.
    pub new: Vec<Switch>,
    /// What its renamed copy says now.
    saved: Vec<Switch>,
}

impl Delivered {
    pub fn after(
        earlier: Option<&Self>,
        saved: BTreeMap<String, Switch>,
        new: BTreeMap<String, Switch>,
    ) -> Self {
        let is_changed = |row: &Switch| earlier.is_none_or(|it| !it.saved.contains(row));
        let receipts = (saved.values()).filter(|it| !new.contains_key(&it.tie) && is_changed(it));
        let rows = receipts.chain(new.values()).map(|switch| Arrival {
            serial: NEXT_SERIAL.fetch_add(1, SeqCst),
            switch: switch.clone(),
            is_receipt: !new.contains_key(&switch.tie),
        });
        let recent = earlier.into_iter().flat_map(|it| it.recent.clone());
        Self {
            recent: last_few(recent.chain(rows)),
            new: new.into_values().collect(),
            saved: saved.into_values().collect(),
        }
    }

    /// Whether the plant has since reported another switch of the same tie.
    fn replaces(&self, switch: &Switch, waiting_behind: &[Arrival]) -> bool {
        let later = waiting_behind.iter().filter(|it| !it.is_receipt);
        let mut later = later.map(|it| &it.switch).chain(&self.new);
        !self.new.contains(switch) && later.any(|it| it.tie == switch.tie)
    }
}

/// A row that repeats its tie's last is no new switch.
fn last_few(arrivals: impl Iterator<Item = Arrival>) -> Vec<Arrival> {
    let mut by_tie = BTreeMap::<_, Vec<Arrival>>::new();
    for arrival in arrivals {
        let few = by_tie.entry(arrival.switch.tie.clone()).or_default();
        if few.last().is_none_or(|it| it.switch != arrival.switch) {
            few.push(arrival);
            few.drain(..few.len().saturating_sub(MOST_WAITING));
        }
    }
    let mut all = Vec::from_iter(by_tie.into_values().flatten());
    all.sort_by_key(|it| it.serial);
    all
}

fn rows(arrivals: &[Arrival]) -> Vec<Switch> {
    arrivals.iter().map(|it| it.switch.clone()).collect()
}

/// What this process has told the registry.
#[derive(Default)]
pub struct Switches {
    /// What was waiting when it started.
    inherited: Vec<Arrival>,
    /// By tie, the serial of the last that the registry has, or has refused for good.
    done: BTreeMap<String, u64>,
    /// A view of the ties from before this revision lacks one of them.
    revision: u64,
}

impl Switches {
    pub fn load(state: &dyn Disk) -> Self {
        let queue: Option<Vec<Switch>> = FORMAT.load(state, FILE).unwrap_or_else(|error| {
            tracing::error!(%error, "the switches that were waiting are lost");
            None
        });
        let inherited = (0..).zip(queue.unwrap_or_default());
        let inherited = inherited.map(|(serial, switch)| Arrival {
            serial,
            switch,
            is_receipt: false,
        });
        Self {
            inherited: inherited.collect(),
            ..Self::default()
        }
    }

    fn waiting(&self, inputs: &Inputs) -> Vec<Arrival> {
        let all = self.inherited.iter().chain(&inputs.switches.recent);
        let waits = |it: &&Arrival| self.done.get(&it.switch.tie) < Some(&it.serial);
        last_few(all.filter(waits).cloned())
    }

    /// Whether the plant has reported a switch that `setting` lacks.
    pub fn are_ahead(&self, inputs: &Inputs, setting: &Setting) -> bool {
        let is_known = |Arrival { switch, .. }: &Arrival| {
            let tie = setting.ties.get(&switch.tie);
            let area = &inputs.area.settings.id;
            tie.is_some_and(|tie| tie.has_report(area, &switch.feeder, Some(switch.at)))
        };
        setting.ties_revision < self.revision || !self.waiting(inputs).iter().all(is_known)
    }

    /// Whether `setting` has the feeders that the plant has.
    pub fn check(&self, inputs: &Inputs, setting: &Setting) -> Result<(), String> {
        if self.are_ahead(inputs, setting) {
            return Err(format!("the switches in {TIE_SWITCHES} are not yet saved"));
        }
        setting.dispute.clone().map_or(Ok(()), Err)
    }
}

impl Station {
    pub(super) async fn switch_ties(self: &Arc<Self>, client: &Client) -> Infallible {
        tokio::select! {
            biased;
            never = self.keep_queue() => never,
            never = self.send_switches(client) => never,
        }
    }

    /// Runs beside the sending, which a cut can hold up for any time.
    async fn keep_queue(self: &Arc<Self>) -> Infallible {
        let mut snapshots = self.inbox.subscribe();
        let mut kept = rows(&lock(&self.switches).inherited);
        loop {
            let inputs = snapshots.borrow_and_update().value.clone();
            let waiting = inputs.map(|inputs| rows(&lock(&self.switches).waiting(&inputs)));
            let waiting = waiting.unwrap_or_else(|_| kept.clone());
            if waiting != kept {
                let queue = waiting.clone();
                let saved = self.blocking(move |it| FORMAT.save(&it.state, FILE, &queue));
                match saved.await {
                    Ok(()) => kept = waiting.clone(),
                    Err(error) => tracing::warn!(%error, "the waiting switches can't be saved"),
                }
            }
            match waiting.is_empty() && kept.is_empty() {
                true => drop(snapshots.changed().await),
                false => drop(timeout(TICK, snapshots.changed()).await),
            }
        }
    }

    async fn send_switches(self: &Arc<Self>, client: &Client) -> Infallible {
        let mut snapshots = self.inbox.subscribe();
        let mut seen = (None, Instant::now());
        loop {
            let snapshot = snapshots.borrow_and_update().clone();
            let file = snapshot.files.get(TIE_SWITCHES);
            if file != seen.0.as_ref() {
                seen = (file.cloned(), Instant::now());
                // Its sender may have synced nothing, and a blank file would stop the area.
                let path = self.config.folder.join(TIE_SWITCHES);
                self.blocking(|_| File::open(path)?.sync_all()).await.ok();
            }
            let mut is_done = true;
            if let Ok(inputs) = &snapshot.value {
                let saved = self.save_switches(client, inputs).await;
                let is_whole =
                    !inputs.switches.new.is_empty() && !snapshot.refused.contains_key(TIE_SWITCHES);
                is_done = saved.is_ok() && (!is_whole || seen.1.elapsed() >= STANDING);
                // A newer file may have come meanwhile.
                if is_done && is_whole && !snapshots.has_changed().unwrap_or(false) {
                    let [from, to] =
                        [TIE_SWITCHES, SAVED_SWITCHES].map(|it| self.config.folder.join(it));
                    fs::rename(from, to).ok();
                }
                let cause = saved.err().map(|error| format!("{TIE_SWITCHES}: {error}"));
                self.refuse(TIE_SWITCHES, cause);
            }
            match is_done {
                true => drop(snapshots.changed().await),
                false => drop(timeout(TICK, snapshots.changed()).await),
            }
        }
    }

    /// Each tie's switches go in order. One that is refused holds up no other tie.
    async fn save_switches(&self, client: &Client, inputs: &Inputs) -> Result<(), Error> {
        let (waiting, mut outcome) = (lock(&self.switches).waiting(inputs), Ok(()));
        let mut held_up = Vec::new();
        for (Arrival { serial, switch, .. }, next) in waiting.iter().zip(1..) {
            let Switch { tie, at, feeder } = switch;
            if held_up.contains(&tie) {
                continue;
            }
            let is_void = inputs.switches.replaces(switch, &waiting[next..])
                || !self.config.ties.iter().any(|it| it.tie == *tie);
            let is_refusal = |it: &Error| it.rule().is_some() || matches!(it, Error::NotFound(_));
            match client.switch(&self.area, tie, feeder, Some(*at)).await {
                Ok(()) => {}
                Err(error) if is_refusal(&error) && is_void => {
                    tracing::warn!(%error, "a switch that no longer matters was refused");
                }
                Err(error) => {
                    outcome = outcome.and(Err(error));
                    held_up.push(tie);
                    continue;
                }
            }
            let revision = client.view(&self.area).await?.ties_revision;
            let mut switches = lock(&self.switches);
            switches.done.insert(tie.clone(), *serial);
            switches.revision = revision;
            self.input_changed();
        }
        outcome
    }
}
