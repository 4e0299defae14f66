//! Promise 6: no schedule mixes two states of a tie.

use flexgate_promises::Promise::Ties;

use crate::story::{Story, switch, withdraw};

#[test]
fn neighbours_assume_the_same_feeder() {
    let mut story = Story::reported();
    story.save(20, "b", 2, 1, "b").entry("b").version = Some(2);
    story.breaks(Ties, "b has t fed by b, but a has it fed by a");
}

#[test]
fn a_summary_agrees_with_a_neighbour_on_fallback() {
    let mut story = Story::reported();
    story
        .ok(0, switch("b"))
        .ok(30, withdraw("b"))
        .fall_back("b");
    story.breaks(Ties, "though it had switched away");
}

#[test]
fn a_tie_may_have_switched_back_unseen() {
    Story::reported()
        .ok(0, switch("b"))
        .call(6, switch("a"), None)
        .keeps_every_promise();
}

#[test]
fn a_switch_after_the_gate_may_miss_the_schedule() {
    Story::reported().ok(60, switch("b")).keeps_every_promise();
}
