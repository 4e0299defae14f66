//! Finds the cases that each offered list was written for, and keeps lots together.
//!
//! The store knows only the cases that came to this scheduler. The registry's history has the other's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use documents::{Document, File, Files, Holdings, Id, Revision, Snapshot, Terms};
use grid::{Below, Layout, List, Origin, PERIOD};
use jiff::Timestamp;
use ledger::InputFile;
use tokio::time::timeout;

use super::desk::{Desk, Shared, system_time, timestamp};
use super::{HISTORY_PATIENCE, MOST_LOOKED_BACK};
use crate::Inputs;
use crate::inputs::{CASE, LISTS, Past, layout_of};

/// A case that a list may have been written for. It is read only if it isn't the one at hand.
pub struct Basis {
    bytes: Arc<[u8]>,
    /// Unless the registry has had it.
    waiting: Option<Id>,
    layout: OnceLock<Option<Layout>>,
}

/// What the offered documents are judged by, besides the inputs in force.
#[derive(Clone, Default)]
pub struct Grounds {
    /// For each list, the cases of each of its bases, highest first. The first that can be read counts.
    bases: BTreeMap<Id, Vec<Vec<Arc<Basis>>>>,
    /// Members of lots that needn't be waited for.
    pub done: BTreeSet<Id>,
    /// What each list was before each of its last changes since the case, oldest first, with the change's date.
    below: BTreeMap<String, Vec<File>>,
}

/// The version that changed a list, and what that was before, with the date of the change.
type Change = (u64, File);

/// A list's changes since the case, oldest first.
#[derive(Clone)]
pub struct History {
    /// The version of it that they lead to.
    file: InputFile,
    changes: Vec<Change>,
    /// Otherwise it may lack those that aren't recent.
    is_whole: bool,
}

/// By list.
pub type Changes = BTreeMap<String, History>;

/// Documents that are judged together.
pub struct Offer<'a> {
    pub grounds: &'a Grounds,
    pub new: &'a [&'a Document],
    pub base: &'a Snapshot<Inputs>,
    pub start: Timestamp,
    /// When their case came.
    pub time: Timestamp,
}

impl Basis {
    fn new(bytes: Arc<[u8]>, waiting: Option<Id>) -> Arc<Self> {
        let layout = OnceLock::new();
        Arc::new(Self {
            bytes,
            waiting,
            layout,
        })
    }
}

impl Grounds {
    /// `then` gives the revision and the bytes of the registry's case when a list came.
    pub fn of(
        offers: &[Document],
        holdings: &Holdings,
        done: BTreeSet<Id>,
        then: impl Fn(&Document) -> Option<(Revision, Arc<[u8]>)>,
    ) -> Self {
        let cases = Vec::from_iter(offers.iter().filter(|it| it.id.name.file == CASE));
        let (mut own, mut stood) = (BTreeMap::new(), BTreeMap::new());
        let mut basis = |id: &Id| {
            let offered = cases.iter().find(|it| it.id == *id).copied();
            let bytes = offered.or(holdings.basis(id))?.bytes.clone();
            let waiting = (!done.contains(id) && !holdings.is_accepted(id)).then(|| id.clone());
            let basis = (own.entry(id.clone())).or_insert_with(|| Basis::new(bytes, waiting));
            Some(basis.clone())
        };
        let mut bases = BTreeMap::new();
        for list in offers.iter().filter(|it| is_list(it)) {
            let in_lot = list.context.lot.iter().any(|it| it.name.file == CASE);
            let then = then(list).filter(|_| !in_lot);
            let floor = then.as_ref().map(|it| it.0);
            let stored = list.context.bases.iter().flat_map(|it| it.of(CASE));
            let stored = stored.filter(|it| Some(it.name.revision) > floor);
            let mut stored = Vec::from_iter(stored.map_while(&mut basis));
            stored.extend(then.map(|(revision, bytes)| {
                (stood
                    .entry(revision)
                    .or_insert_with(|| Basis::new(bytes, None)))
                .clone()
            }));
            // Nothing shows whether a case that was found together with it came first.
            let near = cases.iter().filter(|it| !in_lot && !list.is_ahead_of(it));
            let near = BTreeSet::from_iter(near.map(|it| &it.id));
            let near = near.into_iter().rev().filter_map(&mut basis).collect();
            bases.insert(list.id.clone(), vec![stored, near]);
        }
        Self {
            bases,
            done,
            below: BTreeMap::new(),
        }
    }

