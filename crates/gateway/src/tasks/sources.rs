//! Keeps a connection to each source of inputs, and one to another of its addresses while the first lacks points.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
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
    let failures = Vec::from_iter(source.addresses.iter().map(|_| Mutex::default()));
    let links = Links {
        hub,
        config,
        source,
        stations,
        tls,
        failures,
    };
    let mut main = links.open(0, Feed::Main);
    loop {
        let (place, mut spare) = (main.place, None);
        tokio::select! {
            () = &mut main.talk => {}
            never = links.keep_spare(place, &mut spare) => match never {},
        }
        // A started spare link goes on as the main one, so that no event is missed meanwhile.
        main = match spare.filter(|_| links.hub.lock().promote_spare(&links.stations)) {
            Some(spare) => spare,
            None => {
                sleep(RETRY).await;
                links.open((place + 1) % links.source.addresses.len(), Feed::Main)
            }
        };
    }
}

/// A link, which closes when it is dropped.
struct Open<'a> {
    /// Which of the source's addresses.
    place: usize,
    talk: Pin<Box<dyn Future<Output = ()> + Send + 'a>>,
}

struct Links {
    hub: Shared,
    config: Arc<Config>,
    source: Source,
    stations: Vec<u16>,
    tls: Option<Handshake>,
    /// Each address's last.
    failures: Vec<Mutex<Failure>>,
}

impl Links {
    fn open(&self, place: usize, feed: Feed) -> Open<'_> {
        let talk = Box::pin(self.converse(place, feed));
        Open { place, talk }
    }

    /// Until the link fails.
    async fn converse(&self, place: usize, feed: Feed) {
        let (config, address) = (&self.config, self.source.addresses[place].as_str());
        let failure = || {
            self.failures[place]
                .lock()
                .expect("a panic ends the gateway")
        };
        let [t0, every] =
            [config.link.t0_s, config.interrogate_every_s].map(|it| Duration::from_secs(it.into()));
        let attempt = async {
            let stream = timeout(t0, connect(address, &self.source, self.tls.as_ref())).await;
            let (stream, peer) = stream.ok().context("it didn't answer within t0")??;
            tracing::info!(address, ?feed, "a source is connected");
            *failure() = Failure::default();
            let now = Instant::now();
            let mut poller = Poller::new(&self.hub, &self.stations, every, now);
            poller.feed = feed;
            poller.has_spare = self.source.addresses.len() > 1 + usize::from(feed == Feed::Spare);
            let link = Link::new(Side::Controlling, config.link, now);
            while_trusted(peer, converse(stream, link, &mut poller, &Notify::new())).await
        };
        let Err(error) = attempt.await;
        if let Some(cause) = failure().news(&error) {
            tracing::warn!(address, "a source is not connected: {cause}");
        }
    }

    /// Tries the other addresses in turn, whenever the `main` one lacks something.
    async fn keep_spare<'a>(&'a self, main: usize, spare: &mut Option<Open<'a>>) -> Infallible {
        let others = Vec::from_iter((main + 1..self.source.addresses.len()).chain(0..main));
        while !others.is_empty() {
            for place in &others {
                self.await_lack(true).await;
                let open = spare.insert(self.open(*place, Feed::Spare));
                tokio::select! {
                    () = &mut open.talk => {}
                    () = self.await_lack(false) => {}
                }
                *spare = None;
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
