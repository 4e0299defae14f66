//! The calling end of a trunk.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::AsyncRead;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Frame, Head, Kind, QUEUE, write_frames};
use crate::calls::Message;
use crate::grpc::dial::{Carrier, Stream};
use crate::{Error, Expected};

/// A pulse is sent this often while a call waits in silence. It also shows TCP that an earlier
/// packet is missing, which it would otherwise take 200 ms or more to send again.
const PULSE: Duration = Duration::from_millis(30);
/// One is sent this often in any case, so that the far end keeps the connection.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Frames {
    frames: mpsc::Sender<Frame>,
    calls: Arc<Calls>,
}

struct Calls {
    state: Mutex<State>,
    begun: Notify,
}

struct State {
    last_call: u64,
    /// `None` once the connection has ended.
    waiting: Option<HashMap<u64, oneshot::Sender<Result<Bytes, Error>>>>,
    /// Rises whenever anything arrives.
    arrivals: u64,
}

impl Carrier for Frames {
    const PROTOCOL: &[u8] = b"flexgate-trunk-1";

    async fn open(stream: Stream, silence: Duration) -> anyhow::Result<Self> {
        let (frames, queue) = mpsc::channel(QUEUE);
        let calls = Arc::new(Calls::new());
        let (own, pulses) = (calls.clone(), frames.downgrade());
        tokio::spawn(async move {
            let (from, to) = tokio::io::split(stream);
            // Whatever has arrived is read before the silence is judged.
            tokio::select! {
                biased;
                _ = write_frames(to, queue) => {}
                _ = own.read_replies(from) => {}
                () = own.until_silent(silence, pulses) => {}
            }
            own.state().waiting = None;
        });
        Ok(Self { frames, calls })
    }

    fn is_closed(&self) -> bool {
        self.calls.state().waiting.is_none()
    }

    async fn call(self, _: Expected, method: &'static str, body: Bytes) -> Result<Bytes, Error> {
        let unsent = || Error::Unavailable("the connection has ended".into());
        let (call, reply) = self.calls.begin().ok_or_else(unsent)?;
        let _waiting = Waiting(&self, call);
        let request = Frame {
            method,
            ..Frame::new(Kind::Request, call, body)
        };
        self.frames.send(request).await.map_err(|_| unsent())?;
        let broken = |_| Error::Unknown("the connection broke or went silent".into());
        reply.await.map_err(broken)?
    }
}

/// Cancels a call that is dropped before its answer.
struct Waiting<'a>(&'a Frames, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Self(Frames { frames, calls }, call) = self;
        if calls.end(*call).is_some() {
            // If there is no room, the far end finishes the call, or times it out.
            _ = frames.try_send(Frame::new(Kind::Cancel, *call, Bytes::new()));
        }
    }
}

impl Calls {
    fn new() -> Self {
        let state = State {
            last_call: 0,
            waiting: Some(HashMap::new()),
            arrivals: 0,
        };
        Self {
            state: Mutex::new(state),
            begun: Notify::new(),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    fn begin(&self) -> Option<(u64, oneshot::Receiver<Result<Bytes, Error>>)> {
        let state = &mut *self.state();
        let waiting = state.waiting.as_mut()?;
        if waiting.is_empty() {
            self.begun.notify_one();
        }
        let (sender, reply) = oneshot::channel();
        state.last_call += 1;
        waiting.insert(state.last_call, sender);
        Some((state.last_call, reply))
    }

    fn end(&self, call: u64) -> Option<oneshot::Sender<Result<Bytes, Error>>> {
        self.state().waiting.as_mut()?.remove(&call)
    }

    fn is_idle(&self) -> bool {
        self.state().waiting.as_ref().is_none_or(HashMap::is_empty)
    }

    async fn read_replies(&self, mut from: impl AsyncRead + Unpin) -> io::Result<()> {
        let heard = || self.state().arrivals += 1;
        loop {
            let head = Head::read(&mut from).await?;
            heard();
            let body = head.body(&mut from, heard).await?;
            let reply = match head.kind {
                Kind::Reply => Ok(body),
                Kind::Failure => Err(Error::decode(body).map_err(io::Error::other)?),
                _ => continue,
            };
            self.end(head.call).map(|caller| caller.send(reply));
        }
    }

    /// Sends pulses, and returns once enough of them in a row have gone unanswered. They are
    /// counted and not timed, so that this process's own pause doesn't count as the far end's.
    async fn until_silent(&self, silence: Duration, pulses: mpsc::WeakSender<Frame>) {
        let pulse = || pulses.upgrade().map(|it| it.try_send(Frame::pulse()));
        let (mut quiet_for, mut heard, mut due) = (Duration::ZERO, 0, Instant::now() + KEEP_ALIVE);
        loop {
            // A long reply keeps this end from silence, and must not leave the far end in it.
            if Instant::now() >= due {
                due = Instant::now() + KEEP_ALIVE;
                pulse();
            }
            if self.is_idle() {
                _ = timeout_at(due, self.begun.notified()).await;
                continue;
            }
            // The task that reads replies polls this next, so no timer outlives the last call.
            let mut wait = pin!(sleep(PULSE));
            let is_answered = || self.is_idle() && self.state().arrivals != heard;
            poll_fn(|context| match is_answered() {
                true => Poll::Ready(()),
                false => wait.as_mut().poll(context),
            })
            .await;
            let arrivals = self.state().arrivals;
            if std::mem::replace(&mut heard, arrivals) != arrivals {
                quiet_for = Duration::ZERO;
            } else if quiet_for >= silence {
                return;
            } else {
                quiet_for += PULSE;
                pulse();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pulses_go_on_while_a_reply_takes_minutes_to_arrive() {
        let (calls, (frames, mut sent)) = (Calls::new(), mpsc::channel(QUEUE));
        let _call = calls.begin();
        let arriving = async {
            for _ in 0..12_500 {
                calls.state().arrivals += 1;
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = calls.until_silent(Duration::from_secs(1), frames.downgrade()) => panic!("dropped"),
            () = arriving => {}
        }
        assert!(std::iter::from_fn(|| sent.try_recv().ok()).count() >= 12);
    }
}
