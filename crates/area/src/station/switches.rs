//! Passes the switches in `ties.csv` on to the registry.
//!
//! The registry knows a report that it has had before, so the file does no harm where it can't be
//! moved. Elsewhere it is renamed and still watched, so a writer that has it open loses nothing.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use jiff::Timestamp;
use protocol::{Client, Error};
use tokio::time::{Instant, timeout};

use super::inputs::{Inputs, SAVED_SWITCHES, TIE_SWITCHES};
use super::upkeep::TICK;
use super::{Station, lock};
use crate::agent::Setting;

/// How long the file is left for a writer that adds a row at a time.
const STANDING: Duration = Duration::from_secs(2);

/// The tie, when it switched, and its new feeder.
type Switch = (String, Timestamp, String);

/// What this process has told the registry.
#[derive(Default)]
pub struct Switches {
    saved: BTreeSet<Switch>,
    /// A view of the ties from before this revision lacks one of them.
    revision: u64,
}

impl Switches {
    fn unsaved(&self, inputs: &Inputs) -> Option<Switch> {
        let rows = inputs.switches.iter();
        let mut switches = rows.map(|(tie, (at, feeder))| (tie.clone(), *at, feeder.clone()));
        switches.find(|switch| !self.saved.contains(switch))
    }

    /// Whether `setting` has the feeders that the plant has.
    pub fn check(&self, inputs: &Inputs, setting: &Setting) -> Result<(), String> {
        if self.unsaved(inputs).is_some() || setting.ties_revision < self.revision {
            return Err(format!("the switches in {TIE_SWITCHES} are not yet saved"));
        }
        setting.dispute.clone().map_or(Ok(()), Err)
    }
}

impl Station {
    pub(super) async fn switch_ties(&self, client: &Client) -> Infallible {
        let mut snapshots = self.inbox.subscribe();
        let mut seen = (None, Instant::now());
        loop {
            let snapshot = snapshots.borrow_and_update().clone();
            let file = snapshot.files.get(TIE_SWITCHES);
            if file != seen.0.as_ref() {
                seen = (file.cloned(), Instant::now());
            }
            let mut is_done = true;
            if let Ok(inputs) = &snapshot.value {
                let saved = self.save_switches(client, inputs).await;
                let is_whole =
                    inputs.has_new_switches && !snapshot.refused.contains_key(TIE_SWITCHES);
                is_done = saved.is_ok() && (!is_whole || seen.1.elapsed() >= STANDING);
                if is_done && is_whole {
                    let [from, to] =
                        [TIE_SWITCHES, SAVED_SWITCHES].map(|it| self.config.folder.join(it));
                    std::fs::rename(from, to).ok();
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

    async fn save_switches(&self, client: &Client, inputs: &Inputs) -> Result<(), Error> {
        loop {
            let Some(switch) = lock(&self.switches).unsaved(inputs) else {
                return Ok(());
            };
            let (tie, at, feeder) = &switch;
            client.switch(&self.area, tie, feeder, Some(*at)).await?;
            let revision = client.view(&self.area).await?.ties_revision;
            let mut switches = lock(&self.switches);
            switches.saved.insert(switch);
            switches.revision = revision;
            self.input_changed();
        }
    }
}
