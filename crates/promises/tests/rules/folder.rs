//! Reading a history from a drill's folder.

use std::fs;

use flexgate_promises::{Folder, Promise, check, parse_history};
use serde_json::json;

use crate::story::Story;

fn save(story: &Story, folder: &Folder) {
    fs::create_dir(folder.history()).unwrap();
    fs::write(folder.history().join("all.jsonl"), story.history()).unwrap();
    fs::write(folder.probes(), "").unwrap();
    fs::write(folder.end(), json!(story.record.end).to_string()).unwrap();
}

#[test]
fn exported_summaries_are_checked() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder(dir.path().into());
    save(&Story::reported(), &folder);
    let record = folder.read().unwrap();
    assert_eq!(check(&record), []);

    for (area, limit) in [("a", 1.0), ("b", 0.5)] {
        let period = json!({"columns": ["p_mw", "q_mvar"], "facets": [[1.0, 0.0, limit]]});
        let summary = json!({"periods": [period, period], "links": []});
        fs::create_dir_all(folder.summaries().join(area)).unwrap();
        fs::write(folder.summary(area, 1), summary.to_string()).unwrap();
    }
    let found = folder.check_setpoints(&record.end).unwrap();
    assert_eq!(found.len(), 1);
    assert_eq!(found[0].promise, Promise::Named);

    fs::remove_file(folder.summary("a", 1)).unwrap();
    let error = folder.check_setpoints(&record.end).unwrap_err().to_string();
    assert!(error.contains("a/1.json"), "{error}");
}

#[test]
fn a_damaged_history_names_the_line() {
    let sent = r#"{"call": "c", "at_ns": 1, "op": "close", "cycle": 1}"#;
    let cases = [
        (r#"{"call": "d", "at_"#, "line 2: EOF"),
        (sent, "line 2: call c is sent twice"),
        (
            r#"{"call": "d", "at_ns": 2, "outcome": "ok"}"#,
            "line 2: call d was not sent",
        ),
        (
            r#"{"call": "d", "at_ns": 2, "op": "close"}"#,
            "line 2: missing field `cycle`",
        ),
    ];
    for (second, expected) in cases {
        let error = parse_history(&format!("{sent}\n{second}\n")).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
}
