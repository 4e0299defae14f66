//! The machines, their links and the registry.

use std::time::{Duration, Instant};

use documents::{Document, Name, Revision};
use jiff::Timestamp;
use station::record::{Entry, Record};
use station::state::{Event, Note};
use station::telecontrol::Readings;

use super::copy::{Process, clocks, origin, setting};
use super::{BREAKERS, Word, Words, learn};
use crate::Config;
use crate::copies::{Copies, Sight};
use crate::gauge::Feed;
use crate::hub::{Hub, Shared};
use crate::memory::Memory;
use crate::points::Points;
use crate::wire::asdu::{Object, Value, quality};

const STATION: u16 = 7;
/// How long the registry waits for a silent copy.
const SILENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Machine {
    /// From the registry and the other machine. Its gateway still reaches the source.
    pub is_cut_off: bool,

    gateway: Option<Shared>,
    has_lost_source: bool,
    /// What the gateway has on its disk.
    saved: (Memory, u64),
    /// What its source has sent it.
    read: Words,

    pub process: Option<Process>,
    record: Record,
    /// The lists that the copy has, and how many of those it has put in force.
    lists: (usize, usize),
    /// What has reached the copy.
    pub told: Words,
    /// Whether it has claimed the area without a move that the registry has noted.
    pub has_missed: bool,
}

pub struct World {
    origin: Instant,
    elapsed: Duration,
    is_closed: [bool; BREAKERS],
    pub is_valid: [bool; BREAKERS],
    /// Each with its rows, and when each of those was first sent.
    lists: Vec<(Document, Words)>,
    /// When the last was sent that came into force during a hold. That is the operator's word on all of its rows.
    pub answered_at: Option<Timestamp>,
    pub machines: [Machine; 2],
    pub is_pair_cut: bool,

    pub active: usize,
    incarnation: u64,
    heard_at: Duration,
    note: Note,
    /// What active copies have had while they reached the registry.
    pub noted: Words,
}

impl World {
    pub fn new() -> Self {
        let mut world = Self {
            origin: Instant::now(),
            elapsed: Duration::ZERO,
            is_closed: [true; BREAKERS],
            is_valid: [true; BREAKERS],
            lists: Vec::new(),
            answered_at: None,
            machines: Default::default(),
            is_pair_cut: false,
            active: 0,
            incarnation: 0,
            heard_at: Duration::ZERO,
            note: Note::default(),
            noted: Words::default(),
        };
        world.mend();
        world.run(5, 1);
        world
    }

    pub fn time(&self) -> Timestamp {
        origin() + self.elapsed
    }

    fn now(&self) -> Instant {
        self.origin + self.elapsed
    }

    pub fn switch(&mut self, breaker: usize) {
        self.is_closed[breaker] ^= true;
        (0..2).for_each(|it| self.send(it, breaker, false));
    }

    pub fn set_valid(&mut self, breaker: usize, is_valid: bool) {
        self.is_valid[breaker] = is_valid;
        (0..2).for_each(|it| self.send(it, breaker, false));
    }

    pub fn trip(&mut self, breaker: usize) {
        self.switch(breaker);
        self.set_valid(breaker, false);
    }

    fn send(&mut self, machine: usize, breaker: usize, is_asked: bool) {
        // No two words are of one instant.
        self.elapsed += Duration::from_millis(1);
        let (now, time, own) = (self.now(), self.time(), &mut self.machines[machine]);
        let Some(hub) = own.gateway.as_ref().filter(|_| !own.has_lost_source) else {
            return;
        };
        let (is_closed, is_valid) = (self.is_closed[breaker], self.is_valid[breaker]);
        let object = Object {
            address: 1 + breaker as u32,
            value: Value::State(Some(is_closed)),
            quality: if is_valid { 0 } else { quality::INVALID },
            tag: None,
        };
        hub.lock()
            .take((Feed::Main, STATION), object, is_asked, now);
        if is_valid {
            own.read[breaker] = Some((time, is_closed));
        }
        own.saved.0 = hub.lock().areas[0].memory(now);
    }

    fn interrogate(&mut self, machine: usize) {
        (0..BREAKERS).for_each(|it| self.send(machine, it, true));
    }

