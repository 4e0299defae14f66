//! Bounds the connections that a port holds, without letting those inside keep anyone out.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

/// When it is full, a newcomer takes the place of the longest idle of the largest party.
pub struct Room<Party> {
    vacancies: Arc<Semaphore>,
    seats: Arc<Mutex<Seats<Party>>>,
}

struct Seats<Party> {
    /// Counts arrivals and uses, to order them.
    ticks: u64,
    /// Each party's seats, by when they were taken.
    parties: BTreeMap<Party, BTreeMap<u64, Seat>>,
    spares_busy: bool,
}

struct Seat {
    is_busy: bool,
    used: u64,
    eviction: Arc<Notify>,
}

/// One connection's place. Drop it with the connection.
pub struct Place<Party: Ord> {
    party: Party,
    number: u64,
    eviction: Arc<Notify>,
    seats: Arc<Mutex<Seats<Party>>>,
    _vacancy: OwnedSemaphorePermit,
}

impl<Party: Ord + Clone> Room<Party> {
    /// A room that takes one in `parts` of the files that the process may open, up to `most`.
    pub fn with_share(parts: u64, most: u64) -> Self {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::new((files / parts).clamp(1, most) as usize)
    }

    /// Any party's idle connection goes before a busy one. It suits a port where strangers can't get busy.
    pub fn sparing_busy(self) -> Self {
        lock(&self.seats).spares_busy = true;
        self
    }

    fn new(places: usize) -> Self {
        let (ticks, parties, spares_busy) = Default::default();
        Self {
            vacancies: Arc::new(Semaphore::new(places)),
            seats: Arc::new(Mutex::new(Seats {
                ticks,
                parties,
                spares_busy,
            })),
        }
    }

    /// Waits only for an evicted connection to close.
    pub async fn enter(&self, party: Party) -> Place<Party> {
        if self.vacancies.available_permits() == 0 {
            lock(&self.seats).evict();
        }
        let vacancy = self.vacancies.clone().acquire_owned().await;
        let (mut seats, eviction) = (lock(&self.seats), Arc::new(Notify::new()));
        seats.ticks += 1;
        let number = seats.ticks;
        let seat = Seat {
            is_busy: false,
            used: number,
            eviction: eviction.clone(),
        };
        (seats.parties.entry(party.clone()).or_default()).insert(number, seat);
        Place {
            party,
            number,
            eviction,
            seats: self.seats.clone(),
            _vacancy: vacancy.expect("it is never closed"),
        }
    }
}

impl Room<IpAddr> {
    /// The next connection, with a place among those from its network.
    pub async fn accept(&self, listener: &TcpListener) -> (TcpStream, Place<IpAddr>) {
        loop {
            match listener.accept().await {
                Ok((socket, peer)) => return (socket, self.enter(network(peer.ip())).await),
                Err(error) => {
                    tracing::warn!("can't accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

/// One IPv6 machine may use any address of its /64.
fn network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl<Party> Seats<Party> {
    fn evict(&mut self) -> Option<()> {
        let largest = self.parties.values_mut().max_by_key(|seats| {
            let goes_first = self.spares_busy && seats.values().any(|it| !it.is_busy);
            (goes_first, seats.len())
        })?;
        let (&number, _) = (largest.iter()).min_by_key(|(_, seat)| (seat.is_busy, seat.used))?;
        largest.remove(&number)?.eviction.notify_one();
        Some(())
    }
}

impl<Party: Ord> Place<Party> {
    /// Returns once the connection must close.
    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    /// A busy connection is the last of its party to go.
    pub fn set_busy(&self, is_busy: bool) {
        let Seats { ticks, parties, .. } = &mut *lock(&self.seats);
        *ticks += 1;
        if let Some(seat) = (parties.get_mut(&self.party)).and_then(|it| it.get_mut(&self.number)) {
            (seat.is_busy, seat.used) = (is_busy, *ticks);
        }
    }
}

impl<Party: Ord> Drop for Place<Party> {
    fn drop(&mut self) {
        let parties = &mut lock(&self.seats).parties;
        if let Some(seats) = parties.get_mut(&self.party) {
            seats.remove(&self.number);
            if seats.is_empty() {
                parties.remove(&self.party);
            }
        }
    }
}

fn lock<T>(seats: &Mutex<T>) -> MutexGuard<'_, T> {
    seats.lock().expect("no holder panics")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_newcomer_takes_the_place_of_the_longest_idle_of_the_largest_party() {
        let (room, mut places) = (Room::new(4), Vec::new());
        for party in ["few", "many", "many", "many"] {
            places.push(room.enter(party).await);
        }
        places[1].set_busy(true);
        let mut newcomer = Box::pin(room.enter("few"));
        assert!((&mut newcomer).now_or_never().is_none());
        let evicted = (places.iter()).map(|it| it.evicted().now_or_never().is_some());
        assert_eq!(evicted.collect::<Vec<_>>(), [false, false, true, false]);
        places.remove(2);
        assert!(newcomer.now_or_never().is_some());
    }
}
