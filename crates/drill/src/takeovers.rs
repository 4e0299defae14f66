//! How long after each event the plants turned to their areas' other copies.

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;

use anyhow::Result;
use promises::{Folder, Op, Record};
use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::layout::STATE;
use crate::{POLL, files};

/// In the history's folder, with a [`Turn`] on each line.
const FILE: &str = "takeovers";

/// Waits until both copies of each area have the proof of its last summary.
pub async fn shipped(control: &Control) -> Result<()> {
    let layout = &control.host.layout;
    for &area in layout.fleet.operators.iter().flat_map(|it| &it.1) {
        loop {
            let view = control.client.view(&layout.fleet.areas[area].id).await?;
            let digest = view.status.last_version.map(|it| it.digest.to_string());
            let has_proof = |copy| {
                let proofs = files::list(&layout.folder(copy).join(STATE).join("proofs"));
                (digest.iter())
                    .all(|end| proofs.iter().any(|it| it.to_string_lossy().ends_with(end)))
            };
            if layout.fleet.copies(area).all(has_proof) {
                break;
            }
            tokio::time::sleep(POLL).await;
        }
    }
    Ok(())
}

/// One plant's turn to the other copy.
#[derive(Serialize, Deserialize)]
pub struct Turn {
    pub at_ns: u64,
    pub area: String,
    pub incarnation: u64,
    /// Whether only one of the copies had outputs then.
    pub has_gap: bool,
}

impl Turn {
    pub fn record(&self, folder: &Folder) -> Result<()> {
        let line = serde_json::to_string(self)? + "\n";
        Ok(files::append(&folder.history().join(FILE))?.write_all(line.as_bytes())?)
    }
}

/// The turns that came after one event on an operator's machine, and before the next.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Takeover {
    pub after: String,
    pub areas: usize,
    pub slowest_s: f64,
    pub gaps: usize,
}

impl Takeover {
    pub fn all(folder: &Folder, record: &Record, began_ns: u64) -> Vec<Self> {
        let events = record.calls.iter().filter_map(|call| match &call.op {
            Op::Event {
                event,
                target: Some(target),
                ..
            } if target.contains('@') => Some((call.sent_ns, format!("{event} {target}"))),
            _ => None,
        });
        let (events, start) = (BTreeMap::from_iter(events), "the start".to_owned());
        let text = std::fs::read_to_string(folder.history().join(FILE)).unwrap_or_default();
        let mut all = BTreeMap::<u64, Self>::new();
        for turn in text.lines().flat_map(serde_json::from_str::<Turn>) {
            let (since, after) =
                (events.range(..=turn.at_ns).next_back()).unwrap_or((&began_ns, &start));
            let own = all.entry(*since).or_default();
            own.after.clone_from(after);
            own.areas += 1;
            own.gaps += usize::from(turn.has_gap);
            own.slowest_s = (turn.at_ns.saturating_sub(*since) as f64 / 1e9).max(own.slowest_s);
        }
        all.into_values().collect()
    }
}

impl fmt::Display for Takeover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "After {}: {} areas had the other copy's outputs within {:.1} s, {} with a gap",
            self.after, self.areas, self.slowest_s, self.gaps
        )
    }
}
