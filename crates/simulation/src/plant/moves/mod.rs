//! A run in which a real station moves between three machines, while they are killed, cut off and put back
//! on old disks. A plant follows it, and a feed sends it documents.
//!
//! The moves are ordered at random, and with no regard for each other. That stands in for any pool.

mod lacks;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use disk::SimulatedDisk;
use documents::Name;
use rand::Rng;
use station::state::Note;

pub use lacks::{Withheld, simulate_lack};

use super::pair::TAKEOVER;
use super::{AREA, COPIES, PROMISED, REPLICAS, Run};
use crate::world::{AREAS, replica_name};
use crate::{Loss, Verdict};

const ROUNDS: usize = 30;
const LOOK: Duration = Duration::from_millis(500);
const MACHINES: std::ops::Range<usize> = 0..3;
/// The registry notes the first of these, and not the second.
const LIST: &str = "switching.csv";
const METER: &str = "meter.csv";

/// A document that was answered, and how many disks had been lost when it was sent.
struct Answered {
    name: Name,
    code: u16,
    losses: usize,
}

struct Moves {
    run: Run,
    /// Whether input folders are lost too. The plant's inputs may then be, so it judges no outputs.
    loses_folders: bool,
    losses: usize,
    folders: [SimulatedDisk; 3],
    answered: Rc<RefCell<Vec<Answered>>>,
    /// The list that the active copy worked without at the last look, and for how many looks.
    suspect: Option<(Name, usize)>,
    removed: usize,
}

/// Also gives how many copies were removed, and how many documents got 200.
pub fn simulate_moves(seed: u64) -> (Verdict, [usize; 2]) {
    play(seed, ROUNDS, |it| {
        it.play_ambush([None; 3]);
        it.strand_document();
    })
}

/// Only that run's last part, in which a replaced standby alone has a document.
pub fn simulate_stranded_document(seed: u64) -> Verdict {
    play(seed, 0, Moves::strand_document).0
}

/// Only its ambush, such that the replaced standby always returns without a document that got 200.
/// If its own last documents were of both files, their higher revisions would stand in for that one.
pub fn simulate_stale_return(seed: u64) -> Verdict {
    let [missed, other] = [[LIST, METER], [METER, LIST]][seed as usize % 2];
    let files = [None, Some(missed), Some(other)];
    play(seed, 0, |it| it.play_ambush(files)).0
}

fn play(seed: u64, rounds: usize, ambush: impl FnOnce(&mut Moves)) -> (Verdict, [usize; 2]) {
    let folder = tempfile::tempdir().expect("there is a folder for temporary files");
    let mut own = match Moves::begin(seed, folder.path(), false) {
        Ok(own) => own,
        Err(failure) => return (Verdict::failed(failure), [0; 2]),
    };
    own.settle();
    (0..rounds).for_each(|_| own.play_round());
    let accepted = own
        .answered
        .borrow()
        .iter()
        .filter(|it| it.code == 200)
        .count();
    let counts = [own.removed, accepted];
    ambush(&mut own);
    own.check_takeover();
    (own.run.finish().0, counts)
}

impl Moves {
    fn begin(seed: u64, folder: &std::path::Path, has_archives: bool) -> Result<Self, String> {
        let mut run = Run::new(seed, MACHINES.len(), folder);
        for copy in MACHINES.filter(|_| has_archives) {
            run.configure(copy, |it| it.archive = Some(it.state.join("archive")));
        }
        // In the others, somebody has copied the area's folder to every machine.
        for host in run.hosts.iter().skip(1).filter(|_| !seed.is_multiple_of(3)) {
            host.machine().folder = SimulatedDisk::new(seed).into();
        }
        run.world.begin()?;
        // They would only make the run slower.
        let others = AREAS.iter().filter(|it| **it != AREA);
        others.for_each(|it| run.world.kill(it, Loss::Process));
        Ok(Self {
            folders: [0; 3].map(SimulatedDisk::new),
            run,
            loses_folders: seed % 2 == 1,
            losses: 0,
            answered: Rc::default(),
            suspect: None,
            removed: 0,
        })
    }

    fn random(&mut self) -> &mut impl Rng {
        &mut self.run.world.random
    }

