//! What one copy holds at one moment.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;
use std::sync::Arc;

use ledger::Revision;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::retired::{Retired, Version};
use crate::{Answer, Context, Document, Id, Name};

const LAST: Revision = Revision {
    epoch: u64::MAX,
    number: u64::MAX,
    amendment: u64::MAX,
};

/// The documents that are synced, with what is known of each. It only ever learns more.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Holdings {
    pub(crate) documents: BTreeMap<Id, Document>,
    /// Models that no longer count, and that some of those were written for.
    pub(crate) bases: BTreeMap<Id, Document>,
    /// Each is synced before its document is.
    pub(crate) contexts: BTreeMap<Id, Arc<Context>>,
    /// The members of lots that are being written. They count as absent, so no crash leaves half of one.
    pub(crate) unfinished: BTreeSet<Id>,
    /// Of those that are not retired.
    accepted: BTreeSet<Id>,
    pub(crate) retired: BTreeMap<String, Arc<Retired>>,
    /// By file.
    conflicts: BTreeMap<String, Conflict>,
    /// Files that lay beside the first ones, and are named like them, and links that were among them. Each is
    /// harmless while it has these bytes.
    litter: BTreeMap<String, Digest>,
    was_noted: bool,
    /// How many ranges of amendments were given out by incarnations that the registry has forgotten.
    pub(crate) lost_incarnations: u64,
    has_begun: bool,
    is_shared: bool,
    /// The first start's documents, until their plain files have been removed.
    pub(crate) moving: Vec<Id>,
}

/// A document that may be its sender's latest has got 409, or has lost to a number that a receiver gave.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Conflict {
    /// Its file, and the revision that must be passed to end it.
    pub above: Name,
    /// Whether what stands may well be outdated, so that the file counts as refused.
    pub holds: bool,
    pub cause: String,
}

/// One thing that is known. These are stored, so add variants only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Fact {
    Moving(Vec<Id>),
    Begun,
    Shared,
    Accepted(Id),
    Retired(Id),
    Forgotten(Id),
    Context(Id, Arc<Context>),
    Unfinished(Vec<Id>),
    Finished(Vec<Id>),
    Conflict(Conflict),
    /// This revision has been accepted elsewhere.
    Passed(Name),
    Litter(String, Digest),
    Noted,
    LostIncarnations(u64),
}

fn versions(revisions: RangeInclusive<Revision>) -> RangeInclusive<Version> {
    (*revisions.start(), Digest([0; 32]))..=(*revisions.end(), Digest([u8::MAX; 32]))
}

pub(crate) fn id_of(file: &str, (revision, digest): Version) -> Id {
    let name = Name::new(file, revision);
    Id { name, digest }
}

fn ids(file: &str, revisions: RangeInclusive<Revision>) -> RangeInclusive<Id> {
    let (first, last) = versions(revisions).into_inner();
    id_of(file, first)..=id_of(file, last)
}

fn version(id: &Id) -> Version {
    (id.name.revision, id.digest)
}

impl Holdings {
    /// Those that are not retired, by file and then in rising revision.
    pub fn documents(&self) -> impl DoubleEndedIterator<Item = &Document> {
        self.documents.values()
    }

