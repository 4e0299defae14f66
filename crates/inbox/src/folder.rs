//! Finding out what a folder holds. What can't be read is never taken as removed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use crate::arrival::Gap;
use crate::catch::{Catch, Overtaken};
use crate::entry::{Entry, FINISHING, Identity, Likeness, STANDING, Version, changed, identity};
use crate::namesake::{Company, Namesakes};
use crate::tether::Tether;
use crate::writes::Writes;
use crate::{Absence, Arrival, Arrivals, Content, File, Files, Reader};

/// What a folder says.
#[derive(Clone, Default, PartialEq)]
pub struct Found {
    /// Where it says nothing that can be believed, this has the file in force.
    pub files: Files,
    /// Why not, for each of those.
    pub unreadable: BTreeMap<String, String>,
    pub arrivals: Arrivals,
}

pub struct Folder {
    path: PathBuf,
    state: Option<PathBuf>,
    /// When an earlier process last saved the files in force.
    saved_at: Option<SystemTime>,
    identity: Option<Identity>,
    /// When the last look began that could list the folder, and whether that was the last of all.
    looked: Option<(SystemTime, Instant)>,
    was_listed: bool,
    replaced_at: Option<Instant>,
    /// Since when every look has found a sound mark. A file may be under way while that is renewed.
    marked: Option<SystemTime>,
    entries: BTreeMap<String, Entry>,
    writes: Writes,
    namesakes: Namesakes,
    /// Whether it is listened to between looks.
    pub is_watched: bool,
    /// By name, the files that came and were replaced before the last look, the oldest first.
    pub overtaken: BTreeMap<String, Vec<Overtaken>>,
}

impl Folder {
    pub fn new(path: PathBuf, state: Option<&Path>) -> Self {
        Self {
            path,
            state: state.map(Into::into),
            saved_at: state.and_then(crate::saved::saved_at),
            identity: None,
            looked: None,
            was_listed: false,
            replaced_at: None,
            marked: None,
            entries: BTreeMap::new(),
            writes: Writes::default(),
            namesakes: Namesakes::default(),
            is_watched: false,
            overtaken: BTreeMap::new(),
        }
    }

    /// Whether a file may be half written, so that it is worth looking again soon.
    pub fn is_unsettled(&self) -> bool {
        self.entries.values().any(Entry::is_unsettled)
    }

    pub fn entry(&mut self, name: &str) -> &mut Entry {
        self.entries.entry(name.into()).or_default()
    }

    /// As [`Writes::turn`].
    pub fn turn(&self, name: &str) -> u64 {
        self.writes.turn(name)
    }

    /// Notes what the inbox has itself put in the folder, or removed.
    pub fn note(&mut self, name: &str, placed: Option<(&File, Likeness)>, mut arrival: Arrival) {
        arrival.follows_loss = placed.is_some_and(|(_, own)| self.writes.skip_to(name, own.0));
        *self.entry(name) = Entry::written(&self.path.join(name), placed, arrival);
    }

