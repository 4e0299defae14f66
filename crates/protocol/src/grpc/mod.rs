//! Carries calls over mutual TLS: those of clients as gRPC, and those of replicas on a trunk.
//!
//! Messages are already encoded when they get here, so one codec of plain bytes serves every call.

mod dates;
mod dial;
mod http2;
mod key_watch;
mod listen;
mod names;
pub mod pair;
mod port;
mod quota;
mod renewed;
mod socket;
mod status;
mod tls;
mod trunk;

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

pub use listen::{MOST_UNREAD_BYTES, serve, serve_beside};
pub use names::Resolver;

use crate::{Admission, Caller, Error, Handler};

/// How a client calls replicas.
pub type Grpc = dial::Dialler<http2::Http2>;
/// How a replica calls the others.
pub type Trunk = dial::Dialler<trunk::Frames>;

/// Wide enough that a whole summary or schedule crosses a distant link without waiting for credit.
const STREAM_WINDOW: u32 = 4 << 20;
const FRAME_BYTES: u32 = 64 << 10;
/// Frees what a stalled call holds.
const CALL_LIMIT: Duration = Duration::from_mins(10);

fn admit(handler: &dyn Handler, caller: &Caller, method: &str) -> Result<Admission, Error> {
    // Before the handler, so that it spends nothing of its replacement's allowance.
    if handler.has_revoked(caller) {
        return Err(caller.denial());
    }
    dates::check_expiry(caller, handler.agreed_time())?;
    handler.admit(caller, method)
}

struct Raw;

impl Codec for Raw {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        out.put(message);
        Ok(())
    }

    fn buffer_settings(&self) -> BufferSettings {
        small_buffers()
    }
}

impl Decoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(message.copy_to_bytes(message.remaining())))
    }

    fn buffer_settings(&self) -> BufferSettings {
        small_buffers()
    }
}

/// Most messages are tiny, and tonic's 8 kB for each would miss the allocator's fast path.
fn small_buffers() -> BufferSettings {
    BufferSettings::new(512, 32 << 10)
}
