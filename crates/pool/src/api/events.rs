//! One stream of every area's outputs. Each machine gathers its own copies', and any machine all of those.

use std::collections::{BTreeMap, BTreeSet};

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{interval, sleep};

use super::Shared;
use super::copy_outputs::{Event, OutputFiles, RETRY, follow_copy};
use crate::http::{self, LineReader, LineSender};
use crate::machine::Machine;
use crate::peers::Lane;
use crate::routes::{BEAT, EVENTS};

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

pub async fn events_of_machine(State(machine): Shared) -> Body {
    http::lines(|lines| async move {
        let areas = |it: &crate::Report| it.copies.keys().cloned().collect();
        let follow = |area| follow_copy(&machine, area, &lines);
        // The reader may have been away when they were retired.
        let retired = join_all(machine.view().orders.retired().map(|it| follow(it.into())));
        let present = gather((machine.report.subscribe(), areas), follow, (&lines, "\n"));
        tokio::join!(retired, present);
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
                match event.files.take().filter(OutputFiles::has_rows) {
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
    ([(header::CONTENT_TYPE, "text/event-stream")], events)
}
