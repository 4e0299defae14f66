//! What this scheduler knows of the registry's inputs, and how its own documents stand to those.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use documents::{Document, File, Files, Holdings, Id, Kept, Name, Numbering, Revision, Snapshot};
use jiff::Timestamp;
use ledger::InputFile;
use protocol::Client;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::direct::is_direct;
use super::first::First;
use super::forecasts::Forecasts;
use super::grounds::{Changes, Grounds, note_changes};
use super::lost::Lost;
use super::offers::Offers;
use crate::Inputs;
use crate::inputs::{CASE, InputReader};
use crate::time::Time;

/// One version of the registry's inputs.
pub struct Shared {
    pub version: ledger::Inputs,
    pub set: Snapshot<Inputs>,
}

impl Shared {
    pub fn inputs(&self) -> anyhow::Result<Arc<Inputs>> {
        self.set.value.clone().map_err(anyhow::Error::msg)
    }
}

pub struct Desk {
    pub kept: Arc<Kept>,
    pub client: Client,
    pub time: Time,
    pub lost: Lost,
    pub forecasts: Forecasts,
    state: Mutex<State>,
    /// Held while the registry is read, so that an older answer never follows a newer.
    reading: tokio::sync::Mutex<()>,
    /// Marked whenever there may be more to settle, or the registry's inputs change.
    pub changed: watch::Sender<()>,
    /// Marked whenever a document's answer may have changed.
    pub judged: watch::Sender<()>,
}

pub struct State {
    pub shared: Arc<Shared>,
    /// Whether the registry has answered since the start.
    pub has_read: bool,
    pub reader: InputReader,
    pub first: First,
    /// Each file's highest revision that is known to have stood in the registry.
    pub highest: BTreeMap<String, Revision>,
    /// The registry has had these, though the store may not say so yet.
    pub saved: BTreeSet<Id>,
    /// These came too late. Each has the version of its file that stood when that was found.
    pub passed: BTreeMap<Id, u64>,
    /// This scheduler numbered these before it knew of a delivery elsewhere, which may be the later.
    pub overtaken: BTreeSet<Id>,
    /// Why each didn't fit when it was last tried.
    pub causes: BTreeMap<Id, String>,
    /// Those that still didn't when no more could be delivered.
    pub misfits: BTreeSet<Id>,
    /// Lists that wait until the registry's history is in reach.
    pub unchecked: Vec<Id>,
    /// Documents that were sent, and that a full or hung disk has yet to take. The registry needn't wait for that.
    pub unsaved: Vec<Document>,
    pub changes: Changes,
    /// Lists in force that have the numbers of a refused case. Each has its version and the case's, which end that.
    stranded: BTreeMap<String, [u64; 2]>,
}

