//! What a document was written for, and what it came with. That is fixed when it is first kept, so no
//! stop, backlog or link changes its meaning.

use std::collections::BTreeSet;

use ledger::Revision;
use serde::{Deserialize, Serialize};

use crate::{Document, Holdings, Id};

/// What the store must know of a role's files.
#[derive(Clone, Copy)]
pub struct Rules {
    pub kind: fn(&str) -> Kind,
    /// Whether the rows of the first file get their meaning from the second.
    pub rests_on: fn(&str, &str) -> bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its highest revision stands whole, and must fit each model that comes after it.
    Whole,
    /// Its rows stay in the units of the model that they were written for.
    Forecast,
    /// It stands alone, may come in great numbers, and keeps no other file waiting.
    Reading,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Context {
    /// The documents of its request, itself among them, which count together or not at all. It is empty
    /// for one that came alone.
    pub lot: BTreeSet<Id>,
    /// One for each copy that was given it by its sender, unless they agree.
    pub bases: BTreeSet<Basis>,
}

/// What one copy had when it was given a document.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Basis {
    /// Of each file that it rests on, the one in its own request. Failing that, the highest accepted one and
    /// those above that, which may be unreadable. [`Holdings::basis`] has their bytes.
    pub models: BTreeSet<Id>,
    /// The highest revision of its own file. A number that a receiver gave it replaces only that much.
    pub after: Revision,
    /// Its file has had these models from this revision on.
    since: Revision,
    /// The same for the models before these.
    former_since: Option<Revision>,
}

impl Basis {
    /// Highest first. It was written for the first of these that can be read.
    pub fn of<'a>(&'a self, file: &'a str) -> impl Iterator<Item = &'a Id> {
        (self.models.iter().rev()).filter(move |it| it.name.file == file)
    }

    fn has_same_highest(&self, other: &Self) -> bool {
        let mut files = self.models.union(&other.models).map(|it| &it.name.file);
        files.all(|it| self.of(it).next() == other.of(it).next())
    }
}

impl Context {
    /// Whether it says all that the other does.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        self.lot.is_superset(&other.lot) && self.bases.is_superset(&other.bases)
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.lot.extend(other.lot.iter().cloned());
        self.bases.extend(other.bases.iter().cloned());
    }

    pub fn models(&self) -> impl Iterator<Item = &Id> {
        self.bases.iter().flat_map(|it| &it.models)
    }
}

impl Rules {
    pub(crate) fn is_reading(self, file: &str) -> bool {
        (self.kind)(file) == Kind::Reading
    }

    /// Makes the documents of one request a lot.
    pub fn bind(self, documents: &mut [Document]) {
        let mut members = Vec::from_iter(documents);
        members.retain(|it| !self.is_reading(&it.id.name.file));
        let lot = BTreeSet::from_iter(members.iter().map(|it| it.id.clone()));
        for member in members.into_iter().filter(|_| lot.len() > 1) {
            std::sync::Arc::make_mut(&mut member.context).lot = lot.clone();
        }
    }

    /// Gives a basis to each that has none. They were found together, after all of the `holdings`.
    pub fn ground(self, holdings: &Holdings, documents: &mut [Document]) {
        let first = documents.iter().map(|it| it.id.clone());
        let first = BTreeSet::from_iter(first.filter(|it| it.name.revision == Revision::FIRST));
        for document in documents {
            let Document { id, context, .. } = document;
            if let Some(held) = holdings.get(id).filter(|_| context.bases.is_empty()) {
                *context = held.context.clone();
            } else if context.bases.is_empty() && !self.is_reading(&id.name.file) {
                let with = if first.contains(id) {
                    &first
                } else {
                    &context.lot
                };
                let basis = self.basis(holdings, id, with);
                std::sync::Arc::make_mut(context).bases.insert(basis);
            }
        }
    }

    fn basis(self, holdings: &Holdings, id: &Id, with: &BTreeSet<Id>) -> Basis {
        let (file, revision) = (&*id.name.file, id.name.revision);
        let is_model = |it: &&Id| (self.rests_on)(file, &it.name.file);
        let own = Vec::from_iter(with.iter().filter(is_model));
        let held = holdings.files().filter(|it| (self.rests_on)(file, it));
        let held = held.filter(|it| own.iter().all(|own| own.name.file != *it));
        let held = held.flat_map(|it| holdings.of(it)).map(|it| &it.id);
        let held = held.filter(|it| !holdings.is_passed(&it.name));
        let mut basis = Basis {
            models: held.chain(own.iter().copied()).cloned().collect(),
            after: holdings.highest(file).unwrap_or_default(),
            since: revision,
            former_since: None,
        };
        let others = holdings.of(file).filter_map(|it| {
            let basis = it.context.bases.first()?;
            Some((it.id.name.revision, basis))
        });
        let (below, above): (Vec<_>, Vec<_>) = others.partition(|it| it.0 < revision);
        if (self.kind)(file) == Kind::Forecast && own.is_empty() && holdings.is_passed(&id.name) {
            // It is late, so models that were sent after it may have overtaken it.
            let same = above.iter().find(|it| it.1.since < revision);
            // The revision just below may be retired, and a lower one be for yet other models.
            let former = || {
                let mut next = above.iter().filter_map(|it| it.1.former_since);
                let since = next.find(|it| *it < revision)?;
                below
                    .iter()
                    .rfind(|it| it.1.since == since && !it.1.models.is_empty())
            };
            let same = same.or_else(former).map(|it| it.1.clone());
            let unknown = Basis {
                since: revision,
                ..Basis::default()
            };
            basis = Basis {
                after: basis.after,
                ..same.unwrap_or(unknown)
            };
        } else if let Some((_, last)) = below.last() {
            (basis.since, basis.former_since) = match last.has_same_highest(&basis) {
                true => (last.since, last.former_since),
                false => (revision, Some(last.since)),
            };
        }
        basis
    }

    /// For documents that release 0.6.0 kept, or whose part of the index is damaged.
    pub(crate) fn infer(self, holdings: &Holdings) -> Vec<(Id, Context)> {
        let infer = |own: &Document| {
            let mut basis = self.basis(holdings, &own.id, &BTreeSet::new());
            let is_later = |it: &Id| {
                let model = holdings
                    .get(it)
                    .filter(|_| it.name.revision != Revision::FIRST);
                model.is_some_and(|it| it.arrived > own.arrived)
            };
            if (self.kind)(&own.id.name.file) == Kind::Whole && holdings.is_accepted(&own.id) {
                basis.models.retain(|it| holdings.is_accepted(it));
            } else {
                basis
                    .models
                    .retain(|it| holdings.is_accepted(it) || !is_later(it));
            }
            if (self.kind)(&own.id.name.file) == Kind::Forecast && basis.models.iter().any(is_later)
            {
                basis.models.clear();
            }
            let (lot, bases) = (BTreeSet::new(), [basis].into());
            (own.id.clone(), Context { lot, bases })
        };
        let all = holdings
            .documents()
            .filter(|it| it.context.bases.is_empty());
        (all.filter(|it| !self.is_reading(&it.id.name.file))
            .map(infer))
        .collect()
    }
}
