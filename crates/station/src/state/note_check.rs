//! Holds the inputs in use against the registry's [`Note`], and keeps that up to date.
//!
//! The note never falls. A copy that lacks a list or a row that it cites does no work on that period.

use std::collections::BTreeMap;
use std::sync::Arc;

use documents::{Id, Name, Revision};
use grid::{AreaFiles, PERIOD};
use jiff::Timestamp;
use planted::Bug;

use super::State;
use super::note::{Citation, Note};
use crate::inputs::{Current, FIXED_NAMES, Inputs};
use crate::record::{Entry, Record};

#[derive(Default)]
pub struct NoteCheck {
    /// All that it has heard and, while it is active, all that it has used.
    pub note: Note,
    /// The cited documents that it lacks, though some of each may have been replaced.
    lacking: Vec<Citation>,
    /// By file, what to say of those that matter.
    missed: BTreeMap<String, String>,
    /// The inputs that were last held against it, from which time on, and whether as the active copy.
    reviewed: Option<(Current, Timestamp, bool)>,
}

impl NoteCheck {
    /// A start may go on without the registry, on a folder that has been put back.
    pub fn of(record: &Record) -> Self {
        let mut own = Self::default();
        let cited = record.cited.iter().filter(|_| !record.is_foreign);
        cited.for_each(|it| own.note.cite(it.clone()));
        own
    }

    pub fn hear(&mut self, note: Note) {
        self.note.hear(note);
        self.reviewed = None;
    }
}

/// What a copy has to judge documents by the note.
#[derive(Clone)]
pub struct NoteCitations {
    note: Note,
    /// Each that may have salted it.
    networks: Vec<Id>,
}

impl NoteCitations {
    fn cites(&self, name: &Name, digest: Option<summary::Digest>) -> bool {
        let mut cited = self.note.cited().iter();
        cited.any(|it| {
            (&it.file, it.revision) == (&name.file, name.revision)
                && self.networks.iter().any(|salt| it.has_bytes(digest, salt))
        })
    }

    /// Whether an active copy has used just this document.
    pub fn vouches_for(&self, id: &Id) -> bool {
        self.cites(&id.name, Some(id.digest))
    }

    /// Whether this list had been removed before the upgrade from 0.5.0.
    pub fn was_removed(&self, name: &Name) -> bool {
        self.cites(name, None)
    }
}

impl State {
    /// Any of the `networks` may have salted the note.
    pub fn note_citations(&self, networks: Vec<Id>) -> NoteCitations {
        let note = self.note_check.note.clone();
        NoteCitations { note, networks }
    }

    pub fn noted_revision(&self, file: &str) -> Option<Revision> {
        self.note_check.note.highest(file)
    }

    /// What the registry should keep, while this copy is active.
    pub fn to_note(&self) -> Option<Note> {
        self.role.is_confirmed.then(|| self.note_check.note.clone())
    }

    /// By file, each that it lacks for a period that has yet to end.
    pub(super) fn missed(&self) -> &BTreeMap<String, String> {
        &self.note_check.missed
    }

    pub fn has_all_that_is_noted(&self) -> bool {
        let NoteCheck {
            note,
            lacking,
            reviewed,
            ..
        } = &self.note_check;
        note.is_numbered() && reviewed.is_some() && lacking.is_empty()
    }

    pub fn has_missed_input(&self) -> bool {
        !self.missed().is_empty()
    }

    /// Why it can't work on so many periods from `start` on.
    pub(super) fn lack(&self, start: Timestamp, periods: usize) -> Option<String> {
        let end = start + PERIOD * periods as i32;
        let mut lacks = self.lacks_from(start);
        lacks.find(|it| it.1 < end).map(|it| self.call_for(it.0))
    }

    /// With the first period from `start` on that each is needed for.
    fn lacks_from(&self, start: Timestamp) -> impl Iterator<Item = (&Citation, Timestamp)> {
        self.note_check.lacking.iter().filter_map(move |cited| {
            let own =
                self.revision.used.iter().filter(|it| {
                    it.id.name.file == cited.file && it.id.name.revision > cited.revision
                });
            let higher = self.note_check.note.above(cited);
            let first = cited.first_uncovered(start, higher.chain(own.map(|it| &it.periods)));
            Some((cited, first?))
        })
    }

