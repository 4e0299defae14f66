//! Promise 4: a published schedule never changes.

use flexgate_promises::Promise::Immutable;
use serde_json::{Value, json};

use crate::story::Story;

fn publish(id: &str) -> Value {
    json!({"op": "publish", "cycle": 1, "schedule_id": id})
}

#[test]
fn only_one_scheduler_wins() {
    let mut story = Story::reported();
    story.call(70, publish("r"), Some("refused"));
    story.call(70, publish("q"), None).keeps_every_promise();
    story.ok(70, publish("r"));
    story.breaks(Immutable, "r was published, but is lost");
}

#[test]
fn a_cycle_has_one_schedule() {
    let mut story = Story::reported();
    let again = story.record.end.schedules[0].clone();
    story.record.end.schedules.push(again);
    story.breaks(Immutable, "cycle 1 has two schedules");
}

#[test]
fn a_schedule_was_sent_by_a_scheduler() {
    let mut story = Story::reported();
    let sent = story.lines.iter().position(|line| line["op"] == "publish");
    story.lines[sent.unwrap() + 1]["outcome"] = "refused".into();
    story.breaks(Immutable, "refused or never sent");
}

#[test]
fn every_delivery_matches_the_schedule_read_back() {
    let receive = json!({"op": "receive", "area": "a"});
    let part = json!({"cycle": 1, "schedule_id": "s", "version": 1,
                      "setpoints": [[1.0, 2.0], [1.0, 2.0]]});
    let changes = [
        ("cycle", json!(2)),
        ("schedule_id", json!("r")),
        ("version", json!(null)),
        ("setpoints", json!([[1.0, 2.0], [1.0, 2.000000001]])),
    ];
    for (field, value) in changes {
        let mut story = Story::reported();
        story.answered(80, receive.clone(), part.clone());
        story.keeps_every_promise();
        let mut changed = part.clone();
        changed[field] = value;
        story.answered(85, receive.clone(), changed);
        story.breaks(Immutable, "that the registry doesn't hold");
    }
}
