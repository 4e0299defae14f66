//! Seeded histories of one list, through the real inboxes of one copy or two.
//!
//! A copy that works has the last list that it was given, was shipped, or that the registry witnessed.
//! Otherwise it holds, until that list is delivered once more. With no fault it never holds.

use inbox::sender::{Backup, make_unreadable, next_moment, rename_in};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::wire::Wire;
use super::*;
use crate::station::pair::Role;

const LIST: &str = "outages.csv";

struct Copy {
    rig: Rig,
    wire: Option<Arc<Wire>>,
    is_running: bool,
    is_paused: bool,
    /// It must use no delivery before this one.
    least: usize,
    /// Its inputs and its state, and what `least` was then.
    backup: Option<(Backup, Backup, usize)>,
}

struct History {
    random: ChaCha8Rng,
    scratch: TempDir,
    copies: Vec<Copy>,
    active: usize,
    incarnation: u64,
    updates: u64,
    /// Every delivery in its true order, and when it was sent. `None` is a removal.
    sent: Vec<(Option<String>, SystemTime)>,
    /// What the registry has, and the delivery that this stands for.
    witness: (Vec<u8>, usize),
    story: String,
}

/// Each station holds the other, and so would keep its folder's listener for ever.
impl Drop for Copy {
    fn drop(&mut self) {
        self.wire.iter().for_each(|it| it.lead_to(None));
    }
}

impl Copy {
    fn is_awake(&self) -> bool {
        self.is_running && !self.is_paused
    }

    fn path(&self) -> PathBuf {
        self.rig.folder.path().join(LIST)
    }
}