    fn call_for(&self, cited: &Citation) -> String {
        let Citation { file, revision, .. } = cited;
        let what = match *revision {
            Revision::FIRST => "another one".into(),
            _ => Name::new(file, *revision).to_string(),
        };
        let cure = match self.role.is_paired {
            true => "start the other copy, or deliver it again",
            false => "deliver it again",
        };
        format!("{file}: the area has used {what}, which this copy lacks: {cure}")
    }

    /// No earlier period can get outputs.
    fn first_open_period(&self) -> Timestamp {
        let Some(heard) = &self.heard else {
            return self.horizon.cycle.map_or(Timestamp::MIN, |it| it.0);
        };
        match heard.is_live {
            true => crate::record::period_at(self.time(), heard.start).min(heard.start),
            false => heard.start,
        }
    }

    /// A lone copy's verdicts stand, though the registry has yet to confirm it.
    fn may_cite(&self) -> bool {
        self.role.is_confirmed || !self.role.is_paired && self.heard.is_some()
    }

    pub(super) fn review_note(&mut self) {
        let (start, is_active) = (self.first_open_period(), self.may_cite());
        let is_reviewed = self.note_check.reviewed.as_ref().is_some_and(|it| {
            Arc::ptr_eq(&it.0, &self.revision) && (it.1, it.2) == (start, is_active)
        });
        let (Ok(inputs), false) = (self.revision.value.clone(), is_reviewed) else {
            return;
        };
        self.note_check.reviewed = Some((self.revision.clone(), start, is_active));
        let before = std::mem::take(&mut self.note_check.lacking);
        self.compare_with_note(&inputs, start);
        let missed = self.lacks_from(start);
        self.note_check.missed =
            (missed.map(|it| (it.0.file.clone(), self.call_for(it.0)))).collect();
        if self.note_check.lacking != before {
            self.change();
        }
        let cited = self.note_check.note.cited();
        if is_active && cited != self.record.cited {
            self.note(Entry::Cited(cited.into()));
        }
    }

    fn compare_with_note(&mut self, inputs: &Inputs, start: Timestamp) {
        let may_cite = self.may_cite() && !self.revision.is_provisional;
        let (used, NoteCheck { note, lacking, .. }) = (&self.revision.used, &mut self.note_check);
        let ids = || used.iter().map(|it| &it.id);
        let Some(network) = ids().find(|it| it.name.file == inputs.network_file) else {
            return;
        };
        // A copy alone may begin afresh with any plain files, since no sender was promised those.
        let is_binding = |revision| self.role.is_paired || revision > Revision::FIRST;
        note.retain(|it| is_binding(it.revision));
        let is_read = |file: &str| FIXED_NAMES.contains(&file) || file == inputs.network_file;
        let is_lacking = |cited: &&Citation| {
            let own = ids().filter(|it| it.name.file == cited.file);
            let own = own.filter(|it| it.name.revision <= cited.revision);
            is_read(&cited.file)
                && !cited.is_met_by(own.max(), network)
                && !Bug::NoteUnheeded.is_planted()
        };
        *lacking = note.cited().iter().filter(is_lacking).cloned().collect();
        if !may_cite {
            return;
        }
        if Bug::NoteFalls.is_planted() {
            note.retain(|_| false);
        }
        for it in used.iter().filter(|it| is_binding(it.id.name.revision)) {
            let Name { file, revision } = &it.id.name;
            if !(lacking.iter()).any(|it| (&it.file, it.revision) == (file, *revision)) {
                note.cite(Citation::of(&it.id, it.periods.clone(), network));
            }
        }
        note.prune(start);
        // Only the newest settings say which network is read.
        let lacks_settings =
            |it: &Citation| it.file == AreaFiles::SETTINGS && note.cited().contains(it);
        if !lacking.iter().any(lacks_settings) {
            note.retain(|it| is_read(&it.file));
        }
    }
}
