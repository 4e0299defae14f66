//! Passes documents to their areas, wherever those run.

use anyhow::{Context, Result, anyhow, ensure};
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use documents::{Answer, Name};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::packed::{Lot, MOST_BYTES, unpack};
use super::{PATIENCE, Shared, absence};
use crate::http;
use crate::machine::Machine;
use crate::routes::{self, Delivery, Files};

/// An answer may wait 3 s for a machine that is down, so many are sent together.
const SENT_AT_ONCE: usize = 2048;
/// Each area's files are copied for their way, and links may make many of one.
const BYTES_AT_ONCE: usize = 1 << 30;

/// One for each file, but for those that the area passes over.
type Answers = Vec<Option<Answer>>;

/// One machine's copy of an area.
struct Inlet<'a> {
    own: &'a Machine,
    machine: &'a str,
    area: &'a str,
}

impl Inlet<'_> {
    async fn call<T: DeserializeOwned>(&self, route: &str, body: Bytes) -> Result<T, Answer> {
        let (peers, machine) = (&self.own.peers, self.machine);
        let request = http::post(&routes::of_copy(self.area, route), body);
        let call = timeout(PATIENCE, peers.call(machine, request));
        let reply = tokio::select! {
            reply = call => reply.context("it doesn't answer").flatten(),
            () = peers.loss_of(machine) => Err(anyhow!("that machine is down")),
        };
        reply.and_then(|it| http::decode(&it)).map_err(|error| {
            Answer::Unsaved(format!(
                "send it again, since the copy on {machine} failed: {error:#}"
            ))
        })
    }

    /// A request may arrive long after this has given it up, and after its sender's next. So plain files get their
    /// numbers before their bytes leave, and get new ones only while their sender still waits.
    async fn deliver(&self, delivery: &mut Delivery) -> Result<Answers, Answer> {
        let names = Vec::from_iter(delivery.files.iter().map(|it| it.0.clone()));
        let mut may_be_plain = names.iter().any(|it| it.parse::<Name>().is_err());
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            if may_be_plain {
                let numbers = self.call::<Result<_, _>>(routes::NUMBER, http::encode(&names));
                delivery.numbers = numbers.await??;
            }
            let answers: Answers = self.call(routes::DELIVER, http::encode(delivery)).await?;
            if !(answers.iter().flatten()).any(|it| matches!(it, Answer::Elsewhere(_))) {
                return Ok(answers);
            }
            (may_be_plain, delivery.numbers) = (true, Vec::new());
        }
        let cause = "others of that name kept coming first, so send it again, or number it";
        Err(Answer::Unsaved(cause.into()))
    }
}

/// They are taken all or none.
async fn deliver(own: &Machine, area: &str, files: Files, is_packed: bool) -> Answers {
    let (view, count) = (own.view(), files.len());
    let for_all = |answer| vec![Some(answer); count];
    if let Some(cause) = absence(&view, area) {
        return for_all(Answer::Invalid(cause));
    }
    let cause = match view.orders.lets_run(area) {
        true => format!("no copy of {area} is in reach, so send it again"),
        false => format!("{area} is stopped"),
    };
    let mut answers = for_all(Answer::Unsaved(cause));
    let mut delivery = Delivery {
        files,
        numbers: Vec::new(),
        is_packed,
    };
    for machine in &view.inlets(area) {
        let inlet = Inlet { own, machine, area };
        answers = match inlet.deliver(&mut delivery).await {
            Ok(answers) => answers,
            Err(Answer::Elsewhere(_)) => for_all(Answer::Unsaved(format!(
                "no copy runs {area} just now, so send it again, or number it"
            ))),
            Err(answer) => for_all(answer),
        };
        // A plain file that may have been kept must not get a second number from another copy.
        let is_unsaved = |it: &Answer| matches!(it, Answer::Unsaved(_));
        if !answers.iter().flatten().any(is_unsaved) || !delivery.numbers.is_empty() {
            break;
        }
    }
    answers
}

pub async fn deliver_one(
    State(machine): Shared,
    Path((area, name)): Path<(String, String)>,
    body: Body,
) -> (StatusCode, String) {
    documents::api::respond(match documents::api::read_body(&name, body).await {
        Ok(bytes) => {
            let answers = deliver(&machine, &area, vec![(name, bytes.into())], false).await;
            let answer = answers.into_iter().flatten().next();
            answer.unwrap_or(Answer::Unsaved("it got no answer".into()))
        }
        Err(cause) => Answer::Invalid(cause),
    })
}

pub async fn deliver_all(State(machine): Shared, body: Body) -> Response {
    let read = async {
        ensure!(
            body.size_hint().lower() <= MOST_BYTES as u64,
            "it has over 2 GiB"
        );
        let tar = axum::body::to_bytes(body, MOST_BYTES).await;
        let tar = tar.context("it is cut short, or has over 2 GiB")?;
        tokio::task::spawn_blocking(move || unpack(&tar)).await?
    };
    let areas = match read.await {
        Ok(areas) => areas,
        Err(cause) => {
            let text = format!("send an uncompressed tar file of AREA/NAME entries: {cause:#}\n");
            return (StatusCode::BAD_REQUEST, text).into_response();
        }
    };
    let answers = http::lines(|lines| async move {
        let (machine, lines, room) = (&machine, &lines, &Semaphore::new(BYTES_AT_ONCE));
        let answer = |(area, lot): (String, Lot)| async move {
            let names = Vec::from_iter(lot.files.iter().map(|it| it.0.clone()));
            let bytes = lot.bytes().min(BYTES_AT_ONCE) as u32;
            let answers = match lot.flaw {
                Some(flaw) => vec![Some(Answer::Invalid(flaw)); names.len()],
                None => {
                    let _room = room.acquire_many(bytes).await;
                    deliver(machine, &area, lot.files, true).await
                }
            };
            for (name, answer) in names.iter().zip(answers) {
                let Some(it) = answer else { continue };
                let line =
                    json!({"area": area, "name": name, "code": it.code(), "text": it.text()});
                lines.send(Some(&line)).await;
            }
        };
        stream::iter(areas)
            .for_each_concurrent(SENT_AT_ONCE, answer)
            .await;
    });
    ([(header::CONTENT_TYPE, "application/x-ndjson")], answers).into_response()
}
