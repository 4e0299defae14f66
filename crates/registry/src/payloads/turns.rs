//! A semaphore whose queue is fair by bytes: between operators first, and then within each.
//!
//! The next turn goes to whoever would finish first if all that wait were served together, at equal
//! rates. So a small upload overtakes large ones, however many there are, and a large one still gets its turn.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, oneshot};

use crate::store::lock;

/// An upload is let in ahead of another operator's that is over this many times its size.
const OVERTAKES: u64 = 4;

pub struct Turns {
    /// The most room that one operator may hold.
    most: usize,
    state: Mutex<State>,
    moved: Notify,
    pub waiting: Gauge,
}

#[derive(Default)]
struct State {
    free: usize,
    /// How many have asked so far.
    asked: u64,
    /// The bytes that each operator would have been served by now, at equal rates.
    clock: u64,
    /// Those that hold room or wait for it.
    operators: BTreeMap<String, Operator>,
}

#[derive(Default)]
struct Operator {
    held: usize,
    /// On the common clock, when its last turn would have ended.
    served: u64,
    /// The same clock for its own uploads.
    clock: u64,
    /// By when each would end on that clock, and then by arrival.
    queue: BTreeMap<(u64, u64), Waiter>,
}

struct Waiter {
    bytes: u64,
    room: usize,
    turn: oneshot::Sender<Turn>,
}

/// The room goes back when this is dropped.
pub struct Turn {
    turns: Arc<Turns>,
    operator: String,
    room: usize,
    /// What its operator held with it, at first.
    pub held: usize,
    pub has_waited: bool,
}

impl Turns {
    /// One operator may hold `most`. There is `spare` room beyond that for the others.
    pub fn new(most: usize, spare: usize) -> Arc<Self> {
        let state = State {
            free: most + spare,
            ..State::default()
        };
        Arc::new(Self {
            most,
            state: state.into(),
            moved: Notify::new(),
            waiting: Gauge::default(),
        })
    }

    /// Waits for so much `room`, for an upload of so many `bytes`.
    pub async fn take(self: &Arc<Self>, operator: &str, bytes: usize, room: usize) -> Turn {
        let (turn, mut granted) = oneshot::channel();
        let (bytes, room) = (bytes as u64, room.min(self.most));
        self.change(|state| {
            state.asked += 1;
            let own = state.operators.entry(operator.into()).or_default();
            if own.queue.is_empty() {
                own.served = own.served.max(state.clock);
            }
            let waiter = Waiter { bytes, room, turn };
            own.queue.insert((own.clock + bytes, state.asked), waiter);
        });
        if let Ok(turn) = granted.try_recv() {
            return turn;
        }
        let mut turn = granted.await.expect("a waiter is kept until its turn");
        turn.has_waited = true;
        turn
    }

    /// Waits until all that are queueing now have had their turns.
    pub async fn let_all_pass(&self) {
        self.let_pass(|_, _, _| true).await;
    }

    /// Waits for those that an upload of so many `bytes` would wait for in the queue: its operator's own, and if
    /// `long` or more are queueing, the next of each other operator, unless that is far larger.
    pub async fn let_rivals_pass(&self, operator: &str, bytes: usize, long: usize) {
        let is_long = self.waiting.get() >= long as i64;
        let is_rival = |place, theirs| is_long && place == 0 && theirs <= OVERTAKES * bytes as u64;
        (self.let_pass(|name, place, theirs| name == operator || is_rival(place, theirs))).await;
    }

    /// `goes_first` takes each one's operator, its place in that one's queue, and its bytes.
    async fn let_pass(&self, goes_first: impl Fn(&str, usize, u64) -> bool) {
        let mut ahead = Vec::new();
        for (name, own) in &self.state().operators {
            let own = own.queue.iter().enumerate();
            let own = own.filter(|(place, (_, it))| goes_first(name, *place, it.bytes));
            ahead.extend(own.map(|(_, (key, _))| (name.clone(), *key)));
        }
        let is_any_left = || {
            let all = &self.state().operators;
            (ahead.iter())
                .any(|(name, key)| all.get(name).is_some_and(|it| it.queue.contains_key(key)))
        };
        loop {
            let moved = self.moved.notified();
            if !is_any_left() {
                return;
            }
            moved.await;
        }
    }

    /// Whether as much is held, by all together, as one operator may hold.
    pub fn is_crowded(&self) -> bool {
        let state = self.state();
        state.operators.values().map(|it| it.held).sum::<usize>() >= self.most
    }

