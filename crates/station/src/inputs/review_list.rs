//! The documents that one review goes through, and the verdict on each.

use std::collections::{BTreeMap, BTreeSet};

use documents::{Document, Holdings, Id, Name, Revision};
use grid::table::Table;

use super::arrival::Arrivals;
use crate::clock::{Now, Sighting};

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Accepted,
    /// It is judged again when the model, the cycle or the time changes.
    Refused(String),
    /// Higher revisions had replaced all of it before it came.
    Replaced,
    /// No input has its name, but new settings may make it the network.
    Unread,
}

/// The plain files that an area starts with, until they are kept.
#[derive(Clone, Default, PartialEq)]
pub struct First {
    pub documents: Vec<Document>,
    /// Those that an earlier release had in force.
    pub accepted: BTreeSet<Id>,
    /// By file, why the folder can't be taken to lack it.
    pub doubts: BTreeMap<String, String>,
    /// By file, why the one in the folder stays there, in place of following the one that was in force.
    pub strays: BTreeMap<String, String>,
}

pub struct ReviewList<'a> {
    pub holdings: &'a Holdings,
    /// Those that are left to another review.
    pub resting: BTreeSet<Id>,
    /// By file, in rising revision.
    pub by_file: BTreeMap<&'a str, Vec<&'a Document>>,
    /// Those that are kept as accepted.
    pub settled: BTreeSet<&'a Id>,
    /// By file, the accepted one with the highest revision. A backlog asks for it very often.
    pub standing: BTreeMap<&'a str, &'a Document>,
    /// The names under which the two copies have kept different bytes. Those count as invalid.
    pub disputed: BTreeSet<&'a Name>,
    /// This process's own. The `settled` ones come first.
    pub verdicts: &'a mut BTreeMap<Id, Verdict>,
    pub sightings: &'a BTreeMap<Id, Sighting>,
    pub arrivals: &'a Arrivals,
    pub now: Now,
    pub may_judge: bool,
    /// As [`super::InForce::misread`].
    pub misread: BTreeMap<String, String>,
    /// Whether anything has changed that a refusal may have rested on.
    pub may_relent: bool,
}

impl<'a> ReviewList<'a> {
    pub fn of(&self, file: &str) -> impl DoubleEndedIterator<Item = &'a Document> {
        self.by_file.get(file).into_iter().flatten().copied()
    }

    pub fn verdict(&self, document: &Document) -> Option<&Verdict> {
        match self.settled.contains(&document.id) {
            true => Some(&Verdict::Accepted),
            false => self.verdicts.get(&document.id),
        }
    }

    pub fn is_accepted(&self, document: &Document) -> bool {
        self.verdict(document) == Some(&Verdict::Accepted)
    }

    pub fn accepted(&self, file: &str) -> Vec<&'a Document> {
        self.of(file).filter(|it| self.is_accepted(it)).collect()
    }

    /// The accepted one with the highest revision.
    pub fn highest(&self, file: &str) -> Option<&'a Document> {
        self.standing.get(file).copied()
    }

    /// Judges the spare columns of a new document of readings.
    pub fn check_spare(&mut self, document: &Document, read: &[&str]) -> grid::Result<()> {
        let file = &document.id.name.file;
        let spare = |it: &Document| Table::parse(file, &it.bytes, read).map(|it| it.spare(read));
        let own = spare(document)?;
        let Err(cause) = own.check() else {
            self.misread.remove(file);
            return Ok(());
        };
        own.check_after(self.highest(file).and_then(|it| spare(it).ok()).as_ref())?;
        self.misread.insert(file.clone(), cause.to_string());
        Ok(())
    }

    /// Whether a higher revision is accepted.
    pub fn is_passed(&self, document: &Document) -> bool {
        let name = &document.id.name;
        (self.highest(&name.file)).is_some_and(|it| it.id.name.revision > name.revision)
    }

    /// Those that may yet be accepted.
    pub fn open(&self, file: &str) -> Vec<&'a Document> {
        let is_open = |it: &&Document| {
            !matches!(
                self.verdict(it),
                Some(Verdict::Accepted | Verdict::Replaced)
            ) && !self.disputed.contains(&it.id.name)
                && !self.resting.contains(&it.id)
        };
        self.of(file).filter(is_open).collect()
    }

    /// Those of them that are to be judged now.
    pub fn unjudged(&self, file: &str) -> Vec<&'a Document> {
        let mut open = self.open(file);
        open.retain(|it| self.may_judge && (self.may_relent || self.verdict(it).is_none()));
        open
    }

    pub fn find_standing(&mut self) {
        let last = |file: &&'a str| Some((*file, self.of(file).rfind(|it| self.is_accepted(it))?));
        self.standing = self.by_file.keys().filter_map(last).collect();
    }

    pub fn rule(&mut self, document: &'a Document, verdict: Verdict) {
        let file = &*document.id.name.file;
        if verdict == Verdict::Accepted && self.highest(file).is_none_or(|it| it.id < document.id) {
            self.standing.insert(file, document);
        }
        self.verdicts.insert(document.id.clone(), verdict);
    }

    /// Of those that aren't refused.
    pub fn sightings_of(&self, file: &str) -> Vec<(Revision, Sighting)> {
        let is_sound = |it: &&Document| !matches!(self.verdict(it), Some(Verdict::Refused(_)));
        let all = self.of(file).filter(is_sound);
        all.map(|it| (revision(it), self.sighting(it))).collect()
    }

    /// This process's first look at it.
    pub fn sighting(&self, document: &Document) -> Sighting {
        let known = self.sightings.get(&document.id).copied();
        known.unwrap_or_else(|| (self.arrivals.known.clock).sighting(document.arrived, self.now))
    }
}

pub fn revision(document: &Document) -> Revision {
    document.id.name.revision
}
