//! How two copies find what each lacks.
//!
//! One sends its [`Inventory`]. The other returns the documents that it lacks, which it keeps, and
//! those of its own that are spent, which it passes to [`Kept::follow`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use ledger::Revision;
use serde::{Deserialize, Serialize};

use crate::holdings::{Fact, id_of};
use crate::{Conflict, Context, Document, Holdings, Id, Kept};

/// The documents that a copy holds, without their bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// With whether each is accepted.
    pub held: BTreeMap<Id, bool>,
    pub has_begun: bool,
    contexts: BTreeMap<Id, Arc<Context>>,
    /// The retired models that it has as bases.
    bases: BTreeSet<Id>,
    conflicts: Vec<Conflict>,
    was_noted: bool,
    lost_incarnations: u64,
    /// By file, how many retired names it remembers.
    remembered: BTreeMap<String, usize>,
}

impl Inventory {
    pub fn holds(&self, id: &Id) -> bool {
        self.held.contains_key(id)
    }

    /// Whether its copy has yet to hear of a conflict, or of what a document that it holds was written for.
    pub fn lacks_facts_of(&self, own: &Holdings) -> bool {
        let is_known = |it: &Conflict| {
            (self.conflicts.iter()).any(|known| known.above.file == it.above.file && known >= it)
        };
        let mut both = (self.contexts.iter()).filter_map(|(id, it)| Some((it, own.get(id)?)));
        let mut needed = self.contexts.values().flat_map(|it| it.models());
        !own.conflicts().all(is_known)
            || self.lost_incarnations < own.lost_incarnations
            || both.any(|(theirs, own)| !theirs.covers(&own.context))
            || needed.any(|it| !self.has_basis(it) && own.bases.contains_key(it))
    }

    fn has_basis(&self, id: &Id) -> bool {
        self.holds(id) || self.bases.contains(id)
    }
}

impl Holdings {
    pub fn inventory(&self) -> Inventory {
        let ids = self.documents.keys();
        Inventory {
            held: ids.map(|id| (id.clone(), self.is_accepted(id))).collect(),
            has_begun: self.has_begun(),
            contexts: (self.contexts.iter().filter(|it| self.get(it.0).is_some()))
                .map(|(id, it)| (id.clone(), it.clone()))
                .collect(),
            bases: self.bases.keys().cloned().collect(),
            was_noted: self.was_noted(),
            lost_incarnations: self.lost_incarnations,
            conflicts: self.conflicts().cloned().collect(),
            remembered: (self.retired.keys())
                .map(|file| (file.clone(), self.delivered_names(file).count()))
                .collect(),
        }
    }

    /// The documents that the other copy doesn't hold. It may have retired some.
    pub fn lacking_in(&self, theirs: &Inventory) -> Vec<Document> {
        let lacking = self.documents().filter(|it| !theirs.holds(&it.id));
        lacking.cloned().collect()
    }

    /// Those that the other copy holds and this one has retired, with whether each was accepted.
    pub fn spent_in(&self, theirs: &Inventory) -> Vec<(Id, bool)> {
        let spent = theirs.held.keys().filter(|id| self.is_retired(id));
        spent.map(|id| (id.clone(), self.is_accepted(id))).collect()
    }

    /// The same for every retired name of those files of which the other copy knows fewer. With them, it can
    /// give a retry the answer that it had here.
    pub fn unknown_in(
        &self,
        theirs: &Inventory,
        is_shared: impl Fn(&str) -> bool,
    ) -> Vec<(Id, bool)> {
        let is_behind = |file: &&String| {
            let held = theirs
                .held
                .keys()
                .filter(|it| it.name.file == **file && self.is_retired(it));
            let known = theirs.remembered.get(*file).unwrap_or(&0) + held.count();
            // The highest and revision 0 may each take another's place.
            known
                < self
                    .delivered_names(file)
                    .count()
                    .min(crate::REMEMBERED - 2)
        };
        let files = self
            .retired
            .keys()
            .filter(|it| theirs.has_begun && is_shared(it));
        let names = files
            .filter(is_behind)
            .flat_map(|it| self.delivered_names(it));
        names.filter(|it| !theirs.holds(&it.0)).collect()
    }