    /// Notes that these have come into force after the `base`.
    pub fn follow(&mut self, base: &Files, taken: &[Document]) {
        self.done.extend(taken.iter().map(|it| it.id.clone()));
        for list in taken.iter().filter(|it| is_list(it)) {
            let file = &list.id.name.file;
            let below = base.get(file).filter(|it| it.bytes != list.bytes);
            let below = below.map(|it| File::new(it.bytes.clone(), list.arrived));
            self.below.entry(file.clone()).or_default().extend(below);
        }
        if taken.iter().any(|it| it.id.name.file == CASE) {
            self.below.clear();
        }
    }

    /// For files that have no documents, among which a case has that date.
    pub fn offer<'a>(
        &'a self,
        base: &'a Snapshot<Inputs>,
        start: Timestamp,
        time: Timestamp,
    ) -> Offer<'a> {
        Offer {
            grounds: self,
            new: &[],
            base,
            start,
            time,
        }
    }

    /// As [`List::below`] for a case of this time, if any change is recent.
    pub fn just_below(&self, file: &str, time: Timestamp) -> Vec<Below<&[u8]>> {
        let all = self.below.get(file).into_iter().flatten().map(|it| Below {
            list: &*it.bytes,
            is_recent: time.duration_since(timestamp(it.delivered)) < PERIOD,
        });
        let mut all = Vec::from_iter(all);
        List::forget(&mut all);
        match all.iter().any(|it| it.is_recent) {
            true => all,
            false => Vec::new(),
        }
    }
}

/// Saves a search of the registry's history for each list of which every recent change has been seen.
pub fn note_changes(changes: &mut Changes, old: &Shared, new: &Shared) {
    let case = new.version.files.get(CASE).map_or(0, |it| it.version);
    for name in LISTS {
        let (Some(then), Some(now)) = (old.version.files.get(name), new.version.files.get(name))
        else {
            continue;
        };
        if now.version != old.version.version + 1 {
            continue;
        }
        let (mut all, is_whole) = match changes.get(name).filter(|it| it.file == *then) {
            _ if then.version <= case => (Vec::new(), true),
            Some(known) => (known.changes.clone(), known.is_whole),
            None if now.dated.duration_since(then.dated) >= PERIOD => (Vec::new(), false),
            None => continue,
        };
        if then.digest != now.digest {
            let dated = |it: &File| File::new(it.bytes.clone(), system_time(now.dated));
            all.extend(old.set.files.get(name).map(|it| (now.version, dated(it))));
            List::forget(&mut all);
        }
        let history = History {
            file: now.clone(),
            changes: all,
            is_whole,
        };
        changes.insert(name.into(), history);
    }
}

