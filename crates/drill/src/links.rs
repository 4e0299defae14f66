//! Loopback ports, and the relays that let a drill cut or slow traffic without privileges.
//!
//! A cut link stops moving bytes and says nothing: no reset, no refusal, no end of stream. When it
//! heals, what was held arrives late, as it would once TCP retransmitted it. A thin link passes each
//! connection's bytes in turn, a little at a time.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::events::Node;

/// How much of one connection's bytes a thin link passes at a time.
const PIECE_BYTES: usize = 8 << 10;
/// A sleep ends about this late, which must not slow a thin link further.
const TIMER_SLACK: Duration = Duration::from_millis(2);
const ANY_PORT: (Ipv4Addr, u16) = (Ipv4Addr::LOCALHOST, 0);

/// A port that no other program is given, even while the process that listens on it is down.
///
/// The socket is bound but doesn't listen. With `SO_REUSEADDR` on both, one that does can join it.
pub struct Port {
    pub address: SocketAddr,
    _socket: TcpSocket,
}

impl Port {
    pub fn reserve() -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(ANY_PORT.into())?;
        Ok(Self {
            address: socket.local_addr()?,
            _socket: socket,
        })
    }
}

/// Traffic in one direction. In a cut, `None` stands for everyone. On a link it stands for the
/// clients that no cut names, which share their relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flow {
    pub from: Option<Node>,
    pub to: Option<Node>,
}

impl Flow {
    pub fn reversed(self) -> Self {
        Self {
            from: self.to,
            to: self.from,
        }
    }

    fn covers(self, link: Self) -> bool {
        let matches = |cut: Option<Node>, end| cut.is_none() || cut == end;
        matches(self.from, link.from) && matches(self.to, link.to)
    }
}

#[derive(Clone, Default)]
pub struct Links {
    /// The same one may be listed twice.
    cuts: watch::Sender<Vec<Flow>>,
    narrows: Arc<Mutex<Vec<Weak<Narrow>>>>,
}

/// One direction of a thin link. It widens again when this is dropped.
pub struct Narrow {
    flows: Vec<Flow>,
    bytes_a_second: f64,
    free_at: Mutex<Instant>,
}

impl Links {
    /// Makes these flows share a link.
    pub fn thin(&self, flows: Vec<Flow>, bytes_a_second: f64) -> Arc<Narrow> {
        let narrow = Arc::new(Narrow {
            flows,
            bytes_a_second,
            free_at: Instant::now().into(),
        });
        (self.narrows.lock().expect("no holder panics")).push(Arc::downgrade(&narrow));
        narrow
    }

    /// Books so many bytes on each thin link that they cross, and says when they are through.
    fn book(&self, link: Flow, bytes: usize) -> Option<Instant> {
        let narrows = self.narrows.lock().expect("no holder panics");
        let crossed = (narrows.iter().filter_map(Weak::upgrade))
            .filter(|it| it.flows.iter().any(|flow| flow.covers(link)));
        let through = crossed.map(|narrow| {
            let mut free_at = narrow.free_at.lock().expect("no holder panics");
            let takes = Duration::from_secs_f64(bytes as f64 / narrow.bytes_a_second);
            *free_at = (*free_at).max(Instant::now() - TIMER_SLACK) + takes;
            *free_at
        });
        through.max()
    }

    pub fn cut(&self, flow: Flow) {
        self.cuts.send_modify(|cuts| cuts.push(flow));
    }

    pub fn heal(&self, flow: Flow) {
        self.cuts.send_modify(|cuts| {
            if let Some(index) = cuts.iter().position(|cut| *cut == flow) {
                cuts.swap_remove(index);
            }
        });
    }