    fn present(&self) -> Vec<usize> {
        Vec::from_iter(MACHINES.filter(|it| !self.run.hosts[*it].machine().is_vacant))
    }

    fn any_present(&mut self) -> usize {
        let present = self.present();
        present[self.random().random_range(0..present.len())]
    }

    fn standing(&self, copy: usize) -> Option<pool::Standing> {
        let running = self.run.world.machines[COPIES[copy]].running.as_ref()?;
        let station = self.run.hosts[copy].station()?;
        Some(running.process.inside(|| station.standing()))
    }

    /// The one with the highest incarnation among those that take themselves to be.
    fn active(&self) -> Option<usize> {
        let incarnation = |copy| {
            Some((
                self.standing(copy)
                    .filter(|it| it.is_in_charge)?
                    .incarnation,
                copy,
            ))
        };
        MACHINES.filter_map(incarnation).max().map(|it| it.1)
    }

    fn fail(&mut self, failure: String) {
        let world = &mut self.run.world;
        // One breach shows at every look from then on.
        if world.failures.is_empty() {
            tracing::error!(failure);
            world
                .failures
                .push(format!("{failure}, at {:?}", world.now()));
        }
    }

    fn watch(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(LOOK).ceil() as usize {
            self.run.watch(LOOK);
            for copy in MACHINES {
                if self.run.hosts[copy]
                    .station()
                    .is_some_and(|it| it.has_left())
                {
                    self.run.wipe(copy);
                    _ = self.run.hosts[copy].archive().map(std::fs::remove_dir_all);
                    let mut machine = self.run.hosts[copy].machine();
                    (machine.folder, machine.is_vacant) = (SimulatedDisk::new(0).into(), true);
                    self.removed += 1;
                }
            }
            self.check_documents();
            // That took a moment, and time may next skip by minutes with the plant on what it last saw.
            self.run.watch(Duration::ZERO);
            self.run.choose_copy();
        }
    }

    fn play_round(&mut self) {
        self.run.skip();
        self.run.change_input();
        self.send();
        match self.random().random_range(0..10) {
            0..5 => {
                let machine = self.random().random_range(MACHINES);
                self.choose_standby(machine);
            }
            5..7 => self.run.hand_over(self.run.followed()),
            _ => {}
        }
        // A document and a fault may each come at any step of the move.
        for step in [Self::send, Self::play_fault, Self::send] {
            let pause = self.random().random_range(0..80);
            self.run
                .world
                .run_for(Duration::from_millis(pause * pause / 8));
            step(self);
        }
        let seconds = [0, 0, 3, 12][self.random().random_range(0..4)];
        self.watch(PROMISED + Duration::from_secs(seconds));
        if !self.loses_folders {
            self.run.judge();
        }
    }

    /// Every copy is asked, so one that has been displaced unawares tries too.
    fn choose_standby(&mut self, machine: usize) {
        if std::mem::take(&mut self.run.hosts[machine].machine().is_vacant) {
            self.run.world.start(COPIES[machine]);
        }
        for copy in MACHINES {
            if let Some(station) = self.run.hosts[copy].station() {
                self.run.world.spawn_in(COPIES[copy], async move {
                    let outcome = station.choose_standby(COPIES[machine]).await;
                    tracing::info!(machine, ?outcome, "a change of standby has ended");
                });
            }
        }
    }

    fn send(&mut self) {
        let copy = self.any_present();
        self.send_to(copy, None);
    }

    /// A document of that file, or else of either.
    fn send_to(&mut self, copy: usize, file: Option<&str>) {
        let time = self.run.feeder.time;
        let (file, text) = match file.map_or_else(|| self.random().random(), |it| it == LIST) {
            true => (
                LIST,
                format!(
                    "branch,closed{}",
                    "\n".repeat(self.run.revision.get() as usize)
                ),
            ),
            false => (METER, format!("time,p_mw,q_mvar\n{time},1,0")),
        };
        let Some(inlet) = self.run.hosts[copy].station().map(|it| it.inlet().clone()) else {
            return;
        };
        let (name, losses, answered) =
            (self.run.next_name(file), self.losses, self.answered.clone());
        self.run.world.spawn_in(COPIES[copy], async move {
            let file = (name.to_string(), text.as_bytes().into());
            let answer = inlet.send(vec![file]).await.remove(0);
            tracing::info!(%name, %answer, "put");
            let code = answer.code();
            answered.borrow_mut().push(Answered { name, code, losses });
        });
    }