    /// Reads what has changed, and whatever could not be read before. A file that has been `sent`
    /// stands in for the folder's.
    pub fn look(
        &mut self,
        reader: &impl Reader,
        in_force: &Files,
        sent: Option<(&str, &File)>,
    ) -> Found {
        let (now, listing) = ((SystemTime::now(), Instant::now()), self.list());
        let was_listed = std::mem::replace(&mut self.was_listed, listing.is_ok());
        let since = self.looked;
        self.looked = listing.is_ok().then_some(now).or(since);
        let is_first = self.identity.is_none();
        let is_same = (listing.as_ref()).is_ok_and(|it| self.identity.replace(it.0) == Some(it.0));
        if !is_same || self.writes.is_deaf() {
            self.writes = Writes::to(&self.path);
            self.is_watched.then(|| self.writes.keep_listening());
        }
        let is_copied_over = self.is_copied_over(reader);
        let before = self.marked.filter(|_| is_same);
        self.marked = crate::mark::made_at(&self.path).map(|it| before.unwrap_or(it));
        // With no listener, only the mark shows that another folder is being copied over this one.
        let has_lost_mark = before.is_some() && self.marked.is_none() && self.writes.is_deaf();
        if !is_same && !is_first || has_lost_mark {
            self.replaced_at = Some(Instant::now());
        }
        let is_filling = (self.replaced_at).is_some_and(|it| it.elapsed() < FINISHING);
        let gap = Gap {
            since,
            is_same_folder: is_same && was_listed && !is_filling,
            marked: self.marked,
        };
        let (mut found, mut missing) = (Found::default(), Vec::new());
        let (mut names, needed) = (BTreeSet::new(), self.needed(reader));
        // One file may name another.
        for _ in 0..2 {
            for name in reader.names(&found.files) {
                if !names.insert(name.clone()) {
                    continue;
                }
                if let Some((_, file)) = sent.filter(|it| it.0 == name) {
                    found.files.insert(name, file.clone());
                    continue;
                }
                let entry = self.entries.entry(name.clone()).or_default();
                let listed = listing.as_ref().map_err(String::clone);
                let before = in_force.get(&name);
                let (mut gap, writes) = (gap, &self.writes);
                gap.is_same_folder &= !is_copied_over || writes.last(&name).is_none();
                let tether = Tether {
                    folder: &self.path,
                    name: &name,
                    spare: self.state.as_deref(),
                };
                let last = entry.arrival;
                if reader.is_cumulative(&name) {
                    writes.catch(&name, Catch::begin_read);
                }
                match listed
                    .and_then(|_| entry.read(reader, tether, before, self.saved_at, gap, writes))
                {
                    Ok(Some(version)) => found.take(name.clone(), version, in_force),
                    Ok(None) => {
                        // The one in force stands, and may name another.
                        let kept = before.filter(|_| reader.absence(&name) == Absence::Mistaken);
                        found
                            .files
                            .extend(kept.map(|it| (name.clone(), it.clone())));
                        missing.push(name.clone());
                    }
                    Err(cause) => {
                        entry.fail(&self.path.join(&name), gap);
                        found.distrust(&name, in_force, cause);
                    }
                }
                if reader.is_cumulative(&name) && !entry.is_unsettled() {
                    let overtaken = writes.catch(&name, |it| it.overtaken(entry, last, gap));
                    self.overtaken.insert(name, overtaken);
                }
            }
        }
        self.writes.retain(&names);
        (self.entries).retain(|name, _| names.contains(name) || sent.is_some());
        if let Ok((_, others)) = listing {
            let others = Vec::from_iter(others.iter().filter(|it| !names.contains(*it)));
            let is_watched = gap.is_same_folder && !is_copied_over;
            self.find_namesakes(reader, &others, is_watched, sent.unzip().0, &mut found);
            let is_needed = |name: &&String| reader.absence(name) == Absence::Mistaken;
            // A folder can be emptied and filled again between two looks.
            let has_stayed = needed.is_empty() || !needed.is_disjoint(&self.needed(reader));
            let is_whole = is_same
                && has_stayed
                && !(missing.iter().filter(is_needed)).any(|name| in_force.contains_key(name));
            let removals = self.note_removals(&missing, gap);
            for name in &missing {
                let misnamed = others.iter().find(|it| reader.is_misnamed(name, it, true));
                let entry = self.entries.entry(name.clone()).or_default();
                let is_alone = |at: &Instant| {
                    removals.iter().all(|(other, then)| {
                        let apart = *at.max(then) - *at.min(then);
                        other == name
                            || reader.absence(other) == Absence::Usual
                            || apart > FINISHING
                    })
                };
                (entry.arrival).take_if(|it| {
                    it.content == Content::Removed && !is_whole && in_force.contains_key(name)
                });
                let meant_at = entry.removed_at.filter(is_alone);
                entry.is_accident |= !is_whole || meant_at.is_none() || misnamed.is_some();
                let cause = match (reader.absence(name), misnamed, in_force.get(name)) {
                    (_, Some(other), _) => {
                        format!("it is missing, but there is {other:?}: rename or remove that")
                    }
                    (Absence::Harmless | Absence::Usual, ..) | (_, _, None) => continue,
                    (Absence::Meaningful, _, Some(file)) => match meant_at {
                        Some(at) if !entry.is_accident => {
                            if at.elapsed() < FINISHING {
                                found.files.insert(name.clone(), file.clone());
                            }
                            continue;
                        }
                        _ => "it went missing with other files, or over a restart: put it back, \
                              and then remove it alone if that was meant"
                            .into(),
                    },
                    (Absence::Mistaken, _, Some(_)) => "it is missing".into(),
                };
                found.distrust(name, in_force, format!("{name}: {cause}"));
            }
        }
        for name in names {
            let arrival = self.entries.get(&name).and_then(|it| it.arrival);
            found
                .arrivals
                .insert(name, arrival.unwrap_or(Arrival::MISSING));
        }
        found
    }

