//! The overview: the gate, every area, the processes' health and the alarms.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use jiff::{SignedDuration, Timestamp};
use ledger::{AreaStatus, Cycle, Ended, Standing};
use protocol::Survey;
use serde::Serialize;
use serde_json::{Value, json};
use summary::{Basis, FallbackReason, Quality};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::alarms::{self, Alarm};
use crate::events::Notable;
use crate::in_force::InForce;
use crate::{Answer, Console, Failure, PATIENCE, processes};

pub const PING_LIMIT: Duration = Duration::from_millis(400);
/// An area is a straggler once it has had no full summary for this long.
const STRAGGLING: SignedDuration = SignedDuration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(500);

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
    /// Gates leave it out.
    Retired,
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

/// Pages that ask together share one look, so that their number costs the registry nothing.
#[derive(Default)]
pub struct Cache(Mutex<Looks>);

#[derive(Default)]
struct Looks {
    /// When the last one began and ended, and what it saw.
    last: Option<(Range<Instant>, Value)>,
    events: Notable,
    schedulers: processes::Schedulers,
}

pub async fn show(State(console): State<Arc<Console>>) -> Answer {
    let asked = Instant::now();
    let mut looks = console.now.0.lock().await;
    if let Some((Range { start, end }, seen)) = &looks.last {
        // A slow look, as when the registry is silent, must not be waited for twice.
        let was_slow = *end - *start > 2 * LOOK_EVERY;
        if asked <= *if was_slow { end } else { start } {
            return Ok(Json(seen.clone()));
        }
        sleep_until(*start + LOOK_EVERY).await;
    }
    let began = Instant::now();
    let seen = look(&console, &mut looks).await;
    looks.last = Some((began..Instant::now(), seen.clone()));
    Ok(Json(seen))
}

/// It answers even when the registry doesn't, since that is when replicas' health matters most.
async fn look(console: &Arc<Console>, looks: &mut Looks) -> Value {
    let (client, events) = (&console.client, &mut looks.events);
    let read = async {
        let overview = client.overview().await?;
        let (in_force, _) = tokio::join!(
            console.in_force(overview.last_ended.as_ref()),
            timeout(PATIENCE, events.refresh(client, overview.cycle.number)),
        );
        Ok((overview, in_force?))
    };
    let (survey, read) = tokio::join!(client.survey(PING_LIMIT), read);
    let now = registry_time(&survey);
    let mut texts = processes::alarms(&survey, read.as_ref().err());
    let last = read
        .iter()
        .filter_map(|it| it.0.last_ended.as_ref()?.schedule.as_ref());
    texts.extend(looks.schedulers.lost(&survey, last.map(|it| &it.scheduler)));
    let mut alarms: Vec<_> = texts.into_iter().map(Alarm::general).collect();
    let exchange = read.map_err(Failure).map(|(overview, in_force)| {
        let (cycle, in_force) = (&overview.cycle, in_force.as_deref());
        let gate = console.clock.closes(cycle);
        let mut own = Vec::from_iter(alarms::of_gate(cycle, gate, now));
        own.extend(alarms::of_schedule(&overview, in_force));
        own.extend(alarms::of_areas(console, &overview, now));
        let events = events.newest_first(&console.identity, &overview.areas);
        let (shown, hidden) = alarms::of_events(events, now);
        own.extend(shown);
        alarms.extend(own.iter().cloned());
        let last = overview.last_ended.as_ref();
        let areas = overview
            .areas
            .iter()
            .map(|it| area(it, cycle, last, in_force, now));
        json!({
            "cycle": cycle,
            "gate": gate,
            "last_ended": last,
            "security": in_force.and_then(|it| Some(it.security.as_ref()?.to_string())),
            "areas": areas.collect::<Vec<_>>(),
            // The page keeps these up while the registry is silent.
            "alarms": own,
            "hidden_alarms": hidden,
        })
    });
    json!({
        "identity": console.identity,
        "now": now,
        "replicas": processes::replicas(&survey),
        "schedulers": survey.schedulers(),
        "alarms": alarms,
        "exchange": exchange.as_ref().ok(),
        "error": exchange.as_ref().err().map(|failure| failure.explain().1),
    })
}

/// Schedulers close gates by the median of the replicas' clocks, whatever this machine's says.
fn registry_time(survey: &Survey) -> Timestamp {
    let answers = survey.0.iter().filter_map(|(_, it)| it.as_ref().ok());
    let mut times: Vec<_> = answers.map(|health| health.now).collect();
    times.sort_unstable();
    (times.get(times.len() / 2).copied()).unwrap_or_else(protocol::clock::now)
}

/// `condition` is how it stands for the next gate, and `held` why it is on fallback now.
pub fn area(
    status: &AreaStatus,
    cycle: &Cycle,
    last: Option<&Ended>,
    in_force: Option<&InForce>,
    now: Timestamp,
) -> Value {
    let is_retired = status.standing == Standing::Retired;
    let condition = match is_retired {
        true => Condition::Retired,
        false => Condition::of(status.basis, cycle.closed_at.is_some()),
    };
    let reason = status.basis.reason().filter(|_| !is_retired);
    let named = in_force.and_then(|it| it.fallbacks.get(&status.area));
    let skipped = last.filter(|it| it.schedule.is_none() && !is_retired);
    let held = named
        .map(|(reason, mw)| (reason.to_string(), *mw))
        .or_else(|| {
            let cause = format!("cycle {} was skipped", skipped?.cycle.number);
            Some((cause, status.fallback[0]))
        });
    // It has either said why, or been taken out.
    let is_accounted_for = Condition::of(status.basis, false) == Condition::Fallback;
    let waited = status.waiting_since.map(|since| now.duration_since(since));
    let straggling = waited.filter(|waited| *waited > STRAGGLING && !is_accounted_for);
    json!({
        "id": status.area,
        "operator": status.operator,
        "has_standby": status.has_ready_standby(),
        "condition": condition,
        "reason": reason.map(|reason| reason.to_string()),
        "fallback_mw": reason.map(|_| status.fallback[0]),
        "held": held.map(|(reason, mw)| json!({"reason": reason, "mw": mw})),
        "straggling_s": straggling.map(|waited| waited.as_secs()),
    })
}
