//! Promise 6: no schedule mixes summaries that assume different states of a tie.

use std::collections::BTreeMap;

use crate::timeline::{Timeline, Window};

pub fn check(timeline: &Timeline) -> Vec<String> {
    let mut found = Vec::new();
    let mut assumptions = BTreeMap::new();
    for (schedule, area, entry) in timeline.entries() {
        let Some(named) = timeline.named(area, entry) else {
            continue;
        };
        let cycle = schedule.cycle;
        for (tie, feeder) in named.ties {
            let (other, theirs) = *assumptions.entry((cycle, tie)).or_insert((area, feeder));
            if theirs != feeder {
                found.push(format!(
                    "cycle {cycle}: {area} has {tie} fed by {feeder}, but {other} has it fed by {theirs}"
                ));
            } else if switched_away(timeline, tie, feeder, named.window) {
                found.push(format!(
                    "cycle {cycle}: {area} has {tie} fed by {feeder}, though it had switched away"
                ));
            }
        }
    }
    found
}

/// Whether the tie surely had another feeder when the summary was saved.
///
/// A neighbour on fallback assumes the registry's state, so this mixes states as well.
fn switched_away(timeline: &Timeline, tie: &str, feeder: &str, saved: Window) -> bool {
    let (back, away): (Vec<_>, Vec<_>) =
        (timeline.switches(tie).iter()).partition(|switch| switch.feeder == feeder);
    away.iter().any(|away| {
        away.window.precedes(saved)
            && !back
                .iter()
                .any(|back| back.window.may_fall_between(away.window, saved))
    })
}
