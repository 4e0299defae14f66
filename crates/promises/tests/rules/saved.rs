//! Promise 1: an acknowledged version is never lost.

use flexgate_promises::Promise::Saved;

use crate::story::{Story, submit};

#[test]
fn a_plain_cycle_is_accepted() {
    Story::reported().keeps_every_promise();
}

#[test]
fn an_acknowledged_version_must_be_read_back() {
    Story::reported()
        .ok(100, submit("a", 2, 2, "a"))
        .breaks(Saved, "version 2 was acknowledged, but its bytes are lost");
}

#[test]
fn changed_bytes_are_lost_bytes() {
    let mut story = Story::reported();
    story.save(100, "a", 2, 2, "a");
    story.record.end.versions.get_mut("a").unwrap()[1].1 = "other".into();
    story.breaks(Saved, "bytes are lost");
}

#[test]
fn an_unanswered_submit_may_or_may_not_be_saved() {
    for outcome in [None, Some("unknown")] {
        let mut story = Story::reported();
        story.call(100, submit("a", 2, 2, "a"), outcome);
        story.keeps_every_promise();
        story.hold("a", 2).keeps_every_promise();
    }
}

#[test]
fn a_refused_submit_is_not_saved() {
    Story::reported()
        .call(100, submit("a", 2, 2, "a"), Some("refused"))
        .hold("a", 2)
        .breaks(Saved, "refused or never sent");
}

#[test]
fn a_lower_version_is_not_saved_after_a_higher_one() {
    Story::reported()
        .save(100, "a", 3, 2, "a")
        .save(110, "a", 2, 2, "a")
        .breaks(Saved, "version 2 was saved after version 3");
}

#[test]
fn a_version_is_not_listed_twice() {
    Story::reported()
        .hold("a", 1)
        .breaks(Saved, "has version 1 after 1");
}

#[test]
fn a_late_repeat_gets_the_same_acknowledgement() {
    Story::reported()
        .save(100, "a", 2, 2, "a")
        .ok(110, submit("a", 1, 1, "a"))
        .keeps_every_promise();
}
