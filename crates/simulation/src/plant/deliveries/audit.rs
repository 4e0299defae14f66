//! The four invariants of documents. None of its rules for what stands is the area's own code.
//!
//! 1. Accepted documents give the same inputs in any order of arrival.
//! 2. A document that got 200 at a pair survives the loss of one disk.
//! 3. The note never falls. A claimant that lacks a noted row or list holds.
//! 4. If no disk fails, a successor has every document that got 200.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use documents::{Holdings, Id, Revision};
use summary::PERIOD;

use super::Deliveries;
use super::senders::{CHARGE, FORECAST, METER, Sent};
use crate::plant::AREA;

/// A document that got 200.
struct Owed {
    sent: Sent,
    /// Whether each copy's disk must have it.
    is_on: [bool; 2],
    /// Whether the registry must know of it.
    is_noted: bool,
}

#[derive(Default)]
pub struct Audit {
    owed: Vec<Owed>,
    /// When each disk was last lost or put back, and when the registry was.
    lost_at: [Duration; 2],
    restored_at: Duration,
    /// By file, the highest revision that the registry has been seen to note.
    noted: BTreeMap<String, Revision>,
    /// Those that the active copy worked without at the last check. A hold takes a moment to show.
    suspects: BTreeSet<Id>,
    /// A copy may drop what these replaced, though it never got them.
    rotten: Vec<Id>,
    pub has_begun: [bool; 2],
    /// By the registry's last answer: the active copy, and the open cycle's first period.
    pub active: Option<usize>,
    pub open: Option<i32>,
}

impl Audit {
    pub fn owe(&mut self, sent: Sent, at: Duration) {
        let is_reading = [METER, CHARGE].contains(&&*sent.id.name.file);
        self.owed.push(Owed {
            is_on: self.lost_at.map(|it| it < at),
            is_noted: !is_reading && self.restored_at < at,
            sent,
        });
    }

    pub fn owes(&self, id: &Id) -> bool {
        self.owed.iter().any(|it| it.sent.id == *id)
    }

    pub fn answered(&self) -> usize {
        self.owed.len()
    }

    pub fn lose_disk(&mut self, copy: usize, now: Duration) {
        (self.lost_at[copy], self.has_begun[copy]) = (now, false);
        self.owed.iter_mut().for_each(|it| it.is_on[copy] = false);
    }

    pub fn restore_registry(&mut self, now: Duration) {
        (self.restored_at, self.noted) = (now, BTreeMap::new());
        self.owed.iter_mut().for_each(|it| it.is_noted = false);
    }
}

fn accepted(holdings: &Holdings) -> Vec<Id> {
    let ids = holdings.documents().map(|it| it.id.clone());
    ids.filter(|it| holdings.is_accepted(it)).collect()
}

impl Deliveries {
    pub(super) fn fail(&mut self, failure: String) {
        // One breach shows at every check from then on.
        if self.run.world.failures.is_empty() {
            let now = self.run.world.now();
            self.run
                .world
                .failures
                .push(format!("{failure}, at {now:?}"));
        }
    }

    /// Whether these documents have all that `sent` still has to say, or something newer.
    fn stands(&self, sent: &Sent, ids: &[Id]) -> bool {
        let Id { name, .. } = &sent.id;
        let covers = |other: &Sent| match &*name.file {
            FORECAST => other.row <= sent.row.max(self.run.feeder.period()),
            CHARGE => other.row == sent.row,
            _ => true,
        };
        let others = self.senders.made.iter().filter(|it| ids.contains(&it.id));
        let mut others = others.filter(|it| it.id.name.file == name.file && covers(it));
        others.any(|it| it.id.name.revision > name.revision || it.id == sent.id)
    }

    pub(super) fn check(&mut self) {
        self.take_answers();
        for copy in self.copies() {
            self.check_disk(copy);
        }
        let admin = self.run.world.admin();
        let view = async move { admin.view(AREA).await };
        let Some(Ok(view)) = self.run.world.call(Duration::from_millis(200), view) else {
            return;
        };
        let open = view.cycle.start.as_duration().div_duration_f64(PERIOD);
        self.audit.open = Some(open as i32 + i32::from(view.cycle.closed_at.is_some()));
        let noted = area::runner::noted_revisions(&view.inputs);
        let before = std::mem::replace(&mut self.audit.noted, noted.clone());
        if (before.iter()).any(|(file, it)| noted.get(file) < Some(it)) {
            self.fail(format!("3: the note fell from {before:?} to {noted:?}"));
        }
        let unnoted = self.audit.owed.iter().find(|it| {
            let name = &it.sent.id.name;
            it.is_noted && noted.get(&name.file) < Some(&name.revision)
        });
        if let Some(name) = unnoted.map(|it| it.sent.id.name.clone()) {
            self.fail(format!("3: {name} got 200, and is not noted"));
        }
        self.audit.active = self.copies().find(|copy| {
            let station = self.run.status(*copy).and(self.run.hosts[*copy].station());
            station.is_some_and(|it| it.confirmed_as() == Some(view.status.incarnation))
        });
        self.check_active();
    }

