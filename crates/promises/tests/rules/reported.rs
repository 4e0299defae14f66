//! Promise 5: every result is reported, and the first stands.

use flexgate_promises::Promise::Reported;
use flexgate_promises::Verdict;
use serde_json::json;

use crate::story::{Story, report};

#[test]
fn no_result_is_missing() {
    Story::published().breaks(Reported, "a has no result");
}

#[test]
fn a_result_comes_from_its_area_even_if_the_answer_was_lost() {
    let mut story = Story::published();
    for area in ["a", "b"] {
        story.entry(area).result = Some(Verdict::Failed);
    }
    story.call(90, report("a"), None);
    story.breaks(Reported, "b has a result that it never reported");
    story.call(90, report("b"), None).keeps_every_promise();
}

#[test]
fn the_first_result_stands() {
    let mut story = Story::reported();
    story.answered(100, report("a"), json!({"result": "unverifiable"}));
    story.entry("a").result = Some(Verdict::Unverifiable);
    story.breaks(Reported, "told that one result stands, but has another");
}
