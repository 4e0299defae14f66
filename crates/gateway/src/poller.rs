//! The controlling station, on one connection to a source.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::gauge::Feed;
use crate::hub::Shared;
use crate::wire::Application;
use crate::wire::asdu::{Asdu, Header, WHOLE_STATION, cause, kind};

/// It asks one station at a time, to spare the source's queue, and moves on from one that is silent this long.
const SILENCE: Duration = Duration::from_secs(2);

/// A server that has given no good value in this many whole rounds is left for the next.
const BARREN_ROUNDS: u32 = 2;

/// How soon it notices that a station is wanted.
const LOOK: Duration = Duration::from_millis(500);

/// A look that is this late shows a pause. What waited meanwhile is read within as long again.
const PAUSE: Duration = Duration::from_secs(1);

/// Between rounds, whatever prompts it, a station is asked no sooner than this after the last time.
const LEAST_GAP: Duration = Duration::from_secs(1);
/// An answer that itself calls for an interrogation doubles the gap, up to this, since the next will too.
const MOST_GAP: Duration = Duration::from_secs(10);

pub struct Poller<'a> {
    hub: &'a Shared,
    stations: &'a [u16],
    every: Duration,
    next_round: Instant,
    next_look: Instant,
    /// When the last pause began and ended, while messages may be from within it.
    pause: Option<[Instant; 2]>,
    /// In their order, each with the time from which it may be asked.
    waiting: Vec<(u16, Instant)>,
    /// When each station was last asked, and the gap before the next if its answer calls for one.
    paces: HashMap<u16, (Instant, Duration)>,
    /// The station that is answering, and until when it is waited for.
    asked: Option<(u16, Instant)>,
    /// Whether that station has begun to answer.
    is_answered: bool,
    /// How many rounds have begun since the last good value.
    rounds: u32,
    /// Whether its source has an address that no link uses.
    pub has_spare: bool,
    pub feed: Feed,
    /// The stations of which it lacked some point when this round began. `None` before the first.
    lacked: Option<HashSet<u16>>,
}

impl<'a> Poller<'a> {
    pub fn new(hub: &'a Shared, stations: &'a [u16], every: Duration, now: Instant) -> Self {
        Self {
            hub,
            stations,
            every,
            next_round: now,
            next_look: now,
            pause: None,
            waiting: Vec::new(),
            paces: HashMap::new(),
            asked: None,
            is_answered: false,
            rounds: 0,
            has_spare: false,
            feed: Feed::Main,
            lacked: None,
        }
    }

    /// Follows [`crate::hub::Hub::promote_spare`].
    fn note_promotion(&mut self) {
        if self.feed == Feed::Main {
            return;
        }
        let mut hub = self.hub.lock();
        for station in self.stations {
            if hub.promoted.remove(station) {
                (self.feed, self.has_spare, self.rounds) = (Feed::Main, true, 0);
            }
        }
    }

    fn look(&mut self, now: Instant) {
        if now > self.next_look + PAUSE {
            self.pause = Some([self.pause.map_or(self.next_look - LOOK, |it| it[0]), now]);
        } else if self.pause.take_if(|it| now > it[1] + PAUSE).is_some() {
            self.stations.iter().for_each(|it| self.ask(*it, now));
        }
        self.next_look = now + LOOK;
    }

    /// Calls for the spare link, for the stations that have lacked something after two rounds running.
    fn note_lacks(&mut self, now: Instant) {
        let mut hub = self.hub.lock();
        let lacks = self.lacked.as_ref().map(|_| hub.lacks(self.stations, now));
        let lacks = lacks.unwrap_or_default();
        hub.lacking.retain(|it| !self.stations.contains(it));
        (hub.lacking).extend(self.lacked.iter().flat_map(|it| it.intersection(&lacks)));
        self.lacked = Some(lacks);
    }

    fn ask(&mut self, station: u16, now: Instant) {
        let last = self.paces.get(&station);
        self.ask_from(station, last.map_or(now, |it| it.0 + LEAST_GAP));
    }

    /// The same, because of what the station has sent.
    fn ask_again(&mut self, station: u16, now: Instant) {
        match self.asked.filter(|it| it.0 == station) {
            Some(_) => {
                let (at, gap) = self.paces[&station];
                self.ask_from(station, at + gap);
            }
            None => self.ask(station, now),
        }
    }

    fn ask_from(&mut self, station: u16, from: Instant) {
        match self.waiting.iter_mut().find(|it| it.0 == station) {
            Some(known) => known.1 = from.min(known.1),
            None => self.waiting.push((station, from)),
        }
    }

