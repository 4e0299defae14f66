//! One stream of every area's outputs. Each machine gathers its own copies', and any machine all of those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{interval, sleep};

use super::Shared;
use crate::Outputs;
use crate::http::{self, LineReader, LineSender};
use crate::machine::Machine;
use crate::peers::Lane;
use crate::routes::{BEAT, EVENTS, OUTPUTS};

const RETRY: Duration = Duration::from_millis(200);

/// News of one copy that has named an incarnation.
#[derive(Clone, Serialize, Deserialize)]
struct Event {
    area: String,
    machine: String,
    incarnation: u64,
    /// `None` if the copy is out of reach.
    #[serde(flatten)]
    files: Option<OutputFiles>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct OutputFiles {
    now: String,
    running: String,
}

/// Follows each source that is listed, as it appears, and shows that it is there by a `beat`.
async fn gather<T, F: Future<Output = String>>(
    (mut lists, names): (watch::Receiver<T>, impl Fn(&T) -> Vec<String>),
    follow: impl Fn(String) -> F,
    (lines, beat): (&LineSender, &'static str),
) {
    let (mut followed, mut sources) = (BTreeSet::new(), FuturesUnordered::new());
    let beat = async {
        let mut ticks = interval(BEAT);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            lines.send_bytes(beat.into()).await;
        }
    };
    let mut beat = std::pin::pin!(beat);
    loop {
        let listed = names(&lists.borrow_and_update());
        sources.extend(
            listed
                .into_iter()
                .filter(|it| followed.insert(it.clone()))
                .map(&follow),
        );
        tokio::select! {
            Some(ended) = sources.next() => drop(followed.remove(&ended)),
            _ = lists.changed() => {}
            () = &mut beat => {}
        }
    }
}

/// Returns once the copy has gone.
async fn follow_copy(machine: &Machine, area: String, lines: &LineSender) -> String {
    // The incarnation whose rows a reader may still be following, and whether it knows them to be lost.
    let (mut named, mut is_lost) = (None, false);
    let send = async |incarnation, files| {
        let (area, machine) = (area.clone(), machine.name.clone());
        let event = Event {
            area,
            machine,
            incarnation,
            files,
        };
        lines.send(Some(&event)).await;
    };
    loop {
        if let Ok(mut stream) = LineReader::open(machine.send(&area, http::get(OUTPUTS))).await {
            while let Ok(Outputs {
                incarnation,
                now,
                running,
            }) = stream.next().await
            {
                match (std::mem::replace(&mut named, incarnation), incarnation) {
                    (_, Some(own)) => send(own, Some(OutputFiles { now, running })).await,
                    (Some(last), None) => send(last, Some(OutputFiles::default())).await,
                    (None, None) => {}
                }
                is_lost = false;
            }
        }
        let is_stopped = !machine.peers.view.borrow().orders.lets_run(&area);
        match named {
            Some(_) if is_stopped => {
                send(named.take().expect("it is"), Some(OutputFiles::default())).await
            }
            Some(last) if !std::mem::replace(&mut is_lost, true) => send(last, None).await,
            _ => {}
        }
        if !machine.report.borrow().copies.contains_key(&area) {
            return area;
        }
        sleep(RETRY).await;
    }
}

pub async fn events_of_machine(State(machine): Shared) -> Body {
    http::lines(|lines| async move {
        let areas = |it: &crate::Report| it.copies.keys().cloned().collect();
        let follow = |area| follow_copy(&machine, area, &lines);
        gather((machine.report.subscribe(), areas), follow, (&lines, "\n")).await;
    })
}

/// Returns once that machine is no longer listed.
async fn follow_machine(own: &Machine, machine: String, lines: &LineSender) -> String {
    let send = async |event: &Event| {
        let kind = if event.files.is_some() {
            "outputs"
        } else {
            "lost"
        };
        let json = serde_json::to_string(event).expect("it is plain data");
        lines
            .send_bytes(format!("event: {kind}\ndata: {json}\n\n").into())
            .await;
    };
    while own.peers.view.borrow().machines.contains_key(&machine) {
        let mut losses = BTreeMap::new();
        let response = own.peers.send(&machine, Lane::Stream, http::get(EVENTS));
        if let Ok(mut stream) = LineReader::open(response).await {
            while let Ok(mut event) = stream.next::<Event>().await {
                send(&event).await;
                match event
                    .files
                    .take()
                    .filter(|it| *it != OutputFiles::default())
                {
                    Some(_) => losses.insert(event.area.clone(), event),
                    None => losses.remove(&event.area),
                };
            }
        }
        for loss in losses.values() {
            send(loss).await;
        }
        sleep(RETRY).await;
    }
    machine
}

pub async fn events(State(own): Shared) -> impl IntoResponse {
    let events = http::lines(|lines| async move {
        let machines = |it: &crate::View| it.machines.keys().cloned().collect();
        let follow = |machine| follow_machine(&own, machine, &lines);
        gather(
            (own.peers.view.subscribe(), machines),
            follow,
            (&lines, ":\n\n"),
        )
        .await;
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, events)
}
