//! Seeded histories of one list, through the real inboxes of two schedulers.
//!
//! The last delivery stands once the registry has had it. Until then it comes into force, or its scheduler
//! raises an alarm. With no fault there is none.

use std::path::PathBuf;

use inbox::Inbox;
use inbox::sender::{Backup, make_unreadable, next_moment, rename_in};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::tests::{fill, outage};
use super::*;
use crate::deliveries::marking::Marking;
use crate::inputs::OUTAGES;

struct Scheduler {
    folder: PathBuf,
    state: PathBuf,
    inbox: Option<Arc<Inbox<Desk>>>,
    is_paused: bool,
    is_cut_off: bool,
    saved: Receipts,
    marking: Marking,
    backup: Option<(Backup, Backup, Receipts)>,
}

struct History {
    random: ChaCha8Rng,
    root: TempDir,
    schedulers: [Scheduler; 2],
    registry: Arc<Shared>,
    time: Time,
    /// How far the replicas' clocks have leapt ahead of this machine's.
    lead: Duration,
    /// The last delivery, unless it was destroyed before the registry had it.
    last: Option<Last>,
    story: String,
}

struct Last {
    digest: Option<Digest>,
    at: usize,
    was_saved: bool,
}

impl Scheduler {
    fn awake(&self) -> Option<Arc<Inbox<Desk>>> {
        self.inbox.clone().filter(|_| !self.is_paused)
    }

    fn has_alarm(&self) -> bool {
        let inbox = self.inbox.as_ref().unwrap();
        let (state, now) = (inbox.reader().state().clone(), inbox.reader().now());
        !inbox.snapshot().refused.is_empty() || state.having(Order::Conflict, now).count() > 0
    }
}

