//! The durable store of one copy's documents.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use disk::{Disk, Log, offload};
use ledger::Revision;
use summary::Digest;
use tokio::sync::{Mutex, OwnedMutexGuard, watch};

use crate::holdings::Fact;
use crate::layout::{self, BASES, INDEX, INDEX_FORMAT, KEPT, stored_name};
use crate::name::{is_alike, most_bytes};
use crate::{Conflict, Document, Holdings, Id, Name, Rules};

const DRAFT: &str = "kept/draft";
/// Where revision 0 goes if the other copy began with another.
const REPLACED: &str = "kept/replaced";
const DAMAGED: &str = "kept/damaged";
/// The index is written afresh when it has doubled, and grown by this much.
const INDEX_SLACK_BYTES: u64 = 64 << 10;

/// Every change is synced before it shows in the [`Holdings`], and is safe to repeat.
pub struct Kept {
    disk: Arc<dyn Disk>,
    rules: Rules,
    /// A change waits here, so a disk that hangs takes only one thread.
    writer: Arc<Mutex<Writer>>,
    published: watch::Receiver<Arc<Holdings>>,
}

/// Keeps a store closed, until it is dropped.
pub struct Closed {
    _writer: OwnedMutexGuard<Writer>,
}

pub(crate) struct Writer {
    pub holdings: Holdings,
    rules: Rules,
    /// `None` until it has been written, and after a failure.
    index: Option<Log>,
    fresh_index_bytes: u64,
    published: watch::Sender<Arc<Holdings>>,
}

impl Kept {
    /// `disk` is the role's input folder.
    pub async fn open(disk: Arc<dyn Disk>, rules: Rules) -> io::Result<Arc<Self>> {
        let (sender, published) = watch::channel(Arc::default());
        let writer = Arc::new(Mutex::new(Writer {
            holdings: Holdings::default(),
            rules,
            index: None,
            fresh_index_bytes: 0,
            published: sender,
        }));
        let kept = Self {
            disk,
            rules,
            writer,
            published,
        };
        kept.change(|writer, disk| {
            writer.holdings = Holdings::read(disk)?;
            writer.infer_contexts();
            writer.finish_moving(disk)
        })
        .await?;
        Ok(kept.into())
    }

    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    pub fn rules(&self) -> Rules {
        self.rules
    }

