//! Becoming the copy that runs the area.
//!
//! The state folder keeps the token of each start that was sent from it. Only one process can hold
//! that folder, so one that finds the active incarnation's token there need not wait for its silence.

use std::sync::Arc;
use std::time::Duration;

use disk::{Disk, Format, offload};
use ledger::{Claim, MAX_SUCCEEDED, Rule, Start};
use protocol::{Client, Error, Session};
use tokio::time::{sleep, timeout, timeout_at};

use super::{Site, persist};

const FILE: &str = "claims";
const FORMAT: Format = Format {
    name: "area claims",
    version: 1,
};
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How long it tries the other copy's token. After that, this one may have fallen behind.
const LENT_FOR: Duration = Duration::from_secs(5);
/// The file only saves a wait, so a disk that hangs is not worth a longer one.
const DISK_LIMIT: Duration = Duration::from_secs(5);

/// Waits for as long as another copy runs the area. Also says whether it asked to keep the summary.
pub async fn claim(
    area: &str,
    client: &Client,
    disk: &Arc<dyn Disk>,
    site: &Arc<impl Site>,
) -> Result<(Session, bool), Error> {
    let (mut has_waited, mut has_asked_to_keep) = (false, false);
    loop {
        let view = persist(|| client.view(area)).await?;
        site.hear_inputs(&view.inputs);
        let start = client.next_start(&view);
        let own = remember(disk, &start).await;
        loop {
            let next = idling::rest(ASK_EVERY).deadline();
            let cause = match site.confer(start.previous, own.clone()).await {
                Ok(succeeds) => {
                    let is_lent = succeeds.iter().any(|it| !own.contains(it));
                    let claim = Claim {
                        start: start.clone(),
                        keeps: site.keeps(succeeds.is_empty()).await,
                        succeeds,
                    };
                    // An earlier claim may arrive late, and be the one that counts.
                    has_asked_to_keep |= claim.keeps.is_some();
                    let outcome = tokio::select! {
                        biased;
                        outcome = persist(|| client.claim(&claim)) => outcome,
                        () = sleep(LENT_FOR), if is_lent => break,
                    };
                    match outcome {
                        Err(error) if error.rule() == Some(Rule::Incarnation) => break,
                        Err(error) if error.rule() == Some(Rule::Active) => error.to_string(),
                        Err(error) => return Err(error),
                        Ok(_) if has_moved(area, client, site).await? => break,
                        Ok(session) => {
                            let (first, known) = (session.incarnation(), site.last_writer().await);
                            let (session, token) =
                                match climb(client, disk, (session, start.token), known).await {
                                    Err(error) if error.rule() == Some(Rule::Incarnation) => break,
                                    outcome => outcome?,
                                };
                            site.take_over(session.incarnation(), token).await;
                            return Ok((session, has_asked_to_keep && first > known));
                        }
                    }
                }
                Err(cause) => {
                    let view = persist(|| client.view(area)).await?;
                    if view.status.incarnation != start.previous {
                        break;
                    }
                    // The active copy may have failed just after naming this one.
                    if site.is_at_home() == Some(false) {
                        site.hear_inputs(&view.inputs);
                    }
                    cause.into()
                }
            };
            if !std::mem::replace(&mut has_waited, true) {
                tracing::warn!("{cause}, so this one waits");
            }
            site.stand_by(format!("{cause}, so this one waits"));
            _ = timeout_at(next, site.given_way()).await;
        }
    }
}

/// Starts again until it is above the `known` incarnation, since control systems follow the highest that
/// they have seen. Only a registry that has lost starts gives a lower one.
async fn climb(
    client: &Client,
    disk: &Arc<dyn Disk>,
    (mut session, mut token): (Session, u64),
    known: u64,
) -> Result<(Session, u64), Error> {
    if session.incarnation() <= known {
        tracing::warn!("the registry has lost the starts up to incarnation {known}");
    }
    while session.incarnation() <= known {
        let claim = Claim {
            start: session.next_start(),
            succeeds: vec![token],
            keeps: None,
        };
        remember(disk, &claim.start).await;
        session = persist(|| client.claim(&claim)).await?;
        token = claim.start.token;
    }
    Ok((session, token))
}

/// The area may have left this machine while the claim was on its way. From now on it can't.
async fn has_moved(area: &str, client: &Client, site: &Arc<impl Site>) -> Result<bool, Error> {
    if site.is_at_home().is_some() {
        site.hear_inputs(&persist(|| client.view(area)).await?.inputs);
    }
    Ok(site.is_at_home() == Some(false))
}

/// Saves this start's token, and gives those that were sent for the incarnation before it.
async fn remember(disk: &Arc<dyn Disk>, start: &Start) -> Vec<u64> {
    let load = offload(disk, |disk| FORMAT.load::<Vec<(u64, u64)>>(disk, FILE));
    let sent = timeout(DISK_LIMIT, load).await.ok().and_then(Result::ok);
    let sent = sent.flatten().unwrap_or_default();
    let newest = |incarnation| {
        let own = sent.iter().filter(move |it| it.0 == incarnation);
        own.copied().take(MAX_SUCCEEDED)
    };
    // An earlier process's claim to the next incarnation may still be on its way.
    let next = start.previous + 1;
    let mut kept = vec![(next, start.token)];
    kept.extend(newest(next).chain(newest(start.previous)));
    let save = offload(disk, move |disk| FORMAT.save(disk, FILE, &kept));
    if let Ok(Err(error)) = timeout(DISK_LIMIT, save).await {
        tracing::warn!(%error, "this start can't be noted, so the next will be slower");
    }
    newest(start.previous).map(|(_, token)| token).collect()
}