    fn play_fault(&mut self) {
        let (copy, other) = (self.any_present(), self.random().random_range(MACHINES));
        let (name, host) = (COPIES[copy], self.run.hosts[copy].clone());
        let fault = self.random().random_range(0..24);
        tracing::info!(name, fault, "a fault");
        let world = &mut self.run.world;
        match fault {
            0 => world.kill(name, Loss::Process),
            1..3 => world.kill(name, Loss::Unsynced),
            3..5 => {
                world.back_up(name);
                self.folders[copy] = host.folder().after_power_cut();
            }
            5..7 => {
                self.run.wipe(copy);
                if fault == 5 {
                    self.run.world.kill(name, Loss::Rollback);
                    host.machine().boots += 1;
                }
                self.lose_folder(copy, fault == 5);
            }
            7..9 => world.set_cut(name, true),
            9 => world.set_paused(name, true),
            10 => world.cut_link(name, COPIES[other]),
            11 => (1..=REPLICAS).for_each(|id| world.cut_link(name, &replica_name(id))),
            12 => world.network.lock().mishaps = 0.02,
            13 => {
                let replica = replica_name(world.random.random_range(1..=REPLICAS));
                world.kill(&replica, Loss::Unsynced);
                world.start(&replica);
            }
            _ => self.heal(),
        }
        if self.random().random_bool(0.6) {
            self.run.world.start(name);
        }
    }

    /// Only while another named copy has begun, since nothing here would deliver a model again.
    fn lose_folder(&mut self, copy: usize, is_restored: bool) {
        let has_model = |it: &usize| *it != copy && self.run.hosts[*it].synced().has_begun();
        if self.loses_folders && MACHINES.filter(has_model).count() > 0 {
            let folder = match is_restored {
                true => self.folders[copy].after_power_cut(),
                false => SimulatedDisk::new(0),
            };
            self.run.hosts[copy].machine().folder = folder.into();
            self.losses += 1;
        }
    }

    fn heal(&mut self) {
        self.run.heal();
        (self.present().into_iter()).for_each(|it| self.run.world.start(COPIES[it]));
    }

    /// Promise 10, and that no move loses a document that got only 202.
    fn check_documents(&mut self) {
        let admin = self.run.world.admin();
        let view = self
            .run
            .world
            .call(LOOK / 10, async move { admin.view(AREA).await });
        let view = view.and_then(Result::ok);
        let homes = view.as_ref().and_then(|it| Note::decode(&it.inputs).homes);
        let is_named = |copy: &usize| homes.iter().any(|it| it.has(COPIES[*copy]));
        let incarnation = view.map(|it| it.status.incarnation);
        let is_active = |copy: &usize| {
            incarnation.is_some()
                && self
                    .standing(*copy)
                    .is_some_and(|it| it.incarnation == incarnation)
        };
        let active = MACHINES.into_iter().find(is_active);
        // After the call, since more may have been answered meanwhile.
        let disks = Vec::from_iter(self.run.hosts.iter().map(|it| it.synced()));
        let has = |copy: usize, it: &Name| disks[copy].highest(&it.file) >= Some(it.revision);
        let (mut failure, mut undone) = (None, None);
        for Answered { name, code, losses } in self.answered.borrow().iter() {
            let (lost, disks) = (
                self.losses - losses,
                MACHINES.filter(|it| has(*it, name)).count(),
            );
            let owed = [(200, 2), (202, 1)]
                .iter()
                .find(|it| it.0 == *code)
                .map_or(0, |it| it.1);
            if disks + lost < owed {
                failure = Some(format!(
                    "{name} got {code}, and is on {disks} disks: {:?}",
                    Vec::from_iter(MACHINES.map(|it| has(it, name)))
                ));
            }
            let lacking = MACHINES.filter(is_named).find(|it| !has(*it, name));
            if let (Some(copy), 200, 0) = (lacking, code, lost) {
                failure = Some(format!(
                    "{name} got 200, and copy {copy} is named without it"
                ));
            }
            let Some(copy) = active.filter(|it| *code == 200 && !has(*it, name)) else {
                continue;
            };
            if lost == 0 {
                failure = Some(format!("{name} got 200, and copy {copy} runs without it"));
            } else if name.file == LIST
                && self.run.status(copy).is_some_and(|it| it.saved.is_some())
            {
                undone = Some(name.clone());
            }
        }
        let looks = self
            .suspect
            .take()
            .filter(|it| Some(&it.0) == undone.as_ref())
            .map_or(0, |it| it.1);
        self.suspect = undone.map(|it| (it, looks + 1));
        let worked = self
            .suspect
            .as_ref()
            .filter(|it| LOOK * it.1 as u32 > PROMISED);
        let worked = worked.map(|it| format!("the area works on a list older than {}", it.0));
        failure.or(worked).into_iter().for_each(|it| self.fail(it));
    }