impl History {
    async fn new(seed: u64, copies: usize) -> Self {
        let began = SystemTime::now();
        let copy = |_| {
            let mut rig = Rig::with_readings();
            lock(&rig.machine.time).0 = began.try_into().unwrap();
            (rig.machine.runs_since, rig.machine.watches) = (Some(began), false);
            let watched = Arc::downgrade(&rig.inbox);
            rig.restart();
            while watched.strong_count() > 0 {
                std::thread::yield_now();
            }
            Copy {
                wire: (copies > 1).then(|| Wire::from(&mut rig, Duration::ZERO)),
                rig,
                is_running: false,
                is_paused: false,
                least: 0,
                backup: None,
            }
        };
        let mut history = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            scratch: TempDir::new().unwrap(),
            copies: (0..copies).map(copy).collect(),
            active: 0,
            incarnation: 0,
            updates: 0,
            sent: vec![(None, began)],
            witness: Default::default(),
            story: format!("seed {seed}"),
        };
        history.heal().await;
        history
    }

    fn tell(&mut self, what: impl std::fmt::Display) -> SystemTime {
        self.story += &format!("; {what}");
        next_moment(self.scratch.path())
    }

    /// Every copy that is awake looks at its folder, and is checked if it works. Gives why none does.
    fn work(&mut self) -> Option<String> {
        let mut hold = None;
        for (at, copy) in self
            .copies
            .iter_mut()
            .enumerate()
            .filter(|it| it.1.is_awake())
        {
            let rig = &copy.rig;
            rig.inbox.scan();
            rig.inbox.sync().unwrap();
            let setting = Setting {
                incarnation: self.incarnation,
                ..setting(0)
            };
            let study = (at == self.active).then(|| rig.study(&setting).study);
            rig.guard();
            let Some(study) = study else { continue };
            let witnessed = rig.station.to_witness.borrow().clone();
            self.witness.0 = witnessed.unwrap().encode();
            hold = study.err();
            if hold.is_some() {
                assert!(!rig.status().refused.is_empty(), "{}: {hold:?}", self.story);
                continue;
            }
            let files = &rig.inbox.snapshot().files;
            let used = files
                .get(LIST)
                .map(|it| String::from_utf8_lossy(&it.bytes).into_owned());
            let least = copy.least.max(if copy.wire.is_some() {
                self.witness.1
            } else {
                0
            });
            let found = (least..self.sent.len()).find(|it| self.sent[*it].0 == used);
            copy.least =
                found.unwrap_or_else(|| panic!("{}: {at} uses {used:?}, not #{least}", self.story));
            self.witness.1 = copy.least;
        }
        hold
    }

    fn stand_by(&self, at: usize) {
        let (station, behind) = (&self.copies[at].rig.station, self.incarnation);
        station
            .pair
            .as_ref()
            .unwrap()
            .role
            .send_replace(Role::Waiting { behind });
        station.stand_by("another copy is active".into());
        self.copies[at].rig.guard();
    }

    async fn claim(&mut self, at: usize) {
        (self.active, self.incarnation) = (at, self.incarnation + 1);
        let station = &self.copies[at].rig.station;
        station.hear_inputs(&self.witness.0);
        station.take_over(self.incarnation, 0).await;
        if self.copies.get(1 - at).is_some_and(Copy::is_awake) {
            self.stand_by(1 - at);
        }
    }

    async fn wake(&mut self, at: usize) {
        self.tell(format_args!("{at} runs"));
        let copy = &mut self.copies[at];
        let is_start = !std::mem::replace(&mut copy.is_running, true);
        copy.is_paused = false;
        if is_start {
            copy.rig.restart_with(&copy.rig.station.config.clone());
            copy.rig.station.hear_inputs(&self.witness.0);
        }
        self.copies[at].rig.inbox.scan();
        if let Some(other) = self.copies.get(1 - at) {
            other
                .wire
                .as_ref()
                .unwrap()
                .lead_to(Some(&self.copies[at].rig));
        }
        match at == self.active {
            true if is_start => self.claim(at).await,
            true => {}
            false => self.stand_by(at),
        }
    }

    /// The link is up for one update.
    async fn ship(&mut self) {
        let is_holding = self.work().is_some();
        if self.copies.iter().filter(|it| it.is_awake()).count() < 2 {
            return;
        }
        self.tell("ship");
        self.updates += 1;
        let Copy { rig, least, .. } = &self.copies[self.active];
        let (station, least) = (rig.station.clone(), *least);
        let number = (self.incarnation, self.updates);
        let outcome = station
            .update(station.pair.as_ref().unwrap(), number, None)
            .await;
        assert!(outcome.is_ok(), "{}: {:?}", self.story, outcome.err());
        station.post.send(Event::Received(None));
        let standby = &mut self.copies[1 - self.active];
        standby.least = standby.least.max(if is_holding { 0 } else { least });
    }

    async fn heal(&mut self) {
        for at in 0..self.copies.len() {
            self.wake(at).await;
            self.work();
        }
        self.ship().await;
    }

    /// Lists come back, as an empty one does.
    fn send(&mut self, to: &[usize], is_prepared: bool) {
        let text = format!("id,note\nfarm,{}\n", self.random.random_range(0..5));
        self.send_text(text, to, is_prepared);
    }

    fn send_text(&mut self, text: String, to: &[usize], is_prepared: bool) {
        let now = self.tell(format_args!(
            "#{} {text:?} to {to:?}, prepared: {is_prepared}",
            self.sent.len()
        ));
        let made = now - Duration::from_hours(is_prepared.into());
        for at in to {
            let copy = &mut self.copies[*at];
            rename_in(&copy.path(), text.as_bytes(), is_prepared.then_some(made));
            copy.least = self.sent.len();
        }
        self.sent.push((Some(text), made));
    }

    fn remove(&mut self, to: &[usize]) {
        let has_list = |it: &Copy| it.is_awake() && it.path().exists();
        if to.iter().all(|at| has_list(&self.copies[*at])) {
            let now = self.tell(format_args!("#{} removed at {to:?}", self.sent.len()));
            for at in to {
                let copy = &mut self.copies[*at];
                fs::remove_file(copy.path()).unwrap();
                copy.rig.inbox.scan();
                copy.least = self.sent.len();
            }
            self.sent.push((None, now));
            std::thread::sleep(inbox::FINISHING);
        }
    }

    async fn use_plainly(&mut self) {
        let all = Vec::from_iter(0..self.copies.len());
        let at = self.random.random_range(0..all.len());
        match self.random.random_range(0..14) {
            step @ 0..5 => self.send(&all, step == 0),
            5 => self.remove(&all),
            6..10 if at != self.active && self.copies[at].is_awake() => {
                self.tell(format_args!("{at} takes over"));
                self.claim(at).await;
            }
            _ => self.ship().await,
        }
    }

    async fn strike(&mut self) {
        let at = self.random.random_range(0..self.copies.len());
        let (fault, [first, second]) = (
            self.random.random_range(0..15),
            self.random.random::<[bool; 2]>(),
        );
        let copy = &mut self.copies[at];
        let what = match fault {
            0..3 => return self.send(&[at], first && second),
            3..7 => return self.wake(at).await,
            7 => {
                copy.is_paused = true;
                "is paused".into()
            }
            8 => {
                copy.is_running = false;
                "is killed".into()
            }
            9 if at != self.active && copy.is_awake() => {
                let late = self.random.random_range(0..self.sent.len());
                let (Some(text), made) = &self.sent[late] else {
                    return;
                };
                rename_in(&copy.path(), text.as_bytes(), Some(*made));
                // A folder has room for one, so only the other copy and the registry can tell.
                copy.least = copy.least.min(late);
                format!("gets a late retry of #{late}")
            }
            10 if first => {
                make_unreadable(&copy.path());
                copy.least *= usize::from(copy.is_awake());
                "gets an unreadable list".into()
            }
            11 => {
                let hours = i64::from(first) - i64::from(second);
                lock(&copy.rig.machine.time).1 = jiff::SignedDuration::from_hours(hours);
                if copy.is_running {
                    copy.rig.compare_clocks();
                }
                format!("has its clock {hours} h ahead")
            }
            _ => match &copy.backup {
                Some((inputs, state, least)) => {
                    inputs.restore(first);
                    second.then(|| state.restore(first));
                    (copy.is_running, copy.least) = (false, if second { *least } else { 0 });
                    format!("is restored, with dates: {first}, with state: {second}")
                }
                None if copy.is_awake() && !copy.path().is_symlink() => {
                    let Config { folder, state, .. } = copy.rig.station.config.clone();
                    let state = Backup::of(&[state.join("in-force"), state]);
                    copy.backup = Some((Backup::of(&[folder]), state, copy.least));
                    "is backed up".into()
                }
                None => return,
            },
        };
        self.tell(format_args!("{at} {what}"));
    }

    /// One thing happens at the standby alone, which then takes over before another delivery can hide it.
    async fn play_takeovers(mut self) {
        // Or these new folders would pass for copies that are still being made.
        for copy in &self.copies {
            let settings = fs::File::open(copy.path().with_file_name("area.toml")).unwrap();
            (settings.set_modified(SystemTime::now() - Duration::from_hours(2))).unwrap();
        }
        for _ in 0..6 {
            let at = 1 - self.active;
            let late = self.sent.len();
            for _ in 0..2 {
                self.send(&[0, 1], false);
                assert_eq!(self.work(), None, "{}", self.story);
            }
            self.ship().await;
            let (absence, event) = (
                self.random.random_range(0..4),
                self.random.random_range(0..5),
            );
            self.tell(format_args!("{at} has absence {absence} and event {event}"));
            let copy = &mut self.copies[at];
            copy.is_running = absence < 2;
            match (event, &self.sent[late]) {
                (0, (Some(text), made)) => rename_in(&copy.path(), text.as_bytes(), Some(*made)),
                (1, _) => {
                    make_unreadable(&copy.path());
                    copy.least = self.sent.len();
                    self.sent
                        .push((Some("unreadable".into()), SystemTime::now()));
                }
                (2, _) => self.remove(&[at]),
                // A former list with an old date, in a folder this new, would be a restore's.
                (3, _) if absence >= 2 => {
                    self.send_text(format!("id,note\nfarm,new {late}\n"), &[at], true);
                }
                _ => self.send(&[at], event == 3),
            }
            if absence == 3 {
                fs::remove_dir_all(&self.copies[at].rig.station.config.state).unwrap();
            }
            self.wake(at).await;
            if self.random.random_bool(0.7) {
                self.ship().await;
            }
            self.claim(at).await;
            self.work();
        }
    }

    async fn play(mut self, has_faults: bool) {
        for _ in 0..30 {
            match has_faults && self.random.random_bool(0.6) {
                true => self.strike().await,
                false => self.use_plainly().await,
            }
            let hold = self.work().filter(|_| !has_faults);
            assert_eq!(hold, None, "{}", self.story);
        }
        self.heal().await;
        let all = Vec::from_iter(0..self.copies.len());
        self.send(&all, false);
        for at in all {
            self.work();
            self.claim(at).await;
            assert_eq!(self.work(), None, "{}", self.story);
        }
    }
}

