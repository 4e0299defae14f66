//! What one copy holds at one moment.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ledger::Revision;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::{Answer, Document, Id, Name};

/// How many retired documents of each file are remembered by name and digest.
///
/// One that is forgotten and comes again is judged and retired again, which makes it the last to be
/// forgotten. So no document is turned away unread, and copies still don't trade one for ever.
pub const REMEMBERED: usize = 4096;

/// The documents that are synced, with what is known of each. It only ever learns more.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Holdings {
    pub(crate) documents: BTreeMap<Id, Document>,
    /// Of those that are not retired.
    accepted: BTreeSet<Id>,
    /// By file, in the order of their retirement.
    retired: BTreeMap<String, Arc<VecDeque<Retired>>>,
    has_begun: bool,
    is_shared: bool,
    /// The first start's documents, until their plain files have been removed.
    pub(crate) moving: Vec<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Retired {
    revision: Revision,
    digest: Digest,
    was_accepted: bool,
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
}

impl Holdings {
    /// Those that are not retired, by file and then in rising revision.
    pub fn documents(&self) -> impl DoubleEndedIterator<Item = &Document> {
        self.documents.values()
    }

    /// The same, of one file.
    pub fn of<'a>(&'a self, file: &'a str) -> impl DoubleEndedIterator<Item = &'a Document> {
        self.documents().filter(move |it| it.id.name.file == file)
    }

    pub fn get(&self, id: &Id) -> Option<&Document> {
        self.documents.get(id)
    }

    /// Whether an active copy has accepted it, though it may have been retired since.
    pub fn is_accepted(&self, id: &Id) -> bool {
        self.accepted.contains(id) || self.retirement(id).is_some_and(|it| it.was_accepted)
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
        self.versions(file).map(move |(revision, digest)| Id {
            name: Name::new(file, revision),
            digest,
        })
    }

    /// The digests that are known under a name. More than one is a dispute.
    pub fn digests(&self, name: &Name) -> BTreeSet<Digest> {
        let versions = self.versions(&name.file);
        (versions.filter(|it| it.0 == name.revision).map(|it| it.1)).collect()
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
        self.versions(file).map(|it| it.0).max()
    }

    /// Accepted documents whose bytes were damaged or deleted, with no higher one accepted since.
    pub fn lost(&self) -> impl Iterator<Item = &Id> {
        (self.accepted.iter()).filter(|it| self.get(it).is_none() && !self.is_passed(&it.name))
    }

    /// Whether a higher revision of that file has been accepted.
    pub fn is_passed(&self, name: &Name) -> bool {
        let is_above = |it: &Id| it.name.file == name.file && it.name.revision > name.revision;
        let mut retired = self.retired_of(&name.file);
        self.accepted.iter().any(is_above)
            || retired.any(|it| it.was_accepted && it.revision > name.revision)
    }

    /// Whether the first start is over, after which a plain file is refused.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Whether it has ever had another copy, which may hold higher revisions.
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    fn versions<'a>(&'a self, file: &'a str) -> impl Iterator<Item = (Revision, Digest)> {
        let lost = self.accepted.iter().filter(|it| self.get(it).is_none());
        let ids = self.documents.keys().chain(lost);
        (ids.filter(move |it| it.name.file == file))
            .map(|it| (it.name.revision, it.digest))
            .chain(self.retired_of(file).map(|it| (it.revision, it.digest)))
    }

    fn retired_of(&self, file: &str) -> impl Iterator<Item = &Retired> {
        self.retired.get(file).into_iter().flat_map(|it| it.iter())
    }

    fn retirement(&self, id: &Id) -> Option<&Retired> {
        self.retired_of(&id.name.file).find(|it| it.is(id))
    }

    pub(crate) fn learn(&mut self, fact: Fact) {
        match fact {
            Fact::Moving(ids) => (self.has_begun, self.moving) = (true, ids),
            Fact::Begun => (self.has_begun, self.moving) = (true, Vec::new()),
            Fact::Shared => self.is_shared = true,
            Fact::Accepted(id) => drop(self.accepted.insert(id)),
            Fact::Retired(id) => self.retire(id),
            Fact::Forgotten(id) => {
                self.documents.remove(&id);
                self.accepted.remove(&id);
                if let Some(retired) = self.retired.get_mut(&id.name.file) {
                    Arc::make_mut(retired).retain(|it| !it.is(&id));
                }
            }
        }
    }

    fn retire(&mut self, id: Id) {
        self.documents.remove(&id);
        let was_accepted = self.accepted.remove(&id);
        let retired = Arc::make_mut(self.retired.entry(id.name.file.clone()).or_default());
        match retired.iter_mut().find(|it| it.is(&id)) {
            Some(known) => known.was_accepted |= was_accepted,
            None => retired.push_back(Retired {
                revision: id.name.revision,
                digest: id.digest,
                was_accepted,
            }),
        }
        if retired.len() > REMEMBERED {
            // The highest stays, since plain names are numbered above it.
            let is_highest = retired
                .iter()
                .skip(1)
                .all(|it| it.revision < retired[0].revision);
            retired.remove(is_highest.into());
        }
    }

    /// The fewest facts that say all of this.
    pub(crate) fn facts(&self) -> Vec<Fact> {
        let mut facts = Vec::new();
        facts.extend(self.has_begun.then_some(Fact::Begun));
        facts.extend((!self.moving.is_empty()).then(|| Fact::Moving(self.moving.clone())));
        facts.extend(self.is_shared.then_some(Fact::Shared));
        for (file, retired) in &self.retired {
            for it in retired.iter() {
                let (name, digest) = (Name::new(file, it.revision), it.digest);
                let id = Id { name, digest };
                facts.extend(it.was_accepted.then(|| Fact::Accepted(id.clone())));
                facts.push(Fact::Retired(id));
            }
        }
        // One whose bytes were lost may come back from the other copy.
        facts.extend(self.accepted.iter().cloned().map(Fact::Accepted));
        facts
    }
}

impl Retired {
    fn is(&self, id: &Id) -> bool {
        self.revision == id.name.revision && self.digest == id.digest
    }
}