impl Terms<Inputs> for Offer<'_> {
    /// A case gives way to a list that it would move.
    fn rank(&self, name: &str) -> u8 {
        u8::from(name != CASE)
    }

    fn check_lots(&self, files: &Files) -> Result<(), String> {
        let entering = Vec::from_iter(
            self.new
                .iter()
                .filter(|it| has(files, &it.id.name.file, &it.bytes)),
        );
        let is_news = |it: &&&&Document| !has(&self.base.files, &it.id.name.file, &it.bytes);
        entering.iter().filter(is_news).try_for_each(|own| {
            own.check_lot(|id| {
                let stands_in = |it: &&&Document| {
                    it.id.name.file == id.name.file && it.context.lot.contains(&own.id)
                };
                self.grounds.done.contains(id) || entering.iter().any(stands_in)
            })
        })
    }

    fn check_lists(&self, files: &Files, inputs: &Inputs) -> Result<(), String> {
        let Some((before, previous)) = self.base.in_force() else {
            return Ok(());
        };
        let is_waiting =
            |it: &Basis| (it.waiting.as_ref()).is_some_and(|it| !self.grounds.done.contains(it));
        inputs.check_lists(previous, self.start, |file| {
            let list = self.new.iter().find(|it| it.id.name.file == file);
            let list = list.filter(|_| files.get(file) != before.get(file));
            let all = list.and_then(|it| self.grounds.bases.get(&it.id));
            let all = all.map_or(&[][..], Vec::as_slice);
            let is_at_hand =
                |it: &Vec<Arc<Basis>>| it.first().is_none_or(|it| has(files, CASE, &it.bytes));
            // That is nearly always so, and then no row needs looking at.
            let is_plain = files.get(CASE) == before.get(CASE) && all.iter().all(is_at_hand);
            let bases = all.iter().filter(|_| !is_plain).filter_map(|cases| {
                cases.iter().find_map(|it| {
                    let layout = match &it.bytes {
                        own if has(files, CASE, own) => inputs.layout(),
                        own if has(before, CASE, own) => previous.layout(),
                        own => it.layout.get_or_init(|| layout_of(own)).as_ref()?,
                    };
                    let is_waiting = is_waiting(it);
                    Some(Origin { layout, is_waiting })
                })
            });
            Past {
                below: self.grounds.just_below(file, self.time),
                bases: bases.collect(),
            }
        })
    }
}

impl Desk {
    /// Those of the `offers` in this version, and the lists whose case only the registry's history can show,
    /// while that is out of reach.
    pub async fn grounds(&self, offers: &[Document], shared: &Shared) -> (Grounds, Vec<Id>) {
        let (mut then, mut unknown) = (BTreeMap::new(), Vec::new());
        let mut history = Vec::from_iter(
            shared
                .version
                .files
                .get(CASE)
                .cloned()
                .map(|it| (it, shared.set.files.get(CASE).map(|it| it.bytes.clone()))),
        );
        let mut is_in_reach = true;
        for list in offers.iter().filter(|it| is_list(it)) {
            let is_later = |it: &InputFile| it.dated >= timestamp(list.arrived) && it.version > 1;
            while let Some((later, _)) = history.last().filter(|it| is_in_reach && is_later(&it.0))
            {
                match timeout(HISTORY_PATIENCE, self.before(CASE, later)).await {
                    Ok(Ok(earlier)) => history.push(earlier),
                    _ => is_in_reach = false,
                }
            }
            match history.iter().find(|it| !is_later(&it.0)) {
                Some((file, bytes)) => {
                    then.extend(bytes.clone().map(|it| (&list.id, (file.revision, it))));
                }
                None => unknown.extend((!history.is_empty()).then(|| list.id.clone())),
            }
        }
        let holdings = self.kept.holdings();
        let members = offers.iter().flat_map(|it| &it.context.lot);
        let mut done = BTreeSet::from_iter(members.cloned());
        {
            let state = self.state();
            // A list or a forecast that only came too late holds up nothing.
            let is_late = |id: &Id| {
                id.name.file != CASE
                    && state.is_late(id, &shared.version)
                    && !state.causes.contains_key(id)
                    && !holdings.is_retired(id)
            };
            done.retain(|it| state.is_saved(it, &holdings) || is_late(it));
        }
        let mut grounds = Grounds::of(offers, &holdings, done, |it| then.get(&it.id).cloned());
        grounds.bases.retain(|id, _| !unknown.contains(id));
        let cases = offers.iter().filter(|it| it.id.name.file == CASE);
        if let Some(came) = cases.map(|it| it.arrived).min() {
            grounds.below = self.below(&shared.version, timestamp(came)).await;
        }
        (grounds, unknown)
    }

