//! Promise 5: every area reports a result for every schedule, and the first one stands.

use std::collections::BTreeMap;

use crate::timeline::Timeline;
use crate::{Op, Outcome, Verdict};

pub fn check(timeline: &Timeline) -> Vec<String> {
    // For each area and schedule that was reported, the results that the answers said stand.
    let mut answers: BTreeMap<(&str, &str), Vec<Option<Verdict>>> = BTreeMap::new();
    for call in &timeline.record.calls {
        if let Op::Report {
            area,
            schedule_id,
            result,
        } = &call.op
            && call.outcome != Outcome::Refused
        {
            let answer = (call.outcome == Outcome::Ok).then_some(*result);
            answers
                .entry((area, schedule_id))
                .or_default()
                .extend(answer);
        }
    }
    let faults = timeline.entries().filter_map(|(schedule, area, entry)| {
        let answers = answers.get(&(area, &schedule.id));
        let fault = match (entry.result, answers) {
            (None, _) => "has no result",
            (Some(_), None) => "has a result that it never reported",
            (result, Some(answers)) if answers.iter().any(|answer| *answer != result) => {
                "was told that one result stands, but has another"
            }
            (Some(_), Some(_)) => return None,
        };
        Some(format!("cycle {}: {area} {fault}", schedule.cycle))
    });
    faults.collect()
}
