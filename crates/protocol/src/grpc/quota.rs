//! What one identity may hold at a replica, whatever its role, and for how long a call holds it.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::body::Incoming;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::body::Body;

use crate::Error;

/// Each can hold a window's worth of memory.
const CONNECTIONS: usize = 64;
/// More than a scheduler fetches of a whole fleet's summaries.
const UNSENT_BYTES: usize = 512 << 20;

#[derive(Clone)]
pub struct Quota {
    connections: Arc<Semaphore>,
    unsent: Arc<Semaphore>,
}

impl Default for Quota {
    fn default() -> Self {
        Self {
            connections: Arc::new(Semaphore::new(CONNECTIONS)),
            unsent: Arc::new(Semaphore::new(UNSENT_BYTES)),
        }
    }
}

impl Quota {
    pub fn connection(&self) -> Option<OwnedSemaphorePermit> {
        self.connections.clone().try_acquire_owned().ok()
    }

    pub fn room_for(&self, reply: &Bytes) -> Result<OwnedSemaphorePermit, Error> {
        let bytes = reply.len().min(UNSENT_BYTES) as u32;
        (self.unsent.clone().try_acquire_many_owned(bytes))
            .map_err(|_| Error::Unknown("the caller has left too many replies unread".into()))
    }
}

/// The length that a body's message states, unless it ends first, and the whole body.
pub async fn stated_length(mut body: Incoming) -> (Option<usize>, Body) {
    // A flag and four bytes of length, which may come in several frames.
    const PREFIX_BYTES: usize = 5;
    let (mut prefix, mut frames) = (Vec::new(), Vec::new());
    while prefix.len() < PREFIX_BYTES
        && let Some(frame) = body.frame().await
    {
        match frame.as_ref().ok().and_then(|it| it.data_ref()) {
            Some(data) if data.is_empty() => continue,
            Some(data) => prefix.extend(data.iter().take(PREFIX_BYTES)),
            None => {
                frames.push(frame);
                break;
            }
        }
        frames.push(frame);
    }
    let length = (prefix.get(1..PREFIX_BYTES)).map(|mut it| it.get_u32() as usize);
    let whole = stream::iter(frames).chain(BodyStream::new(body));
    (length, Body::new(StreamBody::new(whole)))
}

/// Keeps `held` until the body's one message has been written, or dropped. HTTP/2 takes a message
/// whole, and keeps it for as long as the caller doesn't read.
pub fn until_sent(body: Body, held: impl Send + 'static) -> Body {
    let mut held = Some(held);
    Body::new(body.map_frame(move |frame| {
        frame.map_data(|message| {
            let _held = held.take();
            Bytes::from_owner(Unsent { message, _held })
        })
    }))
}

struct Unsent<T> {
    message: Bytes,
    _held: T,
}

impl<T> AsRef<[u8]> for Unsent<T> {
    fn as_ref(&self) -> &[u8] {
        &self.message
    }
}
