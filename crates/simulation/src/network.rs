//! The simulated network. It delays, reorders and loses calls and replies, and can be cut or thinned.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use protocol::{Answer, Caller, Error, Expected, Transport};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

/// How long a connection takes to notice that it has gone silent.
const KEEP_ALIVE: Duration = Duration::from_secs(3);

/// A message no longer than this slips between the packets of others.
const PACKET_BYTES: usize = 1400;
/// It waits only for what a router holds.
const ROUTER_QUEUE: Duration = Duration::from_millis(50);

type Reply = Result<Bytes, Error>;

/// A call that has reached its address.
pub struct Arrival {
    pub call: u64,
    pub from: String,
    pub to: String,
    pub caller: Caller,
    pub expected: Expected,
    pub method: &'static str,
    pub body: Bytes,
}

enum Packet {
    Request(Arrival),
    Reply(u64, Reply),
}

struct Call {
    from: String,
    to: String,
    reply: oneshot::Sender<Reply>,
    handler: Option<AbortHandle>,
}

/// One machine's link, each way.
struct ThinLink {
    bytes_a_second: f64,
    /// When each message that is crossing will be through, outwards and inwards.
    crossing: [Vec<Duration>; 2],
}

pub struct Network {
    pub now: Duration,
    /// The pairs between which nothing passes, from the first to the second.
    pub cuts: BTreeSet<(String, String)>,
    /// The pairs of which the first can't call the second, though it can answer that one's calls.
    pub blocked: BTreeSet<(String, String)>,
    pub max_latency: Duration,
    /// The share of packets that are lost, and again the share that are held up for seconds.
    pub mishaps: f64,
    /// The share of the requests that meet a cut which arrive once it heals, as TCP's do.
    pub outlasting: f64,
    thin: BTreeMap<String, ThinLink>,
    held: Vec<Arrival>,
    random: ChaCha8Rng,
    sequence: u64,
    in_flight: BTreeMap<(Duration, u64), Packet>,
    calls: BTreeMap<u64, Call>,
}

#[derive(Clone)]
pub struct SharedNetwork(Arc<Mutex<Network>>);

impl SharedNetwork {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Network {
            now: Duration::ZERO,
            cuts: BTreeSet::new(),
            blocked: BTreeSet::new(),
            max_latency: Duration::from_millis(2),
            mishaps: 0.0,
            outlasting: 0.0,
            thin: BTreeMap::new(),
            held: Vec::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            sequence: 0,
            in_flight: BTreeMap::new(),
            calls: BTreeMap::new(),
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Network> {
        self.0.lock().expect("a simulated task panicked")
    }

    /// The calling end for one process, which is named after its identity.
    pub fn socket(&self, caller: Caller) -> Arc<dyn Transport> {
        self.socket_on(&caller.identity.name.clone(), caller)
    }

    /// The same for one on a machine of another name.
    pub fn socket_on(&self, machine: &str, caller: Caller) -> Arc<dyn Transport> {
        Arc::new(Socket(self.clone(), caller, machine.into()))
    }
}

impl Network {
    /// A time that orders everything that happens, even within one tick.
    pub fn stamp_ns(&mut self) -> u64 {
        self.now.as_nanos() as u64 + self.next()
    }

    pub fn set_thin(&mut self, machine: &str, bytes_a_second: Option<f64>) {
        self.thin.remove(machine);
        let link = bytes_a_second.map(|bytes_a_second| ThinLink {
            bytes_a_second,
            crossing: Default::default(),
        });
        self.thin.extend(link.map(|it| (machine.into(), it)));
    }

    /// How long a message takes over the thin links at the ends of its route. It shares each with those
    /// that are crossing as it sets out.
    fn cross(&mut self, route: &(String, String), bytes: usize) -> Duration {
        let mut delay = Duration::ZERO;
        for (way, machine) in [&route.0, &route.1].into_iter().enumerate() {
            let Some(link) = self.thin.get_mut(machine) else {
                continue;
            };
            let alone = Duration::from_secs_f64(bytes as f64 / link.bytes_a_second);
            let crossing = &mut link.crossing[way];
            crossing.retain(|&through| through > self.now);
            if bytes <= PACKET_BYTES {
                delay += alone + ROUTER_QUEUE * u32::from(!crossing.is_empty());
            } else {
                delay += alone * (1 + crossing.len() as u32);
                crossing.push(self.now + delay);
            }
        }
        delay
    }

    /// Whether a call's reply has yet to be read, at the far end of a thin link.
    pub fn is_unread(&self, call: u64) -> bool {
        (self.calls.get(&call)).is_some_and(|it| self.thin.contains_key(&it.from))
    }