    /// The retired ones but for revision 0, which copies may differ in.
    fn delivered_names(&self, file: &str) -> impl Iterator<Item = (Id, bool)> {
        let all = self.retired[file]
            .in_order()
            .filter(|it| it.0.0 != Revision::FIRST);
        all.map(move |(version, was_accepted)| (id_of(file, version), was_accepted))
    }

    /// The models that documents here were written for, and that only the other copy has.
    pub fn bases_wanted_from(&self, theirs: &Inventory) -> Vec<Id> {
        let is_offered =
            |it: &&Id| theirs.bases.contains(it) || theirs.holds(it) && self.is_retired(it);
        let lacking = self
            .needed()
            .into_iter()
            .filter(|it| self.basis(it).is_none());
        lacking.filter(is_offered).cloned().collect()
    }

    /// Those of the `wanted` that fit in so many bytes, and at least one. No lot is split.
    pub fn batch(&self, wanted: &[Id], mut bytes: usize) -> Vec<Document> {
        let (mut batch, all) = (BTreeMap::new(), BTreeSet::from_iter(wanted));
        for document in wanted.iter().filter_map(|it| self.basis(it)) {
            let others = document.context.lot.iter().filter(|it| all.contains(it));
            for member in others.filter_map(|it| self.get(it)).chain([document]) {
                if batch.insert(&member.id, member.clone()).is_none() {
                    bytes = bytes.saturating_sub(member.bytes.len());
                }
            }
            if bytes == 0 {
                break;
            }
        }
        batch.into_values().collect()
    }
}

impl Kept {
    /// Takes the other copy's verdicts, contexts and conflicts. `theirs` must be no older than `spent`.
    ///
    /// What it has retired goes only once this copy has all that it holds. Otherwise a document
    /// could be dropped here while the one that replaced it is on a single disk.
    pub async fn follow(&self, theirs: &Inventory, spent: Vec<(Id, bool)>) -> io::Result<()> {
        let theirs = theirs.clone();
        self.change(move |writer, disk| {
            let verdicts = theirs.held.clone().into_iter().chain(spent.clone());
            writer.accept(disk, verdicts.filter(|it| it.1).map(|it| it.0).collect())?;
            writer.add_conflicts(disk, theirs.conflicts.clone())?;
            let is_news = |(id, it): &(Id, Arc<Context>)| {
                (writer.holdings.get(id)).is_some_and(|own| !own.context.covers(it))
            };
            let contexts = theirs.contexts.clone().into_iter().filter(is_news);
            let contexts = contexts.map(|(id, it)| Fact::Context(id, it)).collect();
            writer.record(disk, contexts)?;
            let own = &writer.holdings;
            let has_all = theirs.held.keys().all(|id| own.knows(id));
            let begins = has_all && theirs.has_begun && !own.has_begun();
            let shared = (!own.is_shared()).then_some(Fact::Shared);
            // People copy the first files to both machines.
            let first = theirs
                .held
                .keys()
                .filter(|it| it.name.revision == Revision::FIRST);
            let moving = begins.then(|| Fact::Moving(first.cloned().collect()));
            let noted = (has_all && theirs.was_noted && !own.was_noted()).then_some(Fact::Noted);
            let lost = Some(theirs.lost_incarnations).filter(|it| *it > own.lost_incarnations);
            let facts = [shared, moving, noted, lost.map(Fact::LostIncarnations)];
            writer.record(disk, facts.into_iter().flatten().collect())?;
            writer.finish_moving(disk)?;
            let spent = spent.into_iter().filter(|_| has_all);
            let (known, unknown): (Vec<_>, _) = spent.partition(|it| writer.holdings.knows(&it.0));
            let names = unknown.into_iter().flat_map(|(id, was_accepted)| {
                let verdict = was_accepted.then(|| Fact::Accepted(id.clone()));
                verdict.into_iter().chain([Fact::Retired(id)])
            });
            writer.record(disk, names.collect())?;
            writer.retire(disk, known.into_iter().map(|it| it.0).collect())
        })
        .await
    }
}