    pub fn holdings(&self) -> Arc<Holdings> {
        self.published.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Holdings>> {
        self.published.clone()
    }

    /// Adds documents, which show together. A retry or a retired one changes nothing. Those that have no
    /// basis get one.
    pub async fn keep(&self, documents: Vec<Document>) -> io::Result<()> {
        self.change(|writer, disk| writer.keep(disk, documents))
            .await
    }

    /// Takes models that another copy has only as bases.
    pub async fn keep_bases(&self, models: Vec<Document>) -> io::Result<()> {
        self.change(|writer, disk| writer.keep_bases(disk, models))
            .await
    }

    /// Records the active copy's verdict on documents that are held.
    pub async fn accept(&self, ids: Vec<Id>) -> io::Result<()> {
        self.change(|writer, disk| writer.accept(disk, ids)).await
    }

    /// Drops the bytes of documents that no longer count.
    pub async fn retire(&self, ids: Vec<Id>) -> io::Result<()> {
        self.change(|writer, disk| writer.retire(disk, ids)).await
    }

    /// Ends the first start: keeps these as accepted, and removes their plain files.
    pub async fn begin(&self, documents: Vec<Document>) -> io::Result<()> {
        self.change(|writer, disk| {
            let ids = Vec::from_iter(documents.iter().map(|it| it.id.clone()));
            for id in &ids {
                // An earlier try may have been cut short, and its file edited since.
                let others = writer.holdings.ids(&id.name.file);
                let others = others.filter(|it| it.name == id.name && !ids.contains(it));
                writer.set_aside(disk, others.collect())?;
            }
            writer.keep(disk, documents)?;
            let accepted = ids.iter().cloned().map(Fact::Accepted);
            let facts = accepted.chain([Fact::Moving(ids.clone())]).collect();
            writer.record(disk, facts)?;
            writer.finish_moving(disk)
        })
        .await
    }

    /// Forgets a document, so that another can have its name. Its bytes go to `kept/replaced`.
    ///
    /// This is for revision 0, with which two copies may have begun differently. A plain file that an upgrade
    /// left in the folder was meant to follow that one, so it goes there too.
    pub async fn set_aside(&self, id: Id) -> io::Result<()> {
        self.change(|writer, disk| {
            let file = &id.name.file;
            if !file.contains('/')
                && let Some(bytes) = disk.read(file)?
            {
                let plain = Document::new(id.name.clone(), bytes, SystemTime::UNIX_EPOCH);
                disk.rename(file, &format!("{REPLACED}/{}", stored_name(&plain)))?;
            }
            writer.set_aside(disk, vec![id])
        })
        .await
    }

    /// Records that this copy has had all that the registry noted, since it first kept documents. So a note
    /// from before documents is an old one that a restore has brought back.
    pub async fn mark_noted(&self) -> io::Result<()> {
        self.change(|writer, disk| writer.record(disk, vec![Fact::Noted]))
            .await
    }

    /// Records that higher revisions may exist elsewhere.
    pub async fn mark_shared(&self) -> io::Result<()> {
        self.change(|writer, disk| match writer.holdings.is_shared() {
            true => Ok(()),
            false => writer.record(disk, vec![Fact::Shared]),
        })
        .await
    }

    /// Those that were set aside, and that nobody has removed since.
    pub async fn replaced(&self) -> io::Result<Vec<Id>> {
        let names = offload(&self.disk, |disk| disk.list(REPLACED)).await?;
        Ok(names
            .iter()
            .filter_map(|it| Some(layout::parse(it)?.0))
            .collect())
    }

    /// Makes the disk and the memory agree, as after the folder was restored or replaced. Each gets
    /// what it lacks.
    pub async fn mend(&self) -> io::Result<()> {
        self.change(Writer::mend).await
    }

    /// Holds back every later change, so that no sender is told that this copy has its document.
    pub async fn close(&self) -> Closed {
        Closed {
            _writer: self.writer.clone().lock_owned().await,
        }
    }

    /// Waits for changes that are under way, whose callers may have gone.
    pub(crate) async fn settled(&self) -> Arc<Holdings> {
        let _writer = self.writer.lock().await;
        self.holdings()
    }

    pub(crate) async fn change(
        &self,
        work: impl FnOnce(&mut Writer, &dyn Disk) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let mut writer = self.writer.clone().lock_owned().await;
        offload(&self.disk, move |disk| {
            // This fails if the folder has gone. Making it again could get in the way of a restore.
            disk.free_bytes()?;
            let result = work(&mut writer, disk);
            if **writer.published.borrow() != writer.holdings {
                (writer.published).send_replace(writer.holdings.clone().into());
            }
            result
        })
        .await
    }
}

impl Writer {
    fn keep(&mut self, disk: &dyn Disk, mut documents: Vec<Document>) -> io::Result<()> {
        self.rules.ground(&self.holdings, &mut documents);
        let own = &self.holdings;
        let (retired, documents): (_, Vec<_>) =
            documents.into_iter().partition(|it| own.is_retired(&it.id));
        let is_news = |it: &&Document| match own.get(&it.id) {
            Some(held) => !held.context.covers(&it.context),
            None => !it.context.bases.is_empty(),
        };
        let contexts = documents.iter().filter(is_news);
        let mut facts =
            Vec::from_iter(contexts.map(|it| Fact::Context(it.id.clone(), it.context.clone())));
        let members = documents
            .iter()
            .filter(|it| !it.context.lot.is_empty() || own.unfinished.contains(&it.id));
        let members = Vec::from_iter(members.map(|it| it.id.clone()).filter(|it| !own.knows(it)));
        facts.extend((!members.is_empty()).then(|| Fact::Unfinished(members.clone())));
        self.record(disk, facts)?;

        let mut new = Vec::new();
        for document in documents {
            if self.holdings.wants(&document.id, document.arrived) {
                write(disk, KEPT, &document)?;
                new.push(document);
            } else if let Some(held) = self.holdings.get(&document.id)
                && !disk.exists(&layout::path(&stored_name(held)))?
            {
                write(disk, KEPT, held)?;
            }
        }
        self.record(
            disk,
            Vec::from_iter((!members.is_empty()).then_some(Fact::Finished(members))),
        )?;
        new.into_iter().for_each(|it| self.holdings.hold(it));
        self.keep_bases(disk, retired)
    }

    fn keep_bases(&mut self, disk: &dyn Disk, models: Vec<Document>) -> io::Result<()> {
        for model in models {
            if self.holdings.basis(&model.id).is_none()
                && self.holdings.needed().contains(&model.id)
            {
                write(disk, BASES, &model)?;
                self.holdings.bases.insert(model.id.clone(), model);
            }
        }
        Ok(())
    }

