//! The feeds. Each numbers its documents as it makes them, and any of them may be sent late or again.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use disk::Disk;
use documents::{ACK, Id, Name};
use rand::Rng;
use summary::Digest;

use super::Deliveries;
use crate::plant::feeder::{DEVICES, NETWORK, SETTINGS, start_of};
use crate::plant::{COPIES, PROMISED};

pub const FORECAST: &str = "profiles.csv";
pub const METER: &str = "meter.csv";
pub const CHARGE: &str = "charge.csv";
const OUTAGES: &str = "outages.csv";
const LAST_PERIOD: i32 = 40;

#[derive(Clone)]
pub struct Sent {
    pub id: Id,
    text: String,
    /// A forecast's first period, or the place of a reading's store.
    pub row: i32,
    /// Whether no area could accept it.
    pub is_invalid: bool,
}

/// A document on its way, and when it was sent.
type Try = (Sent, Duration);

#[derive(Default)]
pub struct Senders {
    pub made: Vec<Sent>,
    /// Those that were put in each copy's folder, and those whose `PUT` has been given a code.
    in_folders: [Vec<Try>; 2],
    answered: Rc<RefCell<Vec<(Try, u16)>>>,
}

impl Senders {
    pub fn forget_folder(&mut self, copy: usize) {
        self.in_folders[copy].clear();
    }
}

/// An outage of `c` is valid only while the area has that battery.
pub fn devices(has_third: bool) -> String {
    let third = has_third.then_some("c,2,solar,0.01,0,,,,\n");
    DEVICES.replace("\na,", &format!("\n{}a,", third.unwrap_or_default()))
}

impl Deliveries {
    fn make(&mut self, name: Name, text: String, row: i32, is_invalid: bool) -> Sent {
        let digest = Digest::of(text.as_bytes());
        let sent = Sent {
            id: Id { name, digest },
            text,
            row,
            is_invalid,
        };
        self.senders.made.push(sent.clone());
        sent
    }

    fn next(&mut self, file: &str, text: impl Into<String>, row: i32) -> Sent {
        self.make(self.run.next_name(file), text.into(), row, false)
    }

    /// No two have the same figures.
    fn forecast(&mut self, first: i32) -> Sent {
        let load = 1.0 + self.run.revision.get() as f64 / 1e4;
        let rows = (first..LAST_PERIOD).map(|it| format!("\n{},{load}", start_of(it)));
        let text = format!("time,mill{}", String::from_iter(rows));
        self.next(FORECAST, text, first)
    }

    fn charge(&mut self, store: usize) -> Sent {
        let (time, id) = (self.run.feeder.time, ["a", "b"][store]);
        self.next(
            CHARGE,
            format!("time,id,mwh\n{time},{id},0.2"),
            store as i32,
        )
    }

    fn meter(&mut self) -> Sent {
        let time = self.run.feeder.time;
        self.next(METER, format!("time,p_mw,q_mvar\n{time},1,0"), 0)
    }

    fn outages(&mut self, id: &str) -> Sent {
        let name = self.run.next_name(OUTAGES);
        let text = format!("id,note\n{id},{}", name.revision);
        self.make(name, text, 0, id == "misspelt")
    }

    fn make_any(&mut self) -> Sent {
        let (kind, pick) = (self.random().random_range(0..20), self.random().random());
        let earlier = self.senders.made.len();
        match kind {
            0..4 => self.forecast(self.run.open),
            4..8 => self.outages(if pick { "b" } else { "c" }),
            8..10 => self.charge(pick.into()),
            10 => self.meter(),
            11 => self.next("devices.csv", devices(pick), 0),
            12 => self.outages("misspelt"),
            13 => {
                let name = self.run.next_name([FORECAST, CHARGE][usize::from(pick)]);
                self.make(name, "time,mill\nsoon,1".into(), 0, true)
            }
            _ if earlier == 0 => self.meter(),
            _ => {
                let place = self
                    .random()
                    .random_range(earlier.saturating_sub(8)..earlier);
                let old = self.senders.made[place].clone();
                match kind == 14 && old.id.name.file == OUTAGES {
                    true => self.make(old.id.name, format!("id,note\na,{earlier}"), 0, false),
                    false => old,
                }
            }
        }
    }

