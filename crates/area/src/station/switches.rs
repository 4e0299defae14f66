//! Passes the switches in `ties.csv` on to the registry.
//!
//! A switch is an event, so it waits in a saved queue, whatever file comes after it. The registry
//! knows a report that it has had before, so the file does no harm where it can't be moved.
//! Elsewhere it is renamed and still watched, so a writer that has it open loses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::sync::Arc;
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

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Switch {
    pub tie: String,
    pub at: Timestamp,
    pub feeder: String,
}

/// What the files have said.
pub struct Delivered {
    /// Each tie's last few, in order of arrival.
    recent: Vec<Switch>,
    /// What `ties.csv` says now.
    pub new: Vec<Switch>,
    /// What its renamed copy says now.
    saved: Vec<Switch>,
}

impl Delivered {
    pub fn after(
        earlier: Option<&Self>,
        mut saved: BTreeMap<String, Switch>,
        new: BTreeMap<String, Switch>,
    ) -> Self {
        saved.retain(|tie, _| !new.contains_key(tie));
        let [saved, new] = [saved, new].map(|it| Vec::from_iter(it.into_values()));
        let recent = earlier.into_iter().flat_map(|it| &it.recent);
        Self {
            recent: last_few(recent.chain(&saved).chain(&new)),
            new,
            saved,
        }
    }

    /// Whether the plant has since reported another switch of the same tie.
    fn replaces(&self, switch: &Switch, waiting_behind: &[Switch]) -> bool {
        let later = waiting_behind.iter().filter(|it| !self.saved.contains(it));
        !self.new.contains(switch) && later.chain(&self.new).any(|it| it.tie == switch.tie)
    }
}

fn last_few<'a>(switches: impl Iterator<Item = &'a Switch>) -> Vec<Switch> {
    let (mut seen, mut counts) = (BTreeSet::new(), BTreeMap::<_, usize>::new());
    let mut once = Vec::from_iter(switches.filter(|it| seen.insert(*it)));
    once.reverse();
    once.retain(|it| *counts.entry(&it.tie).and_modify(|n| *n += 1).or_insert(1) <= MOST_WAITING);
    once.into_iter().rev().cloned().collect()
}

/// What this process has told the registry.
#[derive(Default)]
pub struct Switches {
    /// What was waiting when it started.
    inherited: Vec<Switch>,
    /// Those that the registry has, and those that it refused and another has replaced.
    done: BTreeSet<Switch>,
    /// A view of the ties from before this revision lacks one of them.
    revision: u64,
}

impl Switches {
    pub fn load(state: &dyn Disk) -> Self {
        let inherited = FORMAT.load(state, FILE).unwrap_or_else(|error| {
            tracing::error!(%error, "the switches that were waiting are lost");
            None
        });
        Self {
            inherited: inherited.unwrap_or_default(),
            ..Self::default()
        }
    }

    fn waiting(&self, inputs: &Inputs) -> Vec<Switch> {
        let all = self.inherited.iter().chain(&inputs.switches.recent);
        last_few(all.filter(|it| !self.done.contains(it)))
    }

    fn finish(&mut self, switch: Switch, inputs: &Inputs) {
        self.inherited.retain(|it| *it != switch);
        self.done.retain(|it| inputs.switches.recent.contains(it));
        self.done.insert(switch);
    }

    /// Whether the plant has reported a switch that `setting` lacks.
    pub fn are_ahead(&self, inputs: &Inputs, setting: &Setting) -> bool {
        let is_known = |switch: &Switch| {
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
        let mut kept = lock(&self.switches).inherited.clone();
        loop {
            let inputs = snapshots.borrow_and_update().value.clone();
            let waiting = inputs.map(|inputs| lock(&self.switches).waiting(&inputs));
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

    /// A switch that is refused holds up no other.
    async fn save_switches(&self, client: &Client, inputs: &Inputs) -> Result<(), Error> {
        let (waiting, mut outcome) = (lock(&self.switches).waiting(inputs), Ok(()));
        for (switch, next) in waiting.iter().zip(1..) {
            let Switch { tie, at, feeder } = switch;
            let is_void = inputs.switches.replaces(switch, &waiting[next..])
                || !self.config.ties.iter().any(|it| it.tie == *tie);
            match client.switch(&self.area, tie, feeder, Some(*at)).await {
                Ok(()) => {}
                Err(error) if error.rule().is_some() && is_void => {
                    tracing::warn!(%error, "a switch that has since been replaced was refused");
                }
                Err(error) => {
                    outcome = outcome.and(Err(error));
                    continue;
                }
            }
            let revision = client.view(&self.area).await?.ties_revision;
            let mut switches = lock(&self.switches);
            switches.finish(switch.clone(), inputs);
            switches.revision = revision;
            self.input_changed();
        }
        outcome
    }
}