    /// Passes on the replies that are due, and returns the requests that are.
    pub fn arrivals(&mut self) -> Vec<Arrival> {
        let has_healed = |it: &mut Arrival| {
            let route = (it.from.clone(), it.to.clone());
            !self.cuts.contains(&route) && !self.blocked.contains(&route)
        };
        let mut arrivals = Vec::from_iter(self.held.extract_if(.., has_healed));
        while let Some(due) = self
            .in_flight
            .first_entry()
            .filter(|it| it.key().0 <= self.now)
        {
            match due.remove() {
                Packet::Request(arrival) => arrivals.push(arrival),
                Packet::Reply(call, reply) => {
                    self.calls.remove(&call).map(|call| call.reply.send(reply));
                }
            }
        }
        arrivals
    }

    pub fn send_requests_again(&mut self) {
        for (due, packet) in std::mem::take(&mut self.in_flight) {
            match &packet {
                Packet::Request(it) => {
                    let route = (it.from.clone(), it.to.clone());
                    self.send(it.call, route, packet);
                }
                Packet::Reply(..) => _ = self.in_flight.insert(due, packet),
            }
        }
    }

    pub fn handled_by(&mut self, call: u64, handler: AbortHandle) {
        if let Some(call) = self.calls.get_mut(&call) {
            call.handler = Some(handler);
        }
    }

    pub fn reply(&mut self, id: u64, reply: Reply) {
        if let Some(call) = self.calls.get_mut(&id) {
            call.handler = None;
            let route = (call.to.clone(), call.from.clone());
            self.send(id, route, Packet::Reply(id, reply));
        }
    }

    /// Fails the calls that a process was answering when it died.
    pub fn reset_connections(&mut self, to: &str) {
        self.held.retain(|it| it.to != to);
        let answering = self
            .calls
            .iter()
            .filter(|(_, call)| call.to == to && call.handler.is_some());
        for id in answering.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.reply(id, Err(Error::Unknown("the connection was reset".into())));
        }
    }

    /// Drops the handlers of calls whose callers have gone away.
    pub fn cancel_abandoned(&mut self) {
        for (_, call) in self.calls.extract_if(.., |_, call| call.reply.is_closed()) {
            call.handler.inspect(|handler| handler.abort());
        }
    }

    fn send(&mut self, call: u64, route: (String, String), mut packet: Packet) {
        let mut delay = self.max_latency.mul_f64(self.random.random());
        let bytes = match &packet {
            Packet::Request(arrival) => arrival.body.len(),
            Packet::Reply(_, reply) => reply.as_ref().map_or(0, Bytes::len),
        };
        delay += self.cross(&route, bytes);
        let is_blocked = matches!(packet, Packet::Request(_)) && self.blocked.contains(&route);
        let is_cut = is_blocked || self.cuts.contains(&route);
        if is_cut || self.random.random_bool(self.mishaps) {
            let silence = Err(Error::Unknown("the connection went silent".into()));
            if let Packet::Request(arrival) = replace(&mut packet, Packet::Reply(call, silence))
                && is_cut
                && self.outlasting > 0.0
                && self.random.random_bool(self.outlasting)
            {
                self.held.push(arrival);
            }
            delay = KEEP_ALIVE;
        } else if self.random.random_bool(self.mishaps) {
            delay = KEEP_ALIVE.mul_f64(self.random.random());
        }
        let order = self.next();
        self.in_flight.insert((self.now + delay, order), packet);
    }

    fn next(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }
}

struct Socket(SharedNetwork, Caller, String);

impl Transport for Socket {
    fn call<'a>(&'a self, to: &'a str, method: &'static str, body: Bytes) -> BoxFuture<'a, Reply> {
        self.send(Expected::default(), to, method, body)
    }

    fn call_expecting<'a>(
        &'a self,
        expected: Expected,
        to: &'a str,
        method: &'static str,
        body: Bytes,
    ) -> BoxFuture<'a, Result<Answer, Error>> {
        let reply = self.send(expected, to, method, body);
        reply.map(|it| Ok((it?, None))).boxed()
    }
}

impl Socket {
    fn send(
        &self,
        expected: Expected,
        to: &str,
        method: &'static str,
        body: Bytes,
    ) -> BoxFuture<'static, Reply> {
        let (from, to) = (self.2.clone(), to.to_owned());
        let (reply, answer) = oneshot::channel();
        let mut network = self.0.lock();
        let id = network.next();
        let arrival = Arrival {
            call: id,
            from: from.clone(),
            to: to.clone(),
            caller: self.1.clone(),
            expected,
            method,
            body,
        };
        network.send(id, (from.clone(), to.clone()), Packet::Request(arrival));
        let call = Call {
            from,
            to,
            reply,
            handler: None,
        };
        network.calls.insert(id, call);
        answer
            .map(|reply| reply.expect("a call is kept while its caller waits"))
            .boxed()
    }
}