    pub fn accept(&mut self, disk: &dyn Disk, mut ids: Vec<Id>) -> io::Result<()> {
        ids.retain(|id| self.holdings.get(id).is_some() && !self.holdings.is_accepted(id));
        self.record(disk, ids.into_iter().map(Fact::Accepted).collect())
    }

    pub fn retire(&mut self, disk: &dyn Disk, mut ids: Vec<Id>) -> io::Result<()> {
        ids.retain(|id| !self.holdings.is_retired(id));
        let held = Vec::from_iter(ids.iter().filter_map(|id| self.holdings.get(id).cloned()));
        self.record(disk, ids.into_iter().map(Fact::Retired).collect())?;
        let needed = BTreeSet::from_iter(self.holdings.needed().into_iter().cloned());
        let (models, others): (Vec<_>, _) =
            held.into_iter().partition(|it| needed.contains(&it.id));
        let bases = &mut self.holdings.bases;
        bases.extend(models.iter().map(|it| (it.id.clone(), it.clone())));
        let unneeded = Vec::from_iter(bases.extract_if(.., |it, _| !needed.contains(it)));
        for name in models.iter().map(stored_name) {
            if disk.exists(&layout::path(&name))? {
                disk.rename(&layout::path(&name), &format!("{BASES}/{name}"))?;
            }
        }
        (unneeded.iter())
            .try_for_each(|it| disk.remove(&format!("{BASES}/{}", stored_name(&it.1))))?;
        (others.iter()).try_for_each(|it| disk.remove(&layout::path(&stored_name(it))))
    }

    pub fn add_conflicts(&mut self, disk: &dyn Disk, mut all: Vec<Conflict>) -> io::Result<()> {
        all.retain(|it| self.holdings.lacks(it));
        self.record(disk, all.into_iter().map(Fact::Conflict).collect())
    }

    /// They are saved with the next index.
    fn infer_contexts(&mut self) {
        for (id, context) in self.rules.infer(&self.holdings) {
            self.holdings.learn(Fact::Context(id, context.into()));
            self.index = None;
        }
    }

    fn set_aside(&mut self, disk: &dyn Disk, ids: Vec<Id>) -> io::Result<()> {
        for name in disk.list(KEPT)? {
            if layout::parse(&name).is_some_and(|it| ids.contains(&it.0)) {
                disk.rename(&layout::path(&name), &format!("{REPLACED}/{name}"))?;
            }
        }
        self.record(disk, ids.into_iter().map(Fact::Forgotten).collect())
    }

    pub fn finish_moving(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.holdings.moving.is_empty() {
            return Ok(());
        }
        let mut facts = Vec::new();
        for id in &self.holdings.moving {
            if remove_plain(disk, id)? {
                facts.push(Fact::Litter(id.name.file.clone(), id.digest));
            }
        }
        // Such a one can't be meant as the input, which lay beside it. If it changes, it may be.
        let files = Vec::from_iter(self.holdings.moving.iter().map(|it| &it.name.file));
        let is_litter = |entry: &String| {
            !files.contains(&entry)
                && !entry.contains('@')
                && files.iter().any(|it| is_alike(it, entry))
        };
        for entry in disk.list("")?.into_iter().filter(is_litter) {
            let fits = disk.length(&entry)? <= Some(most_bytes(&entry) as u64);
            let bytes = fits.then(|| disk.read(&entry).ok().flatten()).flatten();
            facts.extend(bytes.map(|it| Fact::Litter(entry, Digest::of(&it))));
        }
        facts.push(Fact::Begun);
        self.record(disk, facts)
    }

    pub fn record(&mut self, disk: &dyn Disk, facts: Vec<Fact>) -> io::Result<()> {
        if facts.is_empty() {
            return Ok(());
        }
        let mut next = self.holdings.clone();
        facts.iter().for_each(|it| next.learn(it.clone()));
        let is_short = |it: &Log| it.length() < 2 * self.fresh_index_bytes + INDEX_SLACK_BYTES;
        match self.index.take().filter(is_short) {
            Some(mut index) if disk.length(INDEX)? == Some(index.length()) => {
                index.append(disk, &facts)?;
                self.index = Some(index);
            }
            _ => self.write_index(disk, &next)?,
        }
        self.holdings = next;
        Ok(())
    }

    fn write_index(&mut self, disk: &dyn Disk, holdings: &Holdings) -> io::Result<()> {
        let index = Log::create(disk, INDEX, INDEX_FORMAT, &holdings.facts(), 0)?;
        self.fresh_index_bytes = index.length();
        self.index = Some(index);
        Ok(())
    }

