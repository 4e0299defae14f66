//! Promise 1: an acknowledged version is never lost, and an area's versions only increase.

use std::collections::BTreeSet;

use crate::timeline::Timeline;

pub fn check(timeline: &Timeline) -> Vec<String> {
    let mut found = Vec::new();
    let mut held = BTreeSet::new();
    for (area, versions) in &timeline.record.end.versions {
        held.extend(
            versions
                .iter()
                .map(|(version, digest)| (area.as_str(), *version, digest.as_str())),
        );
        for pair in versions.windows(2).filter(|pair| pair[0].0 >= pair[1].0) {
            let (first, second) = (pair[0].0, pair[1].0);
            found.push(format!("{area} has version {second} after {first}"));
        }
        found.extend(saved_out_of_order(timeline, area));
    }
    for (key @ (area, version, _), submission) in &timeline.submissions {
        if submission.window.acknowledged() && !held.contains(key) {
            found.push(format!(
                "{area}'s version {version} was acknowledged, but its bytes are lost"
            ));
        }
    }
    for key @ (area, version, _) in &held {
        if !timeline.submissions.contains_key(key) {
            found.push(format!(
                "{area}'s version {version} holds bytes that were refused or never sent"
            ));
        }
    }
    found
}

/// The list read back can look sorted although a lower version was saved later.
fn saved_out_of_order<'a>(timeline: &Timeline<'a>, area: &'a str) -> Vec<String> {
    let saved: Vec<_> = timeline.saved(area).collect();
    let overtaken = saved.iter().filter_map(|low| {
        let high = saved
            .iter()
            .find(|high| high.version > low.version && high.window.precedes(low.window))?;
        Some(format!(
            "{area}'s version {} was saved after version {} was acknowledged",
            low.version, high.version
        ))
    });
    overtaken.collect()
}