    /// It gives one breaker its true state. While an earlier list is held up, it follows that one, and is about
    /// another breaker. Otherwise a copy would get rows whose first arrival nothing can tell it.
    pub fn send_list(&mut self, machine: usize, breaker: usize) {
        let ahead = self
            .machines
            .iter()
            .position(|it| it.lists.0 > 0 && it.lists.0 == self.lists.len());
        let settled = self.machines.iter().map(|it| it.lists.1).min().unwrap();
        let machine = ahead
            .filter(|_| settled < self.lists.len())
            .unwrap_or(machine);
        let mut rows = self.rows_of(self.lists.len());
        let is_held_up = rows[breaker] != self.rows_of(settled)[breaker];
        if is_held_up || self.machines[machine].process.is_none() {
            return;
        }
        if rows[breaker].is_some_and(|it| it.1 == self.is_closed[breaker]) {
            return;
        }
        self.elapsed += Duration::from_millis(1);
        rows[breaker] = Some((self.time(), self.is_closed[breaker]));
        let row = |(it, word): (usize, Word)| Some(format!("{},{}\n", it + 2, u8::from(word?.1)));
        let text = String::from_iter(rows.into_iter().enumerate().filter_map(row));
        let name = Name::new(
            "switching.csv",
            Revision::numbered(self.lists.len() as u64 + 1),
        );
        let text = format!("branch,closed\n{text}");
        (self.lists).push((
            Document::new(name, text.as_bytes(), clocks(self.time()).files),
            rows,
        ));
        self.machines[machine].lists.0 = self.lists.len();
    }

    fn rows_of(&self, lists: usize) -> Words {
        self.lists[..lists]
            .last()
            .map_or_else(Words::default, |it| it.1)
    }

    pub fn rows_at(&self, machine: usize) -> Words {
        self.rows_of(self.machines[machine].lists.1)
    }

    pub fn last_list_at(&self, machine: usize) -> Option<Timestamp> {
        self.rows_at(machine)
            .into_iter()
            .flatten()
            .map(|it| it.0)
            .max()
    }

    fn documents(&self, machine: usize) -> Vec<Document> {
        Vec::from_iter(
            self.lists[..self.machines[machine].lists.1]
                .iter()
                .map(|it| it.0.clone()),
        )
    }

    fn are_linked(&self, one: usize, other: usize) -> bool {
        one == other || self.machines.iter().all(|it| !it.is_cut_off)
    }

    /// Whether each point is valid at a gateway that reaches this copy.
    pub fn vouched_at(&self, copy: usize) -> [bool; BREAKERS] {
        let is_heard = |it: usize| {
            let own = &self.machines[it];
            own.gateway.is_some() && !own.has_lost_source && self.are_linked(it, copy)
        };
        self.is_valid.map(|it| it && (0..2).any(is_heard))
    }

    pub fn toggle_source(&mut self, machine: usize) {
        let own = &mut self.machines[machine];
        own.has_lost_source ^= true;
        (own.gateway.iter()).for_each(|it| it.lock().lose(Feed::Main, &[STATION]));
        self.interrogate(machine);
    }

    pub fn toggle_gateway(&mut self, machine: usize) {
        let (clock, own) = ((self.now(), self.time()), &mut self.machines[machine]);
        if own.gateway.take().is_some() {
            return;
        }
        let rows = (0..BREAKERS).map(|it| format!("a,breaker,{},{STATION},{},,\n", it + 2, it + 1));
        let text = format!(
            "area,signal,name,station,address,scale,used\n{}",
            String::from_iter(rows)
        );
        let points = Points::parse("", text.as_bytes()).unwrap();
        let (name, copies) = (machine.to_string(), |_: &str| {
            Copies::new(2, own.saved.1, clock)
        });
        let hub = Hub::share(
            &Config::default(),
            [&name; 2].map(|it| &**it),
            &points,
            copies,
            clock,
        )
        .unwrap();
        hub.lock().areas[0].courier.recall(&own.saved.0, clock.0);
        own.gateway = Some(hub);
        self.interrogate(machine);
    }

    pub fn toggle_copy(&mut self, machine: usize) {
        let (lists, time) = (self.documents(machine), self.time());
        let own = &mut self.machines[machine];
        match own.process.take() {
            Some(process) => own.record = process.state.record(),
            None => own.process = Some(Process::start(own.record.clone(), &lists, time)),
        }
        self.part();
    }

    fn part(&mut self) {
        let processes = self.machines.iter_mut().flat_map(|it| &mut it.process);
        processes.for_each(|it| it.unsent = None);
    }

    pub fn wipe(&mut self, machine: usize) {
        let own = &mut self.machines[machine];
        (own.process, own.record, own.told) = Default::default();
        self.toggle_copy(machine);
    }

    pub fn restart(&mut self, machine: usize) {
        for _ in 0..2 {
            self.toggle_gateway(machine);
            self.toggle_copy(machine);
        }
    }

    pub fn mend(&mut self) {
        self.is_pair_cut = false;
        for machine in 0..2 {
            self.machines[machine].is_cut_off = false;
            if self.machines[machine].has_lost_source {
                self.toggle_source(machine);
            }
            if self.machines[machine].gateway.is_none() {
                self.toggle_gateway(machine);
            }
            if self.machines[machine].process.is_none() {
                self.toggle_copy(machine);
            }
        }
    }