    fn change(self: &Arc<Self>, edit: impl FnOnce(&mut State)) {
        let mut state = self.state();
        edit(&mut state);
        let due = Vec::from_iter(std::iter::from_fn(|| state.next(self)));
        (state.operators).retain(|_, it| it.held > 0 || !it.queue.is_empty());
        let waiting = state.operators.values().map(|it| it.queue.len());
        self.waiting.set(waiting.sum::<usize>() as i64);
        // A turn that nobody waits for any more is dropped, which takes the lock.
        drop(state);
        due.into_iter().for_each(|(to, turn)| _ = to.send(turn));
        self.moved.notify_waiters();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

impl State {
    /// The next turn, if there is room for it.
    fn next(&mut self, turns: &Arc<Turns>) -> Option<(oneshot::Sender<Turn>, Turn)> {
        let mut rivals = 0;
        let firsts = self.operators.iter_mut().filter_map(|(name, own)| {
            while let Some(gone) = (own.queue.first_entry()).filter(|it| it.get().turn.is_closed())
            {
                gone.remove();
            }
            let (&(_, arrival), first) = own.queue.first_key_value()?;
            let (rank, room) = ((own.served + first.bytes, arrival), first.room);
            rivals += 1;
            (own.held + room <= turns.most).then_some((rank, room, name, own))
        });
        let (_, room, name, own) = firsts.min_by_key(|it| it.0)?;
        self.free = self.free.checked_sub(room)?;
        let queued = own.queue.len() as u64;
        let (_, Waiter { bytes, turn, .. }) = own.queue.pop_first()?;
        own.held += room;
        own.served += bytes;
        own.clock += bytes.div_ceil(queued);
        self.clock += bytes.div_ceil(rivals);
        let granted = Turn {
            turns: turns.clone(),
            operator: name.clone(),
            room,
            held: own.held,
            has_waited: false,
        };
        Some((turn, granted))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.turns.change(|state| {
            state.free += self.room;
            if let Some(own) = state.operators.get_mut(&self.operator) {
                own.held -= self.room;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    /// Who is served, one at a time. After each turn, `more` may ask too.
    fn served(
        first: &[(&'static str, usize)],
        more: Option<(&'static str, usize)>,
        count: usize,
    ) -> Vec<(&'static str, usize)> {
        let turns = &Turns::new(1, 0);
        let ask = |who: (&'static str, usize)| turns.take(who.0, who.1, 1).map(move |it| (who, it));
        let mut held = turns.take("", 0, 1).now_or_never();
        let mut asking = FuturesUnordered::from_iter(first.iter().copied().map(ask));
        let serve = |_| {
            asking.extend(more.map(ask));
            while turns.waiting.get() < asking.len() as i64 {
                assert!(asking.next().now_or_never().is_none());
            }
            held = None;
            let (who, turn) = asking.next().now_or_never().flatten().unwrap();
            held = Some(turn);
            who
        };
        (0..count).map(serve).collect()
    }

    #[test]
    fn operators_get_equal_bytes_however_many_uploads_each_has_queued() {
        let queued = [vec![("many", 100); 500], vec![("few", 400); 20]].concat();
        let order = served(&queued, None, 50);
        assert_eq!(order.iter().filter(|it| it.0 == "few").count(), 10);
    }

    #[test]
    fn a_small_upload_overtakes_its_own_operators_large_ones_too() {
        let queued = [vec![("a", 4000); 100], vec![("a", 50), ("b", 50)]].concat();
        assert!(served(&queued, None, 2).iter().all(|it| it.1 == 50));
    }

    #[test]
    fn small_ones_that_never_end_starve_no_large_one() {
        for rival in ["a", "b"] {
            let order = served(&[("a", 1000)], Some((rival, 100)), 25);
            assert!(order.contains(&("a", 1000)), "{order:?}");
        }
    }

    #[test]
    fn one_operator_leaves_the_spare_room_and_a_waiter_that_goes_takes_none() {
        let turns = Turns::new(8, 1);
        let all = turns.take("a", 8, 8).now_or_never().unwrap();
        assert!(turns.take("a", 1, 1).now_or_never().is_none());
        assert!(turns.take("b", 1, 1).now_or_never().is_some());
        drop(all);
        assert!(turns.let_all_pass().now_or_never().is_some());
        assert!(turns.state().operators.is_empty() && turns.state().free == 9);
    }

    #[test]
    fn one_operators_long_queue_keeps_another_out_for_one_turn_at_most() {
        let turns = Turns::new(1, 0);
        let held = turns.take("a", 4000, 1).now_or_never();
        let mut queue = Vec::from_iter((0..12).map(|_| turns.take("a", 4000, 1).boxed()));
        assert!(queue.iter_mut().all(|it| it.now_or_never().is_none()));
        let [mut small, mut large, mut own] = [("b", 100), ("b", 4000), ("a", 4000)]
            .map(|it| turns.let_rivals_pass(it.0, it.1, 9).boxed());
        let have_passed = [&mut small, &mut large, &mut own].map(|it| it.now_or_never().is_some());
        assert_eq!(have_passed, [true, false, false]);
        drop(held);
        assert!(large.now_or_never().is_some() && own.now_or_never().is_none());
    }
}
