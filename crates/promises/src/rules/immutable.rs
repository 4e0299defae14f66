//! Promise 4: a published schedule is durable and immutable, and every area sees the same one.

use std::collections::BTreeSet;

use crate::timeline::Timeline;
use crate::{Call, Op, Outcome, Schedule};

pub fn check(timeline: &Timeline) -> Vec<String> {
    let schedules = &timeline.record.end.schedules;
    let mut found = Vec::new();
    let (mut cycles, mut ids) = (BTreeSet::new(), BTreeSet::new());
    for Schedule { id, cycle, .. } in schedules {
        if !cycles.insert(cycle) {
            found.push(format!("cycle {cycle} has two schedules"));
        }
        if !ids.insert(id) {
            found.push(format!("two schedules have the ID {id}"));
        }
        if !timeline.publications.contains_key(&(*cycle, id)) {
            found.push(format!(
                "cycle {cycle}: schedule {id} was refused or never sent"
            ));
        }
    }
    for (&(cycle, id), window) in &timeline.publications {
        let held = schedules.iter().any(|s| s.cycle == cycle && s.id == id);
        if window.acknowledged() && !held {
            found.push(format!(
                "cycle {cycle}: schedule {id} was published, but is lost"
            ));
        }
    }
    let calls = timeline.record.calls.iter();
    found.extend(calls.filter_map(|call| misdelivered(call, schedules)));
    found
}

fn misdelivered(call: &Call, schedules: &[Schedule]) -> Option<String> {
    let Op::Receive {
        area,
        cycle,
        schedule_id: Some(id),
        version,
        setpoints,
    } = &call.op
    else {
        return None;
    };
    let same = schedules.iter().any(|schedule| {
        (&schedule.id, Some(schedule.cycle)) == (id, *cycle)
            && schedule.areas.get(area).is_some_and(|entry| {
                entry.version == *version && Some(&entry.setpoints) == setpoints.as_ref()
            })
    });
    (call.outcome == Outcome::Ok && !same).then(|| {
        format!(
            "call {} gave {area} a part of schedule {id} that the registry doesn't hold",
            call.id
        )
    })
}
