//! IEC 60870-5-104: its messages, its link, and a connection that runs the link.

pub mod asdu;
mod link;
#[cfg(test)]
pub mod tests;
mod time;

use std::convert::Infallible;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep_until, timeout};

pub use link::{Application, Link, Side};
pub use time::Tag;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

/// The frames of one flush share packets, and don't wait for more.
pub fn tuned(socket: TcpStream) -> std::io::Result<impl Stream> {
    socket.set_nodelay(true)?;
    Ok(BufWriter::new(socket))
}

/// Runs one connection until it fails. The `bell` says that the application has something to send.
pub async fn converse(
    mut stream: Box<dyn Stream>,
    mut link: Link,
    application: &mut impl Application,
    bell: &Notify,
) -> Result<Infallible> {
    let mut buffer = [0; 4096];
    loop {
        let (frames, due) = link.advance(application, Instant::now())?;
        let write = async {
            // Each write is a TLS record, and some stacks stall on a second frame in one.
            for frame in &frames {
                stream.write_all(frame).await?;
            }
            stream.flush().await
        };
        let written = timeout(link.patience(), write).await.ok();
        written.context("it reads nothing")??;
        tokio::select! {
            biased;
            count = stream.read(&mut buffer) => {
                let count = count?;
                ensure!(count > 0, "it closed the connection");
                link.receive(&buffer[..count], application, Instant::now())?;
                // One peer's flood must not hold up the others.
                tokio::task::yield_now().await;
            }
            () = bell.notified() => {}
            () = sleep_until(due.into()) => {}
        }
    }
}