/// They mostly wait, so many run at once. `HISTORIES` asks for more.
fn play(copies: usize, script: impl AsyncFn(History) + std::marker::Copy + Send) {
    const AT_ONCE: u64 = 24;
    let seeds = std::env::var("HISTORIES").map_or(2 * AT_ONCE, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for first in 0..AT_ONCE {
            scope.spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build()
                    .unwrap();
                for seed in (first..seeds).step_by(AT_ONCE as usize) {
                    runtime.block_on(async { script(History::new(seed, copies).await).await });
                }
            });
        }
    });
}

#[test]
fn one_copy_uses_its_last_delivery_or_holds() {
    play(1, async |it| it.play(true).await);
}

#[test]
fn two_copies_use_the_last_delivery_or_hold() {
    play(2, async |it| it.play(true).await);
}

#[test]
fn a_successor_uses_what_came_to_it_alone_or_holds() {
    play(2, History::play_takeovers);
}

#[test]
fn with_no_fault_two_copies_never_hold() {
    play(2, async |it| it.play(false).await);
}

#[tokio::test]
async fn a_list_that_is_found_at_a_start_is_not_misordered() {
    History::new(697, 2).await.play(true).await;
}

/// Restores the standby, whose old list comes last. Gives all that it can see of that.
async fn trail_a_restore(is_delivery: bool) -> impl PartialEq + std::fmt::Debug {
    let mut history = History::new(0, 2).await;
    history.send_text("id\n".into(), &[0, 1], false);
    history.ship().await;
    history.work();
    let Config { folder, state, .. } = history.copies[1].rig.station.config.clone();
    let backup = Backup::of(&[folder, state.join("in-force"), state]);
    history.send(&[0, 1], false);
    history.ship().await;

    let standby = &mut history.copies[1];
    (standby.is_running, standby.least) = (false, 0);
    backup.restore(false);
    if !is_delivery {
        fs::remove_file(standby.path()).unwrap();
    }
    // Even the slowest copy is allowed less.
    tokio::time::sleep(Duration::from_secs(11)).await;
    match is_delivery {
        true => history.send_text("id\n".into(), &[1], false),
        false => rename_in(&standby.path(), b"id\n", None),
    }
    history.wake(1).await;
    let arrivals = history.copies[1].rig.inbox.snapshot().arrivals.clone();

    history.ship().await;
    history.claim(1).await;
    let hold = history.work().unwrap();
    assert!(hold.ends_with("deliver the right one again"), "{hold}");
    history.send(&[0, 1], false);
    assert_eq!(history.work(), None);
    let facts = |it: inbox::Arrival| (it.content, it.way, it.between, it.replaced);
    Vec::from_iter(arrivals.into_values().map(facts))
}

#[tokio::test]
async fn a_list_that_trails_a_restore_conflicts_until_one_is_delivered() {
    let (stalled, delivered) = tokio::join!(trail_a_restore(false), trail_a_restore(true));
    assert_eq!(stalled, delivered);
}
