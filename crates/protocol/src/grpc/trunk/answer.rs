//! The answering end of a trunk.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, timeout};

use super::{Frame, Head, Kind, QUEUE, write_frames};
use crate::calls::Message;
use crate::grpc::{CALL_LIMIT, admit};
use crate::{Caller, Error, Handler};

/// Frees the connection of a caller that vanished.
const IDLE_LIMIT: Duration = Duration::from_mins(1);
/// The caller's own pulses queue behind a long request, so it is told this often that one arrives.
const PROGRESS: Duration = Duration::from_millis(100);
const PACKET_BYTES: u64 = 1024;

/// Answers calls until the connection ends. Those still under way are then dropped.
pub async fn answer_calls(
    stream: impl AsyncRead + AsyncWrite,
    caller: Arc<Caller>,
    handler: Arc<dyn Handler>,
) -> io::Result<()> {
    let (from, to) = tokio::io::split(stream);
    let (frames, queue) = mpsc::channel(QUEUE);
    tokio::select! {
        biased;
        ended = read_requests(from, frames, caller, handler) => ended,
        ended = write_frames(to, queue) => ended,
    }
}

async fn read_requests(
    mut from: impl AsyncRead + Unpin,
    frames: mpsc::Sender<Frame>,
    caller: Arc<Caller>,
    handler: Arc<dyn Handler>,
) -> io::Result<()> {
    let (mut tasks, mut under_way) = (JoinSet::new(), HashMap::new());
    let mut told = Instant::now();
    loop {
        let head = timeout(IDLE_LIMIT, Head::read(&mut from)).await??;
        while let Some(done) = tasks.try_join_next() {
            done.ok().map(|call| under_way.remove(&call));
        }
        match head.kind {
            Kind::Request => {}
            Kind::Cancel => {
                (under_way.remove(&head.call)).inspect(AbortHandle::abort);
                continue;
            }
            _ => {
                _ = frames.try_send(Frame::pulse());
                continue;
            }
        }
        let fits = |max_bytes: usize| head.length <= max_bytes as u64;
        let admission = admit(&*handler, &caller, &head.method).and_then(|it| {
            (fits(it.max_bytes).then_some(it)).ok_or_else(|| Error::invalid("it is too large"))
        });
        let admission = match admission {
            Ok(admission) => admission,
            Err(error) => {
                _ = frames.send(answer(head.call, Err(error))).await;
                let mut unread = (&mut from).take(head.length);
                timeout(
                    IDLE_LIMIT,
                    tokio::io::copy(&mut unread, &mut tokio::io::sink()),
                )
                .await??;
                continue;
            }
        };
        let progress = || {
            if head.length > PACKET_BYTES && told.elapsed() >= PROGRESS {
                told = Instant::now();
                _ = frames.try_send(Frame::pulse());
            }
        };
        // Only a caller that vanished is slower than 100 kB a second.
        let limit = CALL_LIMIT + Duration::from_micros(head.length.saturating_mul(10));
        let body = timeout(limit, head.body(&mut from, progress)).await??;
        let (call, frames) = (head.call, frames.clone());
        let (caller, handler) = (caller.clone(), handler.clone());
        let task = tasks.spawn(async move {
            let _admission = admission;
            let reply = timeout(CALL_LIMIT, handler.handle(&caller, &head.method, body)).await;
            let late = |_| Err(Error::Unknown("the call took too long".into()));
            _ = frames.send(answer(call, reply.unwrap_or_else(late))).await;
            call
        });
        under_way.insert(call, task);
    }
}

fn answer(call: u64, reply: Result<Bytes, Error>) -> Frame {
    match reply {
        Ok(body) => Frame::new(Kind::Reply, call, body),
        Err(error) => Frame::new(Kind::Failure, call, error.encode()),
    }
}
