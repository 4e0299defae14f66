//! Keeps a connection to each source of inputs.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Failure;
use crate::Config;
use crate::config::Source;
use crate::hub::Shared;
use crate::poller::Poller;
use crate::tls::{Handshake, Peer, while_trusted};
use crate::wire::{Link, Side, Stream, converse, tuned};

const RETRY: Duration = Duration::from_secs(1);

pub async fn poll(
    hub: Shared,
    config: Arc<Config>,
    source: Source,
    stations: Vec<u16>,
    tls: Option<Handshake>,
) -> Infallible {
    let [t0, every] =
        [config.link.t0_s, config.interrogate_every_s].map(|it| Duration::from_secs(it.into()));
    let mut failures = Vec::from_iter(source.addresses.iter().map(|_| Failure::default()));
    loop {
        for (address, failure) in source.addresses.iter().zip(&mut failures) {
            let attempt = async {
                let stream = timeout(t0, connect(address, &source, tls.as_ref())).await;
                let (stream, peer) = stream.ok().context("it didn't answer within t0")??;
                tracing::info!(address, "a source is connected");
                *failure = Failure::default();
                let now = Instant::now();
                let mut poller = Poller::new(&hub, &stations, every, now);
                poller.has_spare = source.addresses.len() > 1;
                let link = Link::new(Side::Controlling, config.link, now);
                while_trusted(peer, converse(stream, link, &mut poller, &Notify::new())).await
            };
            let Err(error) = attempt.await;
            if let Some(cause) = failure.news(&error) {
                tracing::warn!(address, "a source is not connected: {cause}");
            }
            sleep(RETRY).await;
        }
    }
}

async fn connect(
    address: &str,
    source: &Source,
    tls: Option<&Handshake>,
) -> Result<(Box<dyn Stream>, Option<Peer>)> {
    let socket = tuned(TcpStream::connect(address).await?)?;
    let Some(tls) = tls.filter(|_| source.plain != Some(true)) else {
        return Ok((Box::new(socket), None));
    };
    let host = address.rsplit_once(':').map_or(address, |it| it.0);
    let name = source
        .name
        .as_deref()
        .unwrap_or(host.trim_matches(['[', ']']));
    let (stream, peer) = tls.connect(name, socket).await?;
    Ok((stream, Some(peer)))
}
