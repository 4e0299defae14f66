//! Each run damages or withholds one kind of thing that a copy holds, at a random moment.
//!
//! The status must then tell the truth, no last sound copy may go, and no lack may keep a standby from
//! taking over. Once the cause has gone, the area must settle on two machines again.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use disk::Disk;
use pool::Holding;
use proofs::pages::Archived;
use rand::Rng;
use summary::{Basis, Digest};

use super::{AREA, COPIES, LIST, MACHINES, Moves, PROMISED, TAKEOVER};
use crate::{Loss, Verdict};

#[derive(Clone, Copy, Debug)]
pub enum Withheld {
    /// A list lies in the active copy's folder with no marker.
    Stray,
    /// The standby returns with another config.
    Config,
    /// The standby's state is full.
    Room,
    /// A page has rotted in the active copy's archive.
    Page,
    /// Only a copy that has been displaced has a scheduled proof.
    Proof,
    /// The standby's machine has been replaced, and the old one returns.
    Folder,
    /// Each of two copies that are cut off numbers a plain list.
    List,
}

impl Withheld {
    pub const ALL: [Self; 7] = [
        Self::Stray,
        Self::Config,
        Self::Room,
        Self::Page,
        Self::Proof,
        Self::Folder,
        Self::List,
    ];
}

/// The active copy, its standby, and the machine that has none.
type Cast = [usize; 3];

pub fn simulate_lack(seed: u64, withheld: Withheld) -> Verdict {
    let folder = tempfile::tempdir().expect("there is a folder for temporary files");
    let mut own = match Moves::begin(seed, folder.path(), true) {
        Ok(own) => own,
        Err(failure) => return Verdict::failed(failure),
    };
    own.settle();
    own.dawdle();
    if let (Some(active), &[one, other]) = (own.active(), &own.present()[..]) {
        let cast = [active, one + other - active, 3 - one - other];
        match withheld {
            Withheld::Stray => own.leave_stray(cast),
            Withheld::Config => own.change_config(cast),
            Withheld::Room => own.fill_standby(cast),
            Withheld::Page => own.rot_page(cast),
            Withheld::Proof => own.strand_proof(cast),
            Withheld::Folder => own.replace_machine(cast),
            Withheld::List => own.send_rivals(cast),
        }
    }
    own.check_takeover();
    own.run.finish().0
}

impl Moves {
    fn dawdle(&mut self) {
        let pause = self.random().random_range(0..6000);
        self.watch(Duration::from_millis(pause));
    }

    fn expect(&mut self, holds: bool, failure: &str) {
        if !holds {
            self.fail(failure.into());
        }
    }

    /// The status says so, and a handover is refused.
    fn expect_lack(&mut self, active: usize, what: Holding) {
        let standing = self.standing(active).unwrap_or_default();
        let is_told = !standing.is_in_step && standing.lack.is_some_and(|it| it.of == what);
        self.expect(is_told, &format!("a standby counts without the {what}"));
        self.run.hand_over(active);
        self.watch(TAKEOVER + PROMISED);
        let has_stayed = self.active() == Some(active);
        self.expect(has_stayed, &format!("it moved without the {what}"));
    }

    fn expect_takeover(&mut self, [active, standby, _]: Cast) {
        self.run.world.kill(COPIES[active], Loss::Unsynced);
        self.watch(TAKEOVER);
        self.expect(self.active() == Some(standby), "a lack blocks a takeover");
    }

    fn change_forecast(&mut self) {
        let load = self.random().random_range(1.3..1.6);
        self.run.feeder.loads.insert(1, load);
        let saved = |own: &Self| own.run.status(own.active()?)?.saved.map(|it| it.version);
        let before = saved(self);
        self.run.forecast(0);
        for _ in 0..30 {
            self.watch(Duration::from_secs(1));
            if saved(self) > before {
                return;
            }
        }
        self.fail("a forecast brings no summary".into());
    }

    /// Gives the name that the proof of that cycle must have in the archives.
    fn close_gate(&mut self) -> String {
        self.run.open += 1;
        self.run.world.close_gate();
        self.watch(TAKEOVER);
        let (admin, cycle) = (self.run.world.admin(), self.run.open as u64);
        let ask = async move { admin.receive(AREA, cycle).await };
        let delivery = self.run.world.call(TAKEOVER, ask).and_then(Result::ok);
        let is_named = delivery.is_some_and(|it| matches!(it.part.basis, Basis::Summary { .. }));
        self.expect(is_named, "the schedule names no summary");
        format!("cycle-{cycle}.proof")
    }

    fn archive(&self, copy: usize) -> PathBuf {
        self.run.hosts[copy].archive().expect("it has one").into()
    }

    fn is_sound(&self, copy: usize, name: &str) -> bool {
        let archive = self.archive(copy);
        let digest = Digest::of(&fs::read(archive.join(name)).unwrap_or_default());
        let proof = Archived::read(&archive, name, digest).ok().flatten();
        proof.is_some_and(|it| it.sound_if_damaged().is_none())
    }

    fn expect_sound_at_both(&mut self, name: &str) {
        self.settle();
        self.watch(TAKEOVER);
        let sound = MACHINES.filter(|it| self.is_sound(*it, name)).count();
        self.expect(sound == 2, &format!("{name} is sound on {sound} machines"));
    }