    pub(super) fn send_any(&mut self) {
        let sent = self.make_any();
        // It may be held up until a later one has gone.
        let tries = [0, 1, 1, 1, 2][self.random().random_range(0..5)];
        for copy in BTreeSet::from_iter((0..tries).map(|_| self.any_copy())) {
            match self.random().random_bool(0.6) {
                true => self.put(copy, sent.clone()),
                false => self.leave_in_folder(copy, sent.clone()),
            }
        }
    }

    fn put(&mut self, copy: usize, sent: Sent) {
        let Some(inlet) = self.run.hosts[copy].station().map(|it| it.inlet().clone()) else {
            return;
        };
        let (answered, now) = (self.senders.answered.clone(), self.run.world.now());
        self.run.world.spawn_in(COPIES[copy], async move {
            let file = (sent.id.name.to_string(), sent.text.as_bytes().into());
            let answer = inlet.send(vec![file]).await.remove(0);
            tracing::info!(name = %sent.id.name, sent.text = sent.text.lines().nth(1), %answer, "put");
            answered.borrow_mut().push(((sent, now), answer.code()));
        });
    }

    fn leave_in_folder(&mut self, copy: usize, sent: Sent) {
        let (host, name) = (&self.run.hosts[copy], &sent.id.name);
        // An answer doesn't say which of two contents it is for.
        let has_rival = |it: &Sent| it.id.name == *name && it.id != sent.id;
        let is_plain = !self.senders.made.iter().any(has_rival);
        self.senders.in_folders[copy].retain(|it| it.0.id.name != *name);
        _ = host.folder().remove(&format!("{name}{ACK}"));
        tracing::info!(%name, copy, text = sent.text.lines().nth(1), "left in the folder");
        if host.deliver(name, &sent.text).is_ok() && is_plain {
            self.senders.in_folders[copy].push((sent, self.run.world.now()));
        }
    }

    pub(super) fn take_answers(&mut self) {
        let mut answered = self.senders.answered.take();
        for (host, tries) in self.run.hosts.iter().zip(&mut self.senders.in_folders) {
            let is_accepted = |(sent, _): &mut Try| {
                let ack = host.folder().read(&format!("{}{ACK}", sent.id.name));
                ack.is_ok_and(|it| it.is_some_and(|it| it.starts_with(b"200")))
            };
            answered.extend(tries.extract_if(.., is_accepted).map(|it| (it, 200)));
        }
        for ((sent, at), _) in answered.into_iter().filter(|it| it.1 == 200) {
            self.audit.owe(sent, at);
        }
    }

    /// With no fault left, a new document of each file gets 200 from either copy.
    pub(super) fn send_last(&mut self) {
        let first = self
            .run
            .feeder
            .period()
            .min(self.audit.open.unwrap_or(self.run.open));
        // A disk may have rotted that had the only copy of one, and a model is valid only as a whole.
        let (copy, model) = (
            self.any_copy(),
            [("area.toml", SETTINGS), ("network.m", NETWORK)],
        );
        let mut whole = Vec::from(model.map(|(file, text)| self.next(file, text, 0)));
        whole.extend([
            self.next("devices.csv", devices(true), 0),
            self.outages("b"),
            self.forecast(first),
        ]);
        whole
            .into_iter()
            .for_each(|it| self.leave_in_folder(copy, it));
        self.watch(PROMISED);
        let last = [
            self.next("devices.csv", devices(true), 0),
            self.outages("b"),
            self.forecast(first),
            self.charge(0),
            self.charge(1),
            self.meter(),
        ];
        for sent in last {
            let copy = self.any_copy();
            self.put(copy, sent.clone());
            self.watch(PROMISED);
            if !self.audit.owes(&sent.id) {
                self.fail(format!("{} got no 200 in a calm", sent.id.name));
            }
        }
    }
}
