//! Answers reads of the past aside from the gate's work: a few at a time, on threads of their own.
//!
//! A read holds a core only between two waits, which is about one page of history. So operators take
//! turns page by page. One that waits for long, as for a silent store, gives up its turn and its memory too.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::task::ArcWake;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::{Error, Held, Identity};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::{unconstrained, yield_now};
use tokio::time::{sleep, timeout};

use super::budget::{Account, Budget, Share};

/// How long a read waits for its turn and its memory, and how long it is then told to stay away.
const PATIENCE: Duration = Duration::from_secs(1);
/// A reply of this size keeps its read's turn until it has been sent, or for so long. Each connection gets an
/// equal part of a link, so one operator's hundred areas would otherwise leave the gate's work a hundredth.
const LARGE_REPLY: (usize, Duration) = (64 << 10, Duration::from_secs(2));
const LOOK_FOR_ROOM: Duration = Duration::from_millis(20);
/// A read that nothing has woken for this long is parked. It keeps this much memory, and its thread.
const STALL: Duration = Duration::from_millis(250);
const PARKED_BYTES: usize = 1 << 20;
/// Any further read that stalls keeps its turn, as does a party's beyond as many as it may have at once.
/// To end it would throw away its work, and under a slow store none would finish.
const MOST_PARKED: usize = 64;

pub struct Lane {
    name: &'static str,
    budget: Arc<Budget>,
    /// For each party.
    at_once: usize,
    core_count: usize,
    cores: Arc<Semaphore>,
    parked: Arc<Semaphore>,
    parties: Mutex<HashMap<Identity, Arc<Party>>>,
    waiting: Gauge,
    running: Gauge,
}

struct Party {
    reads: Arc<Semaphore>,
    /// Its places in the queue for the cores. All have as many, which makes that queue fair.
    places: Semaphore,
    parked: Semaphore,
}

/// What a read holds while it runs.
struct Seat {
    turn: Option<OwnedSemaphorePermit>,
    share: Share,
    estimate: usize,
    party: Arc<Party>,
    all_parked: Arc<Semaphore>,
}

struct Bell(Notify);

impl ArcWake for Bell {
    fn wake_by_ref(bell: &Arc<Self>) {
        bell.0.notify_one();
    }
}

impl Seat {
    /// A parked read takes no turn again, since those that hold the turns may be waiting for its fetch.
    async fn run<T>(mut self, read: impl Future<Output = T>) -> (T, Self) {
        let (mut read, bell) = (pin!(read), Arc::new(Bell(Notify::new())));
        let waker = futures::task::waker(bell.clone());
        let (party, all_parked) = (self.party.clone(), self.all_parked.clone());
        loop {
            if let Poll::Ready(done) = read.as_mut().poll(&mut Context::from_waker(&waker)) {
                return (done, self);
            }
            // It may have woken itself, to give up its core.
            yield_now().await;
            if timeout(STALL, bell.0.notified()).await.is_ok() {
                continue;
            }
            let places = async { (party.parked.acquire().await, all_parked.acquire().await) };
            let _places = tokio::select! {
                biased;
                () = bell.0.notified() => continue,
                places = places => places,
            };
            self.turn = None;
            self.share.resize(PARKED_BYTES.min(self.estimate));
            return (read.await, self);
        }
    }
}

impl Lane {
    pub fn new(name: &'static str, bytes: usize, at_once: usize, cores: usize) -> Self {
        Self {
            name,
            budget: Budget::new(bytes),
            at_once,
            core_count: cores,
            cores: Arc::new(Semaphore::new(cores)),
            parked: Arc::new(Semaphore::new(MOST_PARKED)),
            parties: Mutex::default(),
            waiting: Gauge::default(),
            running: Gauge::default(),
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        let own = registry.sub_registry_with_prefix(self.name);
        self.budget.register(own);
        own.register("waiting", "Those not yet begun", self.waiting.clone());
        own.register("running", "Those under way", self.running.clone());
    }

    /// Takes `estimate` bytes before the read begins. What it returns must be held until the reply has been sent.
    pub async fn answer(
        &self,
        account: &Account,
        estimate: usize,
        read: impl Future<Output = Result<Bytes, Error>> + Send + 'static,
    ) -> Result<(Bytes, Held), Error> {
        let party = self.party(&account.party);
        let entry = async {
            let _waiting = Counted::on(&self.waiting);
            let turn = party
                .reads
                .clone()
                .acquire_owned()
                .await
                .expect("it is never closed");
            loop {
                match self.budget.take(account, estimate) {
                    Some(share) => return (turn, share),
                    None => sleep(LOOK_FOR_ROOM).await,
                }
            }
        };
        let (turn, share) = (timeout(PATIENCE, entry).await).map_err(|_| self.refusal())?;
        let running = Counted::on(&self.running);
        // These go with the read, which may outlast its caller by a page.
        let seat = Seat {
            turn: Some(turn),
            share,
            estimate,
            party: party.clone(),
            all_parked: self.parked.clone(),
        };
        let read = async move {
            let _running = running;
            seat.run(read).await
        };
        let done = match Handle::current().runtime_flavor() {
            RuntimeFlavor::MultiThread => self.aside(party, read).await?,
            // A simulation has one thread.
            _ => read.await,
        };
        let (
            reply,
            Seat {
                mut share, turn, ..
            },
        ) = done;
        let reply = reply?;
        if !share.resize(reply.len()) {
            return Err(self.refusal());
        }
        let (unsent, sent) = oneshot::channel::<()>();
        if reply.len() >= LARGE_REPLY.0 {
            tokio::spawn(timeout(LARGE_REPLY.1, sent).map(|_| drop(turn)));
        }
        Ok((reply, Box::new((share.in_transfer(), unsent))))
    }

    /// For a reply that is already made.
    pub fn room_for(&self, account: &Account, reply: &Bytes) -> Result<Share, Error> {
        let share = self.budget.take(account, reply.len());
        share.map(Share::in_transfer).ok_or_else(|| self.refusal())
    }

    /// Only the read itself is on the new thread. Its timers, and any connection that it opens, stay
    /// with the replica's runtime.
    async fn aside<T: Send + 'static>(
        &self,
        party: Arc<Party>,
        read: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Error> {
        let (mut sender, answer) = oneshot::channel();
        let (runtime, cores) = (Handle::current(), self.cores.clone());
        let work = move || {
            let mut read = pin!(read);
            let in_turns = poll_fn(|context| {
                let turn = async { (party.places.acquire().await, cores.acquire().await) };
                let _turn = futures::executor::block_on(unconstrained(turn));
                read.as_mut().poll(context)
            });
            let done = runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = sender.closed() => None,
                    done = in_turns => Some(done),
                }
            });
            _ = done.map(|it| sender.send(it));
        };
        let thread = std::thread::Builder::new().name(self.name.into());
        thread.spawn(work).map_err(|_| self.refusal())?;
        (answer.await).map_err(|_| Error::Unavailable("the read has crashed".into()))
    }

    fn party(&self, who: &Identity) -> Arc<Party> {
        let mut all = self.parties.lock().expect("no holder panics");
        let new = || Party {
            reads: Arc::new(Semaphore::new(self.at_once)),
            places: Semaphore::new(self.core_count),
            parked: Semaphore::new(self.at_once),
        };
        (all.entry(who.clone()).or_insert_with(|| new().into())).clone()
    }

    fn refusal(&self) -> Error {
        self.budget.refused.inc();
        Error::busy(self.name, PATIENCE)
    }
}

