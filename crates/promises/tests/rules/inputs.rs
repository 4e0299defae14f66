//! Promise 8: a schedule rests on every delivery from before its gate.

use flexgate_promises::Promise::Inputs;
use serde_json::json;

use crate::story::Story;

#[test]
fn only_a_delivery_that_surely_came_before_the_gate_must_be_used() {
    let deliver = |version| json!({"op": "deliver", "version": version});
    let mut story = Story::reported();
    let publish = story.lines.iter_mut().find(|it| it["op"] == "publish");
    publish.unwrap()["inputs"] = 1.into();
    story.ok(0, deliver(1)).ok(48, deliver(2));
    story.call(20, deliver(2), None);
    story.call(20, deliver(2), Some("refused"));
    story.keeps_every_promise();
    story.ok(30, deliver(2)).breaks(Inputs, "though 2 came");
}
