//! One look at the folder: documents that have their markers are kept.
//!
//! A document stays in the folder until it is kept and answered, so a crash at any step only makes
//! it a retry.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, SystemTime};

use disk::{Disk, offload};
use tokio::sync::watch;
use tokio::time::Instant;

use super::acks::{self, Acks};
use super::strays::{Strays, misanswered};
use super::{Errand, Inlet, request};
use crate::{ACK, Answer, Document, Holdings, MARKER, Name, Ready, Sent, check_size};

/// How often the store is compared with its disk.
const MEND_EVERY: Duration = Duration::from_secs(2);
/// How long a marker may lack its document before that is a fault.
const MARKER_PATIENCE: Duration = Duration::from_secs(10);
/// A running process removes an earlier try's answer within this time of the marker.
const PROMPTLY: Duration = Duration::from_secs(3);
/// The most that one look reads before it keeps them.
const BATCH_BYTES: usize = 256 << 20;
/// Readings are kept so many at a time. A look that has spent this long on them leaves the rest to the next.
const BATCH_READINGS: usize = 32;
const READINGS_TIME: Duration = Duration::from_millis(500);

/// What is remembered from one look to the next. None of it is needed after a restart.
#[derive(Default)]
pub(super) struct Folder {
    /// Whether the last look found a file that may yet become a stray.
    pub has_early: bool,
    /// `None` before the first look.
    mended: Option<Instant>,
    /// When the last look that took every document began.
    looked: Option<SystemTime>,
    /// If the last look found nothing that another could take further.
    pub quiet: Option<Quiet>,
    /// Entries that an errand has yet to answer.
    pub answering: BTreeSet<String>,
    /// Since when each marker has had no document, and its date, which shows if it is made again.
    lone_markers: BTreeMap<String, (Instant, Option<SystemTime>)>,
    /// Since when each document has waited for a newer marker or the rest of its lot, and when it was written.
    waiting: BTreeMap<String, (Instant, Option<SystemTime>)>,
    /// Entries that have markers, and couldn't be read at the last look, with the cause.
    pub unreadable: BTreeMap<String, String>,
    pub acks: Acks,
    pub strays: Strays,
}

pub(super) struct Quiet {
    pub entries: Vec<String>,
    /// As [`Disk::watch_names`], from before they were listed.
    pub ring: Option<watch::Receiver<()>>,
}

/// What was found under the name of a marker.
enum Marked {
    Ready(Ready),
    Unfit(String),
    /// That may pass, so its marker stays.
    Unreadable(String),
    /// With its marker's date.
    Missing(Option<SystemTime>),
    /// It came after its marker, so its writer may not have finished.
    Early,
    /// It was written again at this time, under the marker of an earlier try.
    Rewritten(Option<SystemTime>),
}

/// The folder's entries, and the numbered ones in the subfolders that have the `nested` files. A folder
/// outside it may be shared with other areas, so nothing is taken from there.
fn list(disk: &dyn Disk, nested: &BTreeSet<String>) -> io::Result<Vec<String>> {
    let mut entries = disk.list("")?;
    for file in nested
        .iter()
        .filter(|it| !it.starts_with(['.', '/']) && !it.contains("/../"))
    {
        let (subfolder, _) = file.rsplit_once('/').unwrap_or_default();
        let all = disk.list(subfolder)?.into_iter();
        let numbered = all.filter(|it| it.contains('@') && !it.starts_with('.'));
        entries.extend(numbered.map(|it| format!("{subfolder}/{it}")));
    }
    entries.sort();
    entries.dedup();
    Ok(entries)
}