    /// The same, of one file.
    pub fn of<'a>(&'a self, file: &str) -> impl DoubleEndedIterator<Item = &'a Document> + use<'a> {
        (self.documents.range(ids(file, Revision::FIRST..=LAST))).map(|it| it.1)
    }

    /// Those of which a document is held.
    pub fn files(&self) -> impl Iterator<Item = &str> {
        let next = |last: &&Id| {
            let end = ids(&last.name.file, LAST..=LAST).into_inner().1;
            Some(self.documents.range((Excluded(end), Unbounded)).next()?.0)
        };
        std::iter::successors(self.documents.keys().next(), next).map(|it| &*it.name.file)
    }

    pub fn get(&self, id: &Id) -> Option<&Document> {
        self.documents.get(id)
    }

    /// One of a [`crate::Basis`]'s models, though it may be retired. `None` if its bytes were damaged, or have
    /// yet to come from the other copy.
    pub fn basis(&self, id: &Id) -> Option<&Document> {
        self.get(id).or_else(|| self.bases.get(id))
    }

    /// The models that documents were written for.
    pub(crate) fn needed(&self) -> BTreeSet<&Id> {
        self.contexts.values().flat_map(|it| it.models()).collect()
    }

    /// Whether an active copy has accepted it, though it may have been retired since.
    pub fn is_accepted(&self, id: &Id) -> bool {
        self.accepted.contains(id) || self.retirement(id) == Some(true)
    }

    pub fn is_retired(&self, id: &Id) -> bool {
        !self.documents.contains_key(id) && self.retirement(id).is_some()
    }

    /// Whether it is held or retired.
    pub fn knows(&self, id: &Id) -> bool {
        self.documents.contains_key(id) || self.retirement(id).is_some()
    }

    /// Every id of a file that is held, retired or lost, in no order.
    pub fn ids<'a>(&'a self, file: &'a str) -> impl Iterator<Item = Id> {
        let all = self.versions(file, Revision::FIRST..=LAST);
        BTreeSet::from_iter(all.into_iter().flatten())
            .into_iter()
            .map(|it| id_of(file, it))
    }

    /// The digests that are known under a name. More than one is a dispute.
    pub fn digests(&self, name: &Name) -> BTreeSet<Digest> {
        let all = self.versions(&name.file, name.revision..=name.revision);
        all.into_iter().flatten().map(|it| it.1).collect()
    }

    /// Whether copies have kept different bytes under this name.
    pub fn is_disputed(&self, name: &Name) -> bool {
        self.digests(name).len() > 1
    }

    /// Refuses other bytes under a name that is taken.
    pub(crate) fn check_name(&self, id: &Id) -> Result<(), Answer> {
        let taken = self.digests(&id.name);
        if taken.is_empty() || taken.contains(&id.digest) {
            return Ok(());
        }
        let highest = self.highest(&id.name.file).unwrap_or_default();
        Err(Answer::Conflict(format!(
            "{}: that revision has other bytes. Send it with a revision above {highest}, or raise \
             the epoch if its feed has lost count",
            id.name
        )))
    }

    /// The highest revision of a file that was ever kept, valid or not.
    pub fn highest(&self, file: &str) -> Option<Revision> {
        let all = self.versions(file, Revision::FIRST..=LAST).into_iter();
        all.filter_map(|mut it| Some(it.next_back()?.0)).max()
    }

    /// The highest that was accepted.
    pub fn standing(&self, file: &str) -> Option<Revision> {
        let held = self.accepted.range(ids(file, Revision::FIRST..=LAST));
        let held = held.map(|it| it.name.revision).next_back();
        let mut retired = self
            .retired
            .get(file)
            .into_iter()
            .flat_map(|it| &it.verdicts);
        held.max(
            retired
                .rfind(|it| *it.1 || Some(it.0.0) < held)
                .map(|it| it.0.0),
        )
    }

    /// Accepted documents whose bytes were damaged or deleted, with no higher one accepted since.
    pub fn lost(&self) -> impl Iterator<Item = &Id> {
        (self.accepted.iter()).filter(|it| self.get(it).is_none() && !self.is_passed(&it.name))
    }

    /// Whether a higher revision of that file has been accepted.
    pub fn is_passed(&self, name: &Name) -> bool {
        self.standing(&name.file) > Some(name.revision)
    }

    /// Each file's last, until a higher revision is accepted.
    pub fn conflicts(&self) -> impl Iterator<Item = &Conflict> {
        (self.conflicts.values()).filter(|it| !self.is_passed(&it.above))
    }

    /// Whether that conflict stands, and is news.
    pub fn lacks(&self, conflict: &Conflict) -> bool {
        !self.is_passed(&conflict.above)
            && self.conflicts.get(&conflict.above.file) < Some(conflict)
    }

    /// Whether the first start is over, after which a plain file is refused.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    pub(crate) fn is_litter(&self, entry: &str, digest: Digest) -> bool {
        self.litter.get(entry) == Some(&digest)
    }

    /// See [`crate::Kept::mark_noted`].
    pub fn was_noted(&self) -> bool {
        self.was_noted
    }

    /// Whether it has ever had another copy, which may hold higher revisions.
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// Those that are held, accepted and retired, each in rising order.
    fn versions(
        &self,
        file: &str,
        revisions: RangeInclusive<Revision>,
    ) -> [Box<dyn DoubleEndedIterator<Item = Version> + '_>; 3] {
        let (ids, versions) = (ids(file, revisions.clone()), versions(revisions));
        let retired = self.retired.get(file).map(|it| it.verdicts.range(versions));
        [
            Box::new(self.documents.range(ids.clone()).map(|it| version(it.0))),
            Box::new(self.accepted.range(ids).map(version)),
            Box::new(retired.into_iter().flatten().map(|it| *it.0)),
        ]
    }

    /// Whether it was accepted, if it is remembered.
    fn retirement(&self, id: &Id) -> Option<bool> {
        let retired = self.retired.get(&id.name.file)?;
        retired.verdicts.get(&version(id)).copied()
    }

    /// With the context that is known for it, if it has none.
    pub(crate) fn hold(&mut self, mut document: Document) {
        if let Some(context) = self.contexts.get(&document.id) {
            document.context = context.clone();
        }
        self.documents.insert(document.id.clone(), document);
    }

    pub(crate) fn learn(&mut self, fact: Fact) {
        match fact {
            Fact::Moving(ids) => (self.has_begun, self.moving) = (true, ids),
            Fact::Begun => (self.has_begun, self.moving) = (true, Vec::new()),
            Fact::Litter(entry, digest) => drop(self.litter.insert(entry, digest)),
            Fact::LostIncarnations(count) => self.lost_incarnations = count,
            Fact::Noted => self.was_noted = true,
            Fact::Shared => self.is_shared = true,
            Fact::Accepted(id) => drop(self.accepted.insert(id)),
            Fact::Retired(id) => self.retire(id),
            Fact::Forgotten(id) => {
                self.documents.remove(&id);
                self.contexts.remove(&id);
                self.accepted.remove(&id);
                if let Some(retired) = self.retired.get_mut(&id.name.file) {
                    Arc::make_mut(retired).remove(version(&id));
                }
            }
            Fact::Context(id, more) => {
                let context = self.contexts.entry(id.clone()).or_default();
                Arc::make_mut(context).merge(&more);
                if let Some(held) = self.documents.get_mut(&id) {
                    held.context = context.clone();
                }
            }
            Fact::Unfinished(ids) => self.unfinished.extend(ids),
            Fact::Finished(ids) => self.unfinished.retain(|it| !ids.contains(it)),
            Fact::Conflict(it) => drop(self.conflicts.insert(it.above.file.clone(), it)),
            Fact::Passed(name) => (self.conflicts)
                .retain(|file, it| *file != name.file || it.above.revision >= name.revision),
        }
    }

    fn retire(&mut self, id: Id) {
        self.documents.remove(&id);
        self.contexts.remove(&id);
        let was_accepted = self.accepted.remove(&id);
        let retired = self.retired.entry(id.name.file.clone()).or_default();
        Arc::make_mut(retired).add(version(&id), was_accepted);
    }

    /// The fewest facts that say all of this.
    pub(crate) fn facts(&self) -> Vec<Fact> {
        let mut facts = Vec::new();
        facts.extend(self.has_begun.then_some(Fact::Begun));
        facts.extend((!self.moving.is_empty()).then(|| Fact::Moving(self.moving.clone())));
        facts.extend(self.is_shared.then_some(Fact::Shared));
        facts.extend(self.was_noted.then_some(Fact::Noted));
        facts.extend(
            self.litter
                .iter()
                .map(|it| Fact::Litter(it.0.clone(), *it.1)),
        );
        facts.extend(
            (self.lost_incarnations > 0).then_some(Fact::LostIncarnations(self.lost_incarnations)),
        );
        for (file, retired) in &self.retired {
            for (version, was_accepted) in retired.in_order() {
                let id = id_of(file, version);
                facts.extend(was_accepted.then(|| Fact::Accepted(id.clone())));
                facts.push(Fact::Retired(id));
            }
        }
        // One whose bytes were lost may come back from the other copy.
        facts.extend(self.accepted.iter().cloned().map(Fact::Accepted));
        let contexts = self.contexts.clone().into_iter();
        facts.extend(contexts.map(|(id, it)| Fact::Context(id, it)));
        let unfinished = Vec::from_iter(self.unfinished.iter().cloned());
        facts.extend((!unfinished.is_empty()).then_some(Fact::Unfinished(unfinished)));
        facts.extend(self.conflicts().cloned().map(Fact::Conflict));
        facts
    }
}