    /// Refuses each file that a misnamed one has been put beside, unless it is being `sent` anew.
    fn find_namesakes(
        &mut self,
        reader: &impl Reader,
        others: &[&String],
        is_watched: bool,
        sent: Option<&str>,
        found: &mut Found,
    ) {
        let company = Company {
            is_watched,
            oldest: self.needed(reader).into_iter().map(|it| it.1).min(),
            saved_at: self.saved_at,
        };
        self.namesakes.retain(others);
        for (name, own) in found.files.iter().filter(|it| Some(&**it.0) != sent) {
            let alike = |it: &&&String| reader.is_misnamed(name, it, false);
            for other in others.iter().filter(alike) {
                if (self.namesakes).supersedes(other, (&self.path, name), own, company) {
                    let cause = format!(
                        "{name}: {other:?} came after it: rename that, or deliver the right one again"
                    );
                    found.unreadable.entry(name.clone()).or_insert(cause);
                }
            }
        }
    }

    /// Whether all the files that must be there have just been written in place, as when an old folder is
    /// copied over this one. Such a copy gets a moment to show itself.
    fn is_copied_over(&mut self, reader: &impl Reader) -> bool {
        let (names, writes) = (self.entries.keys(), &self.writes);
        let is_within =
            |name: &String, time| writes.last(name).is_some_and(|it| it.elapsed() < time);
        let mut lasting = names.clone().filter(|it| !reader.absence(it).is_harmless());
        if lasting.any(|it| is_within(it, STANDING)) {
            std::thread::sleep(STANDING);
        }
        let needed = names.filter(|it| reader.absence(it) == Absence::Mistaken);
        let mut needed = needed
            .filter(|it| self.entries[*it].taken.is_some())
            .peekable();
        needed.peek().is_some() && needed.all(|it| is_within(it, FINISHING))
    }

    /// The files that must be there, and when each last changed.
    fn needed(&self, reader: &impl Reader) -> BTreeSet<(String, SystemTime)> {
        let needed = (self.entries.iter()).filter(|it| reader.absence(it.0) == Absence::Mistaken);
        let dated =
            needed.filter_map(|(name, it)| Some((name.clone(), it.taken.as_ref()?.changed())));
        dated.collect()
    }

    /// Those that were seen to go, and when.
    fn note_removals(&mut self, missing: &[String], gap: Gap) -> Vec<(String, Instant)> {
        let note = |name: &String| {
            let entry = self.entries.get_mut(name)?;
            if entry.taken.take().is_some() {
                entry.removed_at = Some(Instant::now());
                let at = self
                    .path
                    .metadata()
                    .map_or(SystemTime::now(), |it| changed(&it));
                entry.arrival = Some(gap.arrival(Content::Removed, at, at));
            }
            entry.arrival.take_if(|it| it.content != Content::Removed);
            Some((name.clone(), entry.removed_at?))
        };
        missing.iter().filter_map(note).collect()
    }

    fn list(&self) -> Result<(Identity, Vec<String>), String> {
        let list = || {
            let name = |it: std::fs::DirEntry| it.file_name().to_string_lossy().into_owned();
            let names = self.path.read_dir()?.map(|entry| entry.map(name));
            let mut names = names.collect::<io::Result<Vec<_>>>()?;
            names.sort();
            Ok((identity(&self.path.metadata()?), names))
        };
        list().map_err(|error: io::Error| format!("{}: {error}", self.path.display()))
    }
}

impl Found {
    /// Takes what a `later` look says of one name.
    pub fn follow(&mut self, later: &Self, name: &str) {
        fn copy<T: Clone>(to: &mut BTreeMap<String, T>, from: &BTreeMap<String, T>, name: &str) {
            to.remove(name);
            to.extend(from.get(name).map(|it| (name.into(), it.clone())));
        }
        copy(&mut self.files, &later.files, name);
        copy(&mut self.unreadable, &later.unreadable, name);
        copy(&mut self.arrivals, &later.arrivals, name);
    }

    fn take(&mut self, name: String, version: &Version, in_force: &Files) {
        let mut file = version.file.clone();
        if let Some(cut) = &version.cut {
            self.distrust(&name, in_force, cut.cause.clone());
            let Some(mended) = &cut.mended else { return };
            file.bytes = mended.clone();
        }
        self.files.insert(name, file);
    }

    fn distrust(&mut self, name: &str, in_force: &Files, cause: String) {
        let kept = in_force.get(name).map(|file| (name.into(), file.clone()));
        self.files.extend(kept);
        self.unreadable.insert(name.into(), cause);
    }
}

/// Whether two names differ only in letter case, spaces, a plural, or the ending of a text file.
pub fn is_alike(name: &str, other: &str) -> bool {
    let stem = |name: &str| {
        let name = name.to_lowercase();
        let name = name.trim().trim_end_matches(".txt");
        let name = name.trim_end_matches(".csv").trim();
        name.trim_end_matches('s').to_owned()
    };
    other.contains('.') && stem(name) == stem(other)
}
