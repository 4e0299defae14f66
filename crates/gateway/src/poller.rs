//! The controlling station, on one connection to a source.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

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

pub struct Poller<'a> {
    hub: &'a Shared,
    stations: &'a [u16],
    every: Duration,
    next_round: Instant,
    next_look: Instant,
    /// When the last pause began and ended, while messages may be from within it.
    pause: Option<[Instant; 2]>,
    waiting: VecDeque<u16>,
    /// The station that is answering, and until when it is waited for.
    asked: Option<(u16, Instant)>,
    /// How many rounds have begun since the last good value.
    rounds: u32,
    /// Whether its source has another address.
    pub has_spare: bool,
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
            waiting: VecDeque::new(),
            asked: None,
            rounds: 0,
            has_spare: false,
        }
    }

    fn look(&mut self, now: Instant) {
        if now > self.next_look + PAUSE {
            self.pause = Some([self.pause.map_or(self.next_look - LOOK, |it| it[0]), now]);
        } else if self.pause.take_if(|it| now > it[1] + PAUSE).is_some() {
            self.stations.iter().for_each(|it| self.ask(*it));
        }
        self.next_look = now + LOOK;
    }

    fn ask(&mut self, station: u16) {
        if !self.waiting.contains(&station) {
            self.waiting.push_back(station);
        }
    }
}

impl Application for Poller<'_> {
    fn take(&mut self, message: Asdu, now: Instant) -> Result<()> {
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
        if kind == kind::INTERROGATION && (is_negative || cause == cause::TERMINATION) {
            self.asked.take_if(|it| it.0 == station);
        } else if let Some(asked) = self.asked.as_mut().filter(|it| is_asked && it.0 == station) {
            asked.1 = now + SILENCE;
        }
        let mut must_ask = kind == kind::INITIALISED;
        if !is_negative {
            let is_scan = is_asked || matches!(cause, cause::CYCLIC | cause::BACKGROUND);
            let mut hub = self.hub.lock();
            for object in message.objects()? {
                must_ask |= hub.take(station, object, is_scan, now);
                if hub.believes(station, object.address, now) {
                    self.rounds = 0;
                }
                // It must not pass for later than what another gateway read meanwhile.
                if let Some([since, _]) = self.pause {
                    hub.backdate(station, object.address, since);
                }
            }
        }
        if must_ask {
            self.ask(station);
        }
        Ok(())
    }

    fn give(&mut self, now: Instant) -> Option<Asdu> {
        if now >= self.next_round {
            self.next_round = now + self.every;
            self.rounds = self.rounds.saturating_add(1);
            self.stations.iter().for_each(|it| self.ask(*it));
        }
        self.look(now);
        let mut hub = self.hub.lock();
        (self.stations.iter().filter(|it| hub.wanted.remove(it))).for_each(|it| self.ask(*it));
        self.asked.take_if(|it| now >= it.1);
        let station = self.waiting.pop_front_if(|_| self.asked.is_none())?;
        self.asked = Some((station, now + SILENCE));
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
        let due = self.asked.map_or(self.next_round, |it| it.1);
        Some(due.min(self.next_look))
    }
}

impl Drop for Poller<'_> {
    fn drop(&mut self) {
        self.hub.lock().lose(self.stations);
    }
}