impl Inlet {
    /// Returns whether it has left some readings.
    pub(super) async fn take_folder(&self, folder: &mut Folder) -> io::Result<bool> {
        let began = self.role.now();
        let is_due = folder.mended.is_none_or(|it| it.elapsed() >= MEND_EVERY);
        let holdings = self.kept.holdings();
        let nested = (holdings.files()).filter(|it| it.contains('/') && self.role.reads(it));
        let nested = BTreeSet::from_iter(nested.map(String::from).chain(self.role.nested()));
        let is_flat = nested.is_empty();
        folder.quiet = None;
        let (ring, entries) = offload(self.kept.disk(), move |disk| {
            disk.free_bytes()?;
            Ok((disk.watch_names(), list(disk, &nested)?))
        })
        .await?;
        // A store that can't be mended must not keep documents from being read, nor strays unseen.
        let mended = match is_due {
            true => self.kept.mend().await,
            false => Ok(()),
        };
        let taken = self.take_marked(folder, &entries).await;
        if matches!(taken, Ok(false)) {
            folder.looked = Some(began);
        }
        for entry in entries.iter().filter(|it| request::is_request(it)) {
            if folder.answering.insert(entry.clone()) {
                self.start(Errand::Serve(entry.clone()));
            }
        }
        self.find_strays(folder, &entries, is_due).await?;
        if is_due {
            self.tend_acks(folder, &entries).await?;
            mended?;
            folder.mended = Some(Instant::now());
        }
        let is_open = |it: &String| it.ends_with(MARKER) || request::is_request(it);
        let is_quiet = is_flat && folder.strays.is_empty() && !entries.iter().any(is_open);
        folder.quiet = is_quiet.then_some(Quiet { entries, ring });
        taken
    }

    async fn take_marked(&self, folder: &mut Folder, entries: &[String]) -> io::Result<bool> {
        let marked = entries.iter().filter_map(|it| it.strip_suffix(MARKER));
        let marked = marked.filter(|it| !it.starts_with('.') && !folder.answering.contains(*it));
        let marked = BTreeSet::from_iter(marked);
        folder.lone_markers.retain(|it, _| marked.contains(&**it));
        folder.waiting.retain(|it, _| marked.contains(&**it));
        folder.unreadable.clear();
        let (rules, before) = (self.kept.rules(), self.kept.holdings());
        let (mut readings, mut others) = (Vec::new(), Vec::new());
        for entry in marked {
            match entry.parse::<Name>() {
                Ok(name) if rules.is_reading(&name.file) => readings.push((name.revision, entry)),
                _ => others.push(entry),
            }
        }
        // In falling order, each would replace the ones after it before they came.
        readings.sort();
        let readings = Vec::from_iter(readings.into_iter().map(|it| it.1));
        let mut taken = self.take_some(folder, entries, &others, &before).await;
        let (since, mut has_kept) = (Instant::now(), false);
        for some in readings.chunks(BATCH_READINGS) {
            if has_kept && since.elapsed() > READINGS_TIME {
                return taken.map(|()| true);
            }
            let answering = folder.answering.len();
            taken = taken.and(Ok(self.take_some(folder, entries, some, &before).await?));
            has_kept |= folder.answering.len() > answering;
        }
        taken.map(|()| false)
    }

    /// `before` is what was kept before this look.
    async fn take_some(
        &self,
        folder: &mut Folder,
        entries: &[String],
        marked: &[&str],
        before: &Holdings,
    ) -> io::Result<()> {
        let (mut ready, mut bytes) = (Vec::new(), 0);
        for entry in marked.iter().map(|it| it.to_string()) {
            match self.examine(folder, &entry).await? {
                Marked::Ready(found) => {
                    bytes += found.document.bytes.len();
                    ready.push(found);
                }
                Marked::Unfit(cause) => self.turn_away(folder, entry, cause).await?,
                Marked::Unreadable(cause) => self.put_off(folder, entries, entry, cause).await?,
                Marked::Missing(dated) => {
                    self.await_document(folder, entries, entry, dated).await?
                }
                Marked::Rewritten(at) => self.await_marker(folder, entries, entry, at).await?,
                Marked::Early => {
                    let cause = format!(
                        "{entry}: its marker came first, so now it has no marker. If it is whole, make that again"
                    );
                    self.turn_away(folder, entry, cause).await?;
                }
            }
            if bytes >= BATCH_BYTES {
                let alone;
                (alone, ready) = ready.into_iter().partition(Ready::is_alone);
                bytes = 0;
                self.keep_ready(folder, self.kept.rules().gather(before, alone).0)
                    .await?;
            }
        }
        let (whole, waiting) = self.kept.rules().gather(before, ready);
        self.keep_ready(folder, whole).await?;
        for (entry, lacking) in waiting {
            let since = folder.waiting.entry(entry.clone());
            if since.or_insert((Instant::now(), None)).0.elapsed() >= MARKER_PATIENCE {
                let cause = format!(
                    "{entry}: it was delivered together with {lacking}, which is not ready. Deliver them again, or remove them"
                );
                self.put_off(folder, entries, entry, cause).await?;
            }
        }
        Ok(())
    }

