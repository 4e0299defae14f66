//! A failure as a gRPC status, in a form that every client library reads rightly.

use bytes::Bytes;
use http::HeaderMap;
use http::header::USER_AGENT;
use tonic::{Code, Status};

use crate::Error;
use crate::calls::Message;

/// The headers hold the text three times, once with each byte perhaps tripled, and many libraries
/// take only 8 kB of them.
const TEXT_BYTES: usize = 1000;
/// gRPC's own way to say when to try again.
const PUSHBACK: &str = "grpc-retry-pushback-ms";

/// How a caller's library reads a status's details.
#[derive(Clone, Copy)]
pub enum Reader {
    /// It may take them for a `google.rpc.Status`, and reject a code that differs from the header's.
    Standard,
    /// It takes them only for a `Failure`, and rejects a field of another type.
    Prost,
}

/// How a `google.rpc.Status` begins. A `Failure` that follows it overrides both fields.
#[derive(prost::Message)]
struct Standard {
    #[prost(int32, tag = "1")]
    code: i32,
    #[prost(string, tag = "2")]
    message: String,
}

impl Reader {
    /// [`crate::Client`] names no library.
    pub fn of(headers: &HeaderMap) -> Self {
        match headers.get(USER_AGENT).map(|it| it.to_str().unwrap_or("")) {
            Some(agent) if !agent.contains("tonic") => Self::Standard,
            _ => Self::Prost,
        }
    }

    pub fn status(self, mut error: Error) -> Status {
        let (code, text) = match &mut error {
            Error::Refused(refusal) => (Code::FailedPrecondition, &mut refusal.detail),
            Error::Denied(text) => (Code::PermissionDenied, text),
            Error::Invalid(text) => (Code::InvalidArgument, text),
            Error::NotFound(text) => (Code::NotFound, text),
            Error::Unavailable(text) | Error::Unknown(text) => (Code::Unavailable, text),
        };
        if text.len() > TEXT_BYTES {
            text.replace_range(text.floor_char_boundary(TEXT_BYTES - 3).., "...");
        }
        let message = error.to_string();
        let mut details = match self {
            Self::Standard => prost::Message::encode_to_vec(&Standard {
                code: code.into(),
                message: message.clone(),
            }),
            Self::Prost => Vec::new(),
        };
        let pause = error.retry_after();
        details.extend(error.encode());
        let mut status = Status::with_details(code, message, details.into());
        if let Some(pause) = pause {
            (status.metadata_mut()).insert(PUSHBACK, (pause.as_millis() as u64).into());
        }
        status
    }
}

/// A status without our details came from the connection, which says nothing of the call's fate.
pub fn from_status(status: Status) -> Error {
    Error::decode(Bytes::copy_from_slice(status.details())).unwrap_or_else(|_| {
        match status.code() {
            Code::OutOfRange => Error::invalid(status.message()),
            _ => Error::Unknown(status.message().to_owned()),
        }
    })
}
