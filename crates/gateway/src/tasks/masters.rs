//! Accepts the control room's connections.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use protocol::Room;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Config;
use crate::hub::Shared;
use crate::outstation::Outstation;
use crate::tls::{Handshake, Peer, while_trusted};
use crate::wire::asdu::Asdu;
use crate::wire::{Application, Link, Side, Stream, converse, tuned};

const MOST_CONNECTIONS: u64 = 32;
/// They take at most one in this many of the files that the process may open.
const FILE_SHARE: u64 = 8;

pub async fn serve(
    hub: Shared,
    config: Arc<Config>,
    listener: TcpListener,
    tls: Option<Handshake>,
) -> Infallible {
    let room = Room::with_share(FILE_SHARE, MOST_CONNECTIONS).sparing_busy();
    loop {
        let (socket, place) = room.accept(&listener).await;
        let Ok(peer) = socket.peer_addr() else {
            continue;
        };
        let (hub, config, tls) = (hub.clone(), config.clone(), tls.clone());
        tokio::spawn(async move {
            let bell = Arc::new(Notify::new());
            let start = |now| {
                tracing::info!(%peer, "a master has started data transfer");
                place.set_busy(true);
                Outstation::new(&hub, bell.clone(), now)
            };
            let attend = async {
                let (stream, holder) = admit(socket, &config, tls).await?;
                let link = Link::new(Side::Controlled, config.link, Instant::now());
                let station = &mut OnceStarted(None, start);
                while_trusted(holder, converse(stream, link, station, &bell)).await
            };
            tokio::select! {
                Err(error) = attend => tracing::warn!(%peer, "a master's connection has ended: {error:#}"),
                () = place.evicted() => tracing::warn!(%peer, "a connection was closed to make room"),
            }
        });
    }
}

async fn admit(
    socket: TcpStream,
    config: &Config,
    tls: Option<Handshake>,
) -> Result<(Box<dyn Stream>, Option<Peer>)> {
    let (masters, peer) = (&config.masters, socket.peer_addr()?.ip().to_canonical());
    ensure!(
        masters.is_empty() || masters.contains(&peer),
        "it is not among the masters"
    );
    let socket = tuned(socket)?;
    let Some(tls) = tls else {
        return Ok((Box::new(socket), None));
    };
    let handshake = timeout(
        Duration::from_secs(config.link.t0_s.into()),
        tls.accept(socket),
    );
    let (stream, peer) =
        (handshake.await.ok()).context("it didn't finish its handshake within t0")??;
    Ok((stream, Some(peer)))
}

/// Sets up a station only for a peer that starts data transfer, so any other costs next to nothing, and
/// is the first to make room.
struct OnceStarted<F>(Option<Outstation>, F);

impl<F: Fn(Instant) -> Outstation> Application for OnceStarted<F> {
    fn start(&mut self) {
        self.0 = None;
    }

    fn hear(&mut self, is_stopped: bool, now: Instant) {
        match is_stopped {
            // Its STOPDT shows that it was linked until now.
            true => {
                if let Some(mut station) = self.0.take() {
                    station.hear(true, now);
                }
            }
            false => self.0.get_or_insert_with(|| self.1(now)).hear(false, now),
        }
    }

    fn take(&mut self, message: Asdu, now: Instant) -> Result<()> {
        self.0.get_or_insert_with(|| self.1(now)).take(message, now)
    }

    fn give(&mut self, now: Instant) -> Option<Asdu> {
        self.0.get_or_insert_with(|| self.1(now)).give(now)
    }
}
