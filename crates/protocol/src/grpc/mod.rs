//! Carries calls over gRPC with mutual TLS.
//!
//! Messages are already encoded when they get here, so one codec of plain bytes serves every call.

mod dial;
mod listen;
mod tls;

use bytes::{Buf, BufMut, Bytes};
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::{Code, Status};

pub use dial::Grpc;
pub use listen::serve;

use crate::Error;
use crate::calls::Message;

/// Wide enough that a whole summary or schedule crosses a distant link without waiting for credit.
const STREAM_WINDOW: u32 = 4 << 20;
const CONNECTION_WINDOW: u32 = 16 << 20;
const FRAME_BYTES: u32 = 64 << 10;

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
}

impl Decoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(message.copy_to_bytes(message.remaining())))
    }
}

fn to_status(error: Error) -> Status {
    let code = match error {
        Error::Refused(_) => Code::FailedPrecondition,
        Error::Denied(_) => Code::PermissionDenied,
        Error::Invalid(_) => Code::InvalidArgument,
        Error::NotFound(_) => Code::NotFound,
        Error::Unavailable(_) | Error::Unknown(_) => Code::Unavailable,
    };
    Status::with_details(code, error.to_string(), error.encode())
}

/// A status without our details came from the connection, which says nothing of the call's fate.
fn from_status(status: Status) -> Error {
    Error::decode(Bytes::copy_from_slice(status.details())).unwrap_or_else(|_| {
        match status.code() {
            Code::OutOfRange => Error::invalid(status.message()),
            _ => Error::Unknown(status.message().to_owned()),
        }
    })
}
