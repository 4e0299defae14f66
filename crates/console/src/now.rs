//! The overview: the gate, every area, the processes' health and the alarms.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use jiff::{SignedDuration, Timestamp};
use ledger::{AreaStatus, Cycle};
use protocol::{Span, Survey};
use serde::Serialize;
use serde_json::{Value, json};
use summary::{Basis, FallbackReason, Quality};

use crate::in_force::InForce;
use crate::{Answer, Console, Failure, alarms};

const PING_LIMIT: Duration = Duration::from_millis(400);
/// An area is a straggler once it has had no full summary for this long.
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
    let read = async {
        let overview = client.overview().await?;
        let in_force = console.in_force(overview.last_ended.as_ref()).await?;
        Ok((overview, in_force))
    };
    let (survey, read, events) = tokio::join!(
        client.survey(PING_LIMIT),
        read,
        client.timeline(None, Span::newest(EVENTS_READ)),
    );
    let now = registry_time(&survey);
    let mut alarms = alarms::of_processes(&survey, read.is_ok());
    let exchange = read.map_err(Failure).map(|(overview, in_force)| {
        let (cycle, in_force) = (&overview.cycle, in_force.as_deref());
        let gate = console.clock.due(cycle) + SignedDuration::from_secs(cycle.delay_s.into());
        alarms.extend(alarms::of_gate(cycle, gate, now));
        alarms.extend(alarms::of_schedule(&overview, in_force));
        alarms.extend(alarms::of_areas(&console, &overview));
        let areas = overview.areas.iter();
        json!({
            "cycle": cycle,
            "gate": gate,
            "last_ended": overview.last_ended,
            "areas": areas.map(|it| area(it, cycle, in_force, now)).collect::<Vec<_>>(),
        })
    });
    alarms.extend(alarms::of_events(events.unwrap_or_default()));
    Ok(Json(json!({
        "identity": console.identity,
        "now": now,
        "replicas": replicas(&survey),
        "schedulers": survey.schedulers(),
        "alarms": alarms,
        "exchange": exchange.as_ref().ok(),
        "error": exchange.as_ref().err().map(|failure| failure.explain().1),
    })))
}

/// Schedulers close gates by the median of the replicas' clocks, whatever this machine's says.
fn registry_time(survey: &Survey) -> Timestamp {
    let answers = survey.0.iter().filter_map(|(_, it)| it.as_ref().ok());
    let mut times: Vec<_> = answers.map(|health| health.now).collect();
    times.sort_unstable();
    (times.get(times.len() / 2).copied()).unwrap_or_else(protocol::clock::now)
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

/// `condition` is how it stands for the next gate, and `held` why it is on fallback now.
pub fn area(
    status: &AreaStatus,
    cycle: &Cycle,
    in_force: Option<&InForce>,
    now: Timestamp,
) -> Value {
    let condition = Condition::of(status.basis, cycle.closed_at.is_some());
    let held = in_force.and_then(|it| it.fallbacks.get(&status.area));
    // It has either said why, or been taken out.
    let is_accounted_for = Condition::of(status.basis, false) == Condition::Fallback;
    let waited = status.waiting_since.map(|since| now.duration_since(since));
    let straggling = waited.filter(|waited| *waited > STRAGGLING && !is_accounted_for);
    json!({
        "id": status.area,
        "operator": status.operator,
        "condition": condition,
        "reason": status.basis.reason().map(|reason| reason.to_string()),
        "fallback_mw": status.basis.reason().map(|_| status.fallback[0]),
        "held": held.map(|(reason, mw)| json!({"reason": reason.to_string(), "mw": mw})),
        "straggling_s": straggling.map(|waited| waited.as_secs()),
    })
}