    fn check_disk(&mut self, copy: usize) {
        let holdings = self.run.hosts[copy].synced();
        let (ids, mut owed) = (accepted(&holdings), std::mem::take(&mut self.audit.owed));
        self.audit.has_begun[copy] = holdings.has_begun();
        let rotten = holdings.lost().filter(|it| !self.audit.rotten.contains(it));
        let rotten = Vec::from_iter(rotten.cloned());
        self.audit.rotten.extend(rotten);
        for it in &mut owed {
            let has_it = self.stands(&it.sent, &ids);
            // That it has rotted on one disk is no excuse for the other.
            let mut others = self.audit.rotten.clone();
            others.retain(|id| *id != it.sent.id);
            it.is_on[copy] &= has_it || !self.stands(&it.sent, &others);
            if it.is_on[copy] && !has_it {
                let name = &it.sent.id.name;
                self.fail(format!("2: {name} got 200, and is not on disk {copy}"));
            }
            it.is_on[copy] |= has_it;
        }
        self.audit.owed = owed;
    }

    fn used(&self, copy: usize) -> Vec<Id> {
        let station = self.run.hosts[copy].station();
        station.map(|it| it.documents_in_use()).unwrap_or_default()
    }

    fn check_active(&mut self) {
        let before = std::mem::take(&mut self.audit.suspects);
        let Some(copy) = self.audit.active else {
            return;
        };
        let (used, status) = (self.used(copy), self.run.status(copy).expect("it runs"));
        let mut invalid = self.senders.made.iter().filter(|it| it.is_invalid);
        if let Some(name) = invalid.find_map(|it| used.contains(&it.id).then_some(&it.id.name)) {
            self.fail(format!("1: {name} is invalid, and in use"));
        }
        let holds = |Sent { id, .. }: &Sent| match &*id.name.file {
            // It may lack only a row that the open cycle doesn't need.
            FORECAST if status.refused.contains_key(FORECAST) => true,
            _ => {
                status.saved.is_none()
                    && (status.uncertified.is_some() || !status.refused.is_empty())
            }
        };
        // An older revision is as good as a newer one that has the same bytes, if that was delivered.
        let was_delivered = |id: &Id| {
            let is_noted = self.audit.noted.get(&id.name.file) >= Some(&id.name.revision);
            is_noted || used.contains(id) || self.audit.owes(id)
        };
        let made = self.senders.made.iter().map(|it| it.id.clone());
        let alike = made.filter(|it| used.iter().any(|own| own.digest == it.digest));
        let used = Vec::from_iter(alike.filter(was_delivered));
        let undone = self.audit.owed.iter().filter(|it| {
            (it.is_noted || it.is_on[copy]) && !self.stands(&it.sent, &used) && !holds(&it.sent)
        });
        let undone = BTreeSet::from_iter(undone.map(|it| it.sent.id.clone()));
        if let Some(Id { name, .. }) = undone.intersection(&before).next() {
            self.fail(format!("3 or 4: copy {copy} works without {name}"));
        }
        self.audit.suspects = undone;
    }

    /// Once the faults are over, the copies agree, and nothing is left on only one disk.
    pub(super) fn check_calm(&mut self) {
        let used = Vec::from_iter(self.copies().map(|it| self.used(it)));
        let disks = Vec::from_iter(self.copies().map(|it| self.run.hosts[it].synced()));
        let all = Vec::from_iter(disks.iter().map(accepted));
        if all.first() != all.last() || used.first() != used.last() {
            let names = |it: &Vec<Id>| Vec::from_iter(it.iter().map(|it| it.name.to_string()));
            let all = Vec::from_iter(all.iter().chain(&used).map(names));
            self.fail(format!("1: the copies differ: {all:?}"));
        }
        // Those count too whose only bytes have rotted.
        let mut ever = Vec::from_iter(self.senders.made.iter().map(|it| it.id.clone()));
        ever.retain(|id| {
            disks
                .iter()
                .any(|it| it.is_accepted(id) && !it.is_retired(id))
        });
        let lost = self.senders.made.iter().find(|sent| {
            let was_accepted = disks.iter().any(|it| it.is_accepted(&sent.id));
            was_accepted && !disks[0].is_disputed(&sent.id.name) && !self.stands(sent, &ever)
        });
        if let Some(name) = lost.map(|it| it.id.name.clone()) {
            self.fail(format!("1: {name} was accepted, and an older one stands"));
        }
    }

    /// After good documents of every file, nothing holds the area, and only those are kept.
    pub(super) fn check_at_work(&mut self) {
        let Some(copy) = self.audit.active else {
            return self.fail("no copy is active".into());
        };
        let status = self.run.status(copy).expect("it runs");
        if status.saved.is_none() || !status.refused.is_empty() {
            self.fail(format!("it holds needlessly: {status:?}"));
        }
        let (used, holdings) = (self.used(copy), self.run.hosts[copy].synced());
        if let Some(it) = holdings.documents().find(|it| !used.contains(&it.id)) {
            self.fail(format!("{} is never pruned", it.id.name));
        }
    }
}