    fn mend(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let names = disk.list(KEPT)?;
        self.holdings.add_stored(disk, &names)?;
        self.infer_contexts();
        self.mend_bases(disk)?;
        let mut wanted = BTreeSet::new();
        for document in self.holdings.documents() {
            let name = stored_name(document);
            if disk.length(&layout::path(&name))? != Some(document.bytes.len() as u64) {
                write(disk, KEPT, document)?;
            }
            wanted.insert(name);
        }
        let length = self.index.as_ref().map(Log::length);
        let is_blank = self.holdings == Holdings::default();
        if !is_blank && (length.is_none() || length != disk.length(INDEX)?) {
            self.index = None;
            self.write_index(disk, &self.holdings.clone())?;
        }
        for name in names.iter().filter(|it| !wanted.contains(*it)) {
            match layout::parse(name) {
                Some((id, _))
                    if self.holdings.knows(&id) || self.holdings.unfinished.contains(&id) =>
                {
                    disk.remove(&layout::path(name))?
                }
                Some((id, _)) if disk.exists(&layout::path(name))? => {
                    tracing::warn!("the stored copy of {} is damaged", id.name);
                    disk.rename(&layout::path(name), &format!("{DAMAGED}/{name}"))?;
                }
                _ => {}
            }
        }
        // These never got as far as their files.
        let own = &self.holdings;
        let all = BTreeSet::from_iter(own.contexts.keys().chain(&own.unfinished));
        let absent = all
            .into_iter()
            .filter(|it| !own.knows(it) && !own.is_accepted(it));
        let absent = Vec::from_iter(absent.cloned());
        let finished = (!absent.is_empty()).then(|| Fact::Finished(absent.clone()));
        self.record(
            disk,
            absent
                .into_iter()
                .map(Fact::Forgotten)
                .chain(finished)
                .collect(),
        )
    }

    fn mend_bases(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let mut wanted = BTreeSet::new();
        for model in self.holdings.bases.values() {
            let name = stored_name(model);
            if disk.length(&format!("{BASES}/{name}"))? != Some(model.bytes.len() as u64) {
                write(disk, BASES, model)?;
            }
            wanted.insert(name);
        }
        let mut others = disk
            .list(BASES)?
            .into_iter()
            .filter(|it| !wanted.contains(it));
        others.try_for_each(|it| disk.remove(&format!("{BASES}/{it}")))
    }
}

fn write(disk: &dyn Disk, folder: &str, document: &Document) -> io::Result<()> {
    disk.remove(DRAFT)?;
    let written = (disk.write(DRAFT, 0, &document.bytes)).and_then(|()| disk.sync(DRAFT));
    if written.is_err() {
        // On a full disk, the part that did fit would hold on to the last free space.
        disk.remove(DRAFT)?;
    }
    written?;
    disk.rename(DRAFT, &format!("{folder}/{}", stored_name(document)))
}

/// Removes a first document's plain file, if that still has its bytes. One outside the folder may be shared with
/// other areas, so it stays. So does a link, whose file people may go on editing: it returns whether it is that.
pub fn remove_plain(disk: &dyn Disk, Id { name, digest }: &Id) -> io::Result<bool> {
    let is_same = |bytes: Vec<u8>| Digest::of(&bytes) == *digest;
    if name.file.contains('/') || !disk.read(&name.file)?.is_some_and(is_same) {
        return Ok(false);
    }
    // A listing has no links.
    match disk.list("")?.contains(&name.file) {
        true => disk.remove(&name.file).map(|()| false),
        false => Ok(true),
    }
}

/// Reads those of these plain files that exist, as revision 0. Each is as old as its file.
pub async fn read_plain(
    disk: &Arc<dyn Disk>,
    files: Vec<String>,
    now: SystemTime,
) -> io::Result<Vec<Document>> {
    offload(disk, move |disk| {
        let mut documents = Vec::new();
        for file in files {
            if let Some(length) = disk.length(&file)?.filter(|it| *it > 0) {
                crate::check_size(&file, length).map_err(io::Error::other)?;
            }
            let arrived = disk.modified(&file)?.map_or(now, |it| it.min(now));
            let (bytes, name) = (disk.read(&file)?, Name::new(file, Revision::FIRST));
            documents.extend(bytes.map(|it| Document::new(name, it, arrived)));
        }
        Ok(documents)
    })
    .await
}
