//! The overview: the gate, every area, the processes' health and the alarms.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use jiff::SignedDuration;
use ledger::{AreaStatus, Overview};
use protocol::{Span, Survey};
use serde::Serialize;
use serde_json::{Value, json};
use summary::{Basis, FallbackReason, Quality};

use crate::{Answer, Console, alarms};

const PING_LIMIT: Duration = Duration::from_millis(400);
/// An area is a straggler once it has been computing for this long.
const STRAGGLING: SignedDuration = SignedDuration::from_secs(20);
const EVENTS_READ: u32 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Full,
    Coarse,
    /// It has withdrawn or restarted, so it is known to be at work.
    Computing,
    /// The registry has moved on, and has not heard from it since.
    Stale,
    /// Waiting won't help.
    Fallback,
}

impl Condition {
    pub fn of(basis: Basis, gate_closed: bool) -> Self {
        use FallbackReason::*;
        match basis {
            Basis::Summary {
                quality: Quality::Full,
                ..
            } => Self::Full,
            Basis::Summary { .. } => Self::Coarse,
            Basis::Fallback(_) if gate_closed => Self::Fallback,
            Basis::Fallback(Withdrawn | Restarted) => Self::Computing,
            Basis::Fallback(Missing | OtherCycle | TieSwitched) => Self::Stale,
            Basis::Fallback(_) => Self::Fallback,
        }
    }
}

/// It answers even when the registry doesn't, since that is when replicas' health matters most.
pub async fn show(State(console): State<Arc<Console>>) -> Answer {
    let client = &console.client;
    let (survey, overview, events) = tokio::join!(
        client.survey(PING_LIMIT),
        client.overview(),
        client.timeline(None, Span::newest(EVENTS_READ)),
    );
    let mut alarms = alarms::of_processes(&survey);
    if let Ok(overview) = &overview {
        alarms.extend(alarms::of_areas(&console, overview));
    }
    alarms.extend(alarms::of_events(events.unwrap_or_default()));
    Ok(Json(json!({
        "identity": console.identity,
        "now": protocol::clock::now(),
        "replicas": replicas(&survey),
        "schedulers": survey.schedulers(),
        "alarms": alarms,
        "exchange": overview.as_ref().ok().map(|overview| exchange(&console, overview)),
        "error": overview.err().map(|error| error.to_string()),
    })))
}

fn replicas(survey: &Survey) -> Vec<Value> {
    let replica = |(address, health): &(String, Result<protocol::Health, _>)| {
        let state = match health {
            Ok(health) if !health.serving => "not serving",
            Ok(health) if Some(health.id) == survey.leader() => "leader",
            Ok(_) => "follower",
            Err(_) => "not answering",
        };
        json!({"address": address, "state": state})
    };
    survey.0.iter().map(replica).collect()
}

fn exchange(console: &Console, overview: &Overview) -> Value {
    let cycle = &overview.cycle;
    let now = protocol::clock::now();
    let area = |status: &AreaStatus| {
        let condition = Condition::of(status.basis, cycle.closed_at.is_some());
        let waited = now.duration_since(status.changed_at.max(cycle.opened_at));
        let unfinished = !matches!(condition, Condition::Full | Condition::Fallback);
        json!({
            "id": status.area,
            "operator": status.operator,
            "condition": condition,
            "reason": status.basis.reason().map(|reason| reason.to_string()),
            "fallback_mw": status.basis.reason().map(|_| status.fallback[0]),
            "straggling_s": (unfinished && waited > STRAGGLING).then(|| waited.as_secs()),
        })
    };
    json!({
        "cycle": cycle,
        "gate": console.clock.due(cycle) + SignedDuration::from_secs(cycle.delay_s.into()),
        "last_ended": overview.last_ended,
        "areas": overview.areas.iter().map(area).collect::<Vec<_>>(),
    })
}