    /// The same, for files that an administrator or a restore brings with no documents.
    pub async fn grounds_at(&self, version: &ledger::Inputs, case: Option<Timestamp>) -> Grounds {
        let mut grounds = Grounds::default();
        if let Some(dated) = case {
            grounds.below = self.below(version, dated).await;
        }
        grounds
    }

    /// [`Grounds::below`] for a case of that date. While the registry's history is out of reach, it gives
    /// those that it knows.
    async fn below(
        &self,
        version: &ledger::Inputs,
        dated: Timestamp,
    ) -> BTreeMap<String, Vec<File>> {
        let mut is_in_reach = self.state().has_read;
        let case = version.files.get(CASE).map_or(0, |it| it.version);
        let mut below = BTreeMap::new();
        for name in LISTS {
            let is_recent =
                |it: &&InputFile| it.version > case && dated.duration_since(it.dated) < PERIOD;
            let Some(file) = version.files.get(name).filter(is_recent) else {
                continue;
            };
            let known = self.state().changes.get(name).cloned();
            let mut known = known.filter(|it| it.file == *file);
            if is_in_reach && known.as_ref().is_none_or(|it| !it.is_whole) {
                let found = self.history(name, file, case, dated.min(file.dated)).await;
                is_in_reach = found.as_ref().is_some_and(|it| it.is_whole);
                known = found.or(known);
            }
            let Some(known) = known else { continue };
            self.state().changes.insert(name.into(), known.clone());
            let changes = known.changes.into_iter().filter(|it| it.0 > case);
            below.insert(name.into(), changes.map(|it| it.1).collect());
        }
        below
    }

    /// The changes of a file's bytes after the version `since`. `None` if one that is recent at this time is
    /// out of reach.
    async fn history(
        &self,
        name: &str,
        file: &InputFile,
        since: u64,
        time: Timestamp,
    ) -> Option<History> {
        let (mut reached, mut changes, since) = (file.clone(), Vec::new(), since.max(1));
        let search = async {
            let mut looks = 0;
            while reached.version > since {
                // In the end it skips to what stood beside the case.
                let skips = looks == MOST_LOOKED_BACK || changes.len() == List::MOST_BELOW;
                let number = if skips { since } else { reached.version - 1 };
                let mut version = self.client.inputs_at(number).await?;
                let earlier = version.files.remove(name).unwrap_or_default();
                if earlier.digest != reached.digest {
                    let dated = |it| (reached.version, File::new(it, system_time(reached.dated)));
                    changes.extend(self.bytes_of(&earlier).await?.map(dated));
                }
                (reached, looks) = (earlier, looks + 1);
            }
            anyhow::Ok(())
        };
        let is_whole = matches!(timeout(HISTORY_PATIENCE, search).await, Ok(Ok(())));
        changes.reverse();
        (is_whole || time.duration_since(reached.dated) >= PERIOD).then(|| History {
            file: file.clone(),
            changes,
            is_whole,
        })
    }

    /// What a file was before it became this.
    async fn before(
        &self,
        name: &str,
        file: &InputFile,
    ) -> anyhow::Result<(InputFile, Option<Arc<[u8]>>)> {
        let mut version = self.client.inputs_at(file.version - 1).await?;
        let earlier = version.files.remove(name).unwrap_or_default();
        let bytes = self.bytes_of(&earlier).await?;
        Ok((earlier, bytes))
    }

    async fn bytes_of(&self, file: &InputFile) -> anyhow::Result<Option<Arc<[u8]>>> {
        Ok(match file.digest {
            Some(digest) => Some(self.client.fetch(&[digest]).await?.concat().into()),
            None => None,
        })
    }
}

pub fn is_list(document: &Document) -> bool {
    LISTS.contains(&&*document.id.name.file)
}

fn has(files: &Files, name: &str, bytes: &Arc<[u8]>) -> bool {
    (files.get(name)).is_some_and(|it| Arc::ptr_eq(&it.bytes, bytes) || it.bytes == *bytes)
}