    pub fn run(&mut self, steps: u32, step_s: u64) {
        for _ in 0..steps {
            let minute = self.elapsed.as_secs() / 60;
            self.elapsed += Duration::from_secs(step_s);
            for machine in 0..2 {
                let hub = self.machines[machine].gateway.as_ref();
                let is_wanted = hub.is_some_and(|it| it.lock().wanted.remove(&STATION));
                if is_wanted || self.elapsed.as_secs() / 60 > minute {
                    self.interrogate(machine);
                }
            }
            (0..2).for_each(|it| self.talk_to_registry(it));
            self.share();
            (0..2).for_each(|it| self.attend(it));
            (0..2).for_each(|it| self.talk_to_registry(it));
        }
    }

    fn talk_to_registry(&mut self, machine: usize) {
        let time = self.time();
        let own = &mut self.machines[machine];
        let Some(process) = &mut own.process else {
            return;
        };
        process.step([], time);
        if own.is_cut_off {
            return;
        }
        let is_holder = process.state.runs_as() == Some(self.incarnation) && machine == self.active;
        if let Some(note) = process.state.to_note().filter(|_| is_holder) {
            (self.note, self.heard_at) = (Note::decode(&note.encode()), self.elapsed);
            return learn(&mut self.noted, own.told);
        }
        process.step([Event::Noted(self.note.clone())], time);
        let is_restart = machine == self.active && !process.state.is_waiting();
        if !is_restart && self.elapsed < self.heard_at + SILENCE {
            return process.step([Event::StandBy("another is active".into())], time);
        }
        (self.active, self.heard_at) = (machine, self.elapsed);
        self.incarnation += 1;
        own.has_missed = process.state.record().points.last_move < self.note.last_move();
        let took_over = (process.state.is_waiting()).then(|| Event::TookOver(Vec::new()));
        let heard = Event::Heard {
            setting: setting(self.incarnation).into(),
            lacks_proof: false,
        };
        process.step(took_over.into_iter().chain([heard]), time);
    }

    /// The copies trade their lists, and the active one ships its record.
    fn share(&mut self) {
        let time = self.time();
        let is_up = self.machines.iter().all(|it| it.process.is_some());
        let is_linked = is_up && !self.is_pair_cut && self.are_linked(0, 1);
        let most = self.machines[0].lists.0.max(self.machines[1].lists.0);
        for machine in [self.active, 1 - self.active] {
            let judged = self.machines[1 - machine].lists.1;
            let own = &mut self.machines[machine];
            let Some(process) = &own.process else {
                continue;
            };
            own.lists.0 = if is_linked { most } else { own.lists.0 };
            let due = match process.state.runs_as() {
                Some(_) => own.lists.0,
                None if is_linked => judged.max(own.lists.1),
                None => own.lists.1,
            };
            if std::mem::replace(&mut own.lists.1, due) != due {
                if process.state.runs_as().is_some() && process.network().is_err() {
                    self.answered_at = self.answered_at.max(self.last_list_at(machine));
                }
                let lists = self.documents(machine);
                (self.machines[machine].process.iter_mut()).for_each(|it| it.judge(&lists, time));
            }
        }
        let [active, standby] = (self
            .machines
            .get_disjoint_mut([self.active, 1 - self.active]))
        .unwrap();
        let pair = active.process.as_mut().zip(standby.process.as_mut());
        let is_paired = |it: &(&mut Process, &mut Process)| {
            is_linked && it.0.state.to_note().is_some() && it.1.state.is_waiting()
        };
        let Some((own, other)) = pair.filter(is_paired) else {
            return self.part();
        };
        let whole = || [vec![Entry::Afresh], own.state.record().entries()].concat();
        let entries = own.unsent.replace(Vec::new()).unwrap_or_else(whole);
        other.step([Event::Mirrored(entries)], time);
        own.step(other.state.points_ahead().map(Event::OthersPoints), time);
        standby.has_missed = false;
        learn(&mut active.told, standby.told);
        standby.told = active.told;
    }

    /// A gateway looks at both copies, and delivers what is due.
    fn attend(&mut self, machine: usize) {
        let (now, time) = (self.now(), self.time());
        let Some(shared) = self.machines[machine].gateway.clone() else {
            return;
        };
        let mut hub = shared.lock();
        for copy in 0..2 {
            let process = self.machines[copy].process.as_ref();
            let sight = process
                .filter(|_| self.are_linked(machine, copy))
                .map(|it| Sight {
                    copy,
                    picture: it.state.picture(Duration::MAX).1.into(),
                    asked: (now, time),
                    mandate: None,
                });
            hub.areas[0].copies.see(copy, sight, now);
            hub.review(0, now);
        }
        while let Some((copy, parcel)) = hub.areas[0].due(now) {
            let Readings::Switchgear(told) = parcel.readings.clone() else {
                panic!("it has only breakers");
            };
            let process = self.machines[copy].process.as_mut().unwrap();
            process.step([Event::Points(told.clone().into())], time);
            hub.areas[0]
                .courier
                .sign(parcel, process.state.receipt(&told), now);
            let read = self.machines[machine].read;
            learn(&mut self.machines[copy].told, read);
        }
        hub.review(0, now);
        self.machines[machine].saved = (hub.areas[0].memory(now), hub.areas[0].copies.highest);
    }
}
