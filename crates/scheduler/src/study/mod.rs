//! Solves a saved gate against edited inputs, with no cluster.
//!
//! A study's folder has `inputs/` to edit, and `saved/`, which has the gate as it was.

mod changes;
mod save;

use std::path::Path;

use anyhow::{Context, ensure};
use ledger::Frozen;
use optimiser::{Haste, Leads};
use serde::{Deserialize, Serialize};
use summary::{Digest, Schedule};

pub use save::{save, save_inputs};

use crate::sets::{self, Sets};
use crate::solver::digest;
use crate::{Earlier, Inputs, outputs, plan, reactive};

const INPUTS: &str = "inputs";
const SAVED_INPUTS: &str = "saved/inputs";
const SUMMARIES: &str = "saved/summaries";
const GATE: &str = "saved/gate.json";
/// The schedule before, if whoever saved the study could read its generators' outputs.
const LAST: &str = "saved/last/schedule";
const LAST_INPUTS: &str = "saved/last/inputs";
const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Gate {
    format: u32,
    frozen: Frozen,
    published_cost: f64,
    /// Whether there was a schedule before.
    has_last: bool,
}

/// Solves the saved inputs and the edited ones alike, so that only the edits make a difference.
/// Writes each one's outputs, and says what changed.
pub fn run(folder: &Path, threads: usize) -> anyhow::Result<String> {
    let read = |name: &str| grid::read_file(&folder.join(name));
    let gate = read(GATE).context("this is not a study: make one with --save")?;
    let gate: Gate = serde_json::from_slice(&gate).context(GATE)?;
    ensure!(gate.format == FORMAT, "{GATE} is from a later release");
    let (frozen, cycle) = (&gate.frozen, &gate.frozen.cycle);
    // An earlier run's must not pass for this one's.
    outputs::remove_unless_of(&folder.join("after"), None)?;
    let (saved, edited) = Inputs::read_edited(
        &folder.join(SAVED_INPUTS),
        &folder.join(INPUTS),
        cycle.start,
    )?;
    let last = match folder.join(LAST).exists() {
        true => Some(Schedule::decode(&read(LAST)?).context(LAST)?),
        false => None,
    };
    let then = Some(folder.join(LAST_INPUTS)).filter(|it| it.exists());
    let (then, sets) = (
        then.map(|it| Inputs::read(&it)).transpose()?,
        read_sets(folder, frozen)?,
    );
    let solve = |inputs: &Inputs, name: &str| {
        let earlier = last
            .as_ref()
            .and_then(|it| Earlier::new(it, then.as_deref(), inputs, cycle));
        let (earlier, leads) = (earlier.unwrap_or_default(), Leads::default());
        let past = (&earlier, &leads.at_leisure());
        let plan = plan::plan(inputs, frozen, &sets, past, threads, &|| Haste::None, None)?;
        let schedule = plan::schedule(inputs, frozen, &plan);
        outputs::write(&folder.join(name), &schedule)?;
        if let Some(breaches) = reactive::study(inputs, &schedule, threads, &|| Haste::None)? {
            breaches.write(&folder.join(name))?;
        }
        anyhow::Ok((schedule, plan.outcome))
    };
    let (after, before) = (solve(&edited, "after")?, solve(&saved, "before")?);
    let mut text = format!(
        "Cycle {}, from {}, was published at a cost of {:.0}.\n",
        cycle.number, cycle.start, gate.published_cost
    );
    if gate.has_last && last.is_none() && (saved.has_ramps() || edited.has_ramps()) {
        text += "Only metered generators ramp into it here. Save it with a scheduler's config to have them all.\n";
    }
    text += &changes::describe([(&saved, &before), (&edited, &after)]);
    Ok(text
        + &format!(
            "\nThe two schedules are in before/ and after/, in {}.",
            folder.display()
        ))
}

fn read_sets(folder: &Path, frozen: &Frozen) -> anyhow::Result<Sets> {
    let payload = |digest: Digest| {
        let path = folder.join(SUMMARIES).join(digest.to_string());
        let bytes = grid::read_file(&path)?;
        ensure!(
            Digest::of(&bytes) == digest,
            "{} is damaged",
            path.display()
        );
        Ok((digest, bytes.into()))
    };
    let digests = frozen.areas.values().filter_map(|it| digest(it.basis));
    Ok(sets::prepare(
        digests.map(payload).collect::<Result<_, _>>()?,
    ))
}
