//! Promise 2: a schedule names an acknowledged version, and keeps within its set.

use flexgate_promises::Promise::Named;
use flexgate_promises::{CertifiedSet, check_setpoints};
use serde_json::json;

use crate::story::{Story, submit};

#[test]
fn every_area_is_in_the_schedule() {
    let mut story = Story::reported();
    story.record.end.schedules[0].areas.remove("b");
    story.breaks(Named, "b is left out");
}

#[test]
fn a_named_version_was_saved_before_publication() {
    let mut story = Story::reported();
    story.entry("a").version = Some(2);
    story.breaks(Named, "was not saved");
    story.save(100, "a", 2, 1, "a");
    story.breaks(Named, "was not saved");
}

#[test]
fn a_superseded_version_is_not_named() {
    Story::reported()
        .save(20, "a", 2, 1, "a")
        .breaks(Named, "version 2 superseded it");
}

#[test]
fn a_version_whose_acknowledgement_was_lost_supersedes_too() {
    Story::reported()
        .call(20, submit("a", 2, 1, "a"), None)
        .hold("a", 2)
        .breaks(Named, "version 2 superseded it");
}

#[test]
fn the_next_cycles_version_may_overlap_the_publication() {
    Story::reported()
        .save(68, "a", 2, 2, "a")
        .keeps_every_promise();
}

/// P ≤ 1 in each of two periods, and the two Qs sum to at most 4.
fn evidence_against(setpoints: &[&[f64]]) -> Option<String> {
    let period = json!({"columns": ["p_mw", "q_mvar"], "facets": [[1.0, 0.0, 1.0]]});
    let link = json!({"terms": [[0, 1, 1.0], [1, 1, 1.0]], "max": 4.0});
    let set: CertifiedSet =
        serde_json::from_value(json!({"periods": [period, period], "links": [link]})).unwrap();
    let mut story = Story::reported();
    story.entry("a").setpoints = setpoints.iter().map(|point| point.to_vec()).collect();
    check_setpoints(&story.record.end.schedules[0], "a", &set).map(|found| found.evidence)
}

#[test]
fn setpoints_on_the_boundary_are_inside() {
    assert_eq!(evidence_against(&[&[1.0, 2.0], &[1.0 + 9e-7, 2.0]]), None);
}

#[test]
fn setpoints_meet_every_facet_and_link() {
    let cases: [(&[&[f64]], &str); 5] = [
        (&[&[1.0, 2.0], &[1.00001, 2.0]], "facet 0 of period 1"),
        (&[&[1.0, 2.0], &[1.0, 2.00001]], "link 0"),
        (&[&[f64::NAN, 2.0], &[1.0, 2.0]], "facet 0 of period 0"),
        (&[&[1.0, 2.0]], "each period and column"),
        (&[&[1.0, 2.0], &[1.0]], "each period and column"),
    ];
    for (setpoints, expected) in cases {
        assert!(evidence_against(setpoints).unwrap().contains(expected));
    }
}