    /// Returns the address that `link.from` dials to reach `link.to`, which listens at `server`.
    pub async fn relay(&self, link: Flow, server: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(ANY_PORT).await?;
        let address = listener.local_addr()?;
        let links = self.clone();
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((client, _)) => drop(tokio::spawn(links.clone().join(client, link, server))),
                    Err(error) => {
                        tracing::warn!("a relay can't accept a connection: {error}");
                        tokio::time::sleep(crate::POLL).await;
                    }
                }
            }
        });
        Ok(address)
    }

    async fn open(&self, link: Flow) {
        let mut cuts = self.cuts.subscribe();
        // This holds a sender, so the channel can't close.
        let _ = (cuts.wait_for(|cuts| !cuts.iter().any(|cut| cut.covers(link)))).await;
    }

    async fn join(self, client: TcpStream, link: Flow, server: SocketAddr) -> io::Result<()> {
        // A handshake needs both directions.
        self.open(link).await;
        self.open(link.reversed()).await;
        let server = TcpStream::connect(server).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let (from_client, to_client) = client.into_split();
        let (from_server, to_server) = server.into_split();
        tokio::join!(
            self.pump(from_client, to_server, link),
            self.pump(from_server, to_client, link.reversed()),
        );
        Ok(())
    }

    /// Dropping `to` passes on the end of the stream.
    async fn pump(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf, link: Flow) {
        let mut buffer = vec![0; 32 * 1024];
        loop {
            let most = self.book(link, 0).map_or(buffer.len(), |_| PIECE_BYTES);
            let length = from.read(&mut buffer[..most]).await.unwrap_or(0);
            if let Some(through) = self.book(link, length) {
                sleep_until(through).await;
            }
            self.open(link).await;
            if length == 0 || to.write_all(&buffer[..length]).await.is_err() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const LINK: Flow = Flow {
        from: Some(Node::Area(0)),
        to: Some(Node::Replica(0)),
    };

    async fn connect(links: &Links) -> (TcpStream, TcpStream) {
        let port = Port::reserve().unwrap();
        let listener = TcpListener::bind(port.address).await.unwrap();
        let relay = links.relay(LINK, port.address).await.unwrap();
        let client = TcpStream::connect(relay).await.unwrap();
        (client, listener.accept().await.unwrap().0)
    }

    async fn passes(from: &mut TcpStream, to: &mut TcpStream) {
        from.write_u8(7).await.unwrap();
        assert_eq!(to.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn a_one_way_cut_holds_bytes_and_the_close_until_its_last_heal() {
        let links = Links::default();
        let (mut client, mut server) = connect(&links).await;
        let cut = Flow { to: None, ..LINK };
        links.cut(cut);
        links.cut(cut);
        links.heal(cut);
        client.write_u8(1).await.unwrap();
        client.shutdown().await.unwrap();
        for _ in 0..20 {
            passes(&mut server, &mut client).await;
        }
        assert!(server.read_u8().now_or_never().is_none());

        links.heal(cut);
        let mut late = Vec::new();
        server.read_to_end(&mut late).await.unwrap();
        assert_eq!(late, [1]);
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_a_thin_link_until_it_is_dropped() {
        let (links, began) = (Links::default(), Instant::now() - TIMER_SLACK);
        let narrow = links.thin(vec![Flow { to: None, ..LINK }], 1000.0);
        let other = Flow {
            to: Some(Node::Replica(1)),
            ..LINK
        };
        let seconds = |flow| (links.book(flow, 2000)).map(|it| (it - began).as_secs());
        assert_eq!(
            [LINK, other, LINK.reversed()].map(seconds),
            [Some(2), Some(4), None]
        );
        drop(narrow);
        assert_eq!(seconds(LINK), None);
    }

    #[tokio::test]
    async fn a_partial_cut_spares_other_links() {
        let links = Links::default();
        let other = Some(Node::Replica(1));
        links.cut(Flow { to: other, ..LINK });
        let (mut client, mut server) = connect(&links).await;
        passes(&mut client, &mut server).await;
    }

    #[tokio::test]
    async fn a_reserved_port_refuses_connections_between_listeners() {
        let port = Port::reserve().unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(port.address).await.is_err());
            let _listener = TcpListener::bind(port.address).await.unwrap();
            TcpStream::connect(port.address).await.unwrap();
        }
    }
}