    async fn examine(&self, folder: &Folder, entry: &str) -> io::Result<Marked> {
        let name = match self.parse_name(entry) {
            Ok(Sent::Numbered(name)) => name,
            Ok(Sent::Plain(file)) => return Ok(Marked::Unfit(super::strays::plain_cause(&file))),
            Err(cause) => return Ok(Marked::Unfit(cause)),
        };
        let (span, entry) = ((folder.looked, self.role.now()), entry.to_owned());
        let lone = folder.lone_markers.get(&entry).map(|it| it.1);
        let held = self.kept.holdings();
        offload(self.kept.disk(), move |disk| {
            // A listing has no links, whose files are whole when their share comes back.
            let is_early = lone.is_some()
                && lone == disk.modified(&format!("{entry}{MARKER}")).ok()
                && disk.list("")?.contains(&entry);
            Ok(match is_early {
                true => Marked::Early,
                false => read(disk, &entry, name, span, &held),
            })
        })
        .await
    }

    /// Its sender says that it has delivered a file, so that can't be passed over.
    async fn await_document(
        &self,
        folder: &mut Folder,
        entries: &[String],
        entry: String,
        dated: Option<SystemTime>,
    ) -> io::Result<()> {
        let lone = folder.lone_markers.entry(entry.clone());
        let since = lone
            .and_modify(|it| it.1 = dated)
            .or_insert((Instant::now(), dated))
            .0;
        let is_kept = |name: Name| !self.kept.holdings().digests(&name).is_empty();
        match entry.parse().is_ok_and(is_kept) {
            _ if since.elapsed() < MARKER_PATIENCE => Ok(()),
            // A retry's document was cleared away with the first try's marker.
            true => self.remove_marker(entry).await,
            false => {
                let cause = format!(
                    "{entry}: it has a marker, but is missing. Send both again, or remove that"
                );
                self.put_off(folder, entries, entry, cause).await
            }
        }
    }

    async fn await_marker(
        &self,
        folder: &mut Folder,
        entries: &[String],
        entry: String,
        written: Option<SystemTime>,
    ) -> io::Result<()> {
        let seen = folder
            .waiting
            .entry(entry.clone())
            .or_insert((Instant::now(), written));
        if seen.1 != written {
            *seen = (Instant::now(), written);
        }
        if seen.0.elapsed() < MARKER_PATIENCE {
            return Ok(());
        }
        let cause = format!(
            "{entry}: it was written after its marker, so it may have been cut short. If it is whole, make that again"
        );
        self.put_off(folder, entries, entry, cause).await
    }

    async fn remove_marker(&self, entry: String) -> io::Result<()> {
        offload(self.kept.disk(), move |disk| {
            disk.remove(&format!("{entry}{MARKER}"))
        })
        .await
    }

    async fn put_off(
        &self,
        folder: &mut Folder,
        entries: &[String],
        entry: String,
        cause: String,
    ) -> io::Result<()> {
        folder.unreadable.insert(entry.clone(), cause.clone());
        if entries.contains(&format!("{entry}{ACK}")) {
            return Ok(());
        }
        let write = move |disk: &dyn Disk| acks::write(disk, &entry, &Answer::Unsaved(cause));
        offload(self.kept.disk(), write).await
    }

    /// The file stays, as a stray, so that a list which can't be read isn't passed over in silence.
    async fn turn_away(&self, folder: &mut Folder, entry: String, cause: String) -> io::Result<()> {
        folder.strays.explain(&entry, &cause);
        offload(self.kept.disk(), move |disk| {
            acks::write(disk, &entry, &Answer::Invalid(cause))?;
            disk.remove(&format!("{entry}{MARKER}"))
        })
        .await
    }