    fn leave_stray(&mut self, cast @ [active, _, spare]: Cast) {
        const STRAY: &str = "outages@900.csv";
        let host = self.run.hosts[active].clone();
        host.write(STRAY, "id\na").expect("its folder has room");
        self.watch(TAKEOVER + PROMISED);
        self.expect_lack(active, Holding::Strays);
        self.expect_takeover(cast);
        self.choose_standby(spare);
        self.watch(TAKEOVER);
        self.heal();
        self.watch(2 * TAKEOVER);
        let has_stayed = self.present().contains(&active);
        self.expect(has_stayed, "a copy has left without its waiting file");
        _ = host.folder().remove(STRAY);
    }

    fn change_config(&mut self, cast @ [active, standby, _]: Cast) {
        let set = |own: &mut Self, more: fn(u64) -> u64| {
            own.run.world.kill(COPIES[standby], Loss::Process);
            (own.run).configure(standby, |it| it.max_age.meter_s = more(it.max_age.meter_s));
            own.run.world.start(COPIES[standby]);
            own.watch(TAKEOVER);
        };
        set(self, |it| it + 1);
        self.expect_lack(active, Holding::Config);
        self.expect_takeover(cast);
        set(self, |it| it - 1);
    }

    fn fill_standby(&mut self, [active, standby, _]: Cast) {
        self.run.world.disk(COPIES[standby]).set_capacity(Some(0));
        self.change_forecast();
        self.watch(2 * PROMISED);
        self.expect_lack(active, Holding::Room);
    }

    fn rot_page(&mut self, [active, _, spare]: Cast) {
        let name = self.close_gate();
        // Such a small area's pages are within its proof. Rot leaves a file's date as it was.
        let (path, at) = (
            self.archive(active).join(&name),
            self.random().random::<u64>(),
        );
        let rot = || {
            let (bytes, date) = (fs::read(&path)?, path.metadata()?.modified()?);
            let (file, at) = (
                fs::File::options().write(true).open(&path)?,
                at % bytes.len() as u64,
            );
            file.write_all_at(&[!bytes[at as usize]], at)?;
            file.set_modified(date)
        };
        rot().expect("the proof is archived");
        self.expect(!self.is_sound(active, &name), "no page has rotted");
        self.choose_standby(spare);
        self.watch(TAKEOVER);
        self.expect_sound_at_both(&name);
    }

    fn strand_proof(&mut self, [active, standby, spare]: Cast) {
        self.run.world.cut_link(COPIES[active], COPIES[standby]);
        self.change_forecast();
        self.run.world.kill(COPIES[active], Loss::Unsynced);
        let name = self.close_gate();
        let is_stranded = !MACHINES.into_iter().any(|it| self.is_sound(it, &name));
        self.expect(is_stranded, "the proof has reached an archive");
        if self.random().random() {
            self.choose_standby(spare);
            self.watch(TAKEOVER);
        }
        self.expect_sound_at_both(&name);
    }

    fn replace_machine(&mut self, [active, standby, _]: Cast) {
        self.run.world.back_up(COPIES[standby]);
        self.run.wipe(standby);
        self.dawdle();
        self.settle();
        self.run.world.kill(COPIES[active], Loss::Unsynced);
        self.run.world.kill(COPIES[standby], Loss::Rollback);
        self.run.hosts[standby].machine().boots += 1;
        self.run.world.start(COPIES[standby]);
        self.watch(2 * TAKEOVER);
        self.expect(self.active().is_none(), "a replaced machine runs the area");
    }

    fn send_plain(&mut self, copy: usize, text: &'static str) {
        let inlet = self.run.hosts[copy].station().map(|it| it.inlet().clone());
        self.run.world.spawn_in(COPIES[copy], async move {
            let file = (LIST.into(), text.as_bytes().into());
            let answers = inlet.expect("it runs").send(vec![file]).await;
            tracing::info!(?answers, "put");
        });
    }

    fn send_rivals(&mut self, [old, heir, _]: Cast) {
        const LAST: &str = "closed,branch";
        self.run.world.set_cut(COPIES[old], true);
        self.watch(TAKEOVER);
        let [first, last] = [[old, heir], [heir, old]][self.random().random_range(0..2)];
        self.send_plain(first, "branch,closed");
        let gap = [1, 20][self.random().random_range(0..2)];
        self.watch(Duration::from_secs(gap));
        self.send_plain(last, LAST);
        self.watch(PROMISED);
        self.settle();
        let (own, status) = (self.run.hosts[heir].synced(), self.run.status(heir));
        let status = status.unwrap_or_default();
        let stands = (own.of(LIST).next_back()).is_some_and(|it| *it.bytes == *LAST.as_bytes());
        let holds = status.refused.contains_key(LIST);
        self.expect(stands || holds, "the later list has lost, with no hold");
        self.expect(status.trouble().is_some(), "a list has lost, with no alarm");
        let is_needless = holds && stands && gap > 1;
        self.expect(!is_needless, "it holds for a list that is long replaced");
        self.send_plain(heir, LAST);
        self.watch(TAKEOVER);
        let trouble = self.run.status(heir).and_then(|it| it.trouble());
        let has_ended = trouble.is_none_or(|it| !it.contains(LIST));
        self.expect(has_ended, "a new list doesn't end the conflict");
    }
}
