//! Gives the registry each forecast that it lacks and whose rows count, though a higher one stands.
//!
//! Such a forecast came late, or a restore has lost it. So each scheduler keeps in its `state` all that count.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use disk::{Format, RealDisk};
use documents::{Document, Holdings, Id, Revision};
use jiff::Timestamp;
use ledger::InputFile;
use protocol::calls::FileChange;
use tokio::task::spawn_blocking;

use super::desk::{Desk, Shared};
use super::direct::{Changes, is_direct};
use super::lineup::{Lineup, Rows};
use super::offers::Offers;
use crate::inputs::{Found, Lower, PROFILES};

const FILE: &str = "forecasts";
const FORMAT: Format = Format {
    name: "the forecasts that count",
    version: 1,
};
/// How many are searched at a start, behind a feed that sends many in one cycle.
const MOST_SEARCHED: usize = 256;

pub struct Forecasts {
    state: PathBuf,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// Those that the registry has had, and its cluster.
    kept: (String, Lineup),
    is_unsaved: bool,
    /// This scheduler's own documents that have been added to those.
    read: Vec<Id>,
    /// Those that it has, and the file that stood when they were found.
    there: Option<(InputFile, Lineup)>,
    /// The next to deliver.
    due: Option<(Revision, Bytes)>,
}

/// How a forecast below the one that stands compares with those in the registry.
pub enum Place {
    /// It adds no row, or can't be taken.
    Idle,
    /// The registry has it. If it starts after the one that stands, its feed's numbers have fallen.
    There {
        is_ahead: bool,
    },
    Due,
    Misfit(String),
}