impl Desk {
    pub fn new(kept: Arc<Kept>, client: Client, time: Time, folder: &Path, first: First) -> Self {
        let lost = Lost::load(folder);
        let set = Snapshot::of(Files::new(), Err("the registry has no inputs yet".into()));
        let version = ledger::Inputs::default();
        let state = State {
            shared: Shared { version, set }.into(),
            has_read: false,
            reader: InputReader::default(),
            first,
            highest: lost.revisions(),
            saved: BTreeSet::new(),
            passed: BTreeMap::new(),
            overtaken: BTreeSet::new(),
            causes: BTreeMap::new(),
            misfits: BTreeSet::new(),
            unchecked: Vec::new(),
            unsaved: Vec::new(),
            changes: Changes::new(),
            stranded: BTreeMap::new(),
        };
        Self {
            kept,
            client,
            time,
            lost,
            forecasts: Forecasts::load(folder),
            state: state.into(),
            reading: tokio::sync::Mutex::default(),
            changed: watch::Sender::default(),
            judged: watch::Sender::default(),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn shared(&self) -> Arc<Shared> {
        self.state().shared.clone()
    }

    /// By the replicas' clocks, once those are known.
    pub fn time_now(&self) -> Timestamp {
        self.time.known().unwrap_or_else(protocol::clock::now)
    }

    /// Reads the registry's newest version.
    pub async fn refresh(&self) -> anyhow::Result<Arc<Shared>> {
        let _reading = self.reading.lock().await;
        let (version, known) = (self.client.inputs().await?, self.shared());
        if known.version == version {
            self.state().has_read = true;
            return Ok(known);
        }
        let shared = self.fetch(version, known).await?;
        self.state().learn(shared.clone(), &self.kept.holdings());
        self.changed.send_replace(());
        self.judged.send_replace(());
        Ok(shared)
    }

    /// Fetches and reads only what differs from the `known`.
    pub async fn fetch(
        &self,
        version: ledger::Inputs,
        known: Arc<Shared>,
    ) -> anyhow::Result<Arc<Shared>> {
        let mut files = Files::new();
        for (name, digest) in Vec::from_iter(version.digests()) {
            let is_known = known.version.digests().any(|it| it == (name, digest));
            let file = match is_known {
                true => known.set.files[name].clone(),
                false => {
                    let fetched = self.client.fetch(&[digest]).await;
                    undated(&fetched.with_context(|| name.clone())?.concat().into())
                }
            };
            files.insert(name.clone(), file);
        }
        let read = move || {
            let value = match files == known.set.files {
                true => known.set.value.clone(),
                false => Inputs::parse(&files, known.set.in_force()).map(Arc::new),
            };
            let set = Snapshot::of(files, value);
            Shared { version, set }.into()
        };
        Ok(spawn_blocking(read).await?)
    }

    /// What is due in this version of the registry's inputs, with the files of the first start.
    pub fn offers(&self, version: &ledger::Inputs) -> Offers {
        let state = self.state();
        let own = state.due(&self.kept.holdings(), version);
        state.first.offers(version).into_iter().chain(own).collect()
    }

    /// Notes which lists in force have the numbers of a case that is refused. It blocks.
    pub fn strand(&self, refused: &Document, grounds: &Grounds, base: &Shared) {
        let (Ok(inputs), CASE) = (&base.set.value, &*refused.id.name.file) else {
            return;
        };
        let below = |file: &str| grounds.just_below(file, timestamp(refused.arrived));
        let start = self.state().reader.start;
        for list in inputs.lists_ahead_of(&refused.bytes, below, start) {
            let versions = versions(&base.version, &list);
            self.state().stranded.insert(list, versions);
        }
    }
}

impl State {
    fn learn(&mut self, shared: Arc<Shared>, holdings: &Holdings) {
        for (name, file) in &shared.version.files {
            let unsaved = self.unsaved.iter().filter(|it| it.id.name.file == *name);
            let is_own = |id: &Id| holdings.knows(id) || unsaved.clone().any(|it| it.id == *id);
            let own = id_of(name, file).filter(is_own);
            let highest = self.highest.entry(name.clone()).or_default();
            let has_risen = file.revision > *highest;
            *highest = file.revision.max(*highest);
            if own.is_none() && has_risen {
                let ids = holdings.of(name).chain(unsaved).map(|it| it.id.clone());
                let ids = ids.filter(|it| Numbering::gave(it.name.revision));
                let ids = Vec::from_iter(ids.filter(|it| !self.is_saved(it, holdings)));
                self.overtaken.extend(ids);
            }
            self.saved
                .extend(own.filter(|it| !holdings.is_accepted(it)));
        }
        let old = std::mem::replace(&mut self.shared, shared.clone());
        note_changes(&mut self.changes, &old, &shared);
        (self.stranded).retain(|list, it| *it == versions(&shared.version, list));
        self.has_read = true;
    }

    /// By list. It was acknowledged, and may be a real move, so it stays in force.
    pub fn stranded(&self) -> impl Iterator<Item = (String, String)> {
        self.stranded.keys().map(|name| {
            let cause = format!(
                "{name} is in force, but seems to have the numbers of a {CASE} that was refused. \
                 Deliver that case mended, or the list that fits the one in force"
            );
            (name.clone(), cause)
        })
    }

    /// Whether the registry has had it.
    pub fn is_saved(&self, id: &Id, holdings: &Holdings) -> bool {
        let standing = self.shared.version.files.get(&id.name.file);
        holdings.is_accepted(id)
            || self.saved.contains(id)
            || standing.and_then(|it| id_of(&id.name.file, it)).as_ref() == Some(id)
    }

    /// Whether the registry can no longer take it.
    pub fn is_late(&self, id: &Id, version: &ledger::Inputs) -> bool {
        let standing = version.files.get(&id.name.file);
        self.overtaken.contains(id) || standing.is_some_and(|it| it.revision >= id.name.revision)
    }

    fn due(&self, holdings: &Holdings, version: &ledger::Inputs) -> Vec<Document> {
        let is_due = |Document { id, arrived, .. }: &&Document| {
            let standing = version.files.get(&id.name.file);
            let is_missed = |it: &InputFile| {
                !is_unordered(it, id.name.revision) || timestamp(*arrived) > it.dated
            };
            // One that the registry has had is due again after a restore. But some amendments
            // begin again then, so a lower one may be the later.
            !self.is_late(id, version)
                && (!self.is_saved(id, holdings) || standing.is_none_or(is_missed))
        };
        let unsaved = self.unsaved.iter().filter(|it| !holdings.knows(&it.id));
        (holdings.documents().chain(unsaved))
            .filter(is_due)
            .cloned()
            .collect()
    }
}

fn versions(version: &ledger::Inputs, list: &str) -> [u64; 2] {
    [list, CASE].map(|it| version.files.get(it).map_or(0, |it| it.version))
}

/// Whether a restore may have upset the order of a file and another revision. They then differ only
/// in amendments which no sender chose, and which begin again after a restore.
pub fn is_unordered(file: &InputFile, other: Revision) -> bool {
    let number = |it: Revision| (it.epoch, it.number);
    let is_given = |it: Revision| Numbering::gave(it) || number(it) == (0, 0);
    number(file.revision) == number(other)
        && (is_direct(file) || is_given(file.revision) || is_given(other))
}

/// `None` for a file that has been removed.
pub fn id_of(name: &str, file: &InputFile) -> Option<Id> {
    Some(Id {
        name: Name::new(name, file.revision),
        digest: file.digest?,
    })
}

pub fn timestamp(time: SystemTime) -> Timestamp {
    let since = time
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap_or_default();
    Timestamp::UNIX_EPOCH.checked_add(since).unwrap_or_default()
}

pub fn system_time(time: Timestamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::try_from(time.as_duration()).unwrap_or_default()
}

/// In the registry's set, only the content tells two files apart.
pub fn undated(bytes: &Arc<[u8]>) -> File {
    File::new(bytes.clone(), SystemTime::UNIX_EPOCH)
}