    async fn keep_ready(&self, folder: &mut Folder, mut ready: Vec<Ready>) -> io::Result<()> {
        if ready.is_empty() {
            return Ok(());
        }
        let files = Vec::from_iter(ready.iter().map(|it| &*it.document.id.name.file));
        let turn = self.turn_for(&files).await;
        let holdings = self.received().await;
        let mut refused = Vec::new();
        while let Some((one, answer)) = (ready.iter())
            .find_map(|it| Some((it.clone(), holdings.check_name(&it.document.id).err()?)))
        {
            self.note_answer(&one.document.id.name, &answer);
            refused.extend(
                (ready.extract_if(.., |it| one.is_with(it))).map(|it| (it, answer.clone())),
            );
        }
        let documents = Vec::from_iter(ready.iter().map(|it| it.document.clone()));
        self.keep_in_turn(documents, turn).await?;
        for Ready {
            entry, document, ..
        } in ready
        {
            if holdings.is_retired(&document.id) {
                self.role
                    .reread(&document)
                    .await
                    .map_err(io::Error::other)?;
            }
            folder.answering.insert(entry.clone());
            let id = document.id;
            self.lanes.unanswered().insert(id.clone());
            self.start(Errand::Acknowledge { entry, id });
        }
        for (ready, answer) in refused {
            self.save_conflicts().await?;
            let (entry, id) = (ready.entry, ready.document.id);
            // Its sender may never send it again, so it stays, as a stray. Readings age by themselves.
            let stays = ready.may_seem_taken
                && holdings.check_name(&id).is_err()
                && !self.kept.rules().is_reading(&id.name.file);
            let close = move |disk: &dyn Disk| {
                if stays {
                    acks::write(disk, &entry, &Answer::Conflict(misanswered(&entry)))?;
                    return disk.remove(&format!("{entry}{MARKER}"));
                }
                acks::write(disk, &entry, &answer)?;
                acks::clear(disk, &entry, &id)
            };
            offload(self.kept.disk(), close).await?;
        }
        Ok(())
    }
}

/// It came between the last look and now. Its marker's date says when, which matters after a stop.
fn read(
    disk: &dyn Disk,
    entry: &str,
    name: Name,
    span: (Option<SystemTime>, SystemTime),
    held: &Holdings,
) -> Marked {
    let (looked, now) = span;
    let read = || {
        let marked = disk.modified(&format!("{entry}{MARKER}"))?;
        let Some(length) = disk.length(entry)? else {
            return Ok(Marked::Missing(marked));
        };
        if let Err(cause) = check_size(&name.file, length) {
            return Ok(Marked::Unfit(cause));
        }
        let arrived = marked.map_or(now, |it| it.max(looked.unwrap_or(it)).min(now));
        let written = disk.changed(entry)?;
        let Some(document) = disk.read(entry)?.map(|it| Document::new(name, it, arrived)) else {
            return Ok(Marked::Missing(marked));
        };
        let mut ready = Ready::read(disk, entry, document, written)?;
        // The answer to an earlier try must not pass for this one's. One that waits for its lot keeps its 503.
        let ack = format!("{entry}{ACK}");
        if let Some(ready) = &mut ready {
            let earlier = disk.read(&ack).ok().flatten().unwrap_or_default();
            let has_waited = looked.is_none() || arrived + PROMPTLY < now;
            ready.may_seem_taken = has_waited && earlier.starts_with(b"2");
            // The last sign of that stays until the new answer replaces it.
            let is_evidence = ready.may_seem_taken && held.check_name(&ready.document.id).is_err();
            if !is_evidence && (ready.is_alone() || !earlier.starts_with(b"503")) {
                _ = disk.remove(&ack);
            }
        }
        io::Result::Ok(ready.map_or(Marked::Rewritten(written), Marked::Ready))
    };
    read().unwrap_or_else(|error| Marked::Unreadable(format!("{entry}: it can't be read: {error}")))
}
