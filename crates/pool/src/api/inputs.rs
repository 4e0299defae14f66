//! Passes documents to their areas, wherever those run.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::Component;

use anyhow::{Context, Result, anyhow, ensure};
use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use documents::Answer;
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::time::timeout;

use super::{PATIENCE, Shared, absence};
use crate::http;
use crate::machine::Machine;
use crate::routes::{self, Files};

const MOST_BYTES: usize = 2 << 30;
/// An answer may wait 3 s for a machine that is down, so many are sent together.
const SENT_AT_ONCE: usize = 2048;
/// A tar file ends with blocks of zeros.
const END: [u8; 1024] = [0; 1024];

/// Each gets an answer. They are taken all or none.
async fn deliver(machine: &Machine, area: &str, files: Files) -> Vec<Answer> {
    let (view, count) = (machine.view(), files.len());
    if let Some(cause) = absence(&view, area) {
        return vec![Answer::Invalid(cause); count];
    }
    // A plain file that went twice would be numbered twice, perhaps above a later one.
    let is_numbered = files.iter().all(|it| it.0.contains('@'));
    let (path, body) = (routes::of_copy(area, routes::DELIVER), http::encode(&files));
    let cause = match view.orders.lets_run(area) {
        true => format!("no copy of {area} is in reach, so send it again"),
        false => format!("{area} is stopped"),
    };
    let mut answers = vec![Answer::Unsaved(cause); count];
    for inlet in view.inlets(area) {
        let call = timeout(
            PATIENCE,
            machine.peers.call(&inlet, http::post(&path, body.clone())),
        );
        let reply = tokio::select! {
            reply = call => reply.context("it doesn't answer").flatten(),
            () = machine.peers.loss_of(&inlet) => Err(anyhow!("that machine is down")),
        };
        answers = reply
            .and_then(|it| http::decode(&it))
            .unwrap_or_else(|error| {
                let cause = format!("send it again, since the copy on {inlet} failed: {error:#}");
                vec![Answer::Unsaved(cause); count]
            });
        match &answers[0] {
            Answer::Elsewhere(_) => {
                let cause = format!("no copy runs {area} just now, so send it again, or number it");
                answers = vec![Answer::Unsaved(cause); count];
            }
            Answer::Unsaved(_) if is_numbered => {}
            _ => break,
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
        Ok(bytes) => deliver(&machine, &area, vec![(name, bytes.into())])
            .await
            .remove(0),
        Err(cause) => Answer::Invalid(cause),
    })
}

/// One area's entries, or why none of them can be taken.
#[derive(Default)]
struct Lot {
    files: Files,
    flaw: Option<String>,
}

/// What tools leave beside files, and what a folder's feed would add. The folder ignores these too.
fn is_litter(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    path.split('/')
        .any(|it| it.starts_with('.') && it != ".." || it == "__MACOSX")
        || ["~", ".part", documents::MARKER, documents::ACK]
            .iter()
            .any(|it| name.ends_with(it))
        || ["Thumbs.db", "desktop.ini"].contains(&name)
}

fn plain(path: &std::path::Path) -> String {
    let parts = path.components().filter(|it| *it != Component::CurDir);
    Vec::from_iter(parts.map(|it| it.as_os_str().to_string_lossy())).join("/")
}

/// By area. An entry that is in no area's folder goes under an empty name.
fn unpack(tar: &Bytes) -> Result<BTreeMap<String, Lot>> {
    let (mut archive, mut all) = (tar::Archive::new(&tar[..]), BTreeMap::<String, Lot>::new());
    for entry in archive.entries()? {
        let mut entry = entry?;
        let (kind, path) = (entry.header().entry_type(), plain(&entry.path()?));
        if kind.is_dir() || kind.is_pax_global_extensions() || is_litter(&path) {
            continue;
        }
        let (area, name) = path.split_once('/').unwrap_or(("", &path));
        let mut bytes = Vec::new();
        entry.read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 == entry.size(), "it ends within {path}");
        // `tar` packs a file with several names once.
        let bytes = match entry.link_name()?.map(|it| plain(&it)) {
            Some(first) => (first.split_once('/').filter(|_| kind.is_hard_link()))
                .and_then(|(area, name)| all.get(area)?.files.iter().find(|it| it.0 == name))
                .map(|it| it.1.clone()),
            None => Some(bytes.into()),
        };
        let lot = all.entry(area.into()).or_default();
        if area.is_empty() {
            lot.flaw = Some("its path must be AREA/NAME".into());
        } else if bytes.is_none() {
            lot.flaw = Some(format!("{name}: it is a link, so pack it with tar -h"));
        }
        let file = (name.into(), bytes.unwrap_or_default());
        if !lot.files.contains(&file) {
            lot.files.push(file);
        }
    }
    let is_blank = archive.into_inner().iter().all(|it| *it == 0);
    ensure!(is_blank, "it is damaged, or goes on after its end");
    ensure!(tar.ends_with(&END), "it is cut short");
    ensure!(!all.is_empty(), "it has no files");
    Ok(all)
}

pub async fn deliver_all(State(machine): Shared, body: Body) -> Response {
    let read = async {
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
        let (machine, lines) = (&machine, &lines);
        let answer = |(area, Lot { files, flaw }): (String, Lot)| async move {
            let names = Vec::from_iter(files.iter().map(|it| it.0.clone()));
            let answers = match flaw {
                Some(flaw) => vec![Answer::Invalid(flaw); names.len()],
                None => deliver(machine, &area, files).await,
            };
            for (name, it) in names.iter().zip(answers) {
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

#[test]
fn a_tar_file_is_split_by_area_and_one_that_is_cut_anywhere_delivers_nothing() {
    let mut tar = tar::Builder::new(Vec::new());
    for path in [
        "./a/meter@1.csv",
        "b/grid/network@2.m",
        "a/charge@1.csv",
        "stray",
        "a/._meter@1.csv",
        "a/meter@1.csv.ready",
        "a/meter@1.csv",
    ] {
        let mut header = tar::Header::new_gnu();
        header.set_size(600);
        tar.append_data(&mut header, path, &[b'x'; 600][..])
            .unwrap();
    }
    let mut link = tar::Header::new_gnu();
    link.set_entry_type(tar::EntryType::Link);
    link.set_size(0);
    tar.append_link(&mut link, "c/meter@1.csv", "./a/meter@1.csv")
        .unwrap();
    let tar = Bytes::from(tar.into_inner().unwrap());
    let all = unpack(&tar).unwrap();
    let names = all.iter().flat_map(|(area, lot)| {
        lot.files
            .iter()
            .map(move |it| format!("{area} {} {}", it.0, it.1.len()))
    });
    let expected = [
        " stray 600",
        "a meter@1.csv 600",
        "a charge@1.csv 600",
        "b grid/network@2.m 600",
        "c meter@1.csv 600",
    ];
    assert_eq!(Vec::from_iter(names), expected);
    assert!(unpack(&[&tar[..], &tar].concat().into()).is_err());
    for end in (0..tar.len() - END.len()).step_by(128) {
        assert!(unpack(&tar.slice(..end)).is_err(), "{end}");
    }
}
