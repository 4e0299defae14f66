//! The controlled station, as one master sees it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use jiff::tz::TimeZone;
use tokio::sync::Notify;

use crate::hub::Shared;
use crate::image::{Image, Slot};
use crate::wire::asdu::{Asdu, EVERY_STATION, Header, WHOLE_STATION, cause, kind, quality};
use crate::wire::{Application, Tag};

/// A master that leaves more answers than this waiting is dropped.
const MOST_WAITING: usize = 4096;

enum Answer {
    Fixed(Asdu),
    /// A slot that an originator has read. Its value is taken when it is sent.
    Read(usize, u8),
}

struct Interrogation {
    command: Asdu,
    /// How many of the station's points have been sent. `None` until it is confirmed.
    done: Option<usize>,
}

pub struct Outstation {
    hub: Shared,
    zone: TimeZone,
    /// `None` if answers have no time tags.
    zone_of_answers: Option<TimeZone>,
    number: u64,
    answers: VecDeque<Answer>,
    interrogations: VecDeque<Interrogation>,
    /// Changes and requests take turns, so that neither can keep the other waiting.
    is_turn_of_changes: bool,
}

/// Packs points of one type and station into a message.
struct Report<'a> {
    cause: u8,
    originator: u8,
    /// That of its time tags, if it has them.
    zone: Option<&'a TimeZone>,
    message: Option<Asdu>,
}

impl<'a> Report<'a> {
    fn new(cause: u8, originator: u8, zone: Option<&'a TimeZone>) -> Self {
        Self {
            cause,
            originator,
            zone,
            message: None,
        }
    }

    /// Returns whether it fitted.
    fn add(&mut self, slot: &Slot) -> bool {
        let is_state = slot.point.signal.is_state();
        let header = Header {
            kind: match (is_state, self.zone) {
                (true, None) => kind::SINGLE,
                (true, Some(_)) => kind::TAGGED_SINGLE,
                (false, None) => kind::FLOAT,
                (false, Some(_)) => kind::TAGGED_FLOAT,
            },
            cause: self.cause,
            originator: self.originator,
            station: slot.point.station,
        };
        let quality = if slot.is_valid { 0 } else { quality::INVALID };
        let [a, b, c, d] = slot.value.to_le_bytes();
        let element: &[u8] = match is_state {
            true => &[quality | u8::from(slot.value > 0.0)],
            false => &[a, b, c, d, quality],
        };
        let tag = self.zone.map(|it| Tag::new(slot.changed_at, it).0);
        let message = self.message.get_or_insert_with(|| Asdu::new(header));
        message.header == header
            && message.push(
                slot.point.address,
                &[element, tag.as_slice().as_flattened()],
            )
    }
}

impl Outstation {
    pub fn new(hub: &Shared, bell: Arc<Notify>, now: Instant) -> Self {
        let mut locked = hub.lock();
        let number = locked.image(now).admit(bell);
        locked.attendance.hear(number, now);
        Self {
            hub: hub.clone(),
            zone: locked.zone.clone(),
            zone_of_answers: locked.tags_answers.then(|| locked.zone.clone()),
            number,
            answers: VecDeque::new(),
            interrogations: VecDeque::new(),
            is_turn_of_changes: false,
        }
    }

    fn answer(&mut self, command: &Asdu, cause: u8) {
        (self.answers).push_back(Answer::Fixed(command.mirrored(cause)));
    }