struct Counted(Gauge);

impl Counted {
    fn on(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::budget::tests::account;

    fn begin(
        lane: &Arc<Lane>,
        account: Account,
        read: impl Future<Output = Result<Bytes, Error>> + Send + 'static,
    ) -> tokio::task::JoinHandle<Result<(Bytes, Held), Error>> {
        let lane = lane.clone();
        tokio::spawn(async move { lane.answer(&account, 1, read).await })
    }

    async fn until(gauge: &Gauge, count: i64) {
        while gauge.get() != count {
            sleep(Duration::from_millis(1)).await;
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_read_that_computes_holds_up_no_task() {
        let lane = Arc::new(Lane::new("searches", 1000, 2, 1));
        let ((began, has_begun), (end, ended)) = (oneshot::channel(), std::sync::mpsc::channel());
        let read = begin(&lane, account(0, 0), async move {
            _ = began.send(());
            let ended = ended.recv_timeout(Duration::from_mins(1));
            ended.map(|()| Bytes::new()).map_err(Error::invalid)
        });
        has_begun.await.unwrap();
        tokio::spawn(async move { end.send(()) });
        read.await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_reply_keeps_its_turn_while_it_is_sent_but_not_for_ever() {
        let lane = Arc::new(Lane::new("searches", 1 << 30, 1, 1));
        let ask = async || {
            let reply = async { Ok(vec![0; LARGE_REPLY.0].into()) };
            begin(&lane, account(0, 0), reply).await.unwrap()
        };
        drop(ask().await.unwrap());
        let _unread = ask().await.unwrap();
        assert!(ask().await.is_err());
        sleep(LARGE_REPLY.1).await;
        assert!(ask().await.is_ok());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn an_operator_has_a_few_at_once_and_gets_back_those_that_it_abandons() {
        let lane = Arc::new(Lane::new("searches", 1000, 2, 1));
        let endless = || {
            poll_fn(|context| {
                context.waker().wake_by_ref();
                Poll::Pending
            })
        };
        let stuck = [0, 1].map(|area| begin(&lane, account(0, area), endless()));
        until(&lane.running, 2).await;
        let ask = |who| begin(&lane, who, async { Ok(Bytes::new()) });
        let refusal = ask(account(0, 2)).await.unwrap().err().unwrap();
        assert_eq!(refusal.retry_after(), Some(PATIENCE));
        assert!(ask(account(1, 0)).await.unwrap().is_ok());
        stuck.iter().for_each(|it| it.abort());
        until(&lane.running, 0).await;
        assert!(ask(account(0, 2)).await.unwrap().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_wait_for_a_silent_store_keep_no_other_out() {
        let lane = Arc::new(Lane::new("searches", 1000, 1, 1));
        let (answer, answered) = oneshot::channel();
        let late = begin(&lane, account(0, 0), answered.map(Result::unwrap));
        sleep(2 * STALL).await;
        let ask = || begin(&lane, account(0, 1), async { Ok(Bytes::new()) });
        assert!(ask().await.unwrap().is_ok());
        let slow = sleep(10 * PATIENCE).map(|()| Ok(Bytes::new()));
        let one_too_many = begin(&lane, account(0, 2), slow).await.unwrap();
        assert!(one_too_many.is_ok());
        drop(one_too_many);
        _ = answer.send(Ok(Bytes::new()));
        assert!(late.await.unwrap().is_ok());
    }
}
