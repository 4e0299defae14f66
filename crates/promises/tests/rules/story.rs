//! A correct cycle for two neighbours, which each test then changes.
//!
//! | time | what happens |
//! | --- | --- |
//! | 10 | `a` and `b` submit version 1, both with tie `t` fed by `a` |
//! | 50 | the gate closes |
//! | 70 | schedule `s` is published |
//! | 90 | both report a pass |

use flexgate_promises::{Entry, Final, Promise, Record, check, parse_history};
use serde_json::{Value, json};

pub struct Story {
    pub lines: Vec<Value>,
    pub record: Record,
}

pub fn submit(area: &str, version: u64, cycle: u64, feeder: &str) -> Value {
    json!({"op": "submit", "area": area, "version": version, "cycle": cycle,
           "digest": format!("{area}{version}"), "ties": {"t": feeder}})
}

pub fn withdraw(area: &str) -> Value {
    json!({"op": "withdraw", "area": area})
}

pub fn switch(feeder: &str) -> Value {
    json!({"op": "switch", "tie": "t", "feeder": feeder})
}

pub fn report(area: &str) -> Value {
    json!({"op": "report", "area": area, "schedule_id": "s"})
}

impl Story {
    /// The cycle up to its publication.
    pub fn published() -> Self {
        let entry = json!({"version": 1, "reason": null, "setpoints": [[1.0, 2.0], [1.0, 2.0]]});
        let end: Final = serde_json::from_value(json!({
            "versions": {"a": [], "b": []},
            "schedules": [{"id": "s", "cycle": 1, "areas": {"a": entry, "b": entry}}],
        }))
        .unwrap();
        let mut story = Self {
            lines: Vec::new(),
            record: Record {
                end,
                ..Record::default()
            },
        };
        story.save(10, "a", 1, 1, "a").save(10, "b", 1, 1, "a");
        story.ok(50, json!({"op": "close", "cycle": 1}));
        story.ok(70, json!({"op": "publish", "cycle": 1, "schedule_id": "s"}));
        story
    }

    /// The cycle with its results, but with no delivery that a changed schedule would contradict.
    pub fn reported() -> Self {
        let mut story = Self::published();
        for area in ["a", "b"] {
            story.answered(90, report(area), json!({"result": "passed"}));
            story.entry(area).result = Some(flexgate_promises::Verdict::Passed);
        }
        story
    }

    /// Adds a call that takes from `at` until `at + 5`. With no outcome it has no second line.
    pub fn call(&mut self, at: u64, mut request: Value, outcome: Option<&str>) -> &mut Self {
        let call = self.lines.len().to_string();
        request["call"] = call.clone().into();
        request["at_ns"] = at.into();
        self.lines.push(request);
        let answer = outcome.map(|o| json!({"call": call, "at_ns": at + 5, "outcome": o}));
        self.lines.extend(answer);
        self
    }

    pub fn ok(&mut self, at: u64, request: Value) -> &mut Self {
        self.call(at, request, Some("ok"))
    }

    pub fn answered(&mut self, at: u64, request: Value, answer: Value) -> &mut Self {
        self.ok(at, request);
        let line = self.lines.last_mut().unwrap().as_object_mut().unwrap();
        line.extend(answer.as_object().unwrap().clone());
        self
    }

    /// An acknowledged version that the registry still holds.
    pub fn save(
        &mut self,
        at: u64,
        area: &str,
        version: u64,
        cycle: u64,
        feeder: &str,
    ) -> &mut Self {
        self.hold(area, version);
        self.ok(at, submit(area, version, cycle, feeder))
    }

    pub fn hold(&mut self, area: &str, version: u64) -> &mut Self {
        let versions = self.record.end.versions.get_mut(area).unwrap();
        versions.push((version, format!("{area}{version}")));
        versions.sort();
        self
    }

    pub fn entry(&mut self, area: &str) -> &mut Entry {
        self.record.end.schedules[0].areas.get_mut(area).unwrap()
    }

    pub fn fall_back(&mut self, area: &str) -> &mut Self {
        self.entry(area).version = None;
        self.entry(area).reason = Some("stale".into());
        self
    }

    pub fn history(&self) -> String {
        self.lines.iter().map(|line| format!("{line}\n")).collect()
    }

    #[track_caller]
    pub fn keeps_every_promise(&mut self) {
        self.record.calls = parse_history(&self.history()).unwrap();
        assert_eq!(check(&self.record), []);
    }

    /// Asserts that this promise is broken as described, and no other.
    #[track_caller]
    pub fn breaks(&mut self, promise: Promise, evidence: &str) {
        self.record.calls = parse_history(&self.history()).unwrap();
        let found = check(&self.record);
        assert!(found.iter().all(|v| v.promise == promise), "{found:?}");
        assert!(
            found.iter().any(|v| v.evidence.contains(evidence)),
            "{found:?}"
        );
    }
}
