//! Keeps a connection to each source of inputs, and one to another of its addresses while the first lacks points.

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
use crate::gauge::Feed;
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
    let links = Links {
        hub,
        config,
        source,
        stations,
        tls,
    };
    let addresses = &links.source.addresses;
    let mut failures = Vec::from_iter(addresses.iter().map(|_| Failure::default()));
    loop {
        for (place, failure) in failures.iter_mut().enumerate() {
            tokio::select! {
                () = links.converse(&addresses[place], Feed::Main, failure) => {}
                never = links.keep_spare(place) => match never {},
            }
            sleep(RETRY).await;
        }
    }
}

struct Links {
    hub: Shared,
    config: Arc<Config>,
    source: Source,
    stations: Vec<u16>,
    tls: Option<Handshake>,
}

impl Links {
    /// Until the link fails.
    async fn converse(&self, address: &str, feed: Feed, failure: &mut Failure) {
        let config = &self.config;
        let [t0, every] =
            [config.link.t0_s, config.interrogate_every_s].map(|it| Duration::from_secs(it.into()));
        let attempt = async {
            let stream = timeout(t0, connect(address, &self.source, self.tls.as_ref())).await;
            let (stream, peer) = stream.ok().context("it didn't answer within t0")??;
            tracing::info!(address, ?feed, "a source is connected");
            *failure = Failure::default();
            let now = Instant::now();
            let mut poller = Poller::new(&self.hub, &self.stations, every, now);
            poller.feed = feed;
            poller.has_spare = self.source.addresses.len() > 1 + usize::from(feed == Feed::Spare);
            let link = Link::new(Side::Controlling, config.link, now);
            while_trusted(peer, converse(stream, link, &mut poller, &Notify::new())).await
        };
        let Err(error) = attempt.await;
        if let Some(cause) = failure.news(&error) {
            tracing::warn!(address, "a source is not connected: {cause}");
        }
    }

    /// Tries the other addresses in turn, whenever the `main` one lacks something.
    async fn keep_spare(&self, main: usize) -> Infallible {
        let addresses = &self.source.addresses;
        let others = addresses[main + 1..].iter().chain(&addresses[..main]);
        let mut others = Vec::from_iter(others.map(|it| (it, Failure::default())));
        while !others.is_empty() {
            for (address, failure) in &mut others {
                self.await_lack(true).await;
                tokio::select! {
                    () = self.converse(address, Feed::Spare, failure) => {}
                    () = self.await_lack(false) => {}
                }
                sleep(RETRY).await;
            }
        }
        std::future::pending().await
    }

    async fn await_lack(&self, is_wanted: bool) {
        let lacks = || (self.stations.iter()).any(|it| self.hub.lock().lacking.contains(it));
        while lacks() != is_wanted {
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