    /// An answer that calls for nothing shows that the station is worth asking promptly.
    fn finish(&mut self, is_over: impl FnOnce(&mut (u16, Instant)) -> bool) {
        if let Some((station, _)) = self.asked.take_if(is_over) {
            let is_wanted = self.waiting.iter().any(|it| it.0 == station);
            self.paces.entry(station).and_modify(|(_, gap)| {
                *gap = if is_wanted {
                    MOST_GAP.min(*gap * 2)
                } else {
                    LEAST_GAP
                };
            });
        }
    }
}

impl Application for Poller<'_> {
    fn take(&mut self, message: Asdu, now: Instant) -> Result<()> {
        self.note_promotion();
        self.look(now);
        let Header {
            kind,
            cause,
            station,
            ..
        } = message.header;
        if !self.stations.contains(&station) || cause & cause::TEST != 0 {
            return Ok(());
        }
        let (is_asked, is_negative) = (cause == cause::INTERROGATED, cause & cause::NEGATIVE != 0);
        self.is_answered |= (is_asked || kind == kind::INTERROGATION)
            && self.asked.is_some_and(|it| it.0 == station);
        if kind == kind::INTERROGATION && (is_negative || cause == cause::TERMINATION) {
            self.finish(|it| it.0 == station);
        } else if let Some(asked) = self.asked.as_mut().filter(|it| is_asked && it.0 == station) {
            asked.1 = now + SILENCE;
        }
        let mut must_ask = kind == kind::INITIALISED;
        if !is_negative {
            let is_scan = is_asked || matches!(cause, cause::CYCLIC | cause::BACKGROUND);
            let (mut hub, from) = (self.hub.lock(), (self.feed, station));
            for object in message.objects()? {
                must_ask |= hub.take(from, object, is_scan, now);
                let is_taken = hub.believes(from, object.address, now);
                if is_taken {
                    self.rounds = 0;
                }
                // It must not pass for later than what another gateway read meanwhile.
                if let Some([since, _]) = self.pause.filter(|_| is_taken) {
                    hub.backdate(station, object.address, since);
                }
            }
        }
        if must_ask {
            self.ask_again(station, now);
        }
        Ok(())
    }

    fn give(&mut self, now: Instant) -> Option<Asdu> {
        self.note_promotion();
        if now >= self.next_round {
            self.next_round = now + self.every;
            self.rounds = self.rounds.saturating_add(1);
            self.stations.iter().for_each(|it| self.ask_from(*it, now));
            if self.has_spare && self.feed == Feed::Main {
                self.note_lacks(now);
            }
        }
        self.look(now);
        let mut hub = self.hub.lock();
        for station in self.stations {
            // Only a started link gives. If both addresses are one server's, that may have stopped the main link, which asking shows.
            if self.feed == Feed::Spare && hub.spared.insert(*station) {
                hub.wanted.insert(*station);
            }
            let is_wanted = match self.feed {
                Feed::Main => hub.wanted.remove(station),
                Feed::Spare => hub.wanted_of_spare.remove(station),
            };
            if is_wanted {
                (hub.wanted_of_spare).extend((self.feed == Feed::Main).then_some(station));
                self.ask(*station, now);
            }
        }
        if let Some((station, until)) = self.asked
            && now >= until
            && self.feed == Feed::Main
            && !self.is_answered
        {
            hub.note_silence(station);
        }
        drop(hub);
        self.finish(|it| now >= it.1);
        let is_due = |it: &(u16, Instant)| self.asked.is_none() && now >= it.1;
        let (station, _) = self.waiting.remove(self.waiting.iter().position(is_due)?);
        self.paces.entry(station).or_insert((now, LEAST_GAP)).0 = now;
        (self.asked, self.is_answered) = (Some((station, now + SILENCE)), false);
        let header = Header {
            kind: kind::INTERROGATION,
            cause: cause::ACTIVATION,
            originator: 0,
            station,
        };
        Some(Asdu::command(header, &[WHOLE_STATION]))
    }

    fn check(&self) -> Result<()> {
        ensure!(
            !self.has_spare || self.rounds <= BARREN_ROUNDS,
            "it gives no good value"
        );
        Ok(())
    }

    fn due(&self) -> Option<Instant> {
        let next = (self.waiting.iter()).fold(self.next_round, |soonest, it| soonest.min(it.1));
        let due = self.asked.map_or(next, |it| it.1);
        Some(due.min(self.next_look))
    }
}

impl Drop for Poller<'_> {
    fn drop(&mut self) {
        self.note_promotion();
        self.hub.lock().lose(self.feed, self.stations);
    }
}
