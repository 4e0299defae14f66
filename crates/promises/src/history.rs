//! Joins the two lines of each call in a history.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::Deserialize;
use serde_json::{Map, Value};

use crate::Verdict;

/// One call by a client, with its answer if it got one.
#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    pub id: String,
    pub op: Op,
    pub sent_ns: u64,
    /// `u64::MAX` if there is no second line.
    pub answered_ns: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Ok,
    Refused,
    Unknown,
}

/// The fields of both lines. Those that only an answer has are optional.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase")]
pub enum Op {
    Submit {
        area: String,
        version: u64,
        cycle: u64,
        digest: String,
        #[serde(default)]
        ties: BTreeMap<String, String>,
    },
    Withdraw {
        area: String,
        /// The digest of a summary that a handover or a takeover may have left current.
        #[serde(default)]
        keeps: Option<String>,
        /// A start's mark, which is made of its incarnation and its token.
        #[serde(default)]
        start: Option<String>,
        /// It keeps nothing unless the start before it has one of these.
        #[serde(default)]
        succeeds: Option<Vec<String>>,
    },
    Switch {
        tie: String,
        feeder: String,
    },
    Close {
        cycle: u64,
    },
    Publish {
        cycle: u64,
        schedule_id: String,
        /// The version of the inputs that it was made from.
        inputs: Option<u64>,
    },
    /// Makes this version of the schedulers' inputs.
    Deliver {
        version: u64,
    },
    /// One of them in every 10 s.
    Heartbeat {
        area: String,
    },
    Receive {
        area: String,
        cycle: Option<u64>,
        schedule_id: Option<String>,
        version: Option<u64>,
        setpoints: Option<Vec<Vec<f64>>>,
    },
    Report {
        area: String,
        schedule_id: String,
        result: Option<Verdict>,
    },
    /// A row of `events.csv`. The promises hold whatever was played.
    Event {
        event: String,
        target: Option<String>,
        value: Option<serde_json::Value>,
    },
}

#[derive(Deserialize)]
struct Line {
    call: String,
    at_ns: u64,
    outcome: Option<Outcome>,
    #[serde(flatten)]
    fields: Map<String, Value>,
}

/// Reads one client's history, in the order that its calls were sent.
///
/// The error names the line and the cause.
pub fn parse_history(text: &str) -> Result<Vec<Call>, String> {
    let mut waiting = BTreeMap::new();
    let mut calls = Vec::new();
    for (number, text) in (1..).zip(text.lines()) {
        let line: Line = serde_json::from_str(text).map_err(|e| format!("line {number}: {e}"))?;
        match (waiting.entry(line.call.clone()), line.outcome) {
            (Entry::Vacant(slot), None) => {
                slot.insert((number, line));
            }
            (Entry::Occupied(slot), Some(_)) => calls.push(join(slot.remove(), Some(line))?),
            (Entry::Vacant(_), Some(_)) => {
                return Err(format!("line {number}: call {} was not sent", line.call));
            }
            (Entry::Occupied(_), None) => {
                return Err(format!("line {number}: call {} is sent twice", line.call));
            }
        }
    }
    for request in waiting.into_values() {
        calls.push(join(request, None)?);
    }
    calls.sort_by_key(|call| call.sent_ns);
    Ok(calls)
}

fn join((number, request): (usize, Line), answer: Option<Line>) -> Result<Call, String> {
    let answered_ns = answer.as_ref().map_or(u64::MAX, |line| line.at_ns);
    let outcome = answer.as_ref().and_then(|line| line.outcome);
    let mut fields = request.fields;
    fields.extend(answer.into_iter().flat_map(|line| line.fields));
    Ok(Call {
        id: request.call,
        op: serde_json::from_value(fields.into()).map_err(|e| format!("line {number}: {e}"))?,
        sent_ns: request.at_ns,
        answered_ns,
        outcome: outcome.unwrap_or(Outcome::Unknown),
    })
}