    /// Fails with the cause of a negative confirmation.
    fn obey(&mut self, command: &Asdu, object: (u32, &[u8]), image: &Image) -> Result<(), u8> {
        let header = command.header;
        let is_read = header.kind == kind::READ;
        let expected = if is_read {
            cause::REQUEST
        } else {
            cause::ACTIVATION
        };
        if header.cause & !cause::TEST != expected {
            return Err(cause::UNKNOWN_CAUSE);
        }
        let stations = match header.station {
            EVERY_STATION if !is_read => image.stations.range(..),
            one if image.stations.contains_key(&one) => image.stations.range(one..=one),
            _ => return Err(cause::UNKNOWN_STATION),
        };
        match (header.kind, object) {
            (kind::READ, (address, _)) => {
                let mut places = stations.flat_map(|it| it.1).copied();
                let place = places.find(|it| image.slots[*it].point.address == address);
                let place = place.ok_or(cause::UNKNOWN_ADDRESS)?;
                (self.answers).push_back(Answer::Read(place, header.originator));
            }
            (_, (1.., _)) => return Err(cause::UNKNOWN_ADDRESS),
            (kind::INTERROGATION, (_, [WHOLE_STATION])) => {
                for &station in stations.map(|it| it.0) {
                    let mut command = command.clone();
                    command.header.station = station;
                    // A second one for the same station starts the first again.
                    (self.interrogations).retain(|it| it.command.header.station != station);
                    (self.interrogations).push_back(Interrogation {
                        command,
                        done: None,
                    });
                }
            }
            (kind::INTERROGATION, _) => return Err(cause::CONFIRMATION),
            // No clock is set: areas go by the registry's. Some masters stall if that is refused.
            _ => self.answer(command, cause::CONFIRMATION),
        }
        Ok(())
    }

    fn changes(&self, image: &mut Image) -> Option<Asdu> {
        let mut report = Report::new(cause::SPONTANEOUS, 0, Some(&self.zone));
        image.pay(self.number, |slot| report.add(slot));
        report.message
    }

    fn requested(&mut self, image: &Image) -> Option<Asdu> {
        // A master waits only so long for its confirmations.
        if let Some(new) = self.interrogations.iter_mut().find(|it| it.done.is_none()) {
            new.done = Some(0);
            return Some(new.command.mirrored(cause::CONFIRMATION));
        }
        if let Some(Answer::Read(place, _)) = self.answers.front()
            && image.is_early(self.number, *place)
        {
            return None;
        }
        match self.answers.pop_front() {
            Some(Answer::Fixed(answer)) => Some(answer),
            Some(Answer::Read(place, originator)) => {
                let mut report =
                    Report::new(cause::REQUEST, originator, self.zone_of_answers.as_ref());
                report.add(&image.slots[place]);
                report.message
            }
            None => self.interrogated(image),
        }
    }

    fn interrogated(&mut self, image: &Image) -> Option<Asdu> {
        let Interrogation { command, done } = self.interrogations.front_mut()?;
        let (header, done) = (command.header, done.as_mut()?);
        let mut report = Report::new(
            cause::INTERROGATED,
            header.originator,
            self.zone_of_answers.as_ref(),
        );
        let places = &image.stations[&header.station];
        let add =
            |it: &&usize| !image.is_early(self.number, **it) && report.add(&image.slots[**it]);
        *done += places[*done..].iter().take_while(add).count();
        let is_whole = *done == places.len();
        report.message.or_else(|| {
            let ended = self.interrogations.pop_front_if(|_| is_whole)?;
            Some(ended.command.mirrored(cause::TERMINATION))
        })
    }
}

impl Application for Outstation {
    fn take(&mut self, command: Asdu, now: Instant) -> Result<()> {
        ensure!(
            self.answers.len() < MOST_WAITING,
            "it asks faster than it takes answers"
        );
        let size = match command.header.kind {
            kind::READ => 0,
            kind::INTERROGATION => 1,
            kind::CLOCK => 7,
            kind::TEST => 9,
            _ => {
                self.answer(&command, cause::UNKNOWN_KIND | cause::NEGATIVE);
                return Ok(());
            }
        };
        let (object, hub) = (command.only_object(size)?, self.hub.clone());
        if let Err(why) = self.obey(&command, object, hub.lock().image(now)) {
            self.answer(&command, why | cause::NEGATIVE);
        }
        Ok(())
    }

    fn hear(&mut self, _: bool, now: Instant) {
        self.hub.lock().attendance.hear(self.number, now);
    }

    fn give(&mut self, now: Instant) -> Option<Asdu> {
        let hub = self.hub.clone();
        let mut hub = hub.lock();
        let image = hub.image(now);
        self.is_turn_of_changes ^= true;
        match self.is_turn_of_changes {
            true => self.changes(image).or_else(|| self.requested(image)),
            false => self.requested(image).or_else(|| self.changes(image)),
        }
    }
}

impl Drop for Outstation {
    fn drop(&mut self) {
        self.hub.lock().dismiss(self.number);
    }
}
