//! A TCP connection that can be watched from outside, while TLS and HTTP/2 own it.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use rustix::net::{Shutdown, shutdown};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

use crate::Flow;

/// rustls by itself reads 4 kB at a time, so a transfer is read ahead in pieces of this size.
const READ_AHEAD_BYTES: usize = 64 << 10;
/// It lasts 2 ms at 1 Gbit/s, and 0.2 s at 10 Mbit/s. Bytes that are on their way don't count.
const UNSENT_BYTES: libc::c_int = 256 << 10;

pub fn prepare(socket: TcpStream) -> io::Result<Socket> {
    socket.set_nodelay(true)?;
    Ok(Socket {
        stream: Arc::new(Mutex::new(socket)),
        ahead: None,
    })
}

pub struct Socket {
    stream: Arc<Mutex<TcpStream>>,
    /// Only during a transfer, since a replica has thousands of connections that are nearly idle.
    ahead: Option<BytesMut>,
}

/// It doesn't keep the connection open.
#[derive(Clone)]
pub struct Gauge(Weak<Mutex<TcpStream>>);

impl Socket {
    pub fn gauge(&self) -> Gauge {
        Gauge(Arc::downgrade(&self.stream))
    }

    /// From now on that runtime's threads watch it.
    pub fn move_to(&self, runtime: &Handle) -> io::Result<()> {
        let (mut stream, _entered) = (self.stream(), runtime.enter());
        *stream = TcpStream::from_std(stream.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// HTTP/2 sends its replies' frames in turn, but can't overtake what the kernel already holds. By
    /// default that is up to 4 MB, or seconds of a link that has thinned.
    #[allow(unsafe_code)]
    pub fn keep_backlog_short(&self) {
        let (socket, most) = (self.stream().as_raw_fd(), &UNSENT_BYTES);
        let (most, size) = (std::ptr::from_ref(most).cast(), size_of_val(most) as _);
        // SAFETY: the kernel only reads `size` bytes of the constant. A failure costs only time.
        unsafe {
            libc::setsockopt(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_NOTSENT_LOWAT,
                most,
                size,
            )
        };
    }

    fn stream(&self) -> MutexGuard<'_, TcpStream> {
        lock(&self.stream)
    }
}

fn lock(stream: &Mutex<TcpStream>) -> MutexGuard<'_, TcpStream> {
    stream.lock().expect("no holder panics")
}

impl Gauge {
    /// `None` once the connection has ended.
    pub fn flow(&self) -> Option<Flow> {
        let info = tcp_info(&lock(&*self.0.upgrade()?))?;
        Some(Flow {
            received: info.tcpi_bytes_received,
            delivered: info.tcpi_bytes_acked,
            is_sending: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
            backlog: u64::from(info.tcpi_notsent_bytes)
                + u64::from(info.tcpi_unacked.saturating_sub(1)) * u64::from(info.tcpi_snd_mss),
            is_resending: info.tcpi_retransmits > 0,
        })
    }

    /// Ends the connection, and with it every call on it.
    pub fn hang_up(&self) {
        if let Some(socket) = self.0.upgrade() {
            _ = shutdown(&*lock(&socket), Shutdown::Both);
        }
    }
}

/// Only the kernel knows how much of what was written has crossed the link.
#[allow(unsafe_code)]
fn tcp_info(socket: &TcpStream) -> Option<libc::tcp_info> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `size` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, out) = (socket.as_raw_fd(), (&raw mut info).cast());
        let status = libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, out, &mut size);
        (status == 0).then_some(info)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, ahead } = self.get_mut();
        let stream = &mut *lock(stream);
        let Some(bytes) = ahead else {
            ready!(Pin::new(stream).poll_read(context, buffer))?;
            *ahead = (buffer.remaining() == 0).then(BytesMut::new);
            return Poll::Ready(Ok(()));
        };
        if bytes.is_empty() {
            bytes.reserve(READ_AHEAD_BYTES);
            if pin!(stream.read_buf(bytes)).poll(context)?.is_pending() {
                *ahead = None;
                return Poll::Pending;
            }
        }
        let count = bytes.len().min(buffer.remaining());
        buffer.put_slice(&bytes[..count]);
        bytes.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream()).poll_shutdown(context)
    }
}