    /// In a calm, the area comes to have exactly two copies, in step.
    fn settle(&mut self) {
        for _ in 0..8 {
            self.heal();
            self.watch(TAKEOVER);
            let standing = self.active().and_then(|it| Some((it, self.standing(it)?)));
            match standing {
                Some((copy, it)) if it.homes.iter().all(|it| it.standby.is_none()) => {
                    self.choose_standby((copy + 1) % MACHINES.len());
                }
                Some((_, it)) if it.is_in_step && self.present().len() == 2 => return,
                _ => {}
            }
        }
        let all = Vec::from_iter(MACHINES.map(|it| self.standing(it)));
        self.fail(format!("it never settles on two machines: {all:?}"));
    }

    /// The faults that random ones seldom line up: a standby is replaced while it is cut off with a document
    /// of its own, by a machine whose disk is full at first. It returns while the named copies are down.
    ///
    /// `files` are what is sent during the cut: to that standby, to the active copy, and to the standby again.
    fn play_ambush(&mut self, files: [Option<&str>; 3]) {
        self.settle();
        let (Some(active), &[one, other]) = (self.active(), &self.present()[..]) else {
            return;
        };
        let (old, new) = (one + other - active, 3 - one - other);
        self.send_to(active, None);
        self.watch(PROMISED);
        self.run.hosts[new].folder().set_capacity(Some(0));
        self.choose_standby(new);
        self.watch(2 * PROMISED);
        self.run.world.set_cut(COPIES[old], true);
        self.run.hosts[new].folder().set_capacity(None);
        self.watch(TAKEOVER);
        for (copy, file) in [old, active, old].into_iter().zip(files) {
            (0..4).for_each(|_| self.send_to(copy, file));
            self.watch(PROMISED);
        }
        self.return_without([active, new]);
    }

    /// The same with a sound new machine. In the ambush, a copy that left too readily would be the new one,
    /// which holds nothing, and the old standby would never be replaced.
    fn strand_document(&mut self) {
        self.settle();
        let (Some(active), &[one, other]) = (self.active(), &self.present()[..]) else {
            return;
        };
        let (old, new) = (one + other - active, 3 - one - other);
        self.run.world.set_cut(COPIES[old], true);
        self.send_to(old, None);
        self.choose_standby(new);
        self.watch(TAKEOVER);
        self.return_without([active, new]);
    }

    /// The cut ends just as those copies go down.
    fn return_without(&mut self, named: [usize; 2]) {
        for copy in named {
            self.run.world.kill(COPIES[copy], Loss::Unsynced);
        }
        self.run.heal();
        self.watch(2 * TAKEOVER);
    }

    fn check_takeover(&mut self) {
        self.settle();
        let Some(active) = self.active() else {
            return;
        };
        self.run.world.kill(COPIES[active], Loss::Unsynced);
        self.watch(TAKEOVER);
        if self.active().is_none() {
            self.fail(format!("no standby took over within {TAKEOVER:?}"));
        }
        self.heal();
        // A list that is lost on every disk would hold the area for good.
        self.run.deliver(LIST, "branch,closed");
    }
}
