//! One port for all of a machine's areas. A connection begins with a line that names the area.
//!
//! The machine's process reads that line, and gives the connection itself to the area's. So no later byte
//! waits for it, however busy the machine is.

use std::convert::Infallible;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg, sockopt,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::time::sleep;

use super::pair::{SILENCE, limited};

/// Begins an address that is the path of a socket.
pub const LOCAL: &str = "unix:";
/// Each area may have six, and more for gateways.
const MOST_CONNECTIONS: usize = 4000;
const MOST_NAME_BYTES: usize = 256;

pub trait RawStream: AsyncRead + AsyncWrite + AsFd + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + AsFd + Unpin + Send> RawStream for T {}

pub enum Listener {
    Port(TcpListener),
    Local(UnixListener),
}

impl Listener {
    /// It replaces any socket of that path, so the caller must hold its folder.
    pub async fn bind(address: &str) -> Result<Self> {
        let bound = match address.strip_prefix(LOCAL) {
            Some(path) => {
                std::fs::remove_file(path).ok();
                UnixListener::bind(path).map(Self::Local)
            }
            None => TcpListener::bind(address).await.map(Self::Port),
        };
        bound.with_context(|| format!("can't listen on {address}"))
    }

    /// Gives each connection to the local socket of the area that it names.
    pub async fn relay(&self, address_of: impl Fn(&str) -> Option<String>) -> Infallible {
        let address_of = &address_of;
        let pass_on = |area: String, outer: Socket| async move {
            let address = address_of(&area).context("no such area")?;
            let path = address.strip_prefix(LOCAL).context("it isn't local")?;
            let inner = limited(connect_locally(path)).await?;
            limited(give(&inner, outer.as_fd())).await
        };
        self.for_each(pass_on).await
    }

    pub(super) async fn for_each<F: Future<Output = Result<()>>>(
        &self,
        converse: impl Fn(String, Socket) -> F,
    ) -> Infallible {
        let converse = &converse;
        let begin = |arrival| async move {
            let (name, socket) = match arrival {
                Arrival::Port(stream) => named(Vec::new(), tuned(stream)?).await?,
                Arrival::Local(stream) => arrive(stream).await?,
            };
            converse(name, socket).await
        };
        let mut open = FuturesUnordered::new();
        loop {
            tokio::select! {
                arrival = self.accept(), if open.len() < MOST_CONNECTIONS => open.push(begin(arrival)),
                Some(ended) = open.next() => tracing::debug!(?ended, "a copy's connection has ended"),
            }
        }
    }

    async fn accept(&self) -> Arrival {
        loop {
            let accepted = match self {
                Self::Port(it) => it.accept().await.map(|it| Arrival::Port(it.0)),
                Self::Local(it) => it.accept().await.map(|it| Arrival::Local(it.0)),
            };
            match accepted {
                Ok(arrival) => return arrival,
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    }
}

enum Arrival {
    Port(TcpStream),
    Local(UnixStream),
}

pub type Socket = Box<dyn RawStream>;

fn tuned(stream: TcpStream) -> io::Result<Socket> {
    stream.set_nodelay(true)?;
    // A dead machine's connections would otherwise be kept for good.
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, SILENCE)?;
    Ok(Box::new(stream))
}

/// Reaches whatever has that name at a machine's port.
pub async fn dial(address: &str, area: &str) -> Result<Socket> {
    let mut stream = match address.strip_prefix(LOCAL) {
        Some(path) => Box::new(limited(connect_locally(path)).await?),
        None => tuned(limited(TcpStream::connect(address)).await?)?,
    };
    stream.write_all(format!("{area}\n").as_bytes()).await?;
    Ok(stream)
}

/// A socket's path may have only 107 bytes, and an area's folder may have a longer name.
async fn connect_locally(path: &str) -> io::Result<UnixStream> {
    use std::os::fd::AsRawFd;
    match path.rsplit_once('/').filter(|_| path.len() > 100) {
        Some((folder, name)) => {
            let folder = std::fs::File::open(folder)?;
            UnixStream::connect(format!("/proc/self/fd/{}/{name}", folder.as_raw_fd())).await
        }
        None => UnixStream::connect(path).await,
    }
}

async fn give(inner: &UnixStream, outer: BorrowedFd<'_>) -> io::Result<()> {
    let send = || {
        let (mut room, given) = ([MaybeUninit::uninit(); ROOM], [outer]);
        let mut control = SendAncillaryBuffer::new(&mut room);
        control.push(SendAncillaryMessage::ScmRights(&given));
        let line = [IoSlice::new(b"\n")];
        Ok(sendmsg(inner, &line, &mut control, SendFlags::NOSIGNAL)?)
    };
    inner.async_io(Interest::WRITABLE, send).await.map(drop)
}

const ROOM: usize = rustix::cmsg_space!(ScmRights(1));

/// A caller's own connection, with the name that it gives, or the one that the machine's port has sent through it.
pub async fn arrive(local: UnixStream) -> Result<(String, Socket)> {
    let receive = || {
        let (mut room, mut first) = ([MaybeUninit::uninit(); ROOM], [0]);
        let mut control = RecvAncillaryBuffer::new(&mut room);
        let bytes = &mut [IoSliceMut::new(&mut first)];
        let count = recvmsg(&local, bytes, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
        let given = control.drain().find_map(|it| match it {
            RecvAncillaryMessage::ScmRights(mut all) => all.next(),
            _ => None,
        });
        Ok((first[..count].to_vec(), given))
    };
    match limited(local.async_io(Interest::READABLE, receive)).await? {
        (_, Some(given)) => Ok((String::new(), adopt(given)?)),
        (first, None) => {
            // A process that has too many files open gets the line without the connection.
            ensure!(first != b"\n", "it names no area");
            named(first, Box::new(local)).await
        }
    }
}

fn adopt(given: OwnedFd) -> io::Result<Socket> {
    rustix::io::ioctl_fionbio(&given, true)?;
    Ok(match sockopt::socket_domain(&given)? {
        AddressFamily::UNIX => Box::new(UnixStream::from_std(given.into())?),
        _ => Box::new(TcpStream::from_std(given.into())?),
    })
}

/// Reads the rest of the first line, and no further.
async fn named(mut name: Vec<u8>, mut socket: Socket) -> Result<(String, Socket)> {
    let read = async {
        while name.len() < MOST_NAME_BYTES {
            match socket.read_u8().await? {
                b'\n' => return Ok(String::from_utf8(name)?),
                byte => name.push(byte),
            }
        }
        bail!("it names no area")
    };
    Ok((tokio::time::timeout(SILENCE, read).await??, socket))
}
