//! Calls between replicas, as plain frames over mutual TLS.
//!
//! One client's write is many of these calls, so they go without HTTP/2: a call is one write and
//! one read at each end. A message may be of any size. A connection lives for as long as bytes
//! keep arriving, however long one message takes.

mod answer;
mod call;

use std::io;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;

pub use answer::answer_calls;
pub use call::Frames;

/// Frames that wait for the socket. Further senders wait with their own, and can still give up.
const QUEUE: usize = 32;
const HEAD_BYTES: usize = 18;
/// How much memory a stated length can claim before its bytes arrive.
const PIECE_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Request,
    /// The caller has gone away.
    Cancel,
    Reply,
    /// The body is an encoded error.
    Failure,
    /// A sign of life. The answering end sends one back for each.
    Pulse,
}

struct Frame {
    kind: Kind,
    call: u64,
    method: &'static str,
    body: Bytes,
}

impl Frame {
    fn new(kind: Kind, call: u64, body: Bytes) -> Self {
        Self {
            kind,
            call,
            method: "",
            body,
        }
    }

    fn pulse() -> Self {
        Self::new(Kind::Pulse, 0, Bytes::new())
    }

    async fn write(&self, out: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut head = [0; HEAD_BYTES];
        let mut fields = &mut head[..];
        fields.put_u8(self.kind as u8);
        fields.put_u8(self.method.len().try_into().map_err(io::Error::other)?);
        fields.put_u64(self.call);
        fields.put_u64(self.body.len() as u64);
        out.write_all(&head).await?;
        out.write_all(self.method.as_bytes()).await?;
        out.write_all(&self.body).await
    }
}

/// Writes frames until their senders are gone. Those that are ready together share one write.
async fn write_frames(
    out: impl AsyncWrite + Unpin,
    mut frames: mpsc::Receiver<Frame>,
) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(16 << 10, out);
    while let Some(frame) = frames.recv().await {
        frame.write(&mut out).await?;
        if frames.is_empty() {
            out.flush().await?;
        }
    }
    Ok(())
}

/// All of a frame but its body.
struct Head {
    kind: Kind,
    call: u64,
    method: String,
    length: u64,
}

impl Head {
    async fn read(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        use Kind::*;
        use bytes::Buf;
        let mut head = [0; HEAD_BYTES];
        from.read_exact(&mut head).await?;
        let mut fields = &head[..];
        let kinds = [Request, Cancel, Reply, Failure, Pulse];
        let kind = kinds.get(usize::from(fields.get_u8()));
        let mut method = vec![0; fields.get_u8().into()];
        from.read_exact(&mut method).await?;
        Ok(Self {
            kind: *kind.ok_or(io::ErrorKind::InvalidData)?,
            call: fields.get_u64(),
            length: fields.get_u64(),
            method: String::from_utf8(method).map_err(io::Error::other)?,
        })
    }

    /// Reads the body, and calls `progress` each time that some of it arrives.
    async fn body(
        &self,
        from: &mut (impl AsyncRead + Unpin),
        mut progress: impl FnMut(),
    ) -> io::Result<Bytes> {
        let (mut body, mut rest) = (Vec::new(), from.take(self.length));
        while rest.limit() > 0 {
            if body.len() == body.capacity() {
                body.reserve(rest.limit().min(PIECE_BYTES) as usize);
            }
            if rest.read_buf(&mut body).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            progress();
        }
        Ok(body.into())
    }
}
