//! Promise 3: an area with no current summary gets its fallback.

use flexgate_promises::Promise::Fallback;

use crate::story::{Story, submit, switch, withdraw};

#[test]
fn a_version_withdrawn_before_the_gate_is_not_named() {
    let mut story = Story::reported();
    story.ok(30, withdraw("a"));
    story.breaks(Fallback, "was withdrawn before the gate");
    story.fall_back("a").keeps_every_promise();
}

#[test]
fn repeating_a_submit_does_not_undo_a_withdrawal() {
    Story::reported()
        .ok(20, withdraw("a"))
        .ok(30, submit("a", 1, 1, "a"))
        .breaks(Fallback, "was withdrawn before the gate");
}

#[test]
fn a_withdrawal_of_uncertain_order_allows_either_answer() {
    let (ok, unknown) = (Some("ok"), Some("unknown"));
    for (at, outcome) in [(12, ok), (48, ok), (60, ok), (30, None), (0, unknown)] {
        let mut story = Story::reported();
        story.call(at, withdraw("a"), outcome).keeps_every_promise();
        story.fall_back("a").keeps_every_promise();
    }
}

#[test]
fn a_tie_that_flaps_makes_both_neighbours_stale() {
    let mut story = Story::reported();
    story.ok(20, switch("b")).ok(30, switch("a")).fall_back("a");
    story.breaks(Fallback, "b is under version 1, which went stale");
    story.fall_back("b").keeps_every_promise();
}

#[test]
fn a_version_for_another_cycle_is_not_named() {
    let mut story = Story::reported();
    story.save(20, "a", 2, 0, "a").entry("a").version = Some(2);
    story.breaks(Fallback, "is for cycle 0");
}

#[test]
fn fallback_does_not_spread_to_an_area_with_a_current_version() {
    let mut story = Story::reported();
    story.ok(30, withdraw("a")).fall_back("a").fall_back("b");
    story.ok(0, withdraw("b")).ok(80, withdraw("b"));
    story.call(30, withdraw("b"), Some("refused"));
    story.breaks(Fallback, "b is on fallback although version 1 was current");
}

#[test]
fn a_scheduler_may_drop_only_the_summary_of_a_rogue() {
    let mut story = Story::reported();
    story.fall_back("a").entry("a").reason = Some("the scheduler found no series".into());
    let rogue = |area| serde_json::json!({"op": "event", "event": "absurd", "target": area});
    story.ok(0, rogue("b")).ok(20, rogue("a"));
    story.breaks(Fallback, "a is on fallback although version 1 was current");
    story.ok(0, rogue("a")).keeps_every_promise();
    let healed = serde_json::json!({"op": "event", "event": "wait", "value": "healed"});
    story.ok(1, healed);
    story.breaks(Fallback, "a is on fallback although version 1 was current");
}

#[test]
fn it_may_also_drop_that_of_an_area_that_the_grid_cannot_supply() {
    let mut story = Story::reported();
    story.fall_back("a").entry("a").reason = Some("the scheduler could not use it".into());
    let at = |voltage_pu| {
        Some(flexgate_promises::Supply {
            voltage_pu,
            proved_for_pu: [0.98, 1.02],
        })
    };
    story.entry("a").supply = at(0.98);
    story.breaks(Fallback, "a is on fallback although version 1 was current");
    story.entry("a").supply = at(0.97);
    story.keeps_every_promise();
}

#[test]
fn a_fallback_holds_one_exchange_and_has_a_reason() {
    let mut story = Story::reported();
    story.ok(30, withdraw("a")).fall_back("a");
    story.entry("a").reason = None;
    story.breaks(Fallback, "no reason");
    story.fall_back("a").entry("a").setpoints[1][0] = 1.5;
    story.breaks(Fallback, "doesn't hold one exchange");
}

#[test]
fn an_area_is_silent_only_after_a_minute_and_a_gap_in_its_heartbeats() {
    const SECOND: u64 = 1_000_000_000;
    let called_silent_after = |seconds: u64| {
        let mut story = Story::reported();
        story.fall_back("a").entry("a").reason = Some("no replica had heard from it".into());
        for line in &mut story.lines {
            let at = line["at_ns"].as_u64().unwrap();
            line["at_ns"] = (at + u64::from(at >= 50) * seconds * SECOND).into();
        }
        story
    };
    called_silent_after(59).breaks(Fallback, "was current");
    let mut story = called_silent_after(65);
    let beat = serde_json::json!({"op": "heartbeat", "area": "a"});
    story.ok(20 * SECOND, beat.clone()).keeps_every_promise();
    let mut heard_again = called_silent_after(200);
    for second in (70..200).step_by(10) {
        heard_again.ok(second * SECOND, beat.clone());
    }
    heard_again.breaks(Fallback, "was current");
    story.ok(45 * SECOND, beat).breaks(Fallback, "was current");
}

#[test]
fn a_handover_spares_only_the_summary_that_it_names() {
    let keeping = |version| {
        let mut start = withdraw("a");
        start["keeps"] = submit("a", version, 1, "a")["digest"].clone();
        start
    };
    Story::reported().ok(30, keeping(1)).keeps_every_promise();
    (Story::reported().ok(30, keeping(2))).breaks(Fallback, "was withdrawn before the gate");
}

/// A start, and then one that claims to succeed `mark` and to keep the summary.
fn handed_over(mut story: Story, mark: &str) -> Story {
    let (mut first, mut second) = (withdraw("a"), withdraw("a"));
    first["start"] = "first".into();
    second["succeeds"] = vec![mark].into();
    second["keeps"] = submit("a", 1, 1, "a")["digest"].clone();
    story.ok(0, first).ok(30, second);
    story
}

#[test]
fn only_a_start_with_its_predecessors_token_spares_a_summary() {
    handed_over(Story::reported(), "first").keeps_every_promise();
    handed_over(Story::reported(), "other").breaks(Fallback, "was withdrawn before the gate");
}

#[test]
fn a_handover_excuses_no_fallback() {
    (handed_over(Story::reported(), "other").fall_back("a")).keeps_every_promise();
    (handed_over(Story::reported(), "first").fall_back("a")).breaks(Fallback, "was current");
}