impl Forecasts {
    /// Any that can't be read count as none.
    pub fn load(state: &Path) -> Self {
        let kept = RealDisk::open(state).and_then(|disk| FORMAT.load(&disk, FILE));
        let known = Known {
            kept: kept.ok().flatten().unwrap_or_default(),
            ..Known::default()
        };
        Self {
            state: state.into(),
            known: known.into(),
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    /// It blocks.
    pub fn save(&self) -> io::Result<()> {
        if !std::mem::take(&mut self.known().is_unsaved) {
            return Ok(());
        }
        let kept = self.known().kept.clone();
        let saved = RealDisk::open(&self.state).and_then(|disk| FORMAT.save(&disk, FILE, &kept));
        saved.inspect_err(|_| self.known().is_unsaved = true)
    }

    /// What delivers the one that is due, if this version can take it.
    pub fn take_due(&self, version: &ledger::Inputs, dated: Timestamp) -> Changes {
        let due = self.known().due.take().zip(version.files.get(PROFILES));
        let due = due.filter(|((revision, _), file)| file.has_room_for_late(*revision));
        let change = due.map(|((revision, bytes), _)| FileChange {
            content: Some(bytes),
            revision: Some(revision),
            dated,
            is_late: true,
        });
        Changes::from_iter(change.map(|it| (PROFILES.into(), it)))
    }
}

impl Desk {
    pub fn make_due(&self, revision: Revision, bytes: Bytes) {
        let due = &mut self.forecasts.known().due;
        if due.as_ref().is_none_or(|it| it.0 < revision) {
            *due = Some((revision, bytes));
            self.changed.send_replace(());
        }
    }

    pub async fn place(&self, document: &Document, shared: &Shared) -> anyhow::Result<Place> {
        let (id, reader) = (&document.id, self.state().reader.clone());
        let file = (shared.version.files.get(PROFILES)).filter(|_| id.name.file == PROFILES);
        let Some(file) = file else {
            return Ok(Place::Idle);
        };
        let Some((revision, rows)) = rows_of(document).await else {
            return Ok(Place::Idle);
        };
        let there = self.lineup(file, shared).await?;
        if there.0.get(&revision) == Some(&rows) || file.has_late(revision, id.digest) {
            let standing = there.0.get(&file.revision);
            let is_ahead = standing.is_none_or(|it| it.span.start < rows.span.start);
            self.keep_forecasts(Lineup([(revision, rows)].into()));
            return Ok(Place::There { is_ahead });
        }
        if !self.lacks(file, &there, revision, &rows) || self.state().overtaken.contains(id) {
            return Ok(Place::Idle);
        }
        let holdings = self.kept.holdings();
        let is_refused = |it: &Id| {
            let state = self.state();
            !state.is_saved(it, &holdings)
                && (state.misfits.contains(it) || holdings.is_retired(it))
        };
        if let Err(cause) = document.check_lot(|it| !is_refused(it)) {
            return Ok(Place::Misfit(cause));
        }
        let alone = Document {
            context: Default::default(),
            ..document.clone()
        };
        let (offer, set) = (Offers::from_iter([alone]), shared.set.clone());
        let mut refused = spawn_blocking(move || offer.refusals(&reader, &set)).await?;
        Ok(refused.remove(id).map_or(Place::Due, Place::Misfit))
    }

    /// Keeps those that count in the registry, and makes due the highest that it has lost.
    pub async fn compare_forecasts(&self, shared: &Shared) -> anyhow::Result<()> {
        let Some(file) = shared.version.files.get(PROFILES) else {
            return Ok(());
        };
        let there = self.lineup(file, shared).await?;
        let mut judged = there.clone();
        // An administrator's may yet be undone.
        (judged.0).retain(|it, _| *it < file.revision || !is_direct(file));
        let mut kept = self.keep_forecasts(judged).0.into_iter();
        if let Some((revision, rows)) = kept.rfind(|it| self.lacks(file, &there, it.0, &it.1)) {
            self.make_due(revision, rows.bytes);
        }
        Ok(())
    }

    /// Call before the store retires any, since no search of the registry may have found them yet.
    pub async fn keep_accepted_forecasts(&self, holdings: &Holdings) {
        let (Some(_), read) = (self.lost.cluster(), self.forecasts.known().read.clone()) else {
            return;
        };
        let mut accepted = Vec::from_iter(holdings.of(PROFILES));
        // A plain file's revision says nothing of its place.
        accepted.retain(|it| holdings.is_accepted(&it.id) && it.id.name.revision > Revision::FIRST);
        let mut own = Lineup::default();
        for document in accepted.iter().filter(|it| !read.contains(&it.id)) {
            own.0.extend(rows_of(document).await);
        }
        self.keep_forecasts(own);
        self.forecasts.known().read = accepted.iter().map(|it| it.id.clone()).collect();
    }

    /// Gives all that are kept for this cluster.
    fn keep_forecasts(&self, mut more: Lineup) -> Lineup {
        let (Some(cluster), start) = (self.lost.cluster(), self.state().reader.start) else {
            return Lineup::default();
        };
        let mut known = self.forecasts.known();
        for (revision, rows) in (known.kept.1.0.iter()).filter(|_| known.kept.0 == cluster) {
            more.0.entry(*revision).or_insert_with(|| rows.clone());
        }
        more.prune(start);
        let kept = (cluster, more.clone());
        known.is_unsaved |= kept != known.kept && !more.0.is_empty();
        known.kept = kept;
        more
    }

    fn lacks(&self, file: &InputFile, there: &Lineup, revision: Revision, rows: &Rows) -> bool {
        file.digest.is_some()
            && file.has_room_for_late(revision)
            && !there.0.contains_key(&revision)
            && there.has_room_for(revision)
            && there.needs(revision, rows, self.state().reader.start)
    }

    /// Those that count in the registry. It searches history back to where it last began.
    async fn lineup(&self, file: &InputFile, shared: &Shared) -> anyhow::Result<Lineup> {
        let (last, start) = (
            self.forecasts.known().there.clone(),
            self.state().reader.start,
        );
        if let Some((_, lineup)) = last.as_ref().filter(|it| it.0 == *file) {
            return Ok(lineup.clone());
        }
        let (mut lower, mut lineup) = (Lower::new(&self.client, file, start), Lineup::default());
        let bytes = shared.set.files.get(PROFILES);
        let bytes = bytes.map_or(Bytes::new(), |it| Bytes::from_owner(it.bytes.clone()));
        let mut found = Found::read(file.revision, bytes).await;
        for _ in 0..MOST_SEARCHED {
            let Some(next) = found else { break };
            lineup.0.insert(next.revision, next.into());
            let stood = lower.stood.as_ref().map(|it| (it.version, it.digest));
            if let Some((_, below)) =
                (last.as_ref()).filter(|it| Some((it.0.version, it.0.digest)) == stood)
            {
                lineup.0.extend(below.0.clone());
                lower.end_history();
            }
            lineup.prune(start);
            found = lower.next().await?;
        }
        self.forecasts.known().there = Some((file.clone(), lineup.clone()));
        Ok(lineup)
    }
}

async fn rows_of(Document { id, bytes, .. }: &Document) -> Option<(Revision, Rows)> {
    let found = Found::read(id.name.revision, Bytes::from_owner(bytes.clone())).await?;
    Some((found.revision, found.into()))
}
