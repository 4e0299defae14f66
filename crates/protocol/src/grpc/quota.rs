//! What one identity may hold at a replica, whatever its role.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::BodyExt;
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