impl History {
    fn new(seed: u64) -> Self {
        let (root, time) = (TempDir::new().unwrap(), Time::default());
        time.read(vec![Timestamp::now(); 2], &[]);
        let schedulers = ["one", "two"].map(|name| {
            let folder = root.path().join(name);
            fill(&folder);
            Scheduler {
                state: folder.with_extension("state"),
                marking: Marking::new(&folder),
                folder,
                inbox: None,
                is_paused: false,
                is_cut_off: false,
                saved: Receipts {
                    is_new: true,
                    ..Receipts::default()
                },
                backup: None,
            }
        });
        let registry = Desk::new(Receipts::default(), time.clone())
            .state()
            .shared
            .clone();
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            random,
            root,
            schedulers,
            registry,
            time,
            lead: Duration::ZERO,
            last: None,
            story: format!("seed {seed}"),
        }
    }

    fn tell(&mut self, what: String) {
        self.story += &format!("; {what}");
        next_moment(self.root.path());
    }

    fn wake(&mut self, at: usize) {
        let it = &mut self.schedulers[at];
        (it.is_paused, it.is_cut_off) = (false, false);
        let desk = Desk::new(it.saved.clone(), self.time.clone());
        if it.inbox.is_none() {
            it.marking = Marking::new(&it.folder);
        }
        it.inbox
            .get_or_insert_with(|| Inbox::unwatched(&it.folder, &it.state, desk));
    }

    /// As [`super::super::Deliveries::settle`].
    fn settle(&mut self, inbox: &Arc<Inbox<Desk>>) {
        let desk = inbox.reader();
        desk.learn(self.registry.clone());
        inbox.judge_again();
        desk.settle();
        let state = desk.state().clone();
        let ((set, dates), mut version) =
            (state.proposal(desk.now()), state.shared.version.clone());
        for (name, dated) in dates {
            let digest = set.files.get(&name).map(|it| Digest::of(&it.bytes));
            let file = version.files.entry(name).or_default();
            file.former.extend(
                file.digest
                    .map(|it| u64::from_be_bytes(*it.0.first_chunk().unwrap())),
            );
            (file.digest, file.dated) = (digest, dated);
        }
        self.registry = Shared { version, set }.into();
        desk.learn(self.registry.clone());
        desk.settle();
    }

    fn work(&mut self) {
        let first = self.random.random_range(0..2);
        for at in [first, 1 - first, first] {
            let Some(inbox) = self.schedulers[at].awake() else {
                continue;
            };
            inbox.scan();
            let is_in_touch = !self.schedulers[at].is_cut_off;
            is_in_touch.then(|| self.settle(&inbox));
            inbox.sync().unwrap();
            self.schedulers[at].saved = inbox.reader().state().receipts.clone();
            self.schedulers[at].marking.follow(&inbox.snapshot());
            let Some(last) = &mut self.last else { continue };
            let stands = self.registry.version.files[OUTAGES].digest == last.digest;
            let receipt = self.schedulers[at].saved.own.get(OUTAGES);
            assert!(
                stands || !last.was_saved,
                "{}: {receipt:?} undid it",
                self.story
            );
            if is_in_touch && at == last.at {
                assert!(
                    stands || self.schedulers[at].has_alarm(),
                    "{}: {receipt:?} was lost",
                    self.story
                );
                last.was_saved |= stands && receipt.is_some_and(Receipt::was_saved);
            }
        }
    }

    fn send(&mut self, at: usize, way: u32) {
        let (it, row) = (&self.schedulers[at], self.random.random_range(1..=4));
        let (path, mut row) = (it.folder.join(OUTAGES), Some(row));
        let bytes = row.map(outage).unwrap();
        let in_force = self
            .registry
            .set
            .files
            .get(OUTAGES)
            .map(|it| it.bytes.to_vec());
        match (way, it.awake()) {
            (0, Some(inbox))
                if in_force.is_some()
                    && std::fs::read(&path).ok() == in_force
                    && !it.is_cut_off =>
            {
                std::fs::remove_file(path).unwrap();
                inbox.scan();
                std::thread::sleep(inbox::FINISHING);
                row = None;
            }
            (1..4, Some(inbox)) => inbox.deliver(OUTAGES, &bytes).expect(&self.story),
            _ => rename_in(&path, &bytes, None),
        }
        let digest = row.map(|_| Digest::of(&bytes));
        self.last = Some(Last {
            digest,
            at,
            was_saved: false,
        });
        self.tell(format!("{at} gets {row:?} in way {way}"));
    }

    fn strike(&mut self, at: usize) {
        let (fault, [first, second]) = (
            self.random.random_range(0..14),
            self.random.random::<[bool; 2]>(),
        );
        let is_seen = self.schedulers.iter().all(|it| !it.is_paused);
        let it = &mut self.schedulers[at];
        let what = match (fault, &it.backup) {
            (0, _) => {
                it.is_paused = true;
                "is paused".into()
            }
            (1, _) => {
                it.inbox = None;
                "is killed".into()
            }
            (2, _) => {
                it.is_cut_off = true;
                "is cut off".into()
            }
            (3, _) if is_seen && first => {
                self.lead += Duration::from_mins(10);
                self.time.read(vec![Timestamp::now() + self.lead; 2], &[]);
                "sees the time leap".into()
            }
            (4, _) if first => {
                make_unreadable(&it.folder.join(OUTAGES));
                "gets an unreadable list".into()
            }
            (5, _) => {
                let made = SystemTime::now() - Duration::from_hours(24);
                rename_in(&it.folder.join(OUTAGES), &outage(1), Some(made));
                "gets a late retry of the first list".into()
            }
            (6..9, Some((inputs, state, receipts))) => {
                it.inbox = None;
                inputs.restore(first);
                if second {
                    state.restore(first);
                    it.saved = receipts.clone();
                }
                format!("is restored, with dates: {first}, with state: {second}")
            }
            (6..9, None) => {
                let [inputs, state] =
                    [it.folder.clone(), it.state.join("in-force")].map(|it| Backup::of(&[it]));
                it.backup = Some((inputs, state, it.saved.clone()));
                return self.tell(format!("{at} is backed up"));
            }
            _ => {
                self.wake(at);
                return self.tell(format!("{at} runs"));
            }
        };
        self.last
            .take_if(|it| fault >= 4 && it.at == at && !it.was_saved);
        self.tell(format!("{at} {what}"));
    }

    fn heal(&mut self) {
        (0..2).for_each(|at| self.wake(at));
        self.tell("both run".into());
        self.work();
    }

    fn play(mut self, has_faults: bool) {
        let is_calm = |it: &Self| !it.schedulers.iter().any(Scheduler::has_alarm);
        self.heal();
        for _ in 0..30 {
            next_moment(self.root.path());
            let (at, way) = (
                self.random.random_range(0..2),
                self.random.random_range(0..10),
            );
            match has_faults && self.random.random_bool(0.65) {
                true => self.strike(at),
                false => self.send(at, way),
            }
            self.work();
            assert!(has_faults || is_calm(&self), "{}", self.story);
        }
        self.heal();
        for at in 0..2 {
            next_moment(self.root.path());
            self.send(at, 9);
            self.work();
        }
        assert!(is_calm(&self), "{}: an alarm lasts", self.story);
    }
}

/// They mostly wait, so many run at once. `HISTORIES` asks for more.
#[test]
fn the_last_delivery_stands_or_raises_an_alarm() {
    const AT_ONCE: u64 = 23;
    let seeds = std::env::var("HISTORIES").map_or(3 * AT_ONCE, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for first in 0..AT_ONCE {
            let own = (first..seeds).step_by(AT_ONCE as usize);
            scope.spawn(|| own.for_each(|seed| History::new(seed).play(seed % 8 > 0)));
        }
    });
}

#[test]
fn a_list_that_is_found_at_a_start_is_not_misordered() {
    std::thread::scope(|scope| {
        for seed in [201, 314, 351, 826] {
            scope.spawn(move || History::new(seed).play(true));
        }
    });
}
